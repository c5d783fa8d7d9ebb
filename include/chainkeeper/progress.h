// What a partition's leader knows about the packets that a function has not seen.
#pragma once

#include <chrono>
#include <cstddef>

#include "chainkeeper/time.h"

namespace chainkeeper {

// With a live clock, the leader logs a progress record about every kProgressInterval until
// `complete_until` has passed the partition's last packet. It also logs one for a new loss, and
// when `complete_until` can reach the deadline of a row with Expiry::kDeferred. An idle partition
// gets no other, so a function that awaits a time sets such a deadline. No field ever decreases.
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

  friend bool operator==(const Progress&, const Progress&) = default;
};

inline constexpr Duration kProgressInterval = std::chrono::milliseconds(100);

// For each phase of each function. If more are due, the next record follows at once.
inline constexpr std::size_t kMaxTimersPerProgress = 1024;
// The deferred timers that a shard runs before one operation.
inline constexpr std::size_t kMaxTimersPerOperation = 8;

}  // namespace chainkeeper
