#pragma once

#include <optional>

#include "protocol/peer_monitor.h"

namespace chainkeeper {

// Finds within milliseconds that an active instance is not running: a result is late, and so is the
// answer to an extra heartbeat. An instance that is busy, or waits for a shard, answers in time.
class PauseDetector {
 public:
  PauseDetector(PeerMonitor& peers, const NodeId& instance) : peers_(peers), instance_(instance) {}

  bool is_paused() const { return is_paused_; }

  // The leader waited for `wait` until the instance finished a batch.
  void record_progress(Duration wait);
  // Call it while the leader has waited for a result since `wait_start`. Returns the next deadline.
  MonotonicTime poll(MonotonicTime wait_start, MonotonicTime now);
  void reset();

 private:
  PeerMonitor& peers_;
  NodeId instance_;
  Duration mean_wait_{};
  MonotonicTime ping_time_;
  std::optional<std::uint64_t> answer_count_;  // At `ping_time_`, until the ping is answered.
  bool is_paused_ = false;
};

}  // namespace chainkeeper
