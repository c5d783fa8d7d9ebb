#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Detects that a thread queues packets more slowly than they arrive, so that the kernel will soon
// drop those of any subscriber. From turn to turn, the age of the oldest packet falls while the
// thread catches up, and jumps after a pause. With such a lag it rises gradually, or stays once the
// kernel's queue is full.
class InputLag {
 public:
  void start_turn() {
    has_lagged_ = std::exchange(queued_count_, 0) >= kLongTurnPacketCount && is_falling_behind();
    previous_max_age_ = std::exchange(max_age_, {});
  }

  // Call it for each packet that must wait, `age` after its arrival. Returns whether the thread
  // lags in this turn, and did so in the previous one.
  bool add_queued_packet(Duration age) {
    ++queued_count_;
    max_age_ = std::max(max_age_, age);
    return has_lagged_ && is_falling_behind();
  }

 private:
  static constexpr int kLongTurnPacketCount = 3072;
  static constexpr Duration kMinDecrease = 300us;
  static constexpr Duration kMinJump = 5ms;

  bool is_falling_behind() const {
    return max_age_ > previous_max_age_ - kMinDecrease && max_age_ < previous_max_age_ + kMinJump;
  }

  std::int64_t queued_count_ = 0;  // In this turn.
  Duration max_age_{};             // Likewise.
  Duration previous_max_age_{};
  bool has_lagged_ = false;
};

}  // namespace chainkeeper
