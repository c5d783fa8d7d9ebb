// What the placement of replicas and of instances have in common.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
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

// The relative number of items that each node should hold. A node without an entry has the mean
// weight, so an empty map means equal numbers.
using NodeWeights = std::map<NodeId, std::uint32_t>;

// `bins` has an index into `nodes`, or kUnplaced, for each item.
NodeWeights count_items(const std::vector<NodeId>& nodes, const std::vector<std::uint32_t>& bins);

// Divides `item_count` by `weights` among `nodes`, which now hold `counts`. The fullest get the
// remainder, so that reaching the quotas moves the fewest items.
std::vector<std::uint32_t> compute_quotas(const std::vector<NodeId>& nodes,
                                          const NodeWeights& weights,
                                          const std::vector<std::uint32_t>& counts,
                                          std::size_t item_count);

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
