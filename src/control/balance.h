// What the placement of replicas and of instances have in common.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <numeric>
#include <vector>

#include "base/node_id.h"

namespace chainkeeper {

// A live node that is not drained.
struct Candidate {
  NodeId id;
  std::uint64_t domain = 0;  // The hash of its failure domain's name.

  friend bool operator==(const Candidate&, const Candidate&) = default;
};

inline constexpr std::uint32_t kUnplaced = std::numeric_limits<std::uint32_t>::max();

// Divides `item_count` evenly among bins that now hold `counts`. The fullest bins get the
// remainder, so that reaching the quotas moves the fewest items.
inline std::vector<std::uint32_t> compute_quotas(const std::vector<std::uint32_t>& counts,
                                                 std::size_t item_count) {
  std::vector<std::uint32_t> order(counts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](std::uint32_t bin) { return counts[bin]; });
  std::vector<std::uint32_t> quotas(counts.size(), item_count / counts.size());
  for (std::size_t rank = 0; rank < item_count % counts.size(); ++rank) ++quotas[order[rank]];
  return quotas;
}

// Returns the lowest index below `count` that has the least `get_cost(index)`. Requires count > 0.
template <typename CostFunction>
std::uint32_t find_cheapest(std::size_t count, const CostFunction& get_cost) {
  std::uint32_t best_index = 0;
  auto best_cost = get_cost(best_index);
  for (std::uint32_t index = 1; index < count; ++index) {
    if (auto cost = get_cost(index); cost < best_cost) {
      best_cost = cost;
      best_index = index;
    }
  }
  return best_index;
}

}  // namespace chainkeeper
