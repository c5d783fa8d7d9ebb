#pragma once

#include <algorithm>
#include <utility>

#include "base/smoothed_delay.h"
#include "edge/cost.h"
#include "edge/input_lag.h"

namespace chainkeeper {

// Bounds the base cost that a thread sends in one turn of its event loop, once it has stopped
// waiting between turns. Each turn reads all input, so a saturated thread's backlog forms in the
// fair queues, and not in the kernel's, where all subscribers wait and lose alike. The next turn
// follows at once, so the bound leaves no CPU time unused. See journal/gateway-saturation.md.
class TurnBudget {
 public:
  static constexpr Duration kQuantum = 300us;
  static constexpr int kMaxQuantumCount = 7;  // The credit for a burst.

  // Without this call there is no bound. The previous turn has waited for `idle_duration`, and
  // taken `forward_duration` for all but its reads. `unfinished_read_duration` is the time of those
  // if they have left input unread, and else 0.
  void start_turn(Duration idle_duration, Duration forward_duration,
                  Duration unfinished_read_duration = {}) {
    if (std::exchange(is_exhausted_, false)) {
      mean_cost_ = smooth_delay(mean_cost_, turn_cost_, kMeanWeight);
      mean_duration_ =
          smooth_delay(mean_duration_, std::min(forward_duration, kMaxTurnDuration), kMeanWeight);
      speed_ = std::clamp(kToleratedSlowdown * to_seconds(mean_cost_) / to_seconds(mean_duration_),
                          1 / kMaxSlowdown, 1.0);
    }
    turn_cost_ = {};
    input_lag_.start_turn();
    const auto quantum = std::chrono::duration_cast<Duration>(speed_ * kQuantum);
    const Duration max_credit = kMaxQuantumCount * quantum;
    credit_ = std::min(std::clamp(credit_, {}, max_credit) + quantum + kIdleFactor * idle_duration,
                       max_credit);
    is_unsaturated_ = !std::exchange(has_old_input_, false) && credit_ == max_credit;
    update_suspension(unfinished_read_duration, forward_duration);
  }

  // Returns whether a packet has waited in the kernel because the thread was paused, and not
  // because it was saturated. Such a backlog is finite, and needs no credit.
  bool is_from_pause(MonotonicTime arrival_time, MonotonicTime now) {
    if (now - arrival_time < kMinPauseDuration) [[likely]]
      return false;
    has_old_input_ = true;
    if (is_unsaturated_) pause_end_ = now;
    return arrival_time < pause_end_;
  }

  // Returns false, and charges nothing, if the packet must wait.
  bool try_charge(std::size_t byte_count) {
    if (credit_ <= 0s) return false;
    charge(get_base_cost(byte_count));
    return true;
  }

  InputLag& get_input_lag() { return input_lag_; }

  // Returns what each of `queue_count` queues may release. Call `charge` with what it does release.
  Duration get_share(std::size_t queue_count) const {
    return std::max(credit_ / static_cast<Duration::rep>(queue_count), kMinShare);
  }
  void charge(Duration cost) {
    credit_ -= cost;
    turn_cost_ += cost;
    is_exhausted_ |= credit_ <= 0s;
  }

 private:
  static constexpr int kIdleFactor = 8;        // A cost may overestimate the thread's work so much.
  static constexpr Duration kMinShare = 32us;  // Amortizes the system call for a frame.
  static constexpr Duration kMinPauseDuration = 2ms;
  static constexpr double kToleratedSlowdown = 3;  // Smaller batches would cost too much.
  static constexpr double kMaxSlowdown = 8;
  static constexpr Duration kMaxTurnDuration = 5ms;  // The rest of a longer one was a pause.
  static constexpr int kMeanWeight = 16;
  static constexpr Duration kMaxCatchUpDuration = 400ms;
  static constexpr Duration kMaxLagPerTurn = 50ms;  // The rest of a longer one was a pause.
  static constexpr Duration kSuspensionDuration = 4s;
  // A suspension has short attempts to catch up, which suffice well below the reads' rate.
  static constexpr Duration kAttemptInterval = 250ms;
  static constexpr Duration kAttemptReadDuration = 15ms;
  static constexpr Duration kSuspendedCredit = 20ms;  // More than the cost of a turn's input.

  // If the reads do not catch up although they have priority, the kernel drops any subscriber's
  // packets, and the bound only causes a receive livelock. It is then suspended, until the input is
  // empty or the reads have their next attempt. `read_duration` is 0 if no input has remained.
  void update_suspension(Duration read_duration, Duration forward_duration) {
    lag_duration_ = read_duration > 0s
                        ? lag_duration_ + std::min(read_duration + forward_duration, kMaxLagPerTurn)
                        : 0s;
    if (lag_duration_ >= kMaxCatchUpDuration + kSuspensionDuration) lag_duration_ = {};
    if (lag_duration_ < kMaxCatchUpDuration) {
      attempt_start_ = kMaxCatchUpDuration;
      attempt_remainder_ = {};
    } else if (lag_duration_ >= attempt_start_ + kAttemptInterval) {
      attempt_start_ = lag_duration_;
      attempt_remainder_ = kAttemptReadDuration;
    } else {
      attempt_remainder_ -= read_duration;
      if (attempt_remainder_ <= 0s) credit_ = kSuspendedCredit;
    }
  }

  Duration lag_duration_{};
  Duration attempt_start_{};  // A value of that.
  Duration attempt_remainder_{};
  Duration credit_ = Duration::max();
  Duration turn_cost_{};
  bool is_exhausted_ = false;  // In this turn.
  // Of the turns that have exhausted the credit. A write can take far longer than a base cost, as
  // when it runs a TCP stack, and the quantum then shrinks.
  Duration mean_cost_ = kQuantum;
  Duration mean_duration_ = kQuantum;
  double speed_ = 1;
  bool is_unsaturated_ = false;
  bool has_old_input_ = false;  // In this turn.
  MonotonicTime pause_end_ = MonotonicTime::min();
  InputLag input_lag_;
};

}  // namespace chainkeeper
