#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/dispatch/crash_tracker.h"
#include "store/dispatch/instance_link.h"

namespace chainkeeper {

// Chooses which of a segment's assigned instances gets a partition's batches. A result is a pure
// function of the logs, so a switch needs no agreement, and either instance's result is good.
class SegmentRouter {
 public:
  SegmentRouter(LeaderContext& context, std::size_t segment_index);

  // The last batch for which the leader has this segment's result.
  BatchIndex get_accepted_batch() const { return accepted_batch_; }
  void accept_result() { crashes_.note_result(++accepted_batch_); }

  // Returns the last batch whose deltas no instance needs.
  BatchIndex get_followed_batch() const;

  void handle_position(const NodeId& from, const InstancePosition& position);
  void handle_result(const NodeId& from, BatchIndex batch);
  void handle_disconnect(const NodeId& peer);
  MonotonicTime poll();

  // Returns the batch to dispatch next, or nothing if no instance can take one now.
  std::optional<BatchIndex> get_next_batch() const;
  void dispatch(ProcessBatch& message, std::size_t record_count);

  bool has_link(const NodeId& id) const { return find_link(id) != nullptr; }
  void fill_report(SegmentReport& report, std::string& alarm) const;

 private:
  InstanceLink* find_link(const NodeId& id) const;
  void update_links();
  void select_active_link();
  InstanceLink* find_replacement() const;
  void penalize_active_link();
  void note_failover(const InstanceLink& replacement, std::string_view cause);
  void switch_to(InstanceLink* link);
  std::uint64_t count_uncommitted_records() const;

  LeaderContext& context_;
  std::size_t segment_index_;
  std::vector<NodeId> assigned_ids_;
  // In order of preference. An active instance that is no longer assigned comes last.
  std::vector<std::unique_ptr<InstanceLink>> links_;
  InstanceLink* active_ = nullptr;
  bool has_lost_instance_ = false;

  BatchIndex accepted_batch_;
  BatchIndex dispatched_batch_;  // Starts at the last batch that an earlier leader may have sent.
  CrashTracker crashes_;
};

}  // namespace chainkeeper
