// Messages between the controller and the store nodes and instances.
//
// Every command is idempotent and has no reply. The sender repeats it until a NodeReport shows its
// effect. A command for another cluster is ignored. One that could undo a later decision names the
// `spec_revision` that it follows from, and a store node that knows a later revision refuses it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/added_field.h"
#include "base/codec.h"
#include "base/shared_bytes.h"
#include "protocol/disk_report.h"
#include "protocol/link_health.h"
#include "protocol/packed_bundle.h"
#include "protocol/types.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {

enum class NodeRole : std::uint8_t { kStore, kInstance, kGateway };

// For each segment, the instances that the leader keeps warm, in order of preference. It
// dispatches to the first one that is warm and healthy.
using InstanceAssignment = std::vector<std::vector<NodeId>>;

// The same by the name of the segment. It includes those that a reload is about to add.
using NamedAssignment = std::map<std::string, std::vector<NodeId>>;

struct DropCount {
  std::uint8_t stage = 0;
  std::uint8_t reason = 0;
  std::uint64_t packet_count = 0;
};

struct SegmentReport {
  NodeId active_instance;                  // Empty if there is none.
  std::vector<NodeId> warm_instances;      // Includes the active one.
  std::uint64_t pending_record_count = 0;  // Dispatched and not yet committed.
  bool is_in_chain = true;                 // Otherwise a reload will add it, or has removed it.
  BuildId build{};                         // That runs its batches.
  bool awaits_build = false;  // Only instances of other builds are ready, and cannot run them.
};

// A registered gateway whose status does not reach a partition's leader.
struct SilentGateway {
  std::uint64_t incarnation = 0;
  std::string name;
};

// Known only to the leader of a partition.
struct PartitionReport {
  InstanceAssignment assignment;
  std::vector<SegmentReport> segments;       // By segment.
  ConfigVersion config_version{};            // As of the checkpoint.
  ConfigVersion stamped_config_version{};    // After the last stamped record.
  Time time;                                 // As of the checkpoint.
  std::uint64_t stamped_record_count = 0;    // Without ticks.
  std::uint64_t committed_record_count = 0;  // Without ticks.
  std::uint64_t window_byte_count = 0;       // In use.
  std::uint64_t unacknowledged_event_byte_count = 0;
  std::uint64_t unacknowledged_record_byte_count = 0;  // A part of the former.
  std::uint64_t discarded_event_count = 0;
  bool has_had_collector = false;
  std::vector<std::string> collector_problems;
  std::vector<DropCount> drop_counts;
  std::string alarm;          // Why the partition is halted or suspended; empty if it is not.
  Duration stall_duration{};  // For which batches have waited without any commit.
  // Of `assignment` and `segments`. A controller puts all three in the order of its layout.
  std::vector<std::string> segment_names;
  bool is_halted = false;
  std::vector<SilentGateway> silent_gateways;
  // It has gateways, none of them has completed its packets for 2 s, and no other edge takes any.
  bool lacks_gateway = false;
  // It has restarted from its disks, and can be saved only once it has run without a pause.
  AddedField<8, bool> awaits_recovery;

  bool awaits_build() const { return std::ranges::any_of(segments, &SegmentReport::awaits_build); }
};

struct ReplicaReport {
  GroupId group;
  Generation generation = 0;
  bool is_empty = false;  // It holds no state yet, or no longer.
  bool is_leader = false;
  NodeId leader;
  std::uint64_t term = 0;
  std::uint64_t last_index = 0;
  std::uint64_t applied_index = 0;
  // The latest membership that this replica knows.
  std::vector<NodeId> voters;
  std::vector<NodeId> outgoing_voters;
  std::vector<NodeId> learners;
  std::uint64_t membership_index = 0;
  bool is_membership_stable = false;     // Committed, not joint, and without learners.
  std::vector<NodeId> caught_up_voters;  // Only from the leader.
  std::uint64_t state_byte_count = 0;
  std::optional<PartitionReport> partition;
  // Only for a shard. Both counts are replicated.
  std::uint64_t shared_operation_count = 0;
  std::uint64_t suppressed_operation_count = 0;
  PauseRevision pause_revision = 0;
  bool is_flushed = false;  // Every stamped batch is committed, and every event is collected.
  std::vector<PeerLink> missing_links;   // The leader's failed links that traffic waits for.
  std::vector<PeerLink> client_links;    // Its other links to clients, if any link is missing.
  std::uint64_t loaded_piece_count = 0;  // Of the snapshot that it is fetching.
  Time state_time;                       // The latest time that it has applied.
  bool is_membership_durable = true;     // Only from the leader: on the disks of a quorum.
  std::uint32_t min_voter_count = 0;     // From RecoverGroup, until it has had this many.
  ProtocolVersion protocol_version = 0;  // The last one that it has logged.
};

// Totals since the process started.
struct NodeCounters {
  std::uint64_t processed_record_count = 0;   // Stamped by this store, or run by this instance.
  std::uint64_t refused_record_count = 0;     // Dropped before stamping because a window was full.
  std::uint64_t replayed_record_count = 0;    // Dispatched again after a switch or an election.
  std::uint64_t instance_failover_count = 0;  // One per partition and segment.
  std::uint64_t instance_move_count = 0;      // Planned switches.
  std::uint64_t moved_record_count = 0;  // In flight at the old instance during planned switches.
  std::uint64_t hedge_count = 0;  // Times that a standby got the batches of a paused instance.
  std::uint64_t slow_node_switch_count = 0;  // From a slow instance, or from this node as a leader.
  std::uint64_t leader_failover_count = 0;   // Elections won after a leader failed.
  std::uint64_t peer_failure_count = 0;      // The simultaneous failovers of all groups count once.
  std::uint64_t divergence_count = 0;  // Comparisons in which the replicas of a group differed.
};

struct GatewayReport {
  std::string counters_json = "{}";  // As the gateway prints them.
  // The time of packets in the cluster, over the last second. The maximum includes waiting ones.
  Duration mean_delay{};
  Duration max_delay{};
  std::vector<NodeId> worker_ids;  // The edges that store nodes see.
};

// A gateway whose large packets are lost resets its stalled connection. This small datagram tells
// the controller that it has not exited.
struct GatewayHeartbeat {
  static constexpr DatagramType kType = DatagramType::kGatewayHeartbeat;
  std::uint64_t sender_incarnation = 0;
  std::string name;  // For a controller that gets no report.
};

// An instance that another one starts from a program that its host has kept. It runs only the
// batches that no other build may run.
struct StandIn {
  std::string segment;
  BuildId build{};

  friend auto operator<=>(const StandIn&, const StandIn&) = default;
};

// Makes an instance run these stand-ins, and no others.
struct RunStandIns {
  static constexpr MessageType kType = MessageType::kRunStandIns;
  std::uint64_t cluster_id = 0;
  std::set<StandIn> stand_ins;
};

// A node sends this to its controller regularly and soon after a change, and answers
// RequestReport with it.
struct NodeReport {
  static constexpr MessageType kType = MessageType::kNodeReport;
  NodeRole role = NodeRole::kStore;
  std::string name;
  std::string failure_domain;
  std::uint64_t cluster_id = 0;  // 0 until the node has joined a cluster.
  std::uint64_t routes_revision = 0;
  NodeCounters counters;
  Duration min_report_interval{};     // From the last LimitReports.
  Duration busy_time{};               // Transport::get_busy_time.
  Duration descheduled_time{};        // See net/slowdown.h. A part of it is in busy_time too.
  std::uint64_t heap_byte_count = 0;  // Allocated by the event loop, and not yet freed.
  std::vector<FailedLink> failed_links;
  std::map<NodeId, Duration> peer_silences;  // The time since it last heard each peer.
  std::vector<StalledGroup> stalled_groups;  // Those that this node waits for as a client.
  std::string join_error;                    // Why it has refused JoinCluster.
  std::vector<std::string> function_types;   // Those that its program has.
  NodeId controller;                         // The one that it reports to unasked.
  // Those to which its program appends tables. It neither joins nor loads until a command has them,
  // so no row is written in a table that the cluster's description lacks.
  TableLayouts extended_layouts;

  // Only from a store node.
  bool holds_only_shards = false;
  std::uint64_t document_revision = 0;
  std::uint64_t spec_revision = 0;             // The highest that it knows of.
  std::uint64_t functions_hash = 0;            // Of its layout.
  std::vector<ConfigVersion> stored_versions;  // Of each StoredBundle that it keeps.
  std::vector<ReplicaReport> replicas;
  // A group's live time minus the node's wall clock, for the group where they differ most.
  Duration clock_offset{};

  // Only from an instance.
  std::string requested_segment;  // The name given on its command line; empty for a spare.
  std::string segment;            // The one that it has loaded, if any.
  std::vector<ConfigVersion> loading_versions;
  std::vector<ConfigVersion> loaded_versions;
  std::map<ConfigVersion, std::string> load_errors;  // Until it loads, or until ClearLoadError.
  std::uint32_t cached_partition_count = 0;
  std::set<BuildId> kept_builds;  // Those of which it can start stand-ins.
  std::set<StandIn> stand_ins;    // From the last RunStandIns.
  NodeId stand_in_parent;         // Empty unless it is a stand-in.

  GatewayReport gateway;  // Only from a gateway.

  ProgramVersion version;
  std::uint64_t join_revision = 0;  // From the JoinCluster that made it a member.

  // Only from a store node.
  DiskReport disk;
  TableLayouts added_operations;  // The shared operations that it has, and JoinCluster lacked.
  std::uint64_t nonce = 0;        // The last one that a RequestReport had.
  AddedField<8, Duration>
      host_idle_time;  // From StoreOptions::read_host_idle_time, if it has that.
  // Only from an instance: the part of `busy_time` that it has spent on each partition.
  AddedField<8, std::map<std::uint16_t, Duration>> partition_busy_times;
};

struct RequestReport {
  static constexpr MessageType kType = MessageType::kRequestReport;
  std::uint64_t nonce = 0;  // 0 for none.
};

// Bounds the reports per second that the controller of a large cluster receives. A node obeys it
// before it has joined a cluster too.
struct LimitReports {
  static constexpr MessageType kType = MessageType::kLimitReports;
  Duration min_interval{};
};

// A node joins one cluster, once. It ignores every other command until then.
struct JoinCluster {
  static constexpr MessageType kType = MessageType::kJoinCluster;
  ClusterLayout layout;
  // If not 0, a store node that is a member already takes the functions of `layout`. It frees the
  // shards of all others.
  std::uint64_t spec_revision = 0;
  TableLayouts table_layouts;       // A store node refuses to join if those of its shards differ.
  std::uint64_t join_revision = 0;  // Of the spec, for a node that is no member yet.
};

// Makes a store node refuse the commands of earlier revisions.
struct AnnounceRevision {
  static constexpr MessageType kType = MessageType::kAnnounceRevision;
  std::uint64_t cluster_id = 0;
  std::uint64_t spec_revision = 0;
};

// It covers the protocol version too.
inline std::uint64_t hash_functions(const ClusterLayout& layout) {
  return hash_bytes(encode_to_bytes(layout.functions).get_view(), layout.protocol_version);
}

// Store nodes pass routes on to edges. An instance needs only those of its segment's shards.
struct UpdateRoutes {
  static constexpr MessageType kType = MessageType::kUpdateRoutes;
  std::uint64_t cluster_id = 0;
  std::uint64_t revision = 0;  // Only reported back, so it may be a hash of `routes`.
  std::vector<GroupRoute> routes;
  // If not 0, `routes` has only the changes since this revision, and a node at another ignores it.
  std::uint64_t base_revision = 0;
  std::uint32_t instance_count = 0;  // For an instance: of its segment, which all use `routes`.
};

// Creates a group. For one cluster, group and generation the sender must never use two
// different `voters` lists. A generation above 0 replaces a group that has no replica left.
struct BootstrapGroup {
  static constexpr MessageType kType = MessageType::kBootstrapGroup;
  std::uint64_t cluster_id = 0;
  GroupId group;
  Generation generation = 0;
  std::vector<NodeId> voters;  // The first becomes the leader.
  ConfigVersion config_version{};
  NodeId snapshot_source;  // Answers RequestSnapshot with the first state. Empty: the group starts
  // empty.
  Chain chain;  // Of `config_version`.
  std::uint64_t spec_revision = 0;
  PauseRevision pause_revision = 0;  // A partition logs it before it stamps anything.
};

// To the leader, which replicates `revision` unless the group has a later one. For a shard it is
// only a marker in the log.
struct SetPauseRevision {
  static constexpr MessageType kType = MessageType::kSetPauseRevision;
  std::uint64_t cluster_id = 0;
  GroupId group;
  PauseRevision revision = 0;
  std::uint64_t spec_revision = 0;
};

// To the leader. It adds the new members as learners and switches by joint consensus.
struct SetVoters {
  static constexpr MessageType kType = MessageType::kSetVoters;
  std::uint64_t cluster_id = 0;
  GroupId group;
  std::vector<NodeId> voters;
  std::uint64_t spec_revision = 0;
};

struct TransferLeadership {
  static constexpr MessageType kType = MessageType::kTransferLeadership;
  std::uint64_t cluster_id = 0;
  GroupId group;
  NodeId target;
};

// Frees a replica that the stable membership at `membership_index` excludes, or one of an older
// generation.
struct RemoveReplica {
  static constexpr MessageType kType = MessageType::kRemoveReplica;
  std::uint64_t cluster_id = 0;
  GroupId group;
  Generation generation = 0;
  std::uint64_t membership_index = 0;
  std::uint64_t leader_term = 0;  // Of the leader that reported the membership.
};

// Makes a surviving replica the only voter of a new generation. This can lose committed state, so
// it is sent only after decide_restart or an operator's order, and to one node per generation.
struct RecoverGroup {
  static constexpr MessageType kType = MessageType::kRecoverGroup;
  std::uint64_t cluster_id = 0;
  GroupId group;
  Generation generation = 0;
  // A partition whose survivor has another chain takes these, and loses its uncommitted batches.
  ConfigVersion config_version{};
  Chain chain;
  std::uint64_t spec_revision = 0;
  PauseRevision pause_revision = 0;  // As in BootstrapGroup.
  // If set, the node's image takes the role of the survivor. It must have reached this position.
  std::optional<ImagePosition> image;
  std::uint32_t min_voter_count = 0;  // No output leaves before the group has this many.
  // Store nodes on other hosts. With `image`, their clocks vote until the group has other voters.
  AddedField<8, std::vector<NodeId>> clock_witnesses;
  // The node ignores the command unless its image has `config_version`. The controller's spec can
  // be outdated, and its chain would then erase the tables of a function that was added later.
  AddedField<8, bool> requires_stored_config;
};

// To the leader of a partition, which replicates the assignment.
struct AssignInstances {
  static constexpr MessageType kType = MessageType::kAssignInstances;
  std::uint64_t cluster_id = 0;
  std::uint16_t partition = 0;
  NamedAssignment assignment;
  std::uint64_t spec_revision = 0;
};

// A spec has at most this many configurations. An instance keeps more only while they are in use.
inline constexpr std::size_t kMaxLoadedVersionCount = 4;

// Makes an instance load a configuration in the background: its functions in `segment`, and those
// of `function_names`. The first one fixes the instance's segment. An instance waits for a version
// that a batch needs.
struct LoadSegment {
  static constexpr MessageType kType = MessageType::kLoadSegment;
  std::uint64_t cluster_id = 0;
  std::string segment;
  // The segment's functions in the layout. A restore can run a configuration in other segments.
  std::vector<std::string> function_names;
  ConfigVersion version{};  // Of `bundle`, which takes too long to unpack on the event loop.
  PackedBundle bundle;
  TableLayouts table_layouts;                  // The load fails if those of this program differ.
  std::vector<ConfigVersion> needed_versions;  // The load evicts none of these.
};

// Makes an instance of a removed segment a spare again, unless it still has a cache.
struct UnloadSegment {
  static constexpr MessageType kType = MessageType::kUnloadSegment;
  std::uint64_t cluster_id = 0;
  std::string segment;
};

// Removes `version` from an instance's load_errors, because the instance no longer needs it.
struct ClearLoadError {
  static constexpr MessageType kType = MessageType::kClearLoadError;
  std::uint64_t cluster_id = 0;
  ConfigVersion version{};
};

// The controller's description of the cluster, opaque to nodes. A store node keeps the highest
// revision, and answers RequestDocument with it, so that the description outlives etcd.
struct ClusterDocument {
  static constexpr MessageType kType = MessageType::kClusterDocument;
  std::uint64_t cluster_id = 0;
  std::uint64_t revision = 0;
  SharedBytes content;
};

struct RequestDocument {
  static constexpr MessageType kType = MessageType::kRequestDocument;
  std::uint64_t known_revision = 0;  // The reply has `content` only if its revision is higher.
};

// A configuration, opaque to store nodes. They keep it at least while one of their replicas uses
// it, and answer RequestBundle with it, so that it is as durable as the records that need it.
struct StoredBundle {
  static constexpr MessageType kType = MessageType::kStoredBundle;
  std::uint64_t cluster_id = 0;
  ConfigVersion version{};
  std::string content;
};

struct RequestBundle {
  static constexpr MessageType kType = MessageType::kRequestBundle;
  ConfigVersion version{};
};

// Makes a store node that allows fault injection append no commit entries for `duration`, so that
// the segments run ahead of the checkpoint. A zero duration ends that.
struct WithholdCommits {
  static constexpr MessageType kType = MessageType::kWithholdCommits;
  Duration duration{};
};

}  // namespace chainkeeper
