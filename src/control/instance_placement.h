// Chooses the instances of each segment, and places partitions on them. Pure functions.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "control/balance.h"

namespace chainkeeper {

// Either may be empty.
struct InstancePair {
  NodeId active;
  NodeId standby;

  friend bool operator==(const InstancePair&, const InstancePair&) = default;
};

struct SegmentPlacement {
  std::vector<Candidate> instances;
  std::vector<InstancePair> partitions;
  NodeWeights weights;     // For the number of partitions where an instance is active.
  bool is_pinned = false;  // By `move`. The active instances then do not follow the leaders.

  std::vector<NodeId> list_instance_nodes() const;
  NodeWeights count_active_partitions() const;

  friend bool operator==(const SegmentPlacement&, const SegmentPlacement&) = default;
};

struct InstanceCandidate {
  Candidate node;
  std::optional<std::uint8_t> segment_index;  // Absent for a spare that can run any segment.

  friend bool operator==(const InstanceCandidate&, const InstanceCandidate&) = default;
};

// Where the replica placement puts one partition.
struct PartitionSite {
  std::uint32_t leader_slot = 0;
  HostIp leader_host{};
  HostIp successor_host{};
};

struct StoreTopology {
  std::vector<PartitionSite> partitions;
  std::map<HostIp, std::uint32_t> store_counts;  // Of the live members of replica sets.

  std::map<HostIp, std::uint32_t> count_leaders() const;
  // The instances of a pool are equally near to every leader. Each host with store nodes is a pool,
  // and all other hosts are one more.
  std::optional<HostIp> get_pool(const NodeId& instance) const {
    return store_counts.contains(instance.get_host()) ? std::optional(instance.get_host())
                                                      : std::nullopt;
  }
};

// Brings the `instances` of each segment to `instance_counts`, as far as `candidates` allow. It
// keeps the current ones, spreads a segment over the hosts of the leaders and over failure domains,
// and gives each scarce spare to the segment with the fewest instances.
void select_instances(std::vector<SegmentPlacement>& segments,
                      const std::vector<std::uint32_t>& instance_counts,
                      const std::vector<InstanceCandidate>& candidates,
                      const StoreTopology& topology);

// Gives each partition an active instance, on its leader's host unless that would leave the
// instances unevenly loaded. The standby is in another failure domain or else on another host,
// and on the successor's host if possible. Among those, the partitions of one instance, then of one
// domain and then of one host get different standbys, so that a failure adds little to each.
//
// Within a host, and among the hosts without store nodes, it balances the active instances by
// weight with the fewest moves. It moves none if `pins` (by partition) is not empty. Otherwise the
// partitions of one leader share as few instances as they can, because each peer costs a leader one
// system call per loop. Applying it again changes nothing.
void place_partitions(SegmentPlacement& placement, const StoreTopology& topology,
                      const std::map<std::uint16_t, NodeId>& pins);

}  // namespace chainkeeper
