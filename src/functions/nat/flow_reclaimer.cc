#include "flow_reclaimer.h"

#include <algorithm>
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

struct FinishedFlow {
  FlowTable::PublicFlowKey key;
  // The required idle time, then the last activity: flows that have certainly ended go first.
  std::pair<Duration, Time> rank;
};

}  // namespace

FlowReclaimer::FlowReclaimer(TableSetup& setup, const NatConfig& config, FlowTable& flows)
    : config_(config),
      flows_(flows),
      delays_(setup, "reclaim_delays", {.max_row_count = config.max_subscribers_per_partition}) {}

bool FlowReclaimer::reclaim_flows(const Packet& packet, DropReason limit, Context& context) {
  const std::uint32_t subscriber_address = packet.flow.local_address.to_ipv4();
  const bool needs_port = limit == DropReason::kPortQuota || limit == DropReason::kAddressFull;
  const bool needs_row = limit == DropReason::kFlowQuota || limit == DropReason::kTableFull;
  if ((!needs_port && !needs_row) || delays_.peek(subscriber_address) != nullptr) return false;

  std::size_t flow_count = 0;
  std::vector<FinishedFlow> finished_flows;
  flows_.visit_subscriber_flows(subscriber_address, [&](const FlowTable::FlowRow& flow) {
    ++flow_count;
    const std::uint8_t protocol = flow.get_key().public_end.protocol;
    const std::optional<Duration> idle_time = flow->state.get_reclaim_idle_time(protocol);
    if (!idle_time || (needs_port && protocol != packet.protocol)) return;
    const Time last_activity =
        get_refresh_time(flow.get_deadline(), flow->state.get_timeout(protocol, config_.timeouts));
    if (last_activity + *idle_time > packet.time) return;
    finished_flows.push_back({flow.get_key(), {*idle_time, last_activity}});
  });

  const std::size_t target_count = flow_count / kReclaimedFlowDivisor + 1;
  if (flow_count != 0 && finished_flows.size() < target_count) {
    delays_.insert(subscriber_address, packet.time + flow_count * kSearchDelayPerFlow);
  }
  std::ranges::stable_sort(finished_flows, {}, &FinishedFlow::rank);
  finished_flows.resize(std::min(finished_flows.size(), target_count));
  for (const FinishedFlow& flow : finished_flows) flows_.end_flow(flow.key, context);
  return !finished_flows.empty();
}

void FlowReclaimer::release_subscriber(std::uint32_t subscriber_address) {
  if (const auto delay = delays_.find(subscriber_address)) delay.erase();
}

}  // namespace chainkeeper::nat
