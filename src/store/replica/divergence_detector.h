#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "raft/raft.h"
#include "store/replica/state_machine.h"
#include "store/store_context.h"

namespace chainkeeper {

// From a follower to its leader.
struct StateDigest {
  static constexpr MessageType kType = MessageType::kStateDigest;
  GroupId group;
  Generation generation = 0;
  LogIndex index = 0;  // Of the inspection entry.
  std::uint64_t hash = 0;
};

// From the leader to the voter whose digest at `index` was wrong.
struct DivergenceVerdict {
  static constexpr MessageType kType = MessageType::kDivergenceVerdict;
  GroupId group;
  Generation generation = 0;
  LogIndex index = 0;
};

// Compares the replicas of one group in the background. The leader logs an entry that names a run
// of pages, and each replica hashes them at that index. One that differs from the others discards
// its state, and is then repaired like any empty replica.
class DivergenceDetector {
 public:
  DivergenceDetector(StoreContext& store, Raft& raft, const GroupId& group)
      : store_(store), raft_(raft), group_(group) {}

  // Runs in RaftHost::inspect_state.
  void inspect_state(StateMachine& state, Generation generation, LogIndex index,
                     const SharedBytes& entry);
  // Call it when a snapshot replaces the state.
  void forget_state() {
    inspected_index_ = 0;
    is_diverged_ = false;
  }

  void handle_digest(const NodeId& from, const StateDigest& digest);
  void handle_verdict(const DivergenceVerdict& verdict);

  // Call it before Raft::poll.
  MonotonicTime poll(Generation generation);

 private:
  struct Comparison {
    LogIndex index = 0;
    std::map<NodeId, std::uint64_t> hashes;  // By voter.
    std::optional<std::uint64_t> next_page;
  };

  void finish_comparison(Generation generation);
  std::optional<NodeId> find_diverged_voter() const;
  void discard_state();

  StoreContext& store_;
  Raft& raft_;
  GroupId group_;
  LogIndex inspected_index_ = 0;
  bool is_diverged_ = false;

  // Only in the leader.
  std::optional<Comparison> comparison_;
  std::optional<MonotonicTime> deadline_;  // Of comparison_, or else the start of the next one.
  std::uint64_t first_page_ = 0;
};

}  // namespace chainkeeper
