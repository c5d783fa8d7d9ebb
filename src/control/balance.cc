#include "control/balance.h"

#include <algorithm>
#include <numeric>

#include "base/invariant.h"

namespace chainkeeper {

NodeWeights count_items(const std::vector<NodeId>& nodes, std::span<const std::uint32_t> bins) {
  NodeWeights counts;
  for (const NodeId& node : nodes) counts[node] = 0;
  for (const std::uint32_t bin : bins) {
    if (bin != kUnplaced) ++counts[nodes[bin]];
  }
  return counts;
}

std::vector<std::uint32_t> compute_quotas(const std::vector<double>& shares,
                                          const std::vector<double>& demands,
                                          std::size_t item_count) {
  constexpr double kRoundingError = 1e-9;
  const double total_share = std::reduce(shares.begin(), shares.end());
  std::vector<std::uint32_t> quotas;
  std::vector<std::uint32_t> rounded_bins;
  std::size_t remainder = item_count;
  for (std::uint32_t bin = 0; bin < shares.size(); ++bin) {
    const double exact_quota =
        item_count * (total_share > 0 ? shares[bin] / total_share : 1.0 / shares.size());
    remainder -= quotas.emplace_back(exact_quota + kRoundingError);
    if (exact_quota > quotas.back() + kRoundingError) rounded_bins.push_back(bin);
  }
  CHECK_INVARIANT(remainder <= rounded_bins.size(), "remainder {} exceeds the {} rounded quotas",
                  remainder, rounded_bins.size());
  std::ranges::stable_sort(rounded_bins, std::greater{},
                           [&](std::uint32_t bin) { return demands[bin] - quotas[bin]; });
  for (std::size_t rank = 0; rank < remainder; ++rank) ++quotas[rounded_bins[rank]];
  return quotas;
}

void WeightedBins::divide_items(std::size_t item_count, const std::vector<std::uint32_t>& bins,
                                std::vector<std::uint32_t>& quotas) const {
  double known_count = 0;
  double known_sum = 0;
  for (const std::uint32_t bin : bins) {
    if (const auto found = weights.find(nodes[bin]); found != weights.end()) {
      ++known_count;
      known_sum += found->second;
    }
  }
  std::vector<double> shares;
  std::vector<double> demands;
  for (const std::uint32_t bin : bins) {
    const auto found = weights.find(nodes[bin]);
    shares.push_back(found == weights.end() ? known_sum : found->second * known_count);
    demands.push_back(counts[bin]);
  }
  const std::vector<std::uint32_t> bin_quotas = compute_quotas(shares, demands, item_count);
  for (std::size_t index = 0; index < bins.size(); ++index) quotas[bins[index]] = bin_quotas[index];
}

}  // namespace chainkeeper
