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
  NodeWeights weights;  // For the number of partitions where an instance is active.

  std::vector<NodeId> list_instance_nodes() const;

  friend bool operator==(const SegmentPlacement&, const SegmentPlacement&) = default;
};

struct InstanceCandidate {
  Candidate node;
  std::optional<std::uint8_t> segment_index;  // Absent for a spare that can run any segment.

  friend bool operator==(const InstanceCandidate&, const InstanceCandidate&) = default;
};

// Brings the `instances` of each segment to `instance_counts`, as far as `candidates` allow. It
// keeps the current ones, spreads a segment over failure domains, and deals scarce spares in turn.
void select_instances(std::vector<SegmentPlacement>& segments,
                      const std::vector<std::uint32_t>& instance_counts,
                      const std::vector<InstanceCandidate>& candidates);

// Gives each partition an active instance, and a standby in another failure domain if there is one.
// It balances the active instances by weight with the fewest moves, unless `pins` (by partition) is
// not empty, and puts partitions with the same `leader_slots` value on as few instances as it can,
// because each peer costs a leader one system call per loop. Applying it again changes nothing.
void place_partitions(SegmentPlacement& placement, const std::vector<std::uint32_t>& leader_slots,
                      const std::map<std::uint16_t, NodeId>& pins);

}  // namespace chainkeeper
