#include "flow_reclaimer.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include "idle_deadline.h"

namespace chainkeeper::nat {
namespace {

// A search reads all flows of a subscriber. It ends this fraction of them, so that each new flow
// pays for a constant number of reads, and the most recently finished flows stay.
constexpr std::size_t kReclaimedFlowDivisor = 8;

// After a search that ended fewer, the next waits this long for each flow that it would read. That
// bounds the CPU time of a subscriber whose quota is full of live flows.
constexpr Duration kSearchDelayPerFlow = std::chrono::microseconds(100);

constexpr std::array kFlowProtocols{kTcp, kUdp, kIcmp};
constexpr std::uint8_t kAllProtocolsMask = 7;

std::uint8_t get_protocol_bit(std::uint8_t protocol) {
  return 1U << (std::ranges::find(kFlowProtocols, protocol) - kFlowProtocols.begin());
}

std::uint64_t get_candidate_group(std::uint32_t subscriber_address, std::uint8_t protocol) {
  return (std::uint64_t{subscriber_address} << 8U) | protocol;
}

// A flow is idle only if none of its packets can still be waiting.
bool has_ended(const IdlePeriod& period, const Context& context) {
  return period.get_end_time() <= (period.required_time == Duration::zero()
                                       ? context.get_time()
                                       : context.get_progress().complete_until);
}

}  // namespace

FlowReclaimer::FlowReclaimer(TableSetup& setup, const NatConfig& config, FlowTable& flows,
                             const DeliveryTable& deliveries, const TimeoutHistory& timeouts)
    : flows_(flows),
      deliveries_(deliveries),
      timeouts_(timeouts),
      delays_(setup, "reclaim_delays", {.max_row_count = config.max_subscribers_per_partition}),
      candidates_(setup, "reclaim_candidates", {.max_row_count = config.max_flows_per_partition}),
      pending_candidates_(setup, "pending_reclaim_candidates",
                          {.max_row_count = config.max_flows_per_partition}) {
  candidates_.set_group_function([](const CandidateKey& key) {
    return get_candidate_group(key.subscriber_address, key.flow.public_end.protocol);
  });
  pending_candidates_.set_expiry_handler([this](const auto& row, Context& context) {
    if (const auto flow = flows_.find_flow(row.get_key())) add_candidate(flow, context.get_time());
  });
}

bool FlowReclaimer::reclaim_flows(const Packet& packet, DropReason limit, Context& context) {
  const std::uint32_t subscriber_address =
      get_subscriber_address(packet.flow.local_address.to_ipv4());
  const bool needs_port = limit == DropReason::kPortQuota || limit == DropReason::kAddressFull;
  const bool needs_row = limit == DropReason::kFlowQuota || limit == DropReason::kTableFull;
  if (!needs_port && !needs_row) return false;
  const ProtocolMask protocols = needs_port ? get_protocol_bit(packet.protocol) : kAllProtocolsMask;
  const ProtocolMask* delayed_protocols = delays_.peek(subscriber_address);
  if (delayed_protocols != nullptr && (*delayed_protocols & protocols) == protocols) {
    return end_candidates(subscriber_address, protocols, context);
  }
  return search_flows(subscriber_address, protocols, limit, context);
}

// Returns nothing if `flow` is live however long it is idle.
std::optional<IdlePeriod> FlowReclaimer::get_idle_period(const FlowTable::FlowRow& flow) const {
  const PublicFlowKey key = flow.get_key();
  const std::uint8_t protocol = key.public_end.protocol;
  const std::optional<Duration> idle_time = flow->state.get_reclaim_idle_time(protocol);
  if (!idle_time) return protocol == kTcp ? deliveries_.get_idle_period(key) : std::nullopt;
  if (protocol == kTcp && flow->state.is_closed_without_reset()) {
    if (const std::optional<IdlePeriod> period = deliveries_.get_idle_period(key)) return period;
  }
  const Duration timeout =
      flow->state.get_timeout(protocol, timeouts_.get_timeouts(flow->timeout_generation));
  return IdlePeriod{*idle_time, get_refresh_time(flow.get_deadline(), timeout)};
}

bool FlowReclaimer::search_flows(std::uint32_t subscriber_address, ProtocolMask protocols,
                                 DropReason limit, Context& context) {
  const Time now = context.get_time();
  std::size_t flow_count = 0;
  std::vector<std::pair<PublicFlowKey, IdlePeriod>> finished_flows;
  std::vector<PublicFlowKey> finishing_flows;
  flows_.visit_subscriber_flows(subscriber_address, [&](const FlowTable::FlowRow& flow) {
    ++flow_count;
    const PublicFlowKey key = flow.get_key();
    if ((protocols & get_protocol_bit(key.public_end.protocol)) == 0) return;
    // A superseded flow holds a row, but no quota of its subscriber.
    const bool is_redundant = limit == DropReason::kTableFull && flow->state.is_superseded();
    const std::optional<IdlePeriod> period =
        is_redundant ? IdlePeriod{{}, now} : get_idle_period(flow);
    if (!period) return;
    if (!has_ended(*period, context)) return finishing_flows.push_back(key);
    finished_flows.emplace_back(key, *period);
  });

  const std::size_t target_count = flow_count / kReclaimedFlowDivisor + 1;
  if (flow_count != 0 && finished_flows.size() < target_count) {
    const auto delay =
        delays_.find_or_insert(subscriber_address, now + flow_count * kSearchDelayPerFlow);
    if (delay) *delay |= protocols;
    for (const PublicFlowKey& key : finishing_flows) add_candidate(flows_.find_flow(key), now);
  }
  // Flows that have certainly ended go first.
  std::ranges::stable_sort(finished_flows, {}, [](const auto& flow) {
    return std::pair(flow.second.required_time, flow.second.start_time);
  });
  finished_flows.resize(std::min(finished_flows.size(), target_count));
  for (const auto& [key, period] : finished_flows) flows_.end_flow(key, context);
  return !finished_flows.empty();
}

bool FlowReclaimer::end_candidates(std::uint32_t subscriber_address, ProtocolMask protocols,
                                   Context& context) {
  bool has_ended_flow = false;
  for (const std::uint8_t protocol : kFlowProtocols) {
    if ((protocols & get_protocol_bit(protocol)) == 0) continue;
    candidates_.visit_group(
        get_candidate_group(subscriber_address, protocol), [&](const auto& row) {
          const PublicFlowKey key = row.get_key().flow;
          row.erase();
          // The flow may have ended or resumed since it became a candidate.
          const FlowTable::FlowRow flow = flows_.find_flow(key);
          if (!flow || get_subscriber_address(flow->inside_address) != subscriber_address) return;
          const std::optional<IdlePeriod> period = get_idle_period(flow);
          if (!period || !has_ended(*period, context)) return;
          flows_.end_flow(key, context);
          has_ended_flow = true;
        });
  }
  return has_ended_flow;
}

void FlowReclaimer::update_candidate(const Packet& packet, const Translation& translation) {
  const TransportAddress original{packet.flow.local_address.to_ipv4(), packet.flow.local_port,
                                  packet.flow.protocol};
  const TransportAddress translated{translation.address, translation.port, packet.flow.protocol};
  const TransportAddress& inside = packet.is_outbound() ? original : translated;
  if (delays_.peek(get_subscriber_address(inside.address)) == nullptr) return;
  const FlowTable::FlowRow flow =
      flows_.find_flow({packet.is_outbound() ? translated : original,
                        packet.flow.remote_address.to_ipv4(), packet.flow.remote_port});
  if (flow) add_candidate(flow, packet.time);
}

// Does nothing unless `flow` finishes before the delay of its subscriber ends.
void FlowReclaimer::add_candidate(const FlowTable::FlowRow& flow, Time now) {
  const std::optional<IdlePeriod> period = get_idle_period(flow);
  if (!period) return;
  const Time end_time = period->get_end_time();
  const std::uint32_t subscriber_address = get_subscriber_address(flow->inside_address);
  const auto delay = delays_.find(subscriber_address);
  if (!delay || end_time >= delay.get_deadline()) return;
  if (end_time <= now) {
    candidates_.find_or_insert({flow.get_key(), subscriber_address}, delay.get_deadline());
  } else if (const auto pending = pending_candidates_.find_or_insert(flow.get_key(), end_time)) {
    pending.set_deadline(end_time);
  }
}

void FlowReclaimer::release_subscriber(std::uint32_t subscriber_address) {
  if (const auto delay = delays_.find(subscriber_address)) delay.erase();
}

}  // namespace chainkeeper::nat
