#pragma once

#include <optional>

#include "store/dispatch/dispatcher.h"
#include "store/partition/edge_server.h"
#include "store/partition/event_server.h"

namespace chainkeeper {

// The volatile state of a partition's leader. It exists from the moment that the leader has applied
// all entries of earlier terms until its term ends, and nothing in it is needed by the next leader.
class PartitionLeader {
 public:
  explicit PartitionLeader(LeaderContext context);
  PartitionLeader(const PartitionLeader&) = delete;
  PartitionLeader& operator=(const PartitionLeader&) = delete;

  PartitionState& get_state() const { return context_.state; }
  EdgeServer& get_edge_server() { return edges_; }
  Dispatcher& get_dispatcher();
  std::vector<SharedBytes>& get_proposals() { return context_.proposals; }

  EventServer& get_event_server() { return events_; }
  void handle_assignment(const NamedAssignment& assignment);
  void handle_shard_recovery(const ShardRecovered& report);
  MonotonicTime poll();
  void fill_report(PartitionReport& report);

 private:
  void prefer_local_instances();
  void propose_split(const SplitEntry& entry);
  void log_alarm();

  LeaderContext context_;
  EdgeServer edges_;
  EventServer events_;
  // Never empty; replaced in each recovery epoch, and for each chain.
  std::optional<Dispatcher> dispatcher_;
  BatchIndex dispatcher_chain_start_ = context_.state.get_chain_start();
  // Not empty from the proposal of a ShardRecoveryEntry until the dispatcher is replaced. It then
  // has the state's generations after all proposals.
  ShardGenerations proposed_shard_generations_;
  // Likewise from the proposal of a SplitEntry: the recovery epoch that it ends.
  std::optional<RecoveryEpoch> split_epoch_;
  AlarmEntry proposed_alarm_;  // By this leader.
  BatchIndex observed_checkpoint_ = context_.state.get_checkpoint().batch;
};

}  // namespace chainkeeper
