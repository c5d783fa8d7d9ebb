// What a partition's leader knows about the packets that a function has not seen.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "chainkeeper/time.h"

namespace chainkeeper {

// With a live clock, the leader logs a progress record about every kProgressInterval until
// `complete_until` has passed the partition's last packet. It also logs one for a new loss, and
// when `complete_until` can reach the deadline of a row with Expiry::kDeferred. An idle partition
// gets no other, so a function that awaits a time sets such a deadline. No time ever decreases.
struct Progress {
  // Each packet of the partition that reached a gateway before this time precedes the record and
  // has left its gateway again, or was dropped by a function, or is lost. So:
  // - Each later packet has an `arrival_time` at or after this time.
  // - A packet has left by the time of the first record whose `complete_until` exceeds its
  //   `arrival_time`. For a packet between two subscribers, that covers both passes.
  // - A reply that has not been seen did not reach any gateway before this time, unless it is lost.
  // It is normally under 0.3 s old, and at most the edge timeout. Older packets count as lost.
  Time complete_until;

  // Each lost packet that arrived before `complete_until` arrived at or before this time. The
  // cluster loses packets when it sheds load, when a gateway fails, and during a stop. A request
  // and its reply are unaffected if the request arrived later. It can exceed `complete_until`.
  Time last_loss_time;

  // Likewise for a packet between two subscribers, if the other subscriber's partition lost it.
  Time last_hairpin_loss_time;

  // The lost packets that this record is the first to report arrived at or after this time.
  Time loss_start_time;

  // How far the stamp clock has jumped since the previous record, to follow the wall clocks or a
  // new leader. The records of a jump precede every later packet. A jump of 1 s or more is also a
  // loss.
  Duration clock_step{};

  friend bool operator==(const Progress&, const Progress&) = default;
};

// The stamp clock without its jumps, so it never advances faster than real time. Use it for rates.
// Its epoch differs between functions and partitions, and is part of the function's state.
struct SteadyClock {
  // The result is never before `complete_until`.
  Time convert_time(Time time) const { return std::max(time - step_sum, complete_until); }

  void apply_progress(const Progress& progress) {
    step_sum += progress.clock_step;
    complete_until = convert_time(progress.complete_until);
  }

  Duration step_sum{};
  Time complete_until;  // Progress::complete_until on this clock.
};

inline constexpr Duration kProgressInterval = std::chrono::milliseconds(100);

// A gateway holds a later fragment this long for the first one, which may have passed another
// gateway. The fragment's `arrival_time` includes the hold.
inline constexpr Duration kFragmentHoldTimeout = std::chrono::seconds(1);

// For each phase of each function. If more are due, the next record follows at once.
inline constexpr std::size_t kMaxTimersPerProgress = 1024;
// A progress record also runs no further timer once its timers have done this much work. A row
// that they insert or erase, in any kind of table, is one unit.
inline constexpr std::size_t kMaxWorkPerProgress = 32'768;
inline constexpr std::size_t kWorkPerVisitedRow = 8;  // By a group query or a TableSweep.
inline constexpr std::size_t kWorkPerGroupQuery = 32;
inline constexpr Duration kCostPerWorkUnit{100};  // See Context::report_cost.
// The deferred timers that a shard runs before one operation.
inline constexpr std::size_t kMaxTimersPerOperation = 8;

}  // namespace chainkeeper
