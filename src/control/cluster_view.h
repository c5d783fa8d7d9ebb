#pragma once

#include <functional>
#include <vector>

#include "control/cluster_spec.h"
#include "control/link_view.h"

namespace chainkeeper {

inline constexpr std::uint8_t kUnknownSegment = 0xff;

struct ReplicaView {
  NodeId node;
  const ReplicaReport* report = nullptr;
};

struct ImageView {
  NodeId node;
  const ImageReport* report = nullptr;
};

struct WaitingClient {
  NodeId node;
  const StalledGroup* stall = nullptr;
};

// What the live store nodes report about one group.
struct GroupView {
  GroupId group;
  Generation generation = 0;
  std::vector<ReplicaView> replicas;           // Those that hold state of `generation`.
  std::vector<ReplicaView> obsolete_replicas;  // Those that hold state of earlier generations.
  std::vector<ImageView> images;               // Of any generation.
  ReplicaView leader;                          // `report` is nullptr if there is none.
  // Set by the controller. Reports arrive at different times, so during a
  // membership change those of the new voters can still show them as empty.
  bool had_recent_quorum = false;
  MonotonicTime last_leader_time;  // Set by the controller: the last report of any leader.
  Duration outage_duration{};      // Set by the controller. As in GroupStatus.
  std::vector<WaitingClient> waiting_clients;
  Duration stall_duration{};  // The longest that its leader or a client reports.

  // Returns the leader's report, or else the one with the newest membership, or else nullptr.
  const ReplicaReport* find_newest_report() const;

  // Returns nullptr for a shard, or if there is no ready leader.
  const PartitionReport* find_partition_report() const;

  bool has_replica_on(const NodeId& node) const;

  bool is_flushed_at(PauseRevision revision) const {
    return leader.report != nullptr && leader.report->pause_revision == revision &&
           leader.report->is_flushed;
  }

  // Returns whether `predicate` holds for enough voters to elect a leader.
  bool has_quorum(const std::function<bool(const NodeId&)>& predicate) const;
  // Returns whether enough voters hold state.
  bool has_quorum() const;
};

// The desired and the observed state at one moment. It points into the spec and the registry, and
// is valid until either changes.
struct ClusterView {
  ClusterView(const ClusterSpec& cluster_spec, const NodeRegistry& node_registry);

  std::uint64_t get_cluster_id() const { return spec.layout.cluster_id; }
  bool is_drained(const NodeId& node) const;
  // Returns whether `node` is alive, a member of this cluster, able to take work, and not
  // drained.
  bool is_candidate(const NodeId& node) const;
  // Returns whether an instance has failed to load the current configuration, or its only one.
  bool has_failed_to_load(const NodeReport& instance) const;
  // Returns whether the peers of `node` may have taken its work, and refuse to return it.
  bool is_slow(const NodeId& node) const;
  // Returns whether `instance` is cut off from the leader of `partition`, or from that of a shard.
  bool is_cut_off(const NodeId& instance, std::size_t segment_index, std::size_t partition) const;
  // Returns whether `instance` is not drained, and the spec or a partition has `version`.
  bool needs_version(const NodeId& instance, ConfigVersion version) const;

  // Returns the segment that an instance runs or was started for; nothing for a spare, and
  // kUnknownSegment if the chain has no segment or function of the requested name.
  std::optional<std::uint8_t> get_segment_index(const NodeReport& instance) const;

  const ClusterSpec& spec;
  const NodeRegistry& registry;
  LinkView links{registry};
  std::vector<const KnownNode*> stores;                    // Live members, ordered by name.
  std::vector<const KnownNode*> instances;                 // Live members, ordered by name.
  std::vector<NodeId> drained_nodes = spec.drained_nodes;  // With those of spec.drained_domains.
  // Set by the controller; see select_reserve_instances. Each has the index of its segment.
  std::vector<std::pair<std::size_t, const KnownNode*>> reserve_instances;
  std::vector<GroupView> groups;      // In the order of ClusterLayout::list_groups.
  int usual_descheduled_percent = 0;  // Of the store nodes, as in PeerMonitor.
  Time wall_time;                     // Set by the controller, if it has a clock.
  // Set by the controller: the disks of the first partition are missing, and may have a newer spec.
  bool is_spec_provisional = false;
  bool has_live_collector = false;  // Set by the controller: one that is a witness for a restart.
};

}  // namespace chainkeeper
