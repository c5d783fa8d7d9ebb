#pragma once

#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// Applies random, overlapping faults and operator commands. Each seed enables its own subset of
// them, so that rare combinations are frequent in some runs.
class FaultInjector {
 public:
  // `time_scale` multiplies every duration and interval.
  FaultInjector(Cluster& cluster, std::uint64_t seed, int time_scale)
      : cluster_(cluster),
        network_(cluster.get_network()),
        random_(seed),
        time_scale_(time_scale) {}

  // Runs the cluster for `duration`. Some faults outlast that, until the cluster is healed. None
  // destroys a majority's memory.
  void inject_faults(Duration duration);

  // Kills a majority of one group, requires that its partitions stop, and recovers it under further
  // faults.
  void destroy_majority();

  // Saves the state under faults, and then resumes the cluster or restores it.
  void stop_and_restart_cluster();

  std::uint64_t get_fault_count() const { return fault_count_; }

 private:
  // Returns a description of the fault, or an empty string if it is not possible now.
  using Fault = std::string (FaultInjector::*)();

  void apply_fault(Fault fault);

  std::string kill_store();
  std::string kill_instance();
  std::string restart_edge();
  std::string pause_process();
  std::string throttle_process();
  std::string delay_process();
  std::string limit_link();
  std::string isolate_process();
  std::string cut_link();
  std::string split_network();
  std::string reset_connection();
  std::string degrade_network();
  std::string withhold_commits();
  std::string transfer_leadership();
  std::string step_wall_clock();
  std::string kill_controller();
  std::string cut_controller_from_etcd();
  std::string stop_etcd();
  std::string scale_segment();
  std::string move_partitions();
  std::string drain_node();
  std::string reload_config();
  // Only for runs with Settings::host_count.
  std::string depose_controller();
  std::string fork_spec();
  std::string start_foreign_store();
  std::string drain_domain();

  // Sends the request that `make_request` derives from the controller's status, as the CLI does.
  void send_request(std::function<OperatorRequest(const ClusterStatus&)> make_request);
  std::string kill_and_restart(Process& process, std::function<void()> restart);
  void drain_nodes(const std::vector<NodeId>& nodes, Duration duration);
  std::uint8_t draw_segment();
  Duration draw_duration();
  // Prefers leaders and active instances, whose failures matter most.
  Process& draw_process();

  Cluster& cluster_;
  Network& network_;
  Random random_;
  int time_scale_;
  std::uint64_t fault_count_ = 0;
};

}  // namespace chainkeeper::simulation
