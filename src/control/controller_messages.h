// An operator's requests to the controller. Each is idempotent, so a client repeats it until a
// reply arrives.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "control/cluster_status.h"

namespace chainkeeper {

struct StatusRequest {};

// For the running cluster, it only replaces the source of groups that still wait for saved state.
// If that cluster is prepared, its lost groups load the saved state again.
struct InitRequest {
  ClusterLayout layout;
  std::uint32_t replica_count = 0;
  ConfigRevision config;
  PackedBundle bundle;
  // If not 0, the sender has started this many nodes itself, and there are no others. The
  // controller then waits for their reports, instead of for ControllerOptions::settling_time.
  std::uint32_t node_count = 0;
  TableLayouts table_layouts;
  std::vector<NodeId> snapshot_sources;  // See select_snapshot_source.
  bool uses_all_instances = false;       // Instead of the layout's instance counts.
  // A reload that follows the start. It has the same functions.
  std::optional<ConfigRevision> pending_config;
  PackedBundle pending_bundle;
};

// Returns BootstrapGroup::snapshot_source. Each group has one source, so each can be a thread.
inline NodeId select_snapshot_source(const InitRequest& request, const GroupId& group) {
  const std::vector<NodeId>& sources = request.snapshot_sources;
  return sources.empty() ? NodeId{} : sources[group.index % sources.size()];
}

// Also ends the effect of earlier moves.
struct ScaleRequest {
  std::string segment;  // Its name, or that of one of its functions.
  std::uint32_t instance_count = 0;
};

struct MoveRequest {
  std::string segment;                               // Its name, or that of one of its functions.
  std::map<std::uint16_t, NodeId> active_instances;  // By partition.
};

struct DrainRequest {
  std::vector<NodeId> nodes;
  bool is_cancelled = false;
  std::vector<std::string> failure_domains;  // Drained whole, with members that `nodes` lacks.
};

struct ReloadRequest {
  ConfigVersion replaced_version{};  // The one that the sender checked `config` against.
  ConfigRevision config;
  PackedBundle bundle;
  TableLayouts table_layouts;  // Only those of added functions count.
};

struct RecoverRequest {
  std::map<GroupId, Generation> lost_generations;
  bool accepts_replaced_replicas = false;  // As survivors of groups that have no other.
};

struct PauseRequest {
  StateLocation state_directory;  // Where the sender will save the state.
  // As the sender last saw it. A delayed repeat must not start a pause after the end of its own.
  PauseRevision observed_revision = 0;
};

// The pause ends once all of its directories have been named.
struct ResumeRequest {
  PauseRevision pause_revision = 0;            // The pause to end.
  std::set<StateLocation> marked_directories;  // Their set is marked as consumed.
};

// Ends an upgrade, and with it the possibility of a rollback.
struct FinalizeRequest {
  ProgramVersion program;  // Of the sender.
  // Its `table_layouts` are those of that program. If they have new state versions, it takes effect
  // as a reload, and the bundle differs from the running one only in kStateVersionsPath.
  ReloadRequest reload;
};

// From protocol 8 on. See merge_tokens.
struct MergeTokensRequest {
  std::vector<Token> tokens;
  Time now;
};

// A file of a bundle that only gives it a new version, which instances have to load anew.
inline constexpr const char* kStateVersionsPath = "//state versions";

using OperatorRequest =
    std::variant<StatusRequest, InitRequest, ScaleRequest, MoveRequest, DrainRequest, ReloadRequest,
                 RecoverRequest, PauseRequest, ResumeRequest, FinalizeRequest, MergeTokensRequest>;

struct ControlRequest {
  static constexpr MessageType kType = MessageType::kFirstControllerMessage;
  std::uint64_t request_id = 0;
  OperatorRequest request;
};

enum class ReplyCode : std::uint8_t {
  kAccepted,     // The order is stored. The status shows its progress.
  kRejected,     // Nothing has changed.
  kUnavailable,  // The client finds the elected controller and tries again.
};

struct ControlReply {
  static constexpr auto kType =
      static_cast<MessageType>(static_cast<std::uint8_t>(MessageType::kFirstControllerMessage) + 1);
  std::uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kAccepted;
  std::string reason;                   // Unless accepted.
  std::optional<ClusterStatus> status;  // For a StatusRequest.
};

ConfigRevision make_config_revision(const LoadedChain& chain);

ReloadRequest make_reload_request(const LoadedChain& chain, ConfigVersion replaced_version);

// `chain` is the running one, as `program` has loaded it.
FinalizeRequest make_finalize_request(LoadedChain chain, const TableLayouts& running,
                                      const ProgramVersion& program);

InitRequest make_init_request(const LoadedChain& chain, ClockMode clock_mode,
                              std::uint64_t cluster_id, std::uint64_t random_seed);

// Moves `partitions` of a segment to `target`, or each to its standby if `target` is empty.
// Throws InputError.
MoveRequest make_move_request(const ClusterStatus& status, std::size_t segment_index,
                              const std::vector<std::uint16_t>& partitions, const NodeId& target);

// Returns `fraction` of the partitions, and at least one, that are not on `target`. A move suspends
// balancing, so each is the one whose move leaves the instances' counts most even.
std::vector<std::uint16_t> choose_partitions(const SegmentPlacement& placement, double fraction,
                                             const NodeId& target);

}  // namespace chainkeeper
