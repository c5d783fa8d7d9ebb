#include "pool_capacity.h"

#include <cmath>
#include <cstdint>
#include <map>

#include <fmt/format.h>

namespace chainkeeper::nat {
namespace {

// The number of partitions by the number of subscribers that each accepts.
using CapacityCounts = std::map<std::uint64_t, std::uint32_t>;

// Uses the normal approximation of each partition's binomial share of `subscriber_count`.
double compute_fit_probability(const CapacityCounts& capacities, double partition_count,
                               double subscriber_count) {
  const double mean = subscriber_count / partition_count;
  const double variance = mean * (1 - 1 / partition_count);
  if (variance == 0) return 1;
  double probability = 1;
  for (const auto& [capacity, count] : capacities) {
    const double margin = static_cast<double>(capacity) + 0.5 - mean;
    probability *= std::pow(std::erfc(-margin / std::sqrt(2 * variance)) / 2, count);
  }
  return probability;
}

// Returns the largest number of subscribers that all get a block with `probability`.
std::uint64_t estimate_subscriber_count(const CapacityCounts& capacities,
                                        std::uint32_t partition_count, double probability) {
  std::uint64_t low = capacities.begin()->first;
  std::uint64_t high = low * partition_count;
  while (low < high) {
    const std::uint64_t middle = high - (high - low) / 2;
    if (compute_fit_probability(capacities, partition_count, static_cast<double>(middle)) >=
        probability) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return low;
}

}  // namespace

void report_pool_capacity(ConfigReader& reader, const NatConfig& config, const PoolConfig& pool) {
  const std::uint32_t partition_count = config.plan.partition_count;
  const std::uint32_t subscribers_per_address =
      pool.get_blocks_per_address() - pool.reserved_blocks_per_address;
  CapacityCounts capacities;
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    ++capacities[config.get_usable_addresses(pool, partition).size() * subscribers_per_address];
  }
  const std::uint64_t block_count = pool.usable_address_count * pool.get_blocks_per_address();
  const std::uint64_t median_count = estimate_subscriber_count(capacities, partition_count, 0.5);
  const std::uint64_t safe_count = estimate_subscriber_count(capacities, partition_count, 0.99);
  reader.inform(
      "public_prefixes",
      fmt::format("about {}% of the pool is usable: {} of its {} port blocks are in use when "
                  "the first partition is full; plan for at most {} subscribers",
                  100 * median_count / block_count, median_count, block_count, safe_count));

  const std::uint64_t min_address_count = capacities.begin()->first / subscribers_per_address;
  if (10 * min_address_count * partition_count >= 9 * pool.usable_address_count) return;
  reader.warn("public_prefixes",
              fmt::format("partitions have {} to {} usable addresses but equal shares of the "
                          "subscribers; use a multiple of {} addresses (cluster.partitions)",
                          min_address_count, capacities.rbegin()->first / subscribers_per_address,
                          partition_count));
}

}  // namespace chainkeeper::nat
