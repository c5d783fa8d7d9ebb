#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/node_options.h"
#include "simulation/control_oracle.h"
#include "simulation/operator_client.h"
#include "simulation/oracle.h"
#include "simulation/simulated_disk.h"
#include "simulation/stand_ins.h"
#include "simulation/traffic_edge.h"
#include "simulation/wire_monitor.h"
#include "verify/history_collector.h"

namespace chainkeeper::simulation {

// A replica and the process that hosts it.
struct HostedReplica {
  Process* process = nullptr;
  ReplicaReport report;
};

// The production nodes of one cluster, with traffic, in one thread. The functions that let time
// pass throw Violation.
class Cluster {
 public:
  // Starts the processes. No time passes.
  explicit Cluster(Settings settings);

  // Initializes the cluster and starts the traffic.
  void start();

  // Replaces every process, and starts a new cluster from the `snapshots` that `source` serves. The
  // verifier treats both clusters as one run.
  void restore(const SnapshotMap& snapshots, ConfigVersion version, const NodeId& source);
  // Its first two steps. The first replaces every process, and returns the request for the second.
  InitRequest replace_processes(ConfigVersion version, const NodeId& source);
  void initialize(InitRequest init, const SnapshotMap& initial_snapshots);

  // Ends all faults and restarts the dead processes.
  void heal();
  // Progress is required only after the last fault, so no timeout starts within `duration`.
  void record_fault(Duration duration);

  // Heals the cluster, and requires that every outstanding record gets its outcome, that full
  // redundancy returns, that new traffic passes every partition, and that every warm cache equals
  // the stored state. It stops the traffic.
  void require_progress();

  // Calls require_progress, reads the history, and verifies it.
  VerificationResult finish();

  void run_for(Duration duration) { scheduler_.run_for(duration); }
  void wait_until(std::string_view description, const std::function<bool()>& predicate,
                  Duration check_interval = 1ms);
  ControlReply call_controller(const OperatorRequest& request);
  void wait_for_status(std::string_view description,
                       const std::function<bool(const ClusterStatus&)>& predicate);
  // Also cancels every drain, because one can leave too few nodes for full redundancy.
  void wait_for_convergence();

  // Orders the recovery of each group that the status shows as lost.
  void order_recovery();
  // Repeats order_recovery until all groups are redundant.
  void recover_lost_groups();
  void withhold_commits(Duration duration);

  // Returns a request for a configuration that this cluster has not had.
  ReloadRequest make_reload_request(ConfigVersion replaced_version);

  // Each kills the process at `index`, if there is one, and starts a new incarnation.
  Process& start_store(std::size_t index);
  Process& start_instance(std::size_t index) { return start_instance_of_build(index, BuildId{1}); }
  Process& start_instance_of_build(std::size_t index, BuildId build);
  // Applies to the nodes that start from now on.
  void set_installed_protocols(const ProtocolRange& protocols) { protocols_ = protocols; }
  Process& start_edge(std::size_t index);
  // Starts a store node that is left over from another cluster, and has a copy of its spec.
  Process& start_foreign_store();

  const std::vector<Process*>& get_stores() const { return stores_; }
  const std::vector<Process*>& get_instances() const { return instances_; }
  const std::vector<Process*>& get_edges() const { return edges_; }
  TrafficEdge& get_edge(std::size_t index) const { return edges_[index]->get_node<TrafficEdge>(); }

  // These read the live nodes directly, whatever the network does.
  std::vector<HostedReplica> list_replicas(const GroupId& group) const;
  std::optional<HostedReplica> find_leader(const GroupId& group) const;
  bool is_fully_redundant() const;
  // Returns the number of batches that store nodes have saved as the cause of crashes.
  std::uint64_t get_saved_batch_count() const { return saved_batch_count_; }

  // Returns whether every group keeps a majority of each membership that may still take effect.
  bool can_lose_store(const Process& store) const;

  // Returns whether enough store nodes have a copy of the controller's spec.
  bool can_lose_etcd() const;

  // Ends the checks that hold only while no group has lost committed state. In their place, caches
  // are compared with the stored state from now on.
  void record_data_loss();

  void set_sending(bool is_sending);
  // Steps the wall clock that store nodes read, or the capture clock of the edges.
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }
  // Steps the wall clock of one store node, and of its later incarnations.
  void step_host_clock(std::size_t index, Duration step) { host_clock_offsets_[index] += step; }
  Time get_wall_time() const { return Time{wall_clock_offset_ + scheduler_.get_time()}; }

  // Sends `message` from a process outside the cluster.
  template <typename Message>
  void send_command(const Process& to, const Message& message) {
    reader_->send_message(to.get_id(), message);
  }

  const Settings& get_settings() const { return settings_; }
  const ClusterLayout& get_layout() const { return layout_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Network& get_network() { return network_; }
  SimulatedDisks& get_disks() { return disks_; }
  ControlPlane& get_control_plane() { return control_plane_; }
  OperatorClient& get_operator() { return *operator_; }
  WireMonitor& get_wire_monitor() { return *wire_monitor_; }
  ClusterAccess make_access() const;
  // Includes the events from before a restore.
  StoreHistory get_history();

 private:
  NodeOptions make_node_options(const Process& process, std::size_t index) const;
  bool cancel_drains(const ClusterStatus& status);  // Returns whether there was one.
  void record_layout(const JoinCluster& command);
  // Build 0 is that of the verifier, which runs each packet as the build that was sent it.
  const FunctionRegistry& get_registry(BuildId build);
  void start_traffic();
  std::shared_ptr<StandInRunner> make_stand_in_runner(const Process& parent, std::size_t index);
  void poll_stand_ins(const Process& parent, const std::shared_ptr<SimulatedStandIns>& stand_ins);
  void poll_collector();
  void poll_caches();
  void wait_for_outcomes();

  Settings settings_;
  ProtocolRange protocols_ = settings_.protocols;
  std::map<BuildId, FunctionRegistry> registries_;
  std::deque<LoadedChain> chains_;  // By revision.
  Duration wall_clock_offset_ = 1'800'000'000s;
  std::map<std::size_t, Duration> host_clock_offsets_;  // By store index.
  std::optional<Oracle> oracle_;                        // Outlives the edges.
  Scheduler scheduler_;
  SimulatedDisks disks_{scheduler_};
  Network network_;
  ControlPlane control_plane_;
  ControlOracle control_oracle_{network_, control_plane_, settings_};
  ClusterLayout layout_;  // The newest that a controller has sent.
  std::uint64_t layout_revision_ = 0;
  std::map<FunctionId, FunctionConfig> functions_;  // Of every layout so far.
  std::optional<WireMonitor> wire_monitor_;
  std::vector<Process*> stores_;
  std::vector<Process*> instances_;
  std::vector<Process*> edges_;
  Process* reader_ = nullptr;
  OperatorClient* operator_ = nullptr;
  ClusterStatus last_status_;
  Duration fault_end_time_{};
  std::uint64_t saved_batch_count_ = 0;
  std::optional<HistoryCollector> collector_;
  StoreHistory saved_history_;  // As of the last restore.
};

}  // namespace chainkeeper::simulation
