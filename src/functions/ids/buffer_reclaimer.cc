#include "buffer_reclaimer.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace chainkeeper::ids {
namespace {

constexpr Duration kMinReclaimedIdleTime = std::chrono::seconds(1);

// A search starts above the first share of a limit, and frees buffers down to the second.
constexpr std::uint32_t kHighUsageEighths = 7;
constexpr std::uint32_t kLowUsageEighths = 6;

// These bound the work of searches that free too little. The second kind reads the whole table.
constexpr Duration kSubscriberSearchInterval = std::chrono::seconds(1);
constexpr Duration kTableSearchInterval = std::chrono::seconds(5);

bool has_large_buffers(const FlowKey& key, Flow& flow) {
  return flow.may_match_at_expiry() ||
         BufferOwner{key, flow.allocation, Direction::kOutbound}.has_blob(
             BlobKind::kRetainedBytes) ||
         BufferOwner{key, flow.allocation, Direction::kInbound}.has_blob(BlobKind::kRetainedBytes);
}

}  // namespace

void BufferReclaimer::reclaim_buffers(const Inspection& inspection, Resource resource) {
  const Direction pool = inspection.flow.allocation.get_pool();
  for (const auto& account : QuotaTable::make_keys(inspection.packet.flow, pool, resource)) {
    if (quotas_.exceeds_eighths(account, resource, kHighUsageEighths) &&
        recent_searches_.peek(account) == nullptr) [[unlikely]] {
      reclaim_account(inspection, account, resource);
    }
  }
}

void BufferReclaimer::reclaim_account(const Inspection& inspection,
                                      const QuotaTable::AccountKey& account, Resource resource) {
  const Packet& packet = inspection.packet;
  const bool is_subscriber = account.scope == QuotaTable::Scope::kSubscriber;
  candidates_.clear();
  flows_.visit_buffered_flows(
      is_subscriber ? &packet.flow.local_address : nullptr, packet.time,
      [&](const FlowKey& key, Flow& flow, Duration idle_time) {
        const auto accounts = QuotaTable::make_keys(key, flow.allocation.get_pool(), resource);
        if (idle_time >= kMinReclaimedIdleTime && key != packet.flow &&
            accounts[static_cast<std::size_t>(account.scope)] == account) {
          candidates_.push_back({has_large_buffers(key, flow), idle_time, key});
        }
      });
  std::ranges::stable_sort(candidates_, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.has_large_buffers, candidate.idle_time);
  });
  for (const Candidate& candidate : candidates_) {
    if (flows_.free_buffers(candidate.key, resource, inspection.context))
      ++inspection.counters.buffer_limit_hits;
    if (!quotas_.exceeds_eighths(account, resource, kLowUsageEighths)) return;
  }
  recent_searches_.insert(
      account, packet.time + (is_subscriber ? kSubscriberSearchInterval : kTableSearchInterval));
}

}  // namespace chainkeeper::ids
