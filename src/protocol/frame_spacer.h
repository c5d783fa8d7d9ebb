#pragma once

#include "base/monotonic_time.h"

namespace chainkeeper {

// Chooses the time between two frames of one edge to one store node, from what messages cost the
// process that runs it. Leaders and edges each have one, and the longer spacing applies.
//
// If the messages of one round cost M, a spacing T gives them the share M / T of the CPU. A packet
// waits for T, and for a latency L that grows with that share. T = M + 2 * sqrt(L * M) is about the
// minimum of that sum. See journal/frame-spacing.md.
//
// Invariants: messages keep a share below 1 for any number of edges and partitions, up to
// kMaxSpacing. T grows less than in proportion to L, so a latency that grows with T cannot make it
// diverge. Where messages are rare or cheap, T is 0.
class FrameSpacer {
 public:
  static constexpr Duration kMinSpacing = 500us;  // A shorter one counts as 0.
  static constexpr Duration kMaxSpacing = 100ms;

  // `send_cost` is Transport::get_send_cost, and `latency` the usual time from a frame to its
  // outcomes.
  void update_spacing(Duration send_cost, Duration latency, MonotonicTime now);

  Duration get_spacing() const { return spacing_ < kMinSpacing ? Duration::zero() : spacing_; }

 private:
  Duration spacing_{};
  Duration send_cost_{};  // At `sample_time_`.
  MonotonicTime sample_time_;
};

}  // namespace chainkeeper
