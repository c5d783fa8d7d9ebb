// The desired state of a cluster. It changes on an operator's order, and by autoscaling. Placement
// is not part of it: the groups themselves hold their membership and their instance assignment.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/added_field.h"
#include "config/address_plan_config.h"
#include "control/api_tokens.h"
#include "protocol/disk_report.h"
#include "protocol/packed_bundle.h"
#include "protocol/types.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {

// How a generation of a group starts. It is stored before any node hears of it, so a generation
// never starts in two ways, and it names incarnations, so it never applies to a restarted node.
struct GroupOrigin {
  std::vector<NodeId> voters;
  bool has_survivor = false;  // The one voter keeps its state. Otherwise all voters bootstrap.
  ConfigVersion config_version{};
  NodeId snapshot_source;              // As in BootstrapGroup.
  std::optional<ImagePosition> image;  // As in RecoverGroup.
  // The disks of `source_generation` have shown that the survivor has all that was confirmed.
  bool is_automatic = false;
  Generation source_generation = 0;
};

// The result of `move`. It holds for as long as the segment runs on exactly `instances`.
struct PinnedPartitions {
  std::vector<NodeId> instances;
  std::map<std::uint16_t, NodeId> active_instances;  // By partition.
};

struct SegmentSpec {
  std::uint32_t instance_count = 0;
  PinnedPartitions pins;
};

struct ConfigRevision {
  ConfigVersion version{};
  AddressPlan plan;
  Chain chain;
};

// The high half of a revision is its epoch. Each controller starts one above all that the store
// nodes know, so its changes supersede those that a predecessor stored and never published.
constexpr std::uint64_t get_epoch(std::uint64_t revision) { return revision >> 32U; }
constexpr std::uint64_t get_first_revision(std::uint64_t epoch) { return epoch << 32U; }

// Returns "EPOCH.CHANGE".
std::string format_revision(std::uint64_t revision);

// A directory that may hold a set of the current pause.
struct StateLocation {
  std::uint64_t directory_id = 0;  // See StateDirectory.
  std::string host_name;
  std::string path;

  friend auto operator<=>(const StateLocation&, const StateLocation&) = default;
};

// A restored cluster starts *prepared*: paused, with this location as the reason. It has then
// emitted nothing, so its set is still current, and `init` may load any group again. `init`
// activates it by a ResumeRequest, once every group is on a quorum of disks and the set is marked.
inline StateLocation get_restored_set_location() {
  return {.host_name = "the host of `init`", .path = "the restored set"};
}
inline constexpr PauseRevision kPreparedPauseRevision = 1;
inline constexpr const char* kPreparedClusterProblem =
    "the restore is incomplete, and the cluster takes no packets; run `init --state-dir` again";

struct ClusterSpec {
  std::uint64_t revision = 0;
  ClusterLayout layout;
  std::uint32_t replica_count = 0;
  std::vector<SegmentSpec> segments;
  std::vector<NodeId> drained_nodes;
  // The revision that drained each. It applies to every node that joined earlier, also to one that
  // the controller did not know then.
  std::map<std::string, std::uint64_t> drained_domains;
  // Store nodes that their groups replaced while they were silent. Their replicas and images can be
  // of any age.
  std::vector<NodeId> replaced_stores;

  std::map<GroupId, Generation> generations;  // Only those above 0.
  std::map<GroupId, GroupOrigin> origins;     // Until the group has been seen with a leader.

  ConfigRevision config;
  std::optional<ConfigRevision> pending_config;  // Replaces `config` once all instances load it.
  std::string reload_error;                      // Why the last pending_config was abandoned.
  // The versions above, and each older one that a partition may still use.
  std::map<ConfigVersion, PackedBundle> bundles;

  PauseRevision pause_revision = 0;
  std::set<StateLocation> state_directories;
  TableLayouts table_layouts;  // With every table that a build in this cluster has had.

  FunctionId next_function_id = 0;
  // Those that reloads have removed. Their addresses can return only to the same partitions.
  std::vector<PublicRange> removed_public_ranges;

  // For each of `bundles` that has other state versions than `table_layouts`, layouts with those.
  // A pending one comes from `upgrade --finalize`; the others precede that.
  std::map<ConfigVersion, TableLayouts> bundle_layouts;

  AddedField<8, std::vector<Token>> api_tokens;
  // For each group that restarts from its disks, the voters of the source. See restart_source.h.
  AddedField<8, std::map<GroupId, std::vector<NodeId>>> restart_sources;
  // It was taken from a store node while etcd had none, as in a planned stop, and no controller has
  // since seen a quorum of every group. It may then lack the pause of a saved set.
  AddedField<8, bool> is_unconfirmed_copy;

  // Returns the layouts with which instances load `version`.
  TableLayouts get_table_layouts(ConfigVersion version) const;
  Generation get_generation(const GroupId& group) const;
  bool is_prepared() const { return state_directories.contains(get_restored_set_location()); }
};

// Throws DecodeError.
void check_config_revision(const ConfigRevision& config);

// Throws DecodeError unless the fields of `spec` are consistent.
void check_spec(const ClusterSpec& spec);

// Throws InputError if etcd would refuse `spec`, which would block every later change.
void check_spec_size(const ClusterSpec& spec);

std::string encode_spec(const ClusterSpec& spec);
// Throws DecodeError and ProtocolVersionError. Does not call check_spec, because etcd keeps the
// bundles under other keys.
ClusterSpec decode_spec(ByteView bytes);

// What edges and commands need in order to reach a cluster while no controller runs.
struct ClusterSummary {
  std::uint64_t revision = 0;
  ClusterLayout layout;
  ConfigRevision config;
  TableLayouts table_layouts;
  std::vector<SocketAddress> store_addresses;
  AddedField<8, std::vector<Token>> api_tokens;
};

}  // namespace chainkeeper
