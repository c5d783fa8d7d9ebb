// Places groups on store nodes. Pure functions.
//
// Store nodes form disjoint replica sets across failure domains, and each group lives on one set. A
// store node therefore replicates with `replica_count - 1` peers at any cluster size, and two
// failures stop a group only if they hit the same set. The remaining nodes are spares.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "control/balance.h"

namespace chainkeeper {

struct ReplicaPlacement {
  // Each has `replica_count` members. A member that is empty or no candidate awaits a replacement.
  std::vector<std::vector<NodeId>> replica_sets;
  // For each group, its leader's slot: set index * replica_count + member index. A replacement
  // takes over the slot, so the groups that shared a leader share one again. kUnplaced if there is
  // no set.
  std::vector<std::uint32_t> leader_slots;
  // For each group, the slot of the follower that gets each entry at once, and therefore leads
  // next.
  std::vector<std::uint32_t> successor_slots;
  NodeWeights weights;  // For the number of partitions that a node leads.
  // By set: members of other sets, which follow its groups while it lacks members and spares.
  std::vector<std::vector<NodeId>> substitutes;
  // By group: a node that replaces one follower from its set. See FallbackReplicas.
  std::map<std::size_t, NodeId> fallback_nodes;

  std::vector<NodeId> list_slot_nodes() const;
  MoveCost get_move_cost(std::size_t group, std::uint32_t leader_slot) const;
  // The previous leader becomes the successor, because its host's instances are warm.
  void move_leader(std::size_t group, std::uint32_t leader_slot);

  friend bool operator==(const ReplicaPlacement&, const ReplicaPlacement&) = default;
};

struct ReplicaConstraints {
  std::uint32_t replica_count = 0;
  std::vector<Candidate> stores;
  std::vector<NodeId> drained_nodes;
  // Whether a set that neither spares nor substitutes can complete hands its groups to the other
  // sets. That copies several times more state than a replacement, so the caller first waits for a
  // restart.
  bool dissolves_degraded_sets = false;
  // An operator has confirmed that the sets without a majority will not get it back.
  bool is_recovering = false;
  std::vector<std::uint8_t> shard_function_ids;  // The last groups are the shards.

  friend bool operator==(const ReplicaConstraints&, const ReplicaConstraints&) = default;
};

// Repairs and adds sets, and places the groups on their slots with the fewest moves.
// Applying it to its own result changes nothing.
ReplicaPlacement place_replicas(ReplicaPlacement current, const ReplicaConstraints& constraints);

struct ObservedGroup {
  std::vector<NodeId> voters;  // In their order. Empty if no replica has reported.
  NodeId leader;
};

// Reconstructs the placement that a previous controller was pursuing.
ReplicaPlacement infer_replica_placement(const std::vector<ObservedGroup>& groups,
                                         const ReplicaConstraints& constraints);

}  // namespace chainkeeper
