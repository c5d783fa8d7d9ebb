#include "edge/costly_flow_queue.h"

#include <utility>

#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr Duration kMinCostlyPacketCost = 20us;
constexpr Duration kActivationDuration = 1s;
// A packet is dropped if it has waited for this much work of costly flows, beyond the work that a
// load within the capacity can have queued during a stall.
constexpr Duration kMaxAwaitedCost = 1s;
// Beyond the work in flight. A shorter time without outcomes can be a normal round trip.
constexpr Duration kMinSummedStallDuration = 100ms;
constexpr std::size_t kMaxCostlyQueueBytes = std::size_t{16} << 20U;
constexpr std::size_t kMaxTrackedFlowCount = 65'536;

constexpr Duration kCostPeriod = 1s;
constexpr int kCostPeriodCount = 10;
// The baseline includes this many free packets, so that the start of a flood cannot set it.
constexpr int kPriorPacketCount = 1000;

}  // namespace

bool CostlyFlowQueue::hold_packet(const Record& record, const PacketOrigin& origin) {
  bool is_fragment = false;
  const std::optional<std::uint64_t> flow_hash = hash_flow(record, &is_fragment);
  if (!flow_hash) return false;
  const auto found = flows_.find(*flow_hash);
  if (found == flows_.end()) {
    add_flow(*flow_hash);
    return false;
  }
  Flow& flow = found->second;
  // The later fragments name no flow, so they would overtake a first one that waits.
  if (is_fragment) {
    request_flush(*flow_hash, flow);
    return false;
  }
  if (flow.packets.empty() && (!is_active_ || (flow.mean_cost && !is_costly(flow)))) return false;
  const Duration cost = flow.mean_cost.value_or(0s);
  flow.packets.push_back(
      {record.kind, {record.body.begin(), record.body.end()}, origin, released_cost_, cost});
  held_cost_ += cost;
  overload_cost_ += cost;
  ++held_count_;
  held_byte_count_ += sizeof(HeldPacket) + record.body.size();
  schedule_flow(*flow_hash, flow);
  return true;
}

void CostlyFlowQueue::update_activation(bool is_congested, MonotonicTime now) {
  // A disabled queue misses outcomes, and a flow would wait forever for its first one.
  if (!is_enabled() && !flows_.empty()) flows_ = {};
  update_stall_duration(is_congested, now);
  overload_cost_ -= now - std::exchange(update_time_, now).value_or(now);
  overload_cost_ = std::clamp(overload_cost_, -stall_duration_, 2 * kMaxAwaitedCost);
  if ((is_congested && excess_cost_ >= kActivationCost) || !schedule_.empty()) {
    is_active_ = true;
    activation_end_ = now + kActivationDuration;
  } else if (is_active_ && now >= activation_end_) {
    is_active_ = false;
  }
  if (now < period_end_) return;
  period_end_ = now + kCostPeriod;
  const auto count = static_cast<std::int64_t>(
      outcome_count_ - std::exchange(period_first_outcome_, outcome_count_));
  const Duration cost = std::exchange(period_cost_, {});
  if (is_active_) return;
  baseline_count_ += count - baseline_count_ / kCostPeriodCount;
  baseline_cost_ += cost - baseline_cost_ / kCostPeriodCount;
  normal_cost_ = kMinNormalCost + 2 * baseline_cost_ / (baseline_count_ + kPriorPacketCount);
}

// A stall is congestion without outcomes, or a pause of the edge between two calls.
void CostlyFlowQueue::update_stall_duration(bool is_congested, MonotonicTime now) {
  if (held_count_ == 0 && now >= stall_end_time_ + kActivationDuration)
    stall_duration_ = ended_stall_duration_ = {};
  const Duration duration = now - progress_time_.value_or(now);
  if (ended_stall_duration_ + duration > stall_duration_) {
    stall_duration_ = ended_stall_duration_ + duration;
    stall_end_time_ = now;
  }
  if (std::exchange(progress_outcome_count_, outcome_count_) == outcome_count_ && is_congested)
    return;
  progress_time_ = now;
  if (duration >= cost_in_flight_ + kMinSummedStallDuration) ended_stall_duration_ += duration;
}

// Stalls do not explain the backlog of a flood, which would otherwise wait for the sum of them all.
// Requires that `flow` has just left `schedule_`.
Duration CostlyFlowQueue::get_max_awaited_cost(const Flow& flow) const {
  const bool is_flood =
      overload_cost_ > kMaxAwaitedCost && std::ssize(flow.packets) * flow.mean_cost.value_or(0s) >=
                                              held_cost_ / (std::ssize(schedule_) + 1);
  return kMaxAwaitedCost + (is_flood ? 0s : stall_duration_);
}

void CostlyFlowQueue::release_packets(PacketSender send_packet, DropHandler drop_packet) {
  enforce_byte_limit(drop_packet);
  for (const std::uint64_t flow_hash : flushed_flows_) {
    Flow& flow = flows_.at(flow_hash);
    flow.must_flush = false;
    while (!flow.packets.empty()) send_packet(take_packet(flow));
  }
  flushed_flows_.clear();
  release_costly_packets(send_packet, drop_packet);
}

std::optional<std::uint64_t> CostlyFlowQueue::hash_flow(const Record& record,
                                                        bool* is_fragment) const {
  Packet packet;
  if (!is_packet(record.kind) ||
      parse_packet(record.body, get_direction(record.kind), packet) != ParseError::kNone) {
    return std::nullopt;
  }
  if (is_fragment != nullptr) *is_fragment = packet.is_fragment();
  return hash_value(packet.flow, hash_seed_ + static_cast<std::uint64_t>(packet.direction));
}

// Returns null if the table is full.
CostlyFlowQueue::Flow* CostlyFlowQueue::add_flow(std::uint64_t flow_hash) {
  return flows_.size() < kMaxTrackedFlowCount ? &flows_[flow_hash] : nullptr;
}

bool CostlyFlowQueue::is_costly(const Flow& flow) const {
  return flow.mean_cost.value_or(0s) >= std::max(kMinCostlyPacketCost, normal_cost_);
}

void CostlyFlowQueue::update_flow_cost(std::uint64_t flow_hash, Duration cost) {
  const auto found = flows_.find(flow_hash);
  Flow* flow = found == flows_.end() ? add_flow(flow_hash) : &found->second;
  if (flow == nullptr) return;
  flow->mean_cost = (flow->mean_cost.value_or(cost) + cost) / 2;
  schedule_flow(flow_hash, *flow);
}

void CostlyFlowQueue::schedule_flow(std::uint64_t flow_hash, Flow& flow) {
  if (flow.packets.empty() || !flow.mean_cost) return;
  if (!is_costly(flow)) return request_flush(flow_hash, flow);
  if (!std::exchange(flow.is_scheduled, true)) {
    schedule_.emplace(virtual_time_ + flow.mean_cost.value_or(0s), flow_hash);
  }
}

void CostlyFlowQueue::request_flush(std::uint64_t flow_hash, Flow& flow) {
  if (!flow.packets.empty() && !std::exchange(flow.must_flush, true))
    flushed_flows_.push_back(flow_hash);
}

// Halves the costly flows that have at least their mean length. If most packets have an unknown
// cost, those leave instead, and the edge stream's own limit applies.
void CostlyFlowQueue::enforce_byte_limit(DropHandler drop_packet) {
  if (held_byte_count_ <= kMaxCostlyQueueBytes) return;
  std::size_t costly_count = 0;
  for (const auto& [time, flow_hash] : schedule_)
    costly_count += flows_.at(flow_hash).packets.size();
  if (costly_count < held_count_ / 2) {
    for (auto& [flow_hash, flow] : flows_) {
      if (!is_costly(flow)) request_flush(flow_hash, flow);
    }
    return;
  }
  for (const auto& [time, flow_hash] : schedule_) {
    Flow& flow = flows_.at(flow_hash);
    const std::size_t count = flow.packets.size();
    if (flow.must_flush || count < costly_count / schedule_.size()) continue;
    while (flow.packets.size() > count / 2) drop_packet(take_packet(flow));
  }
}

void CostlyFlowQueue::release_costly_packets(PacketSender send_packet, DropHandler drop_packet) {
  for (; !costs_in_flight_.empty() && costs_in_flight_.front().first < outcome_count_;
       costs_in_flight_.pop_front()) {
    cost_in_flight_ -= costs_in_flight_.front().second;
  }
  while (!schedule_.empty() && cost_in_flight_ < kMaxCostInFlight) {
    const auto [time, flow_hash] = *schedule_.begin();
    schedule_.erase(schedule_.begin());
    virtual_time_ = time;
    Flow& flow = flows_.at(flow_hash);
    flow.is_scheduled = false;
    const Duration max_awaited_cost = get_max_awaited_cost(flow);
    while (flow.packets.size() > 1 &&
           released_cost_ - flow.packets.front().released_cost > max_awaited_cost) {
      drop_packet(take_packet(flow));
    }
    if (flow.packets.empty()) continue;
    const Duration cost = flow.mean_cost.value_or(0s);
    costs_in_flight_.emplace_back(send_packet(take_packet(flow)), cost);
    cost_in_flight_ += cost;
    released_cost_ += cost;
    schedule_flow(flow_hash, flow);
  }
}

CostlyFlowQueue::HeldPacket CostlyFlowQueue::take_packet(Flow& flow) {
  HeldPacket packet = std::move(flow.packets.front());
  flow.packets.pop_front();
  --held_count_;
  held_cost_ -= packet.cost;
  held_byte_count_ -= sizeof(HeldPacket) + packet.bytes.size();
  return packet;
}

}  // namespace chainkeeper
