#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/dispatch/build_guard.h"
#include "store/dispatch/crash_tracker.h"
#include "store/dispatch/instance_link.h"
#include "store/dispatch/offload_policy.h"
#include "store/slowdown_history.h"

namespace chainkeeper {

// Chooses which of a segment's assigned instances gets a partition's batches. A result is a pure
// function of the logs, so a switch needs no agreement, and the result of either instance of one
// build is good.
//
// While the active instance is paused, a standby gets its batches as a hedge. That is no failover:
// the active instance stays so, and has the batches back as soon as it has caught up.
//
// A busy instance offloads some batches to its standby. The two then swap roles while no batch is
// uncommitted, so none is repeated, and faults are handled as for any active instance. Reports
// still name the first, the owner.
class SegmentRouter {
 public:
  SegmentRouter(LeaderContext& context, std::size_t segment_index);

  // The last batch for which the leader has this segment's result.
  BatchIndex get_accepted_batch() const { return accepted_batch_; }
  void accept_result() { crashes_.record_result(++accepted_batch_); }

  // Returns the last batch whose deltas no instance needs.
  BatchIndex get_followed_batch() const;

  void handle_position(const NodeId& from, const InstancePosition& position);
  void handle_result(const NodeId& from, const BatchResult& result);
  void handle_disconnect(const NodeId& peer);
  void handle_hang(const NodeId& instance, const HangNotice& notice);
  MonotonicTime poll();

  // Returns the batch to dispatch next, or nothing if no instance can take one now.
  std::optional<BatchIndex> get_next_batch() const;
  void dispatch(ProcessBatch& message, std::size_t record_count);

  bool has_link(const NodeId& id) const { return find_link(id) != nullptr; }
  // Returns the assigned instances, without those whose build may not repeat the uncommitted
  // batches, unless there are no others.
  std::vector<NodeId> list_eligible_instances() const;
  const CrashTracker& get_crashes() const { return crashes_; }
  void fill_report(SegmentReport& report) const;

 private:
  InstanceLink* find_link(const NodeId& id) const;
  void update_links();
  void switch_to_better_link();
  void select_active_link();
  InstanceLink* find_replacement() const;
  void update_hedge();
  void end_hedge();
  InstanceLink* get_owner() const { return owner_ != nullptr ? owner_ : active_; }
  InstanceLink* find_offload_peer() const;
  void update_offloading();
  void end_offloading();
  void record_offload_sample();
  InstanceLink* get_target() const { return hedge_ != nullptr ? hedge_ : active_; }
  void penalize_link(InstanceLink& link);
  void record_failover(const InstanceLink& replacement, std::string_view cause);
  void log_switch(const InstanceLink& replacement, std::string_view cause) const;
  void switch_to(InstanceLink* link);
  std::uint64_t count_uncommitted_records() const;

  LeaderContext& context_;
  std::size_t segment_index_;
  std::vector<NodeId> assigned_ids_;
  // In order of preference. An active instance that is no longer assigned comes last.
  std::vector<std::unique_ptr<InstanceLink>> links_;
  InstanceLink* active_ = nullptr;
  InstanceLink* hedge_ = nullptr;  // Another link, and only while there is an active one.
  InstanceLink* owner_ = nullptr;  // Another link, and only while active_ runs its batches.
  bool has_lost_instance_ = false;

  BatchIndex accepted_batch_;
  BatchIndex dispatched_batch_;  // Starts at the last batch that an earlier leader may have sent.
  CrashTracker crashes_;
  SlowdownHistory slowdowns_;
  BuildGuard builds_{context_, segment_index_};
  // A better instance has another build, so no further batch is dispatched until it takes over.
  bool awaits_build_change_ = false;
  OffloadPolicy offloads_;
  bool awaits_offload_switch_ = false;  // Has the same effect.
};

}  // namespace chainkeeper
