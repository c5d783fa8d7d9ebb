// What the controller knows about a cluster, for `status` and for commands that wait.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/cluster_spec.h"
#include "control/instance_placement.h"
#include "control/link_view.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

enum class NodeState : std::uint8_t {
  kSpare,
  kLoading,
  kInUse,
  kDraining,
  kDrained,  // Safe to stop.
  kDead,
  kForeign,  // A member of another cluster.
};

struct NodeStatus {
  NodeId id;
  std::string name;
  std::string failure_domain;
  NodeRole role = NodeRole::kStore;
  NodeState state = NodeState::kSpare;
  std::optional<std::uint8_t> segment_index;
  std::uint32_t primary_count = 0;    // Groups that it leads, or partitions where it is active.
  std::uint32_t secondary_count = 0;  // Its other replicas, or its other warm partitions.
  std::uint64_t state_byte_count = 0;
  std::uint64_t records_per_second = 0;
  NodeCounters counters;
  std::string error;
  std::uint8_t load_percent = 0;  // The busy share of its event loop.
  GatewayReport gateway;
  bool is_silent =
      false;  // It is dead, but its connection did not close as that of a process does.
  ProgramVersion version;
  DiskCondition disk;
  bool is_stand_in = false;
  bool lacks_second_domain = false;  // See list_placeable_instances.
  // KnownNode::partition_shares, in thousandths.
  AddedField<8, std::map<std::uint16_t, std::uint16_t>> partition_shares;
};

enum class GroupHealth : std::uint8_t {
  kRedundant,
  kDegraded,    // It runs with fewer replicas than configured.
  kLeaderless,  // It has a quorum, and is starting or electing a leader.
  kLost,        // A majority of its replicas is dead or cut off.
  kUnreported,  // Its leader or its quorum runs, but is cut off from the controller.
};

struct GroupStatus {
  GroupId group;
  Generation generation = 0;
  GroupHealth health = GroupHealth::kLost;
  NodeId leader;
  std::vector<NodeId> voters;
  std::uint32_t replica_count = 0;  // Caught up with the leader; without a leader, alive.
  bool shares_failure_domain = false;
  std::uint64_t state_byte_count = 0;
  std::uint64_t shared_operation_count = 0;
  std::uint64_t suppressed_operation_count = 0;
  std::optional<PartitionReport> partition;
  PauseRevision pause_revision = 0;  // The last one that it has logged.
  bool is_flushed =
      false;  // Its leader is at the cluster's pause revision, with nothing in flight.
  Duration stall_duration{};  // For which traffic has waited without any progress.
  // For which reports have shown no leader, or a segment without an active instance. A planned
  // transfer leaves such a gap too. The maximum if the controller has never seen the group run.
  Duration outage_duration{};
  // Only for a lost group: what `recover` would restart it from.
  bool has_survivor = false;
  bool is_survivor_replaced = false;  // See ClusterSpec::replaced_stores.
  Time survivor_time;                 // Of the latest change that it has.
  Duration survivor_lag{};            // Zero unless the group is known to have run without it.
  std::set<NodeId> missing_peers;     // Traffic waits for them, and the leader cannot reach them.
  ProtocolVersion protocol_version = 0;  // The last one that it has logged.
  bool is_survivor_on_disk = false;      // It has only the durable tables.
  std::string restart_obstacle;          // Why a lost group does not restart by itself.
  // Why it would not restart after a power cut. It continues the group's name.
  AddedField<8, std::string> power_cut_obstacle;
};

struct SegmentStatus {
  std::uint32_t instance_count = 0;  // As requested.
  SegmentPlacement placement;
  bool is_converged = false;  // Every partition runs on its planned, warm instances.
  // Those that do not. It is missing while the controller has yet to plan a change.
  std::optional<std::set<std::uint16_t>> unconverged_partitions;

  bool lacks_instances() const { return placement.instances.empty(); }
  bool is_settled() const { return is_converged || lacks_instances(); }
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;  // Store nodes, instances and gateways, each ordered by name.
  // Absent before `init`, and so are the fields below.
  std::optional<ClusterLayout> layout;
  std::uint64_t revision = 0;  // Of the spec.
  std::uint32_t replica_count = 0;
  std::vector<NodeId> drained_nodes;  // As requested, whether or not they are unused yet.
  ConfigRevision config;
  std::optional<ConfigVersion> pending_version;
  std::string reload_error;
  std::vector<GroupStatus> groups;  // In the order of ClusterLayout::list_groups.
  std::vector<SegmentStatus> segments;
  bool is_converged = false;  // The controller has nothing left to do with the nodes that it has.
  // The accepted changes would outlast etcd's disk, and no leader obeys an earlier command.
  bool is_spec_published = false;
  // No partition or edge uses another configuration than `config`, or is about to.
  bool is_config_settled = false;
  PauseRevision pause_revision = 0;
  std::set<StateLocation> state_directories;
  TableLayouts table_layouts;
  ProgramVersion controller_version;
  bool has_elected_controller = true;  // Otherwise the one that answers has lost its lease.
  std::vector<LinkStatus> failed_links;
  std::set<NodeId> unreported_nodes;  // Dead to the controller, but heard by other nodes.
  AddedField<8, std::vector<SocketAddress>> failed_etcd_members;

  // Returns whether every group has all its replicas.
  bool is_redundant() const;
  bool is_prepared() const { return state_directories.contains(get_restored_set_location()); }
  bool is_active_in_all_partitions(ConfigVersion version) const;

  // Returns whether all of `ids` are safe to stop.
  bool are_drained(const std::vector<NodeId>& ids) const;

  // These still run, but cannot be used.
  std::uint32_t count_drained_instances(std::size_t segment_index) const {
    return std::ranges::count_if(nodes, [&](const NodeStatus& node) {
      return node.segment_index == segment_index &&
             (node.state == NodeState::kDraining || node.state == NodeState::kDrained);
    });
  }

  // Accepts the name of a segment or of one of its functions. Throws InputError.
  const SegmentStatus& get_segment(const std::string& name) const {
    return segments.at(get_segment_index(*layout, name));
  }

  // Returns nullptr if the node is unknown.
  const NodeStatus* find_node(const NodeId& id) const;
};

}  // namespace chainkeeper
