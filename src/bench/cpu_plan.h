#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/chain_config.h"
#include "launcher/local_cluster.h"

namespace chainkeeper::bench {

struct CpuPlan {
  std::vector<std::uint32_t> node_cpus;  // Of the store nodes, then of each function's instances.
  std::vector<std::uint32_t> generator_cpus;
  std::vector<std::uint32_t> service_cpus;  // For the controller, etcd and background threads.
};

// Gives a CPU of its own to each generator thread, each store node that can lead a partition, and
// each instance that reads payload. The further store nodes hold only shards, and share a CPU in
// threes. One CPU is left for the services, and the other instances share the rest, at most two to
// a CPU. Returns nothing if `cpus` is too short for that.
std::optional<CpuPlan> plan_dedicated_cpus(const LoadedChain& chain, std::uint32_t thread_count,
                                           std::vector<std::uint32_t> cpus);

// Moves the store nodes that received partitions to the first of `node_cpus`, and the others behind
// them.
void repin_store_nodes(LocalCluster& cluster, const std::vector<std::uint32_t>& node_cpus);

}  // namespace chainkeeper::bench
