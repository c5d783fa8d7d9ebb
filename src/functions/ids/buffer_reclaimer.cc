#include "buffer_reclaimer.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

namespace chainkeeper::ids {
namespace {

// Buffers are freed above the first share of a limit. The search of a subscriber's flows, which has
// no small bound, frees them down to the second.
constexpr std::uint32_t kHighUsageEighths = 7;
constexpr std::uint32_t kLowUsageEighths = 6;

constexpr std::uint32_t kSlotsPerSearch = 256;
constexpr std::size_t kMaxEvictionsPerSearch = 8;  // Of a clock hand.
constexpr Duration kMinEvictedIdleTime = std::chrono::seconds(1);
constexpr Duration kMinAbandonedIdleTime = std::chrono::seconds(10);
constexpr Duration kRevolutionDelay = std::chrono::seconds(1);
constexpr Duration kHandTimeout = std::chrono::minutes(10);

QuotaTable::AccountKey make_subscriber_account(const Inspection& inspection, Resource resource) {
  return QuotaTable::make_keys(inspection.packet.flow, inspection.flow.allocation.get_pool(),
                               resource)[static_cast<std::size_t>(QuotaTable::Scope::kSubscriber)];
}

bool has_held_bytes(const Flow& flow) {
  constexpr unsigned kMask = 3U << get_blob_slot(BlobKind::kHeldRanges, Direction::kOutbound);
  return (flow.allocation.blob_mask & kMask) != 0;
}

}  // namespace

void BufferReclaimer::reclaim_buffers(const Inspection& inspection, Resource resource,
                                      bool skips_subscriber) {
  const Direction pool = inspection.flow.allocation.get_pool();
  if (!quotas_.has_account_above(inspection.packet.flow, pool, resource, kHighUsageEighths)) return;
  for (const auto& account : QuotaTable::make_keys(inspection.packet.flow, pool, resource)) {
    if (skips_subscriber && account.scope == QuotaTable::Scope::kSubscriber) continue;
    if (quotas_.exceeds_eighths(account, resource, kHighUsageEighths))
      search_flows(inspection, account, resource, kMinEvictedIdleTime);
  }
}

bool BufferReclaimer::is_nearly_full(const Inspection& inspection, Resource resource) const {
  return quotas_.exceeds_eighths(make_subscriber_account(inspection, resource), resource,
                                 kHighUsageEighths);
}

bool BufferReclaimer::is_near_eviction(const Inspection& inspection, Resource resource) const {
  return quotas_.exceeds_eighths(make_subscriber_account(inspection, resource), resource,
                                 kLowUsageEighths);
}

bool BufferReclaimer::reclaim_abandoned_buffers(const Inspection& inspection, Resource resource) {
  search_flows(inspection, make_subscriber_account(inspection, resource), resource,
               kMinAbandonedIdleTime);
  return !is_nearly_full(inspection, resource);
}

bool BufferReclaimer::reclaim_abandoned_gaps(const Inspection& inspection) {
  search_flows(inspection, make_subscriber_account(inspection, Resource::kBufferBytes),
               Resource::kBufferBytes, kMinAbandonedIdleTime, /*requires_gap=*/true);
  return !is_near_eviction(inspection, Resource::kBufferBytes);
}

void BufferReclaimer::search_flows(const Inspection& inspection,
                                   const QuotaTable::AccountKey& account, Resource resource,
                                   Duration min_idle_time, bool requires_gap) {
  const Hand* stored_hand = hands_.peek(account);
  Hand hand = stored_hand != nullptr ? *stored_hand : Hand{.is_moving = true};
  if (!hand.is_moving && (requires_gap || !hand.requires_gap)) return;
  const Packet& packet = inspection.packet;
  const auto add_candidate = [&](const FlowKey& key, const Flow& flow, Duration idle_time) {
    const auto accounts = QuotaTable::make_keys(key, flow.allocation.get_pool(), resource);
    if (idle_time >= min_idle_time && flow.has_reclaimable_buffers(resource) &&
        (!requires_gap || has_held_bytes(flow)) &&
        accounts[static_cast<std::size_t>(account.scope)] == account && key != packet.flow) {
      candidates_.push_back({flow.has_large_buffers(), idle_time, key});
    }
  };
  candidates_.clear();
  const bool is_subscriber = account.scope == QuotaTable::Scope::kSubscriber;
  std::uint32_t next_slot = UINT32_MAX;
  if (is_subscriber) {
    flows_.visit_buffered_flows(packet.flow.local_address, packet.time, add_candidate);
  } else {
    next_slot =
        flows_.scan_buffered_flows(hand.next_slot, kSlotsPerSearch, packet.time, add_candidate);
  }
  std::ranges::stable_sort(candidates_, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.has_large_buffers, candidate.idle_time);
  });
  const std::uint32_t target_eighths = is_subscriber ? kLowUsageEighths : kHighUsageEighths;
  const std::size_t max_count = is_subscriber ? SIZE_MAX : kMaxEvictionsPerSearch;
  bool has_room = false;
  std::size_t count = 0;
  for (; !has_room && count < std::min(candidates_.size(), max_count); ++count) {
    flows_.free_buffers(candidates_[count].key, resource);
    has_room = !quotas_.exceeds_eighths(account, resource, target_eighths);
  }
  inspection.counters.buffer_limit_hits += count;
  hand.has_evicted |= count > 0;
  // The hand waits for the candidates that are still needed.
  if (has_room || count == candidates_.size()) hand.next_slot = next_slot;

  if (const auto row = hands_.find(account)) row.erase();
  if (hand.next_slot != UINT32_MAX) {
    *hands_.insert(account, packet.time + kHandTimeout) = hand;
  } else if (is_subscriber ? !has_room : !hand.has_evicted) {
    *hands_.insert(account, packet.time + kRevolutionDelay) = Hand{.requires_gap = requires_gap};
  }
}

}  // namespace chainkeeper::ids
