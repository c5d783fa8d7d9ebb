#include "control/balance.h"

#include <algorithm>
#include <numeric>

namespace chainkeeper {
namespace {

// Returns the weight of each of `nodes`, scaled so that the mean of the known ones is an integer.
std::vector<std::uint64_t> resolve_weights(const std::vector<NodeId>& nodes,
                                           const NodeWeights& weights) {
  std::uint64_t known_count = 0;
  std::uint64_t known_sum = 0;
  for (const NodeId& node : nodes) {
    if (const auto found = weights.find(node); found != weights.end()) {
      ++known_count;
      known_sum += found->second;
    }
  }
  std::vector<std::uint64_t> resolved(nodes.size(), 1);
  for (std::size_t bin = 0; known_sum > 0 && bin < nodes.size(); ++bin) {
    const auto found = weights.find(nodes[bin]);
    resolved[bin] = found == weights.end() ? known_sum : found->second * known_count;
  }
  return resolved;
}

}  // namespace

NodeWeights count_items(const std::vector<NodeId>& nodes, const std::vector<std::uint32_t>& bins) {
  NodeWeights counts;
  for (const NodeId& node : nodes) counts[node] = 0;
  for (const std::uint32_t bin : bins) {
    if (bin != kUnplaced) ++counts[nodes[bin]];
  }
  return counts;
}

std::vector<std::uint32_t> compute_quotas(const std::vector<NodeId>& nodes,
                                          const NodeWeights& weights,
                                          const std::vector<std::uint32_t>& counts,
                                          std::size_t item_count) {
  const std::vector<std::uint64_t> shares = resolve_weights(nodes, weights);
  const std::uint64_t total_share = std::reduce(shares.begin(), shares.end());
  std::vector<std::uint32_t> quotas;
  std::vector<std::uint32_t> rounded_bins;
  std::size_t remainder = item_count;
  for (std::uint32_t bin = 0; bin < nodes.size(); ++bin) {
    remainder -= quotas.emplace_back(item_count * shares[bin] / total_share);
    if (item_count * shares[bin] % total_share != 0) rounded_bins.push_back(bin);
  }
  std::ranges::stable_sort(rounded_bins, std::greater{}, [&](std::uint32_t bin) {
    return std::int64_t{counts[bin]} - quotas[bin];
  });
  for (std::size_t rank = 0; rank < remainder; ++rank) ++quotas[rounded_bins[rank]];
  return quotas;
}

}  // namespace chainkeeper
