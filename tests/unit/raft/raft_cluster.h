// A group of Raft replicas on a simulated network, which checks the safety properties as it runs.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "raft/raft.h"

namespace chainkeeper {

class RaftCluster;

// The state machine is the list of applied values. Each entry replaces the previous one with its
// value alone.
struct TestReplica final : RaftHost {
  TestReplica(RaftCluster& owner, const NodeId& node_id, std::uint64_t seed);

  void send_raft_message(const NodeId& to, RaftMessage&& message) override;
  std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& data) override;
  LogIndex get_first_replaceable_index() const override {
    return padded_entry ? padded_entry->index : kMaxLogIndex;
  }
  bool is_peer_alive(const NodeId& peer) const override;
  void offer_snapshot(const NodeId& to, Term leader_term,
                      const SnapshotMetadata& at_applied_index) override;

  RaftCluster& cluster;
  NodeId id;
  Raft raft;
  std::vector<std::uint64_t> values;
  std::optional<EntryReplacement> padded_entry;  // The last applied one, without its padding.
  std::size_t applied_byte_count = 0;
  bool is_running = true;
  bool is_fetching = false;
  int restore_count = 0;
};

class RaftCluster {
 public:
  // Creates `node_count` empty replicas, and bootstraps the first `voter_count`.
  RaftCluster(int node_count, int voter_count, const RaftOptions& raft_options = {},
              std::uint64_t seed = 1);

  TestReplica& get_replica(int index) { return *replicas_.at(index); }
  Raft& get_raft(int index) { return get_replica(index).raft; }
  static NodeId get_id(int index) { return {.incarnation = static_cast<std::uint64_t>(index) + 1}; }
  static int get_index(const NodeId& id) { return static_cast<int>(id.incarnation) - 1; }
  static std::vector<NodeId> get_ids(const std::vector<int>& indexes);

  // Returns the running replica that can propose in the highest term, or -1.
  int find_leader() const;
  // Runs until find_leader succeeds, and returns its result.
  int wait_for_leader();
  // Proposes `count` new values, each padded to `byte_count`.
  void propose_values(int index, int count, std::size_t byte_count = sizeof(std::uint64_t));

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 5s);
  void isolate(int index);
  bool is_reachable(int from, int to) const;
  std::uint64_t draw_below(std::uint64_t bound) { return random_() % bound; }

  RaftOptions options;
  MonotonicTime now{1s};
  Duration step_duration = 100us;
  Duration latency = 100us;
  Duration jitter{};  // Reorders messages if it is not zero.
  Duration snapshot_duration = 5ms;
  int loss_percent = 0;
  int duplicate_percent = 0;
  bool has_failure_detector = true;
  bool replaces_entries = true;
  std::set<std::pair<int, int>> cut_links;
  std::function<void(int from, int to, const RaftMessage&)> observe_message;
  std::vector<std::uint64_t> committed_values;

 private:
  friend TestReplica;

  void run_step();
  void check_leader(const TestReplica& replica);
  void transmit(int from, int to, const std::function<void()>& deliver);

  std::mt19937_64 random_;
  std::vector<std::unique_ptr<TestReplica>> replicas_;
  std::multimap<MonotonicTime, std::function<void()>> events_;
  std::map<Term, NodeId> leader_by_term_;
  std::uint64_t last_value_ = 0;
};

}  // namespace chainkeeper
