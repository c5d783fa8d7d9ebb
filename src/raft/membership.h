#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/node_id.h"

namespace chainkeeper {

using LogIndex = std::uint64_t;
using Term = std::uint64_t;

inline constexpr LogIndex kMaxLogIndex = UINT64_MAX;

inline bool contains_node(const std::vector<NodeId>& nodes, const NodeId& node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

// Returns whether `predicate` holds for more than half of `nodes`.
template <typename Predicate>
bool has_majority(const std::vector<NodeId>& nodes, const Predicate& predicate) {
  return 2 * static_cast<std::size_t>(std::ranges::count_if(nodes, predicate)) > nodes.size();
}

// The replicas of one group. A membership takes effect when it is appended, not when it commits.
struct Membership {
  std::vector<NodeId> voters;           // In order of preference for the leadership.
  std::vector<NodeId> outgoing_voters;  // The previous voters, during joint consensus only.
  std::vector<NodeId> learners;
  LogIndex index = 0;  // The index of the entry that set this membership.

  bool is_joint() const { return !outgoing_voters.empty(); }
  bool is_voter(const NodeId& node) const {
    return contains_node(voters, node) || contains_node(outgoing_voters, node);
  }
  bool is_member(const NodeId& node) const {
    return is_voter(node) || contains_node(learners, node);
  }

  // Returns each voter, outgoing voter and learner once.
  std::vector<NodeId> get_members() const {
    std::vector<NodeId> members = voters;
    for (const NodeId& node : outgoing_voters) {
      if (!contains_node(voters, node)) members.push_back(node);
    }
    members.insert(members.end(), learners.begin(), learners.end());
    return members;
  }

  // Returns whether `predicate` holds for a majority of each voter set.
  template <typename Predicate>
  bool has_quorum(const Predicate& predicate) const {
    return has_majority(voters, predicate) &&
           (!is_joint() || has_majority(outgoing_voters, predicate));
  }

  friend bool operator==(const Membership&, const Membership&) = default;
};

// Describes the state after applying the entries up to and including `index`.
struct SnapshotMetadata {
  LogIndex index = 0;
  Term term = 0;
  Membership membership;

  friend bool operator==(const SnapshotMetadata&, const SnapshotMetadata&) = default;
};

}  // namespace chainkeeper
