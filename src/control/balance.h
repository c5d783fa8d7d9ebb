// What the placement of replicas and of instances have in common.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <span>
#include <vector>

#include "base/node_id.h"

namespace chainkeeper {

// A live node that is not drained.
struct Candidate {
  NodeId id;
  std::uint64_t domain = 0;  // The hash of its failure domain's name.
  bool holds_only_shards = false;

  friend bool operator==(const Candidate&, const Candidate&) = default;
};

inline constexpr std::uint32_t kUnplaced = std::numeric_limits<std::uint32_t>::max();

// With fewer, one node takes all the work of a failed one.
inline constexpr std::uint32_t kMinPartitionsPerNode = 2;

// The relative number of items that each node should hold. A node without an entry has the mean
// weight, so an empty map means equal numbers.
using NodeWeights = std::map<NodeId, std::uint32_t>;

// `bins` has an index into `nodes`, or kUnplaced, for each item.
NodeWeights count_items(const std::vector<NodeId>& nodes, std::span<const std::uint32_t> bins);

// What the move of a leader or an active instance must transfer, in ascending order.
enum class MoveCost : std::uint8_t { kWarm, kLoadsCache, kCopiesState };

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Divides `item_count` in proportion to `shares`, or evenly if all are 0. The bins whose `demands`
// exceed their share most get the remainder.
std::vector<std::uint32_t> compute_quotas(const std::vector<double>& shares,
                                          const std::vector<double>& demands,
                                          std::size_t item_count);

struct WeightedBins {
  const std::vector<NodeId>& nodes;  // By bin.
  const NodeWeights& weights;
  const std::vector<std::uint32_t>& counts;  // By bin: the items that it holds now.

  // Divides `item_count` by weight among `bins`, and sets their elements of `quotas`. Reaching
  // those moves the fewest items.
  void divide_items(std::size_t item_count, const std::vector<std::uint32_t>& bins,
                    std::vector<std::uint32_t>& quotas) const;
};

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
