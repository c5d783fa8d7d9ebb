#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "config/chain_config.h"
#include "edge/cluster_client.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

struct LocalClusterOptions {
  // A program that calls run_cli with the registry that loaded the chain.
  std::filesystem::path executable = "/proc/self/exe";
  std::filesystem::path processes_path;  // Of processes.json; empty if it is not needed.
  std::filesystem::path log_directory;   // One file per process; empty for a temporary directory.
  ClockMode clock_mode = ClockMode::kLive;
  std::uint64_t random_seed = 0;
  Timeouts timeouts;
  std::uint32_t controller_count = 1;
  // Store nodes, then instances, are each pinned to the next of these CPUs. Empty for no pinning.
  std::vector<std::uint32_t> cpus;
};

// A cluster of child processes on free loopback ports. They are named "etcd", "controller",
// "controller:1", "store:0", "nat:0" and so on, and none outlives this object or this process.
// All methods are thread-safe.
class LocalCluster {
 public:
  // Returns once every group is fully redundant, and every partition has a warm active instance
  // and, where the function has two instances, a warm standby. Throws std::runtime_error.
  LocalCluster(const LoadedChain& chain, const LocalClusterOptions& options);
  ~LocalCluster();

  ClusterAccess get_access() const;

  // Returns the CPU time so far of "store", "controller", "etcd" and each function's name,
  // including that of dead processes.
  std::map<std::string, double> get_cpu_seconds() const;

  // Asks every store node and instance for its report, without the controller. A process that is
  // dead or does not answer contributes its last known report, without `replicas`.
  std::vector<NodeReport> collect_reports();

  // Describes each process that has exited although no fault killed it, with the end of its log.
  std::vector<std::string> get_crashes() const;
};

}  // namespace chainkeeper
