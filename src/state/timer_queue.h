#pragma once

#include <array>
#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "chainkeeper/time.h"
#include "state/chunked_vector.h"

namespace chainkeeper {

// Orders the slots of a table by lower bounds of their deadlines: extending a deadline does not
// update the queue, and its owner schedules a slot again when it finds the bound outdated.
//
// Distant timers are not sorted. They are an array by slot, under a tree of minimums whose nodes
// are cache lines. The timers of the next millisecond are taken from it together, so that their
// cache misses overlap, and only those are in a heap. It may hold a slot more than once.
class TimerQueue {
 public:
  struct Timer {
    Time deadline;
    std::uint32_t slot = 0;

    friend bool operator<(const Timer& left, const Timer& right) {
      return left.deadline > right.deadline;
    }
  };

  // `deadline` is the current deadline of the row in `slot`.
  void schedule(std::uint32_t slot, Time deadline);

  // Returns a lower bound of all timers. If has_imminent_timers(), it is that of the first.
  Time get_lower_bound() const {
    return imminent_.empty() ? distant_bound_ : imminent_.top().deadline;
  }

  bool has_imminent_timers() const { return !imminent_.empty(); }
  bool is_imminent(Time deadline) const { return deadline <= horizon_; }
  std::uint32_t get_first_slot() const { return imminent_.top().slot; }
  void remove_first() { imminent_.pop(); }

  // Removes the timers within a millisecond of the lower bound, or within a few if they are due at
  // `now`, and returns their slots for the caller to schedule again. Requires
  // !has_imminent_timers() and a lower bound before kNever.
  std::span<const std::uint32_t> take_next_slots(Time now = {});

 private:
  static constexpr std::uint32_t kArity = 8;

  struct alignas(64) Node {
    Node() { bounds.fill(kNever); }
    std::array<Time, kArity> bounds;
  };

  void grow_tree(std::uint32_t slot);
  void flush_pending();

  std::priority_queue<Timer> imminent_;  // At or before horizon_; all others are after it.
  Time horizon_ = Time::min();
  Time distant_bound_ = kNever;
  // Level 0 has the bound of each slot, and each other level a lower bound of each node below it.
  // The last level is one node.
  std::vector<ChunkedVector<Node>> levels_;
  std::vector<Timer> pending_;  // Distant timers, which enter the tree together.
  std::vector<std::vector<std::uint32_t>> visited_nodes_;  // By level.
  std::vector<std::uint32_t> taken_slots_;
};

}  // namespace chainkeeper
