#include "bench/partition_traffic.h"

namespace chainkeeper::bench {

PartitionTraffic::PartitionTraffic(const TrafficModel& model, std::uint32_t partition)
    : model_(model),
      partition_(partition),
      stream_(std::in_place, model, partition, /*learns_translations=*/true),
      overload_stream_(std::in_place, model, partition),
      reattach_stream_(std::in_place, model, partition),
      starts_(model, partition) {}

void PartitionTraffic::record_postponed_packet(const PendingPacket& packet,
                                               const PacketSpec& spec) {
  edits_.push_back({packet_count_, Edit::Kind::kPostpone});
  postponed_packets_[packet_count_++] = {
      packet, spec.is_tcp ? std::optional(get_remote_address(spec)) : std::nullopt};
}

void PartitionTraffic::record_released_packet(std::uint64_t index) {
  edits_.push_back({packet_count_, Edit::Kind::kRelease, index});
  sent_packets_.push_back(postponed_packets_.extract(index).mapped().packet);
}

PendingPacket PartitionTraffic::record_dropped_packet(std::uint64_t index) {
  edits_.push_back({packet_count_, Edit::Kind::kDrop, index});
  const auto [packet, tcp_remote_address] = postponed_packets_.extract(index).mapped();
  if (tcp_remote_address && !packet.is_added) stream_->record_gap(*tcp_remote_address);
  add_translation(packet, {.verdict = Verdict::kLost});
  return packet;
}

double PartitionTraffic::get_overload_share() const {
  return static_cast<double>(
             model_.population.get_hosts(partition_).overloading_subscribers.size()) /
         model_.options.overloading_subscriber_count;
}

PendingPacket PartitionTraffic::take_added_packet(OverloadStep step, Time due_time) {
  overload_stream_->commit_step(step);
  edits_.push_back({packet_count_, Edit::Kind::kAdd,
                    std::uint64_t{step.subscriber} << 8U | static_cast<std::uint8_t>(step.kind)});
  return {due_time,
          step.kind == OverloadStep::Kind::kOpen ? overload_translations_.add_request()
                                                 : TranslationOrder::kNoRequest,
          /*is_added=*/true};
}

PendingPacket PartitionTraffic::take_returning_packet(ReattachStream::Step step, Time due_time) {
  edits_.push_back({packet_count_, Edit::Kind::kAdd, static_cast<std::uint8_t>(step)});
  return {due_time,
          step == ReattachStream::Step::kOpen ? overload_translations_.add_request()
                                              : TranslationOrder::kNoRequest,
          /*is_added=*/true};
}

Record PartitionTraffic::write_added_packet(std::uint64_t operand, MutableByteView buffer) {
  if (is_reattach())
    return reattach_stream_->write_step(static_cast<ReattachStream::Step>(operand), buffer);
  const OverloadStep step{static_cast<OverloadStep::Kind>(operand & 0xffU),
                          static_cast<std::uint16_t>(operand >> 8U)};
  const Record record = overload_stream_->write_step(step, buffer);
  overload_stream_->commit_step(step);
  return record;
}

void PartitionTraffic::add_translation(const PendingPacket& packet, const Outcome& outcome) {
  if (packet.translation_request == TranslationOrder::kNoRequest) [[likely]]
    return;
  const Translation translation = read_translation(outcome);
  if (packet.is_added && is_reattach()) {
    overload_translations_.add_translation(packet.translation_request, translation,
                                           *reattach_stream_);
  } else if (packet.is_added) {
    overload_translations_.add_translation(packet.translation_request, translation,
                                           *overload_stream_);
  } else {
    stream_translations_.add_translation(packet.translation_request, translation, *stream_);
  }
}

// Returns the next edit, if it has `kind` and concerns the next packet.
std::optional<PartitionTraffic::Edit> PartitionTraffic::take_edit(Edit::Kind kind) {
  if (edits_.empty() || edits_.front().position != packet_count_ || edits_.front().kind != kind)
    return std::nullopt;
  const Edit edit = edits_.front();
  edits_.pop_front();
  return edit;
}

void PartitionTraffic::set_rate(Time start, double packets_per_second) {
  rate_changes_.push_back({stream_->get_next_time(), start, packets_per_second});
  stream_->set_rate(start, packets_per_second);
}

Time PartitionTraffic::record_stamp(const Outcome& outcome) {
  if (outcome.verdict != Verdict::kLost &&
      (stamps_.empty() || stamps_.back().time != outcome.time ||
       stamps_.back().wait != outcome.wait)) {
    stamps_.push_back({outcome.sequence, outcome.time, outcome.wait});
  }
  // A surplus outcome is for the verifier to report.
  if (sent_packets_.empty()) return last_due_time_;
  const PendingPacket packet = sent_packets_.front();
  sent_packets_.pop_front();
  add_translation(packet, outcome);
  return packet.due_time;
}

PartitionTraffic::LiveStamp PartitionTraffic::take_stamp() {
  if (stamps_.size() > 1 && stamps_[1].first_sequence <= read_count_) stamps_.pop_front();
  return stamps_.empty() ? LiveStamp{} : stamps_.front();
}

void PartitionTraffic::rewind(std::span<const ReloadStamp> reloads) {
  reloads_.assign(reloads.begin(), reloads.end());
  end_time_ = stream_->get_next_time();
  next_change_index_ = 0;
  packet_count_ = 0;
  stream_.emplace(model_, partition_, /*learns_translations=*/true, stream_->take_translations());
  overload_stream_.emplace(model_, partition_, overload_stream_->take_translations());
  reattach_stream_.emplace(model_, partition_, reattach_stream_->take_translations());
}

void PartitionTraffic::read_records(ByteWriter& records, std::size_t max_record_count) {
  const auto allocate = [&](RecordKind kind, Time time, std::size_t byte_count) {
    const LiveStamp stamp = uses_live_clock_ ? take_stamp() : LiveStamp{.time = time};
    const MutableByteView body = append_record(records, kind, stamp.time, byte_count);
    set_record_wait(body.data(), stamp.wait);
    if (!refused_sequences_.empty() && refused_sequences_.front() == read_count_) {
      refused_sequences_.pop_front();
      mark_payload_omitted(body);
    }
    ++read_count_;
    return body;
  };
  // Returns the memory for the next packet of either stream.
  const auto allocate_packet = [&](RecordKind kind, Time time, std::size_t byte_count) {
    const bool is_postponed = take_edit(Edit::Kind::kPostpone).has_value();
    const std::uint64_t index = packet_count_++;
    if (!is_postponed) return allocate(kind, time, byte_count);
    RegeneratedPacket& packet = regenerated_packets_[index];
    packet = {kind, std::vector<std::uint8_t>(byte_count)};
    return MutableByteView(packet.bytes);
  };
  std::array<std::uint8_t, kMaxStreamPacketBytes> buffer;
  for (const std::uint64_t first = read_count_; read_count_ - first < max_record_count;) {
    const bool is_last_rate = next_change_index_ == rate_changes_.size();
    const Time end = is_last_rate ? end_time_ : rate_changes_[next_change_index_].previous_end;
    const bool is_skipped =
        !skipped_sequences_.empty() && skipped_sequences_.front() == read_count_;
    if (starts_.read_record(read_count_, records)) {
      if (is_skipped) skipped_sequences_.pop_front();
      ++read_count_;
    } else if (!reloads_.empty() && is_skipped) {
      const ReloadStamp& reload = reloads_.front();
      write_record(records,
                   {RecordKind::kReload, reload.batch_end_time, get_bytes(reload.version)});
      reloads_.pop_front();
      skipped_sequences_.pop_front();
      ++read_count_;
    } else if (const auto release = take_edit(Edit::Kind::kRelease)) {
      const auto packet = regenerated_packets_.extract(release->operand);
      const auto& [kind, bytes] = packet.mapped();
      std::ranges::copy(bytes, allocate(kind, {}, bytes.size()).begin());
    } else if (const auto drop = take_edit(Edit::Kind::kDrop)) {
      regenerated_packets_.erase(drop->operand);
    } else if (const auto addition = take_edit(Edit::Kind::kAdd)) {
      const Record record = write_added_packet(addition->operand, buffer);
      std::ranges::copy(record.body, allocate_packet(record.kind, {}, record.body.size()).begin());
    } else if (stream_->write_next(end, allocate_packet)) {
      continue;
    } else if (is_last_rate) {
      return;
    } else {
      const RateChange& change = rate_changes_[next_change_index_++];
      stream_->set_rate(change.start, change.packets_per_second);
    }
  }
}

}  // namespace chainkeeper::bench
