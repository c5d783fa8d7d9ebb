#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Estimates how long the heartbeats of one link wait in queues or for CPUs, at either end. A lost
// heartbeat does not count, and neither does one late answer, since a pause causes that too. Two in
// a row raise the estimate at once, and it then halves each second.
class QueueingDelay {
 public:
  // One heartbeat at a time is measured.
  void record_heartbeat(std::uint64_t heartbeat, MonotonicTime now) {
    if (!sample_) sample_ = {heartbeat, now};
  }

  void record_answer(std::uint64_t heartbeat, Duration shortest_round_trip, MonotonicTime now) {
    if (!sample_ || heartbeat < sample_->heartbeat) return;
    const Sample sample = *std::exchange(sample_, std::nullopt);
    if (heartbeat > sample.heartbeat) return;
    const Duration delay = now - sample.time - shortest_round_trip;
    record_delay(std::min(delay, std::exchange(previous_delay_, Duration{delay})), now);
  }

  // For a `delay` that no pause can explain.
  void record_delay(Duration delay, MonotonicTime now) {
    peak_ = std::max(get_delay(now), std::min(delay, kMaxDelay));
    peak_time_ = now;
  }

  Duration get_delay(MonotonicTime now) const {
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2((peak_time_ - now) / 1.0s));
  }
  Duration get_last_delay() const { return previous_delay_; }

 private:
  static constexpr Duration kMaxDelay = 500ms;

  struct Sample {
    std::uint64_t heartbeat = 0;
    MonotonicTime time;
  };

  std::optional<Sample> sample_;
  Duration previous_delay_{};
  Duration peak_{};
  MonotonicTime peak_time_;
};

}  // namespace chainkeeper
