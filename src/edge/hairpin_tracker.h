#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/monotonic_time.h"
#include "protocol/edge_frames.h"

namespace chainkeeper {

// A packet between two subscribers passes the sender's partition, and then the receiver's. Each
// pass is one record, and this describes the other one.
struct OtherPass {
  std::uint32_t partition = 0;
  MonotonicTime arrival_time;  // At the gateway, before the first pass.
};

// Relates the hairpin records of one edge stream to their other passes.
class HairpinTracker {
 public:
  // Call it in the order of `sequence`.
  void add_record(EdgeSequence sequence, const OtherPass& other_pass, MonotonicTime now) {
    pending_records_.push_back({sequence, other_pass, now});
    while (!arrivals_.empty() && arrivals_.back().time >= other_pass.arrival_time)
      arrivals_.pop_back();
    arrivals_.push_back({sequence, other_pass.arrival_time});
  }

  void remove_stamped_records(EdgeSequence stamped) {
    while (!arrivals_.empty() && arrivals_.front().sequence < stamped) arrivals_.pop_front();
  }

  // Returns the longest time since the arrival of an unstamped record.
  Duration get_wait(MonotonicTime now) const {
    return arrivals_.empty() ? 0s : std::max<Duration>(now - arrivals_.front().time, 0s);
  }

  // Returns MonotonicTime::max() unless the record `sequence` was added and not yet removed.
  MonotonicTime get_arrival_time(EdgeSequence sequence) const {
    const auto record =
        std::ranges::lower_bound(pending_records_, sequence, {}, &PendingRecord::sequence);
    return record != pending_records_.end() && record->sequence == sequence
               ? record->other_pass.arrival_time
               : MonotonicTime::max();
  }

  // Removes the records before `end`, and calls `visit(partition)` for the other pass of each.
  template <typename Visitor>
  void remove_records(EdgeSequence end, Visitor visit) {
    for (; !pending_records_.empty() && pending_records_.front().sequence < end;
         pending_records_.pop_front()) {
      visit(pending_records_.front().other_pass.partition);
    }
  }

  // Likewise for the records that were added at least kOverdueTimeout before `now`.
  template <typename Visitor>
  void remove_overdue_records(MonotonicTime now, Visitor visit) {
    while (!pending_records_.empty() && now - pending_records_.front().time >= kOverdueTimeout)
      remove_records(pending_records_.front().sequence + 1, visit);
  }

 private:
  // Longer than a failover, and shorter than the timeouts of functions that await a reply.
  static constexpr Duration kOverdueTimeout = 750ms;

  struct PendingRecord {
    EdgeSequence sequence = 0;
    OtherPass other_pass;
    MonotonicTime time;
  };

  struct Arrival {
    EdgeSequence sequence = 0;
    MonotonicTime time;
  };

  std::deque<PendingRecord> pending_records_;
  std::deque<Arrival> arrivals_;  // Both fields increase, so the first has the minimum time.
};

}  // namespace chainkeeper
