// The part of EdgeClient that passes the packets of a sender that cannot wait through the
// PacketScheduler of their partition.
//
// Each bottleneck grants its own credit, and a packet leaves only with all three: the cluster's
// (ClusterCredit), the uplink's (EdgeStream::has_link_credit), and the thread's (TurnBudget for its
// time, and EdgeClient::has_capacity for its memory).
#include <algorithm>

#include "edge/edge_client.h"
#include "packet/datagram_hash.h"

namespace chainkeeper {
namespace {

// For the waiting packets of all partitions together.
constexpr std::size_t kMaxBacklogBytes = std::size_t{256} << 20U;
constexpr Duration kMinTargetDelay = 10us;  // ClusterCredit divides by it.
constexpr Duration kDropCost{250};  // For the TurnBudget, since many packets can time out at once.

}  // namespace

void EdgeClient::create_schedulers(std::uint64_t seed) {
  scheduler_context_ = std::make_unique<SchedulerContext>(seed);
  scheduler_context_->partition_count = streams_.size();
  // One partition may hold as much as its leader and its stream would without a scheduler.
  scheduler_context_->max_partition_byte_count =
      options_.max_queued_byte_count + window_byte_count_;
  scheduler_context_->max_byte_count = kMaxBacklogBytes;
  for (std::uint32_t partition = 0; partition < streams_.size(); ++partition) {
    streams_[partition].scheduler = std::make_unique<PacketScheduler>(
        *scheduler_context_, std::max(options_.target_delay, kMinTargetDelay), seed++, partition);
  }
}

void EdgeClient::set_target_delay(Duration delay) {
  for (Stream& stream : streams_) {
    if (stream.scheduler) stream.scheduler->get_credit().set_target_delay(delay);
  }
}

void EdgeClient::set_address_plan(const AddressPlan& plan) {
  if (scheduler_context_) scheduler_context_->classifier.set_address_plan(plan);
}

Admission EdgeClient::offer_packet(std::uint32_t partition, const QueuedPacket& packet,
                                   std::optional<OrderKey> order_key) {
  Stream& stream = streams_[partition];
  if (stream.scheduler && !order_key && may_be_fragment(packet.bytes)) [[unlikely]]
    order_key = stream.scheduler->assign_order_key(packet);
  const bool is_from_pause =
      stream.scheduler && turn_budget_.is_from_pause(packet.origin.arrival_time, now_);
  if (!stream.scheduler ||
      (is_bypassed(partition) && (is_from_pause || turn_budget_.try_charge(packet.bytes.size()))))
      [[likely]] {
    return submit_record(partition, {packet.kind, Time(), packet.bytes}, packet.origin)
               ? Admission::kSent
               : Admission::kRefused;
  }
  QueuedPacket offered = packet;
  offered.origin.input_start = std::min(packet.origin.input_start, input_start_);
  // A refusal is far cheaper than a copy.
  const bool is_lagging =
      !is_from_pause &&
      turn_budget_.get_input_lag().add_queued_packet(now_ - packet.origin.arrival_time) &&
      is_overloaded(partition);
  if (stream.scheduler->queue_packet(
          offered, order_key, is_lagging,
          [&](const QueuedPacket& dropped) { drop_queued_packet(stream, dropped); })) {
    return Admission::kQueued;
  }
  record_discard(partition, packet.origin.other_partition);
  return Admission::kRefused;
}

Duration EdgeClient::get_longest_queue_wait() const {
  MonotonicTime earliest_time = now_;
  for (const Stream& stream : streams_) {
    if (stream.get_queued_count() == 0) continue;
    stream.scheduler->visit_origins([&](const PacketOrigin& origin) {
      earliest_time = std::min(earliest_time, origin.arrival_time);
    });
  }
  return now_ - earliest_time;
}

// Returns the next deadline.
MonotonicTime EdgeClient::poll_schedulers() {
  MonotonicTime deadline = MonotonicTime::max();
  // A partition that waits for another credit needs none of the thread's.
  std::vector<std::uint32_t>& partitions = scheduler_context_->active_partitions;
  const std::size_t ready_count = std::ranges::count_if(partitions, [this](std::uint32_t index) {
    return get_queued_count(index) > 0 && has_capacity(index) && streams_[index].has_link_credit();
  });
  const std::size_t sharer_count = std::ranges::count_if(partitions, [this](std::uint32_t index) {
    return get_queued_count(index) > 0 && streams_[index].scheduler->get_credit().is_uplink_full();
  });
  const Duration share = turn_budget_.get_share(std::max<std::size_t>(ready_count, 1));
  for (const std::uint32_t partition : partitions) {
    Stream& stream = streams_[partition];
    PacketScheduler& scheduler = *stream.scheduler;
    Duration cost{};
    const auto send_packet = [&](const QueuedPacket& sent, Duration expected_cost) {
      append_packet(stream, sent, expected_cost);
      cost += get_base_cost(sent.bytes.size());
      queue_handlers_.handle_release(stream.partition, sent);
    };
    const auto drop_packet = [&](const QueuedPacket& dropped) {
      drop_queued_packet(stream, dropped);
      cost += kDropCost;
    };
    const auto can_send = [&] {
      return has_capacity(stream.partition) && stream.has_link_credit();
    };
    scheduler.get_credit().set_uplink_sharer_count(std::max<std::size_t>(sharer_count, 1));
    scheduler.poll(now_, drop_packet);
    cost = {};
    const EdgeSequence appended = stream.appended;
    while (cost < share && can_send() && scheduler.release_packet(send_packet, drop_packet)) {
    }
    if (stream.appended != appended) request_flush(stream.partition);
    turn_budget_.charge(cost);
    if (stream.get_queued_count() == 0) continue;
    if (!stream.link.can_send_frame()) scheduler.get_credit().record_full_uplink();
    if (!can_send()) continue;
    deadline =
        std::min(deadline, cost >= share ? now_ : scheduler.get_credit().get_pacing_deadline());
  }
  std::erase_if(partitions, [this](std::uint32_t index) {
    return streams_[index].scheduler->try_deactivate();
  });
  return deadline;
}

void EdgeClient::append_packet(Stream& stream, const QueuedPacket& packet, Duration expected_cost) {
  std::copy_n(
      packet.bytes.data(), packet.bytes.size(),
      append_record(stream, packet.kind, Time(), packet.bytes.size(), packet.origin).data());
  stream.scheduler->get_credit().set_expected_cost(expected_cost);
}

void EdgeClient::drop_queued_packet(Stream& stream, const QueuedPacket& packet) {
  record_discard(stream.partition, packet.origin.other_partition);
  queue_handlers_.handle_drop(stream.partition, packet);
}

}  // namespace chainkeeper
