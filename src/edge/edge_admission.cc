// The part of EdgeClient that passes the packets of a sender that cannot wait through the
// PacketScheduler of their partition.
#include <algorithm>

#include "edge/edge_client.h"
#include "packet/datagram_hash.h"

namespace chainkeeper {
namespace {

// For the fair queues of all partitions together.
constexpr std::size_t kMaxBacklogBytes = std::size_t{256} << 20U;
constexpr std::size_t kMinBacklogBytes = std::size_t{256} << 10U;  // Of one partition.
constexpr Duration kDropCost{250};  // For the TurnBudget, since many packets can time out at once.

}  // namespace

void EdgeClient::set_target_delay(Duration delay) {
  for (Stream& stream : streams_) {
    if (stream.scheduler) stream.scheduler->get_window().set_target_delay(delay);
  }
}

Admission EdgeClient::offer_packet(std::uint32_t partition, const QueuedPacket& packet,
                                   std::optional<OrderKey> order_key) {
  Stream& stream = streams_[partition];
  const bool is_from_pause =
      stream.scheduler && turn_budget_.is_from_pause(packet.origin.arrival_time, now_);
  if (is_from_pause) stream.scheduler->excuse_packet(packet.bytes.size());
  const bool can_send = has_capacity(partition) && stream.get_queued_count() == 0 &&
                        (is_from_pause || turn_budget_.try_charge(packet.bytes.size()));
  if (!stream.scheduler ||
      (can_send && stream.scheduler->is_bypassed() && !may_be_fragment(packet.bytes))) [[likely]] {
    return submit_record(partition, {packet.kind, Time(), packet.bytes}, packet.origin)
               ? Admission::kSent
               : Admission::kRefused;
  }
  QueuedPacket offered = packet;
  offered.origin.input_start = std::min(packet.origin.input_start, input_start_);
  // One partition may hold as much as its leader and its stream would without a scheduler.
  std::size_t max_byte_count =
      std::min(options_.max_queued_byte_count + window_byte_count_,
               kMaxBacklogBytes / std::max<std::size_t>(backlog_count_, 1));
  // A refusal is far cheaper than a copy, so the longest queues stop growing.
  if (!can_send && !is_from_pause &&
      turn_budget_.get_input_lag().add_queued_packet(now_ - packet.origin.arrival_time) &&
      is_overloaded(partition)) {
    max_byte_count =
        std::min(max_byte_count,
                 std::max(kMinBacklogBytes, stream.scheduler->get_queue().get_refusing_limit()));
  }
  const EdgeSequence appended = stream.appended;
  if (stream.scheduler->offer_packet(
          offered, order_key, can_send, max_byte_count,
          [&](const QueuedPacket& sent, Duration expected_cost) {
            append_packet(stream, sent, expected_cost);
          },
          [&](const QueuedPacket& dropped) { drop_queued_packet(stream, dropped); })) {
    return stream.appended == appended ? Admission::kQueued : Admission::kSent;
  }
  record_discard(partition, packet.origin.other_partition);
  return Admission::kRefused;
}

// Returns the next deadline.
MonotonicTime EdgeClient::poll_schedulers() {
  MonotonicTime deadline = MonotonicTime::max();
  backlog_count_ = std::ranges::count_if(streams_, &Stream::get_queued_count);
  const Duration share = turn_budget_.get_share(std::max<std::size_t>(backlog_count_, 1));
  for (Stream& stream : streams_) {
    PacketScheduler& scheduler = *stream.scheduler;
    if (stream.frames.empty() && stream.get_queued_count() == 0 &&
        !scheduler.get_window().is_poll_due(now_))
      continue;
    scheduler.poll(stream.get_oldest_send_time(now_), now_);
    const EdgeSequence appended = stream.appended;
    Duration cost{};
    while (cost < share && has_capacity(stream.partition) &&
           scheduler.release_packet(
               [&](const QueuedPacket& sent, Duration expected_cost) {
                 append_packet(stream, sent, expected_cost);
                 cost += get_base_cost(sent.bytes.size());
                 queue_handlers_.handle_release(stream.partition, sent);
               },
               [&](const QueuedPacket& dropped) {
                 drop_queued_packet(stream, dropped);
                 cost += kDropCost;
               })) {
    }
    if (stream.appended != appended) flush_partition(stream.partition);
    turn_budget_.charge(cost);
    if (stream.get_queued_count() == 0) continue;
    deadline =
        std::min(deadline, cost >= share ? now_ : scheduler.get_window().get_pacing_deadline());
  }
  return deadline;
}

void EdgeClient::append_packet(Stream& stream, const QueuedPacket& packet, Duration expected_cost) {
  std::copy_n(
      packet.bytes.data(), packet.bytes.size(),
      append_record(stream, packet.kind, Time(), packet.bytes.size(), packet.origin).data());
  stream.scheduler->get_window().set_expected_cost(expected_cost);
}

void EdgeClient::drop_queued_packet(Stream& stream, const QueuedPacket& packet) {
  record_discard(stream.partition, packet.origin.other_partition);
  queue_handlers_.handle_drop(stream.partition, packet);
}

}  // namespace chainkeeper
