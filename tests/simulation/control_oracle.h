#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/controller_messages.h"
#include "simulation/control_plane.h"

namespace chainkeeper::simulation {

// Checks the controllers against the messages that they get and send, and throws Violation:
// - No command trades a caught-up voter for a majority on one host.
// - No converged status has a majority on one host or in one domain, if the nodes in service allow
//   a placement without one.
// - No published change is undone: each published spec descends from the earlier ones.
// - No partition returns to a configuration that it has left. Each simulated reload is a new one.
class ControlOracle {
 public:
  ControlOracle(Network& network, const ControlPlane& control_plane, const Settings& settings);

  // A recovered partition may be at an earlier configuration.
  void record_data_loss() { has_lost_data_ = true; }

 private:
  struct ConfigHistory {
    std::uint64_t record_count = 0;
    std::vector<ConfigVersion> versions;
  };

  void record_report(const Envelope& envelope, const NodeReport& report);
  void check_config(std::uint64_t cluster_id, const ReplicaReport& replica);
  void check_command(const Envelope& envelope, const SetVoters& command) const;
  void check_placement(const ClusterStatus& status) const;
  void check_ancestry(const Process& controller, const ClusterStatus& status);

  const ControlPlane& control_plane_;
  const Settings& settings_;
  std::size_t minority_count_;
  bool has_lost_data_ = false;
  std::map<NodeId, std::string> domains_;
  std::set<NodeId> drained_nodes_;  // At any time so far.
  // The last that a controller has received, by controller, store node and group.
  std::map<std::tuple<const Process*, const Process*, GroupId>, ReplicaReport> reports_;
  std::map<std::pair<std::uint64_t, GroupId>, ConfigHistory> configs_;  // Also by cluster ID.
  std::map<std::uint64_t, const SpecWrite*> published_writes_;  // The newest, by cluster ID.
};

}  // namespace chainkeeper::simulation
