#include "state/timer_queue.h"

#include <algorithm>
#include <bit>
#include <chrono>

#include "base/append.h"
#include "state/prefetch_queue.h"

namespace chainkeeper {
namespace {

constexpr Duration kImminentInterval = std::chrono::milliseconds(1);
constexpr Duration kOverdueInterval = std::chrono::milliseconds(8);
constexpr std::size_t kMaxPendingCount = 128;

}  // namespace

void TimerQueue::schedule(std::uint32_t slot, Time deadline) {
  if (deadline == kNever) return;
  if (is_imminent(deadline)) return imminent_.push({deadline, slot});
  if (pending_.size() == kMaxPendingCount) flush_pending();
  if (levels_.empty() || slot / kArity >= levels_[0].size()) grow_tree(slot);
  append_fields(pending_, deadline, slot);
  distant_bound_ = std::min(distant_bound_, deadline);
}

std::span<const std::uint32_t> TimerQueue::take_next_slots(Time now) {
  flush_pending();
  horizon_ = std::min(
      std::clamp(now, distant_bound_ + kImminentInterval, distant_bound_ + kOverdueInterval),
      kNever - Duration{1});
  visited_nodes_.resize(levels_.size());
  visited_nodes_.back().assign(1, 0);
  // Breadth first, so that the nodes of one level are loaded together.
  for (std::size_t level = levels_.size(); level-- > 0;) {
    std::vector<std::uint32_t>& children = level == 0 ? taken_slots_ : visited_nodes_[level - 1];
    children.clear();
    PrefetchQueue queue;
    for (const std::uint32_t node_index : visited_nodes_[level]) {
      Node& node = levels_[level][node_index];
      unsigned due_mask = 0;
      for (std::uint32_t index = 0; index < kArity; ++index) {
        due_mask |= static_cast<unsigned>(node.bounds[index] <= horizon_) << index;
      }
      for (; due_mask != 0; due_mask &= due_mask - 1) {
        node.bounds[std::countr_zero(due_mask)] = kNever;
        children.push_back(node_index * kArity + std::countr_zero(due_mask));
        if (level > 0) queue.add_address(&levels_[level - 1][children.back()]);
      }
    }
  }
  for (std::size_t level = 0; level + 1 < levels_.size(); ++level) {
    for (const std::uint32_t node_index : visited_nodes_[level]) {
      levels_[level + 1][node_index / kArity].bounds[node_index % kArity] =
          std::ranges::min(levels_[level][node_index].bounds);
    }
  }
  distant_bound_ = std::ranges::min(levels_.back()[0].bounds);
  return taken_slots_;
}

void TimerQueue::grow_tree(std::uint32_t slot) {
  std::size_t node_index = slot / kArity;
  for (std::size_t level = 0;; ++level, node_index /= kArity) {
    if (level == levels_.size()) {
      Node root;
      if (level > 0) root.bounds[0] = std::ranges::min(levels_.back()[0].bounds);
      levels_.emplace_back().push_back(root);
    }
    while (levels_[level].size() <= node_index) levels_[level].push_back({});
    if (levels_[level].size() == 1) return;
  }
}

void TimerQueue::flush_pending() {
  for (PrefetchQueue queue; const Timer& timer : pending_) {
    queue.add_address(&levels_[0][timer.slot / kArity]);
    if (levels_.size() > 1) queue.add_address(&levels_[1][timer.slot / kArity / kArity]);
  }
  for (const auto [deadline, slot] : pending_) {
    levels_[0][slot / kArity].bounds[slot % kArity] = deadline;
    std::uint32_t index = slot / kArity;
    for (std::size_t level = 1; level < levels_.size(); ++level, index /= kArity) {
      Time& bound = levels_[level][index / kArity].bounds[index % kArity];
      if (bound <= deadline) break;
      bound = deadline;
    }
  }
  pending_.clear();
}

}  // namespace chainkeeper
