#pragma once

#include <map>
#include <string>

#include "store/partition/leader_context.h"

namespace chainkeeper {

// Suspends a partition's segment, with backoff, while the same batches crash one instance
// after another. An instance has crashed for as long as it is silent after its host has closed the
// connection, or after its HangNotice. A paused process gives neither sign, and counts only if
// its datagrams are blocked.
class CrashTracker {
 public:
  // Starts with the suspects of the replica's HangHistory.
  CrashTracker(LeaderContext& context, std::size_t segment_index);

  // The active `instance` failed or stalled without returning `first_batch` to `last_batch`.
  void record_failure(const NodeId& instance, BatchIndex first_batch, BatchIndex last_batch);
  void record_result(BatchIndex batch);
  // An instance has become active after a time without one.
  void record_replacement();
  // The connection to `peer` has closed, or `peer` has sent a HangNotice.
  void record_crash_evidence(const NodeId& peer);
  // An instance is still running a batch of this partition, from any leader. While such notices
  // continue after an alarm, no other instance gets that batch, since nothing restarts a process
  // that hangs.
  void record_hanging_batch(const HangHistory::Entry& hang);
  void poll();

  bool has_suspect() const { return !failed_instances_.empty(); }
  bool is_suspended() const;
  bool has_alarm() const;
  std::string describe_crashes() const;

 private:
  struct FailedInstance {
    MonotonicTime failure_time;
    std::uint64_t heartbeat_count = 0;  // At `failure_time`.
    std::optional<MonotonicTime> evidence_time;
    MonotonicTime hang_end_time = MonotonicTime::min();  // Unless it sends another notice.
    bool is_host_reachable = false;
    bool is_counted = false;
  };

  bool needs_result(const HangNotice& notice) const;
  // Returns whether the instance needs no further check.
  bool check_instance(const NodeId& id, FailedInstance& instance);
  void count_crash(FailedInstance& instance);
  void suspend();
  void end_suspension();

  LeaderContext& context_;
  std::size_t segment_index_;
  std::map<NodeId, FailedInstance> failed_instances_;
  int crash_count_ = 0;
  MonotonicTime next_check_time_;
  // The suspected batches, which have no result yet.
  BatchIndex first_batch_;
  BatchIndex last_batch_ = 0;
  MonotonicTime suspension_start_;
  Duration suspension_{};
};

}  // namespace chainkeeper
