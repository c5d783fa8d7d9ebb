#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/chain_config.h"

namespace chainkeeper::bench {

struct CpuPlan {
  std::vector<std::uint32_t> node_cpus;  // Of the store nodes, then of each segment's instances.
  std::vector<std::uint32_t> generator_cpus;  // Empty if each thread runs on its leader's CPU.
  std::vector<std::uint32_t> service_cpus;    // For the controller, etcd and background threads.
  std::uint32_t shard_store_count = 0;        // The last store nodes, which hold only shards.
};

// Returns one generator thread per leader in the first two plans below, and otherwise one per 8
// cores.
std::uint32_t choose_thread_count(const ChainConfig& config, std::uint32_t core_count);

// If it can, gives a CPU to each instance, and one to each leader and its generator thread, so that
// the packets pass between those two in a cache. The store nodes of the shards then share one CPU.
//
// For a single function with several shards, gives a CPU to each store node instead. That of a
// partition's leader also runs its generator thread and one instance.
//
// Otherwise gives a CPU of its own to each store node, generator thread and instance that reads
// payload, and leaves one for the controller and etcd. The other instances share the rest, at most
// two to a CPU. If `cpus` is too short for that, store nodes that lead one partition and hold no
// shard share too. Returns nothing if it is still too short.
std::optional<CpuPlan> plan_dedicated_cpus(const LoadedChain& chain, std::uint32_t thread_count,
                                           const std::vector<std::uint32_t>& cpus);

}  // namespace chainkeeper::bench
