// Identifiers and descriptions that all roles share.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include <fmt/core.h>

#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "base/protocol_version.h"
#include "config/chain_config.h"

namespace chainkeeper {

// Numbers the batches of a partition from 1.
using BatchIndex = std::uint64_t;

// Counts the disaster recoveries of a group. State of different generations is unrelated.
using Generation = std::uint32_t;

// Counts the recoveries of shards that one generation of a partition has logged. Within an epoch
// the partition uses one generation of each shard, so each batch has one result. No cache and no
// uncommitted result outlives its epoch.
using RecoveryEpoch = std::uint32_t;

// Counts the times that an operator paused or resumed a cluster. While it is odd, no partition
// stamps.
using PauseRevision = std::uint64_t;

constexpr bool is_paused(PauseRevision revision) { return revision % 2 == 1; }

// Identifies an executable. Two builds of a function may give different results. 0 is none.
enum class BuildId : std::uint64_t {};

inline std::string to_string(BuildId build) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(build));
}

struct ProgramVersion {
  std::string release;
  BuildId build{1};
  ProtocolRange protocols;
};

// A replication group: a partition, or a shard of a function.
struct GroupId {
  FunctionId function_id = kNoFunctionId;
  std::uint16_t index = 0;

  static GroupId for_partition(std::size_t partition) {
    return {kNoFunctionId, static_cast<std::uint16_t>(partition)};
  }
  static GroupId for_shard(FunctionId function, std::size_t shard) {
    return {function, static_cast<std::uint16_t>(shard)};
  }
  bool is_partition() const { return function_id == kNoFunctionId; }

  friend auto operator<=>(const GroupId&, const GroupId&) = default;
};

// The generation of each shard that a partition uses. A shard that is not listed has generation 0.
using ShardGenerations = std::map<GroupId, Generation>;

inline Generation get_shard_generation(const ShardGenerations& generations, const GroupId& shard) {
  const auto found = generations.find(shard);
  return found == generations.end() ? 0 : found->second;
}

enum class ClockMode : std::uint8_t {
  kLive,     // Leaders assign times.
  kCapture,  // Time comes only from the records that edges send.
};

// The position of a partition in a saved set.
struct SavedPartition {
  Generation generation = 0;
  std::uint64_t next_sequence = 0;
  Time time;
};

// Tells a reader of events which events of the saved cluster the restored state includes.
struct RestorePoint {
  Time wall_time;            // Of the restore. It precedes the new cluster's first stamp.
  bool is_outdated = false;  // A cluster may have run past the set.
  std::vector<SavedPartition> partitions;
};

// What `init` fixes for the life of a cluster, and the functions and segments that it has.
struct ClusterLayout {
  std::uint64_t cluster_id = 0;
  std::uint64_t random_seed = 0;
  ClockMode clock_mode = ClockMode::kLive;
  std::uint32_t partition_count = 0;
  std::uint64_t window_byte_count = 0;
  // These two are the chain. While a reload changes that, they have the members of both the old
  // and the new chain, in no particular order.
  std::vector<FunctionConfig> functions;
  std::vector<SegmentConfig> segments;  // Their instance counts are only the initial ones.
  ConfigVersion initial_config_version{};
  std::uint64_t restored_cluster_id = 0;  // The cluster whose saved state this one started from.
  RestorePoint restore_point;             // Only with a restored_cluster_id.
  // The one that the cluster writes. Only `upgrade --finalize` raises it.
  ProtocolVersion protocol_version = kBaseProtocolVersion;

  bool has_group(const GroupId& group) const;
  Chain get_chain() const { return {functions, segments}; }
  // Returns null if there is none.
  const FunctionConfig* find_function(FunctionId id) const;
  std::vector<GroupId> list_shards(const SegmentConfig& segment) const;

  // Returns the partitions, then the shards by the ID of their function.
  std::vector<GroupId> list_groups() const;

  // Returns "partition 3" or "scan_detector shard 0".
  std::string format_group(const GroupId& group) const;
};

ClusterLayout make_cluster_layout(const ChainConfig& config, ConfigVersion version,
                                  ClockMode clock_mode, std::uint64_t cluster_id,
                                  std::uint64_t random_seed);

// Returns the type of each function. Throws InputError if this program cannot run the chain.
std::vector<const FunctionType*> find_function_types(const ClusterLayout& layout,
                                                     const FunctionRegistry& registry);

// Throws InputError if the chain has no function `name`.
std::uint8_t get_function_index(const ClusterLayout& layout, const std::string& name);

// Accepts the name of a segment or of one of its functions. Throws InputError.
std::uint8_t get_segment_index(const ClusterLayout& layout, const std::string& name);

struct DropName {
  std::string stage;
  std::string reason;
};

// Uses numbers where this program lacks a function type that the instances have.
DropName get_drop_name(const ClusterLayout& layout, const FunctionRegistry& registry,
                       std::size_t stage, std::uint8_t reason);

// A hint at the members of a group. An outdated one costs only time.
struct GroupRoute {
  GroupId group;
  std::vector<NodeId> members;

  friend bool operator==(const GroupRoute&, const GroupRoute&) = default;
};

struct Timeouts {
  Duration heartbeat_interval = 10ms;
  // A peer that answers no heartbeat for this long is treated as failed.
  Duration failure_timeout = 50ms;
  // A leader switches away from a live instance that leaves a batch unprocessed for this long.
  Duration stall_timeout = 250ms;
  // The outcomes that wait for an edge are discarded once it has been silent for this long.
  Duration edge_timeout = 30s;
};

// The first byte of a message.
enum class MessageType : std::uint8_t {
  kRaft = 1,
  kRaftSnapshotOffer,
  kFetchPieces,
  kPieces,
  kRequestSnapshot,
  kSnapshotOffer,
  kReadEvents,
  kEventChunk,
  kStateDigest,
  kDivergenceVerdict,

  kProbeInstance = 16,
  kInstancePosition,
  kLoadState,
  kFollowBatch,
  kProcessBatch,
  kBatchResult,
  kDetachInstance,
  kHaltPartition,
  kShardRequest,
  kShardReply,
  kShardRecovered,
  kFunctionQuery,
  kFunctionAnswer,
  kPartitionQuery,
  kPartitionAnswer,

  kRequestReport = 32,
  kNodeReport,
  kJoinCluster,
  kUpdateRoutes,
  kBootstrapGroup,
  kSetVoters,
  kTransferLeadership,
  kRemoveReplica,
  kRecoverGroup,
  kAssignInstances,
  kLoadSegment,
  kRequestDocument,
  kClusterDocument,
  kWithholdCommits,
  kRequestBundle,
  kStoredBundle,
  kSetPauseRevision,
  kLimitReports,
  kClearLoadError,
  kUnloadSegment,
  kAnnounceRevision,
  kCollectorReport,
  kRunStandIns,

  kStreamPing = 56,
  kStreamPong,
  kLinkQuery,
  kLinkAnswer,
  kRelayedClientWaiting,
  kStreamLocateGroup,
  kStreamGroupLocation,

  kFirstControllerMessage = 64,  // The controller's own requests and replies start here.
};

// The first byte of a datagram.
enum class DatagramType : std::uint8_t {
  kPing = 1,
  kPong,
  kLocateGroup,
  kGroupLocation,
  kClientWaiting,
  kStreamQuery,
  kStreamReport,
  kClockQuery,
  kClockReply,
  kQueryDocumentRevision,
  kDocumentRevision,
  kHangNotice,
  kGatewayHeartbeat,
  kRelayedHangNotice,
  kEdgeStatus,
  kEdgeStatusReply,
  kForgetGateway,

  kIngress = 128,
  kEgress,
  kTunnel = 130,  // kTunnelDatagramType
  kSpacedEgress,
  kHoldingIngress = 160,  // Added in protocol 8.
  kIngressContinuation = 255,
};

}  // namespace chainkeeper
