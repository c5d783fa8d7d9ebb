#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "config/chain_config.h"
#include "control/etcd_client.h"
#include "control/state_restorer.h"
#include "edge/cluster_client.h"
#include "launcher/local_credentials.h"
#include "launcher/local_etcd.h"
#include "launcher/process_group.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

struct LocalClusterOptions {
  // A program that calls run_cli with the registry that loaded the chain.
  std::filesystem::path executable = "/proc/self/exe";
  BuildId build{};                          // Of this process.
  std::filesystem::path program_directory;  // For kept_programs.h; empty for a temporary cluster.
  std::filesystem::path processes_path;     // Of processes.json; empty if it is not needed.
  std::filesystem::path log_directory;  // One file per process; empty for a temporary directory.
  std::filesystem::path credentials_directory;  // Empty for a temporary directory.
  std::filesystem::path data_directory;  // Of the store nodes. Empty for a temporary directory.
  bool is_memory_only = false;
  // Restarts the cluster that `data_directory` holds, with its own configuration.
  bool restarts_from_disks = false;
  std::filesystem::path events_directory;  // Of the collector that such a restart waits for.
  ClockMode clock_mode = ClockMode::kLive;
  std::uint64_t random_seed = 0;
  Timeouts timeouts;
  Duration busy_poll_duration{};
  std::uint32_t controller_count = 1;
  // Store nodes, then instances, are each pinned to the next of these CPUs, and further nodes to
  // one with the fewest running nodes. Empty for no pinning.
  std::vector<std::uint32_t> cpus;
  bool has_dedicated_cpus = false;      // `cpus` has an entry for every initial node.
  bool shares_store_cpus = false;       // Threads of this process run on the store nodes' CPUs.
  std::uint32_t shard_store_count = 0;  // The last initial store nodes get --shards-only.
  std::uint32_t store_prefault_mebibytes = 0;
  std::uint32_t instance_prefault_mebibytes = 0;
  // Null to start empty. Used only by the constructor, which does not mark the set as consumed.
  StateRestorer* restorer = nullptr;
};

enum class ProcessKind : std::uint8_t { kEtcd, kController, kStore, kInstance, kCollector };

// The latest process that ran under one name.
struct LocalProcess {
  ProcessKind kind = ProcessKind::kStore;
  ProcessSpec spec;
  std::optional<std::uint32_t> host;  // The failure domain of a store node or an instance.
  pid_t pid = 0;
  NodeId id;  // Empty for etcd and the collector.
  std::optional<std::uint32_t> cpu;
};

// A cluster of child processes on free loopback ports. They are named "etcd", "controller",
// "controller:1", "store:0", "nat:0" and so on, and none outlives this object or this process.
// All methods are thread-safe.
class LocalCluster {
 public:
  // Returns once every group is fully redundant, and every partition has a warm active instance
  // and, where the segment has two instances, a warm standby. Throws std::runtime_error. After a
  // restart from disks it also returns if a group needs `recover`.
  LocalCluster(const LoadedChain& chain, const LocalClusterOptions& options);

  ClusterAccess get_access() const;
  EtcdEndpoints get_etcd_endpoints() const { return {credentials_.get_etcd_endpoint()}; }

  // Returns the CPU time so far of "store", "controller", "etcd" and each segment's name,
  // including that of dead processes.
  std::map<std::string, double> get_cpu_seconds() const { return group_.get_cpu_seconds(); }
  std::map<std::string, std::uint64_t> get_resident_byte_counts() const {
    return group_.get_resident_byte_counts();
  }

  // Asks every store node and instance for its report, without the controller. A process that is
  // dead or does not answer contributes its last known report, without `replicas` and
  // `heap_byte_count`.
  std::vector<NodeReport> collect_reports();

  // Describes each process that has exited although no fault killed it, with the end of its log.
  std::vector<std::string> get_crashes() const { return group_.get_crashes(); }

  // Includes the dead ones.
  std::vector<LocalProcess> list_processes() const;
  bool is_running(const LocalProcess& process) const { return group_.is_running(process.pid); }

  // Saves the counters of `processes`, then sends them SIGKILL.
  void kill_processes(const std::vector<LocalProcess>& processes);
  void pause_process(const LocalProcess& process) { group_.pause_process(process.pid); }
  void resume_process(const LocalProcess& process) { group_.resume_process(process.pid); }

  // Every process but etcd that starts from now on runs `executable`.
  void set_executable(const std::filesystem::path& executable);

  // Throws std::runtime_error unless a process that starts now has the cluster's libraries.
  void check_libraries();

  // Starts the process of this name again, with only its disk, unless it is running. Returns
  // whether it did.
  bool restart_process(const std::string& name);

  // Starts instances of a segment until `count` are running, and returns the new ones.
  std::vector<LocalProcess> start_instances(const std::string& segment, std::uint32_t count);
  LocalProcess add_store();
  // Returns false if it is running already.
  bool start_collector(const std::filesystem::path& events_directory);

 private:
  ProcessSpec make_empty_etcd_spec();
  LocalProcess make_process(ProcessKind kind, const std::string& name, const std::string& command);
  LocalProcess make_node(ProcessKind kind, const std::string& role, std::uint32_t first_host);
  std::uint32_t choose_cpu(const std::string& name);
  LocalProcess make_instance(const std::string& segment);
  std::vector<LocalProcess> start_processes(std::vector<LocalProcess> processes);
  void initialize_cluster(const LoadedChain& chain, std::uint32_t node_count);
  void restart_cluster();
  std::filesystem::path get_store_directory(std::uint32_t index) const;
  void throw_if_crashed() const;
  std::vector<NodeId> refresh_reports(const std::vector<LocalProcess>& processes, Duration timeout);

  ChainConfig config_;
  LocalClusterOptions options_;
  TemporaryDirectory directory_;
  LocalEtcd etcd_;
  LocalCredentials credentials_;
  ProcessGroup group_;
  ClusterAccess initial_access_;

  std::mutex start_mutex_;  // Serializes the methods that start processes, and guards the counts.
  std::map<std::string, std::uint32_t> name_counts_;  // By role.
  std::map<std::string, std::uint32_t> cpus_by_name_;
  std::uint32_t etcd_start_count_ = 0;

  mutable std::mutex mutex_;
  std::vector<LocalProcess> processes_;
  std::map<NodeId, NodeReport> last_reports_;
};

// Returns "controller" for index 0, then "controller:1" and so on.
std::string get_controller_name(std::uint32_t index);

}  // namespace chainkeeper
