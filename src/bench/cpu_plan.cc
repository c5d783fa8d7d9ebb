#include "bench/cpu_plan.h"

#include <algorithm>
#include <set>

namespace chainkeeper::bench {

std::optional<CpuPlan> plan_dedicated_cpus(const LoadedChain& chain, std::uint32_t thread_count,
                                           std::vector<std::uint32_t> cpus) {
  const auto& cluster = chain.config.cluster;
  const std::size_t set_count =
      (cluster.partition_count + cluster.replica_count - 1) / cluster.replica_count;
  const std::size_t partition_store_count =
      std::min<std::size_t>(cluster.store_node_count, set_count * cluster.replica_count);
  const std::size_t shard_store_count = cluster.store_node_count - partition_store_count;
  constexpr std::size_t kShardStoresPerCpu = 3;
  std::size_t dedicated_count = partition_store_count +
                                (shard_store_count + kShardStoresPerCpu - 1) / kShardStoresPerCpu +
                                thread_count + 1;
  std::size_t sharing_count = 0;
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    (chain.types[index].needs_payload ? dedicated_count : sharing_count) +=
        chain.config.functions[index].instance_count;
  }
  if (cpus.size() < dedicated_count + (sharing_count + 1) / 2) return std::nullopt;
  const std::size_t shared_cpu_count = cpus.size() - dedicated_count;

  CpuPlan plan{.service_cpus = {cpus.front()}};
  const auto take_cpus = [&](std::size_t count, std::vector<std::uint32_t>& destination) {
    for (; count > 0; --count, cpus.pop_back()) destination.push_back(cpus.back());
  };
  take_cpus(thread_count, plan.generator_cpus);
  take_cpus(partition_store_count, plan.node_cpus);
  for (std::size_t index = 0; index < shard_store_count; ++index) {
    if (index % kShardStoresPerCpu == 0) {
      take_cpus(1, plan.node_cpus);
    } else {
      plan.node_cpus.push_back(plan.node_cpus.back());
    }
  }
  std::size_t shared_index = 0;
  for (std::size_t index = 0; index < chain.types.size(); ++index) {
    for (std::size_t count = chain.config.functions[index].instance_count; count > 0; --count) {
      if (chain.types[index].needs_payload) {
        take_cpus(1, plan.node_cpus);
      } else {
        plan.node_cpus.push_back(cpus[1 + shared_index++ % shared_cpu_count]);
      }
    }
  }
  return plan;
}

void repin_store_nodes(LocalCluster& cluster, const std::vector<std::uint32_t>& node_cpus) {
  std::set<NodeId> partition_stores;
  for (const GroupRoute& route : cluster.get_access().routes) {
    if (route.group.is_partition())
      partition_stores.insert(route.members.begin(), route.members.end());
  }
  std::vector<LocalProcess> stores = cluster.list_processes();
  std::erase_if(stores,
                [](const LocalProcess& process) { return process.kind != ProcessKind::kStore; });
  std::ranges::stable_partition(
      stores, [&](const LocalProcess& store) { return partition_stores.contains(store.id); });
  for (std::size_t index = 0; index < stores.size(); ++index) {
    cluster.repin_node(stores[index].id, node_cpus[index % node_cpus.size()]);
  }
}

}  // namespace chainkeeper::bench
