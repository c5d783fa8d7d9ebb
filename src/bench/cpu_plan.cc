#include "bench/cpu_plan.h"

#include <algorithm>

namespace chainkeeper::bench {
namespace {

// `is_dedicated` has one element per node, in the order of CpuPlan::node_cpus.
std::optional<CpuPlan> assign_cpus(const std::vector<bool>& is_dedicated,
                                   std::uint32_t thread_count,
                                   const std::vector<std::uint32_t>& cpus) {
  const std::size_t sharing_count = std::ranges::count(is_dedicated, false);
  const std::size_t dedicated_count = is_dedicated.size() - sharing_count + thread_count + 1;
  if (cpus.size() < dedicated_count + (sharing_count + 1) / 2) return std::nullopt;
  const std::size_t shared_cpu_count = cpus.size() - dedicated_count;

  CpuPlan plan{.service_cpus = {cpus.front()}};
  auto dedicated_cpu = cpus.rbegin();
  for (; thread_count > 0; --thread_count) plan.generator_cpus.push_back(*dedicated_cpu++);
  std::size_t shared_index = 0;
  for (const bool has_own_cpu : is_dedicated) {
    plan.node_cpus.push_back(has_own_cpu ? *dedicated_cpu++
                                         : cpus[1 + shared_index++ % shared_cpu_count]);
  }
  return plan;
}

// Returns the number of leading store nodes that start with no replica of a shard. Leaders are
// placed round-robin, partitions first, and a replica set consists of consecutive nodes.
std::uint32_t count_nodes_without_shards(const ChainConfig& config) {
  const ClusterConfig& cluster = config.cluster;
  std::uint32_t group_count = cluster.partition_count;
  for (const FunctionConfig& function : config.functions) group_count += function.shard_count;
  if (group_count > cluster.store_node_count) return 0;
  return cluster.partition_count - cluster.partition_count % cluster.replica_count;
}

// Returns the number of store nodes that lead partitions if each of them and each instance can have
// a CPU, beside one replica set for the shards. Otherwise returns 0.
std::uint32_t count_dedicated_leaders(const ChainConfig& config, std::size_t cpu_count) {
  const ClusterConfig& cluster = config.cluster;
  const std::uint32_t leader_count = cluster.store_node_count - cluster.replica_count;
  const bool fits = config.segments.size() == 1 && leader_count > 0 &&
                    leader_count % cluster.replica_count == 0 &&
                    cluster.partition_count % leader_count == 0 &&
                    cpu_count >= leader_count + config.segments.front().instance_count + 2;
  return fits ? leader_count : 0;
}

CpuPlan assign_leader_cpus(const ChainConfig& config, std::uint32_t leader_count,
                           const std::vector<std::uint32_t>& cpus) {
  const auto instance_cpus = cpus.end() - config.segments.front().instance_count;
  CpuPlan plan{.node_cpus = {instance_cpus - leader_count, instance_cpus},
               .service_cpus = {cpus[0]},
               .shard_store_count = config.cluster.store_node_count - leader_count};
  plan.node_cpus.resize(config.cluster.store_node_count, cpus[1]);
  plan.node_cpus.insert(plan.node_cpus.end(), instance_cpus, cpus.end());
  return plan;
}

// Returns the number of store nodes without shards if the chain has one function with several
// shards, and each store node can have a CPU, beside the instance of the partition that it leads.
// Otherwise returns 0.
std::uint32_t count_partition_stores(const ChainConfig& config, std::size_t cpu_count) {
  const ClusterConfig& cluster = config.cluster;
  const std::uint32_t shard_count = config.functions.front().shard_count;
  const std::uint32_t shard_store_count = cluster.replica_count * shard_count;
  const bool fits = config.functions.size() == 1 && shard_count > 1 &&
                    config.segments.front().instance_count == cluster.partition_count &&
                    cluster.store_node_count >= cluster.partition_count + shard_store_count &&
                    cpu_count > cluster.store_node_count;
  return fits ? cluster.store_node_count - shard_store_count : 0;
}

CpuPlan assign_partition_cpus(const ClusterConfig& cluster, std::uint32_t partition_store_count,
                              const std::vector<std::uint32_t>& cpus) {
  const auto store_cpus = cpus.end() - cluster.store_node_count;
  CpuPlan plan{.node_cpus = {store_cpus, cpus.end()},
               .service_cpus = {cpus.begin(), store_cpus},
               .shard_store_count = cluster.store_node_count - partition_store_count};
  plan.node_cpus.insert(plan.node_cpus.end(), store_cpus, store_cpus + cluster.partition_count);
  return plan;
}

}  // namespace

std::uint32_t choose_thread_count(const ChainConfig& config, std::uint32_t core_count) {
  if (count_partition_stores(config, core_count) > 0) return config.cluster.partition_count;
  const std::uint32_t leader_count = count_dedicated_leaders(config, core_count);
  return leader_count > 0 ? leader_count : std::max(core_count / 8, 1U);
}

std::optional<CpuPlan> plan_dedicated_cpus(const LoadedChain& chain, std::uint32_t thread_count,
                                           const std::vector<std::uint32_t>& cpus) {
  const std::uint32_t partition_store_count = count_partition_stores(chain.config, cpus.size());
  if (partition_store_count > 0 && thread_count == chain.config.cluster.partition_count) {
    return assign_partition_cpus(chain.config.cluster, partition_store_count, cpus);
  }
  if (thread_count == count_dedicated_leaders(chain.config, cpus.size())) {
    return assign_leader_cpus(chain.config, thread_count, cpus);
  }
  std::vector<bool> is_dedicated(chain.config.cluster.store_node_count, true);
  for (const SegmentConfig& segment : chain.config.segments) {
    is_dedicated.insert(
        is_dedicated.end(), segment.instance_count,
        std::ranges::any_of(segment.select_functions(chain.types), &FunctionType::needs_payload));
  }
  if (auto plan = assign_cpus(is_dedicated, thread_count, cpus)) return plan;
  std::fill_n(is_dedicated.begin(), count_nodes_without_shards(chain.config), false);
  return assign_cpus(is_dedicated, thread_count, cpus);
}

}  // namespace chainkeeper::bench
