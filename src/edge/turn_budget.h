#pragma once

#include <algorithm>
#include <utility>

#include "edge/credit_window.h"

namespace chainkeeper {

// Bounds the base cost that a thread sends in one turn of its event loop, once it has stopped
// waiting between turns. Each turn reads all input, so a saturated thread's backlog forms in the
// fair queues, and not in the kernel's, where all subscribers wait and lose alike. The next turn
// follows at once, so the bound leaves no CPU time unused. See journal/gateway-saturation.md.
class TurnBudget {
 public:
  static constexpr Duration kQuantum = 500us;
  static constexpr Duration kMaxCredit = 2ms;

  // Without this call there is no bound. `idle_duration` is the wait since the previous one.
  void start_turn(Duration idle_duration) {
    credit_ = std::min(std::clamp(credit_, {}, kMaxCredit) + kQuantum + kIdleFactor * idle_duration,
                       kMaxCredit);
    is_unsaturated_ = !std::exchange(has_old_input_, false) && credit_ == kMaxCredit;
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
    credit_ -= get_base_cost(byte_count);
    return true;
  }

  // Returns what each of `queue_count` queues may release. Call `charge` with what it does release.
  Duration get_share(std::size_t queue_count) const {
    return std::max(credit_ / static_cast<Duration::rep>(queue_count), kMinShare);
  }
  void charge(Duration cost) { credit_ -= cost; }

 private:
  static constexpr int kIdleFactor = 8;        // A cost may overestimate the thread's work so much.
  static constexpr Duration kMinShare = 64us;  // Amortizes the system call for a frame.
  static constexpr Duration kMinPauseDuration = 2ms;

  Duration credit_ = Duration::max();
  bool is_unsaturated_ = false;
  bool has_old_input_ = false;  // In this turn.
  MonotonicTime pause_end_ = MonotonicTime::min();
};

}  // namespace chainkeeper
