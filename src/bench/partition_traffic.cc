#include "bench/partition_traffic.h"

namespace chainkeeper::bench {

PartitionTraffic::PartitionTraffic(const TrafficModel& model, std::uint32_t partition)
    : model_(model),
      partition_(partition),
      stream_(std::in_place, model, partition, /*learns_translations=*/true),
      overload_stream_(std::in_place, model, partition) {}

void PartitionTraffic::record_shed_packet(Time due_time) {
  last_due_time_ = due_time;
  stream_->record_shed_packet();
  edits_.push_back({.position = stream_->get_counters().packet_count - 1, .is_shed = true});
  skip_shed_outcomes();
}

double PartitionTraffic::get_overload_share() const {
  return static_cast<double>(
             model_.population.get_hosts(partition_).overloading_subscribers.size()) /
         model_.options.overloading_subscriber_count;
}

void PartitionTraffic::record_added_packet(OverloadStep step, Time due_time) {
  overload_stream_->commit_step(step);
  due_times_.push_back(due_time);
  edits_.push_back(
      {stream_->get_counters().packet_count, /*is_shed=*/false, step.kind, step.subscriber});
  skip_shed_outcomes();
}

void PartitionTraffic::handle_added_outcome(const Outcome& outcome) {
  overload_stream_->handle_outcome(edits_[next_edit_index_++].get_step(), outcome);
  skip_shed_outcomes();
}

// Afterwards, an edit at outcome_position_ is an added packet.
void PartitionTraffic::skip_shed_outcomes() {
  for (; next_edit_index_ < edits_.size(); ++next_edit_index_, ++outcome_position_) {
    const Edit& edit = edits_[next_edit_index_];
    next_edit_position_ = edit.position;
    if (!edit.is_shed || edit.position != outcome_position_) return;
    stream_->handle_outcome({.verdict = Verdict::kLost});
  }
  next_edit_position_ = UINT64_MAX;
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
  if (due_times_.empty()) return last_due_time_;
  const Time due_time = due_times_.front();
  due_times_.pop_front();
  return due_time;
}

PartitionTraffic::LiveStamp PartitionTraffic::take_stamp() {
  if (stamps_.size() > 1 && stamps_[1].first_sequence <= read_count_) stamps_.pop_front();
  return stamps_.empty() ? LiveStamp{} : stamps_.front();
}

void PartitionTraffic::rewind(std::span<const ReloadStamp> reloads) {
  reloads_.assign(reloads.begin(), reloads.end());
  end_time_ = stream_->get_next_time();
  next_change_index_ = 0;
  stream_.emplace(model_, partition_, /*learns_translations=*/true, stream_->take_translations());
  overload_stream_.emplace(model_, partition_, overload_stream_->take_translations());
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
  std::array<std::uint8_t, kFullPacketBytes> buffer;
  const auto discard = [&](RecordKind, Time, std::size_t) { return MutableByteView(buffer); };
  for (std::size_t record_count = 0; record_count < max_record_count;) {
    const bool is_last_rate = next_change_index_ == rate_changes_.size();
    const Time end = is_last_rate ? end_time_ : rate_changes_[next_change_index_].previous_end;
    const bool is_edited =
        !edits_.empty() && edits_.front().position == stream_->get_counters().packet_count;
    if (!reloads_.empty() && !skipped_sequences_.empty() &&
        skipped_sequences_.front() == read_count_) {
      const ReloadStamp& reload = reloads_.front();
      write_record(records,
                   {RecordKind::kReload, reload.batch_end_time, get_bytes(reload.version)});
      reloads_.pop_front();
      skipped_sequences_.pop_front();
      ++read_count_;
      ++record_count;
    } else if (is_edited && !edits_.front().is_shed) {
      const OverloadStep step = edits_.front().get_step();
      const Record record = overload_stream_->write_step(step, buffer);
      std::ranges::copy(record.body, allocate(record.kind, {}, record.body.size()).begin());
      overload_stream_->commit_step(step);
      edits_.pop_front();
      ++record_count;
    } else if (is_edited && stream_->write_next(end, discard)) {
      edits_.pop_front();
    } else if (!is_edited && stream_->write_next(end, allocate)) {
      ++record_count;
    } else if (is_last_rate) {
      return;
    } else {
      const RateChange& change = rate_changes_[next_change_index_++];
      stream_->set_rate(change.start, change.packets_per_second);
    }
  }
}

}  // namespace chainkeeper::bench
