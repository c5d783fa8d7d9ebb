#pragma once

#include <algorithm>
#include <cstdint>

#include "base/monotonic_time.h"

namespace chainkeeper {

// The leader's rule for overload: the fraction of the offered cost that its edges may send.
class AdmissionController {
 public:
  float get_fraction() const { return fraction_; }

  // The counts are totals of records. `age` is that of the oldest stamped record without a result.
  void poll(std::uint64_t stamped_count, std::uint64_t committed_count, Duration age,
            MonotonicTime now) {
    // A stall ends no step, so the fraction stays constant during a failover.
    if (now - step_time_ < kStepInterval || (committed_count == committed_count_ && age > 0s))
      return;
    const bool has_stalled = now - step_time_ > kMinStall;
    const auto stamped = static_cast<float>(stamped_count - stamped_count_ + 1);
    const auto committed = static_cast<float>(committed_count - committed_count_ + 1);
    step_time_ = now;
    stamped_count_ = stamped_count;
    committed_count_ = committed_count;
    if (has_stalled) return;
    growth_ += (committed / stamped - growth_) / 2;
    // A backlog that shrinks while everything is admitted is that of a fault.
    if (fraction_ == 1 && (age <= kTargetDelay || growth_ >= 1)) return;
    const auto correction =
        static_cast<float>(to_seconds(kTargetDelay - age) / to_seconds(kDrainDuration));
    const float factor = std::clamp(committed / stamped * (1 + correction), 0.25F, 2.0F);
    fraction_ = std::clamp(fraction_ * (1 + factor) / 2, kMinFraction, 1.0F);
  }

 private:
  static constexpr Duration kStepInterval = 10ms;
  static constexpr Duration kMinStall = 100ms;
  static constexpr Duration kTargetDelay = 10ms;
  static constexpr Duration kDrainDuration = 200ms;
  static constexpr float kMinFraction = 0.01F;

  float fraction_ = 1;
  float growth_ = 1;  // Committed per stamped record, smoothed.
  MonotonicTime step_time_;
  std::uint64_t stamped_count_ = 0;
  std::uint64_t committed_count_ = 0;
};

}  // namespace chainkeeper
