#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "store/host_clocks.h"

namespace chainkeeper {

// The live time of a group: the median of the clocks of its voters' hosts, so that a minority of
// wrong clocks has no effect. If the log is ahead of the median, time continues from the log, 1%
// slower.
class GroupClock {
 public:
  // The group starts from saved state. Its `time` is only a lower bound of the present.
  void set_saved_time(Time time) { saved_time_ = time; }
  // Makes a single voter compare its clock with the controller's. A host can boot with a wrong one.
  void require_second_clock() { needs_second_clock_ = true; }

  // Takes new measurements of `voters` from `clocks`, and of `controller` if they are too few.
  // `logged_time` is the latest time in the log, or zero. `now` must have been read after that
  // entry arrived.
  void update(HostClocks& clocks, const std::vector<NodeId>& voters, const NodeId& controller,
              Time logged_time, bool is_leader, MonotonicTime now);

  // Returns whether enough clocks are measured for a leader to assign times.
  bool is_ready() const { return is_ready_; }

  // These require is_ready().
  Time get_time(MonotonicTime now) const { return Time{now.time_since_epoch() + get_offset()}; }
  // Returns the group's time minus the median of the voters' wall clocks, recent steps included.
  Duration get_wall_clock_offset() const { return get_offset() - median_->wall_offset; }

 private:
  struct HostVotes {
    std::size_t voter_count = 0;
    std::vector<HostClock> clocks;  // Of the voters that are measured.
  };
  using Votes = std::map<HostIp, HostVotes>;

  Duration get_offset() const;
  void count_votes(const Votes& votes);
  void count_first_votes(const Votes& votes, HostClocks& clocks, const NodeId& controller,
                         bool has_timed_out);

  std::vector<NodeId> voters_;
  MonotonicTime voters_change_time_;
  std::uint64_t revision_ = 0;  // Of the HostClocks.
  MonotonicTime update_time_;
  std::optional<HostClock> median_;
  std::optional<Duration> logged_offset_;  // As in HostClock.
  Time saved_time_;
  bool is_ready_ = false;
  bool needs_second_clock_ = false;
  bool has_reported_dispute_ = false;
};

}  // namespace chainkeeper
