#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/host_clocks.h"

namespace chainkeeper {

// The live time of a group: the median of its voters' clocks, so that a minority of wrong clocks
// has no effect. If the log is ahead of the median, time continues from the log, 1% slower.
class GroupClock {
 public:
  // Takes new measurements of `voters` from `clocks`. `logged_time` is the latest time in the log,
  // or zero. `now` must have been read after that entry arrived.
  void update(HostClocks& clocks, const std::vector<NodeId>& voters, Time logged_time,
              bool is_leader, MonotonicTime now);

  // Returns whether enough clocks are measured for a leader to assign times.
  bool is_ready() const { return is_ready_; }

  // These require is_ready().
  Time get_time(MonotonicTime now) const { return Time{now.time_since_epoch() + get_offset()}; }
  // Returns the group's time minus the median of the voters' wall clocks, recent steps included.
  Duration get_wall_clock_offset() const { return get_offset() - median_->wall_offset; }

 private:
  Duration get_offset() const;
  void count_votes(HostClocks& clocks, MonotonicTime now);

  std::vector<NodeId> voters_;
  MonotonicTime voters_change_time_;
  std::uint64_t revision_ = 0;  // Of the HostClocks.
  MonotonicTime update_time_;
  std::optional<HostClock> median_;
  std::optional<Duration> logged_offset_;  // As in HostClock.
  bool is_ready_ = false;
};

}  // namespace chainkeeper
