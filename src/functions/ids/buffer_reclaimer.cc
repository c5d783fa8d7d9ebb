#include "buffer_reclaimer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace chainkeeper::ids {
namespace {

// Buffers are freed above the first share of a limit. A search frees them down to the second.
constexpr std::uint32_t kHighUsageEighths = 7;
constexpr std::uint32_t kLowUsageEighths = 6;

// These bound the work of searches that free too little. The second kind reads the whole table.
constexpr Duration kSubscriberSearchInterval = std::chrono::seconds(1);
constexpr Duration kTableSearchInterval = std::chrono::seconds(5);

}  // namespace

void BufferReclaimer::reclaim_buffers(const Inspection& inspection, Resource resource) {
  const Direction pool = inspection.flow.allocation.get_pool();
  for (const auto& account : QuotaTable::make_keys(inspection.packet.flow, pool, resource)) {
    if (!quotas_.exceeds_eighths(account, resource, kHighUsageEighths)) [[likely]] {
      continue;
    }
    if (account.scope != QuotaTable::Scope::kSubscriber && flows_.get_idle_index().is_complete()) {
      evict_indexed_flows(inspection, account, resource);
    } else if (recent_searches_.peek(account) == nullptr) {
      reclaim_account(inspection, account, resource);
    }
  }
}

void BufferReclaimer::evict_indexed_flows(const Inspection& inspection,
                                          const QuotaTable::AccountKey& account,
                                          Resource resource) {
  IdleFlowIndex& index = flows_.get_idle_index();
  for (int count = 0; count < kMaxEvictedOwnerCount; ++count) {
    const std::optional<FlowKey> key = index.pop_flow(account, resource);
    if (!key) return;
    if (*key == inspection.packet.flow) {
      index.record_activity(*key, inspection.packet.time);
    } else if (flows_.free_buffers(*key, resource)) {
      ++inspection.counters.buffer_limit_hits;
    }
    if (!quotas_.exceeds_eighths(account, resource, kHighUsageEighths)) return;
  }
}

// Searches the subscriber's flows, or all flows for a shared account whose index is incomplete.
void BufferReclaimer::reclaim_account(const Inspection& inspection,
                                      const QuotaTable::AccountKey& account, Resource resource) {
  const Packet& packet = inspection.packet;
  const bool is_subscriber = account.scope == QuotaTable::Scope::kSubscriber;
  IdleFlowIndex& index = flows_.get_idle_index();
  bool is_index_complete = !is_subscriber;
  candidates_.clear();
  flows_.visit_buffered_flows(is_subscriber ? &packet.flow.local_address : nullptr, packet.time,
                              [&](const FlowKey& key, Flow& flow, Duration idle_time) {
                                if (is_index_complete && flow.has_reclaimable_buffers())
                                  is_index_complete = index.contains_flow(key);
                                const auto accounts = QuotaTable::make_keys(
                                    key, flow.allocation.get_pool(), resource);
                                if (idle_time >= kMinReclaimedIdleTime && key != packet.flow &&
                                    accounts[static_cast<std::size_t>(account.scope)] == account) {
                                  candidates_.push_back({flow.has_large_buffers(), idle_time, key});
                                }
                              });
  if (is_index_complete) index.mark_complete();
  std::ranges::stable_sort(candidates_, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.has_large_buffers, candidate.idle_time);
  });
  for (const Candidate& candidate : candidates_) {
    if (flows_.free_buffers(candidate.key, resource)) ++inspection.counters.buffer_limit_hits;
    if (!quotas_.exceeds_eighths(account, resource, kLowUsageEighths)) return;
  }
  recent_searches_.insert(
      account, packet.time + (is_subscriber ? kSubscriberSearchInterval : kTableSearchInterval));
}

}  // namespace chainkeeper::ids
