// The part of EdgeClient that holds packets for disk flushes. It acknowledges no held packet, so
// the leader's window, its reports of delays and its probes cover those too.
#include "edge/edge_client.h"

namespace chainkeeper {

// For the record that is being retired.
bool EdgeClient::try_hold_packet(Stream& stream, const Outcome& outcome, BatchIndex awaited_batch) {
  const std::size_t byte_count = stream.unflushed.get_byte_count();
  PacketOrigin origin = outcome_origin_;
  origin.input_start = stream.frames.front().earliest_arrival_time;
  if (!stream.unflushed.try_hold({stream.received - 1, origin}, outcome, awaited_batch)) [[likely]]
    return false;
  count_held_bytes(stream, byte_count);
  return true;
}

void EdgeClient::apply_flush_notice(Stream& stream, const FlushNotice& notice) {
  if (!handle_release_) throw DecodeError("a flush notice is for an edge that holds no packets");
  const std::size_t byte_count = stream.unflushed.get_byte_count();
  stream.unflushed.apply_notice(notice,
                                [&](const FlushBuffer::Source& source, const Outcome& outcome) {
                                  outcome_origin_ = source.origin;
                                  stream.progress_time = now_;
                                  handle_release_(stream.partition, outcome);
                                });
  count_held_bytes(stream, byte_count);
}

void EdgeClient::discard_held_packets(Stream& stream) {
  const std::size_t byte_count = stream.unflushed.get_byte_count();
  stream.unflushed.discard_packets([&](const FlushBuffer::Source& source, const Outcome& outcome) {
    ++counters_.lost_record_count;
    outcome_origin_ = source.origin;
    record_loss(stream.partition, source.origin.other_partition);
    handle_release_(stream.partition, outcome);
  });
  count_held_bytes(stream, byte_count);
}

Duration EdgeClient::get_longest_flush_wait() const {
  MonotonicTime earliest_time = now_;
  for (const Stream& stream : streams_) {
    stream.unflushed.visit_origins([&](const PacketOrigin& origin) {
      earliest_time = std::min(earliest_time, origin.arrival_time);
    });
  }
  return now_ - earliest_time;
}

void EdgeClient::count_held_bytes(Stream& stream, std::size_t previous_byte_count) {
  const std::size_t change = stream.unflushed.get_byte_count() - previous_byte_count;  // It wraps.
  stream.retained_byte_count += change;
  retained_byte_count_ += change;
}

}  // namespace chainkeeper
