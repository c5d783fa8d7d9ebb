// The part of EdgeClient that handles what leaders send, and gives each record its outcome.
#include "edge/edge_client.h"

#include <algorithm>
#include <tuple>

#include "base/smoothed_delay.h"
#include "runtime/record_prefetch.h"

namespace chainkeeper {
namespace {

// Feedback waits this long for an ingress frame that can carry it.
constexpr Duration kFeedbackDelay = 1ms;
// That delay and the interval of probes grow with the stream's latency, up to this value.
constexpr Duration kMaxSmoothedLatency = 40ms;

}  // namespace

void EdgeClient::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  now_ = now;
  ByteReader reader(datagram);
  const SpacedEgress spaced = reader.read<DatagramType>() == SpacedEgress::kType
                                  ? decode<SpacedEgress>(reader)
                                  : SpacedEgress{};
  const auto header = decode<EgressHeader>(reader);
  const auto stream_header = decode<StreamHeader>(reader);
  if (header.edge_incarnation != transport_.get_id().incarnation ||
      header.partition >= streams_.size()) {
    return;
  }
  Stream& stream = streams_[header.partition];
  if (!adopt_leader(stream, header.generation, header.term, from)) return;
  if (std::max({header.stamped, header.accepted, header.base}) > stream.transmitted) {
    throw DecodeError("an egress header acknowledges records that were not sent");
  }
  stream.leader_spacing =
      std::min<Duration>(spaced.spacing_microseconds * 1us, FrameSpacer::kMaxSpacing);
  stream.record_stamped_frames(header.stamped);
  if (header.base > stream.unflushed.get_first_sequence(header.base)) discard_held_packets(stream);
  report_lost_records(stream, header.base);
  stream.is_window_full = header.is_window_full;
  if (header.reload_end_sequence > stream.reload_end_sequence) stream.withdraw_waivers(header);
  // The leader sends refused outcomes again, or reports them as lost.
  const bool is_refused = options_.role != EdgeRole::kClient && now >= header.lease_end;
  stream.link.handle_datagram(stream_header, reader.get_remaining(), datagram.size(),
                              [&](ByteView frame) {
                                if (!is_refused) receive_outcomes(stream, frame);
                                return !is_refused;
                              });
  // The leader has discarded a frame that was corrupted, or has forgotten what it accepted.
  if (stream_header.feedback.received == stream.link.get_end_offset() &&
      header.accepted < stream.sent) {
    stream.sent = stream.stamped;
  }
  send_frames(stream);
}

void EdgeClient::handle_new_leader(const GroupLocation& location, MonotonicTime now) {
  now_ = now;
  Stream& stream = streams_.at(location.group.index);
  adopt_leader(stream, location.generation, location.term, location.leader.address);
  send_frames(stream);
}

// Returns false if a newer leader is known.
bool EdgeClient::adopt_leader(Stream& stream, Generation generation, std::uint64_t term,
                              const SocketAddress& leader) {
  const auto order = std::tie(generation, term) <=> std::tie(stream.generation, stream.term);
  if (std::is_gteq(order)) stream.contact_time = now_;
  request_poll(stream);
  if (std::is_lteq(order)) return std::is_eq(order) && stream.leader;
  const bool was_recovered = generation != stream.generation;
  stream.generation = generation;
  stream.term = term;
  stream.leader = leader;
  stream.burst_time = find_burst_time(leader);
  stream.link.reset_peer();
  stream.is_window_full = false;
  // After a recovery nobody knows which records were stamped, so none may be sent again.
  if (was_recovered) stream.record_stamped_frames(stream.transmitted);
  stream.sent = stream.stamped;
  if (was_recovered) {
    stream.stamps = {};
    stream.reload_end_sequence = 0;
    stream.waivers.withdraw_all();
    discard_held_packets(stream);
    stream.unflushed.forget_changes();
    report_lost_records(stream, stream.transmitted);
  }
  return true;
}

// Calls `visit(Record, MutableByteView body)` for the first record without an outcome, and then
// forgets it.
template <typename Visitor>
void EdgeClient::retire_record(Stream& stream, Visitor visit) {
  const SharedBytes& bytes = stream.frames.front().bytes;
  ByteReader reader(bytes.get_view().subspan(stream.received_offset));
  const Record record = read_record(reader);
  std::uint8_t* body = bytes.get_mutable_data() + stream.received_offset + kRecordHeaderBytes;
  stream.received_offset += kRecordHeaderBytes + record.body.size();
  outcome_origin_ = {MonotonicTime{record.time.time_since_epoch()}};
  if (!stream.hairpins.empty() && stream.hairpins.front().sequence == stream.received)
      [[unlikely]] {
    outcome_origin_ = stream.hairpins.front().origin;
    stream.hairpins.pop_front();
  }
  ++stream.received;
  prefetch_later_records({body, kRecordHeaderBytes + record.body.size()});
  visit(record, MutableByteView{body, record.body.size()});
  if (stream.received < stream.frames.front().end) return;
  stream.record_stamped_frames(stream.received);
  const Frame& retired = stream.frames.front();
  const Duration delay = now_ - retired.time.value_or(now_);
  delays_.add_delay(delay, retired.end - retired.first);
  const Duration sample = std::min(delay, kMaxSmoothedLatency);
  stream.latency = smooth_delay(stream.latency, sample, /*weight=*/16);
  latency_ = smooth_delay(latency_, sample, /*weight=*/64);
  if (stream.scheduler) stream.scheduler->get_credit().set_frame_spacing(get_spacing(stream));
  if (stream.scheduler)
    stream.scheduler->retire_frame(retired.mark, retired.close_time,
                                   stream.get_frame_delays(retired), now_);
  stream.retained_byte_count -= retired.bytes.size() - kIngressFrameHeaderBytes;
  retained_byte_count_ -= retired.bytes.size() - kIngressFrameHeaderBytes;
  stream.frames.pop_front();
  --stream.stamped_frame_count;
  stream.received_offset = kIngressFrameHeaderBytes;
  if (stream.received == stream.appended) stream.block = {};  // An idle stream holds no memory.
}

void EdgeClient::receive_outcomes(Stream& stream, ByteView frame) {
  ByteReader reader(frame);
  auto header = decode<EgressFrameHeader>(reader);
  if ((header.record_count & kFlushNoticeFlag) != 0) {
    header.record_count ^= kFlushNoticeFlag;
    apply_flush_notice(stream, decode<FlushNotice>(reader));
  }
  if (header.first > stream.received) {
    throw DecodeError(fmt::format("an egress frame starts at record {}, expected at most {}",
                                  header.first, stream.received));
  }
  if (header.record_count != 0 && header.payload_stage_mask == 0 &&
      header.stamps.first_sequence >= stream.reload_end_sequence)
    stream.waivers.waive_all();
  MergedActions merged_actions(reader.get_remaining());
  const EdgeSequence end = std::min(header.first + header.record_count, stream.stamped);
  if (stream.received < end) {
    stream.delays = header.delays;
    handle_delays_(stream.frames.front().time.value_or(now_), header.delays);
  }
  for (EdgeSequence sequence = header.first; sequence < end; ++sequence) {
    if (sequence < stream.received) {
      ++counters_.repeated_outcome_count;
      merged_actions.skip_next();
      continue;
    }
    BatchStamps& stamps = stream.stamps;
    if (stamps.batch != header.stamps.batch ||
        stamps.first_record_index != header.stamps.first_record_index) {
      stamps = header.stamps;
    }
    stream.progress_time = now_;
    retire_record(stream, [&](const Record& record, MutableByteView body) {
      stamps.min_time = std::max(stamps.min_time, std::min(record.time, stamps.max_time));
      Outcome outcome{
          .kind = record.kind, .time = stamps.min_time, .sequence = stamps.first_sequence};
      if (clock_mode_ == ClockMode::kLive && has_arrival_time(record.kind))
        outcome.wait = stamps.arrivals.get_wait(outcome.time, record.time);
      stamps.first_sequence += record.kind == RecordKind::kTick ? 0 : 1;
      if (stream.scheduler) stream.scheduler->begin_outcome(record);
      const bool may_wait = !stream.unflushed.is_idle() && is_packet(record.kind);
      BatchIndex awaited_batch = 0;
      if (may_wait) {
        merged_actions.visit_next_hosts(body, get_direction(record.kind), [&](const auto& host) {
          awaited_batch = std::max(awaited_batch, stream.unflushed.find_awaited_batch(host));
        });
      }
      merged_actions.apply_next(body, outcome, generated_packets_);
      if (stream.scheduler) stream.scheduler->end_outcome(outcome);
      if (outcome.waiver != nullptr && outcome.sequence >= stream.reload_end_sequence) {
        stream.waivers.apply_waiver(*outcome.waiver, sequence,
                                    get_live_time().value_or(outcome.time),
                                    header.payload_stage_mask);
      }
      if (outcome.refused != nullptr) [[unlikely]] {
        stream.waivers.add_resubmission(outcome.refused->bytes, get_direction(outcome.kind),
                                        stream.appended);
      }
      outcome.is_held = may_wait && try_hold_packet(stream, outcome, awaited_batch);
      handle_outcome_(stream.partition, outcome);
    });
  }
  if (!stream.feedback_deadline) {
    // With a full window, no frame can follow until the leader has this feedback.
    stream.feedback_deadline =
        now_ + std::max(kFeedbackDelay,
                        stream.is_window_full ? 0s : stream.latency + 2 * get_spacing(stream));
  }
}

void EdgeClient::report_lost_records(Stream& stream, EdgeSequence end) {
  while (stream.received < end) {
    ++counters_.lost_record_count;
    retire_record(stream, [&](const Record& record, MutableByteView /*body*/) {
      if (has_arrival_time(record.kind))
        record_loss(stream.partition, outcome_origin_.other_partition);
      Outcome outcome{.verdict = Verdict::kLost, .is_resumed = record.is_resumed};
      if (record.kind == RecordKind::kLoss) outcome.kind = record.kind;
      handle_outcome_(stream.partition, outcome);
    });
  }
}

}  // namespace chainkeeper
