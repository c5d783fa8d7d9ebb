// Lets an edge confirm its address plan with the store nodes that it sends to.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/types.h"

namespace chainkeeper {

// The controller activates a new address plan no sooner than this long after a quorum of the first
// partition's voters have its ClusterDocument. So if a majority of them have no newer document than
// an edge, no partition uses a newer plan within this time from the edge's query.
inline constexpr Duration kPlanLeaseDuration = 2500ms;

// To any store node of the cluster.
struct QueryDocumentRevision {
  static constexpr DatagramType kType = DatagramType::kQueryDocumentRevision;
  std::uint64_t cluster_id = 0;
  std::int64_t query_nanoseconds = 0;  // On the sender's clock.
};

struct DocumentRevision {
  static constexpr DatagramType kType = DatagramType::kDocumentRevision;
  QueryDocumentRevision query;
  std::uint64_t revision = 0;
  NodeId sender;
  bool has_replica = false;    // Of the first partition. Otherwise `voters` is only a hint.
  std::vector<NodeId> voters;  // Of the first partition.
};

}  // namespace chainkeeper
