#pragma once

#include <map>
#include <string>

#include "store/partition/leader_context.h"

namespace chainkeeper {

// Suspends a partition's stage, with backoff, while the same batches crash one instance after
// another. An instance has crashed if its connection closes, or for as long as it stays silent: a
// process that hangs or dumps core keeps its sockets open.
class CrashTracker {
 public:
  CrashTracker(LeaderContext& context, std::size_t function_index)
      : context_(context), function_index_(function_index) {}

  // The active `instance` failed or stalled without returning `first_batch` to `last_batch`.
  void note_failure(const NodeId& instance, BatchIndex first_batch, BatchIndex last_batch);
  void note_result(BatchIndex batch);
  // An instance has become active after a time without one.
  void note_replacement();
  void handle_disconnect(const NodeId& peer);
  void poll();

  bool is_suspended() const { return context_.store.now < suspension_start_ + suspension_; }
  bool has_alarm() const;
  std::string describe_crashes() const;

 private:
  struct FailedInstance {
    MonotonicTime failure_time;
    std::uint64_t heartbeat_count = 0;  // At `failure_time`.
    bool is_counted = false;
  };

  // Returns whether the instance needs no further check.
  bool check_instance(const NodeId& id, FailedInstance& instance);
  void count_crash(FailedInstance& instance);
  void suspend();
  void end_suspension();

  LeaderContext& context_;
  std::size_t function_index_;
  std::map<NodeId, FailedInstance> failed_instances_;
  int crash_count_ = 0;
  // The suspected batches, which have no result yet.
  BatchIndex first_batch_ = 0;
  BatchIndex last_batch_ = 0;
  MonotonicTime suspension_start_;
  Duration suspension_{};
};

}  // namespace chainkeeper
