#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "store/host_clocks.h"

namespace chainkeeper {

// The live time of a group: the median of the clocks of its voters' hosts, so that a minority of
// wrong clocks has no effect. If the log is ahead of the median, time continues from the log, 1%
// slower.
//
// That time is a *steady* time plus a sum of steps, which the leader logs. A leader's steady time
// is its monotonic clock, and the next leader starts from a lower bound of it. So steady time never
// advances faster than real time.
class GroupClock {
 public:
  struct LoggedTime {
    Time time;  // The latest in the log, or zero.
    Duration step_sum{};
  };

  // The group starts from saved state. Its `time` is only a lower bound of the present.
  void set_saved_time(Time time) { saved_time_ = time; }
  // A host can boot with a wrong clock. So while the group has one voter, the clocks of `witnesses`
  // vote too, or else the controller's.
  void require_second_clock(std::vector<NodeId> witnesses) {
    needs_second_clock_ = true;
    witnesses_ = std::move(witnesses);
  }

  // Takes new measurements of `voters` from `clocks`, and of `controller` if they are too few.
  // `now` must have been read after the entry of `logged` arrived.
  void update(HostClocks& clocks, const std::vector<NodeId>& voters, const NodeId& controller,
              const LoggedTime& logged, bool is_leader, MonotonicTime now);

  // Takes the find_steady_time of the current leader, from a message that has arrived by `now`.
  void record_leader_time(std::uint64_t term, Time steady_time, MonotonicTime now);
  // Returns a lower bound.
  std::optional<Time> find_steady_time(MonotonicTime now) const;

  // Returns whether enough clocks are measured for a leader to assign times.
  bool is_ready() const { return is_ready_; }

  // These require is_ready().
  Time get_time(MonotonicTime now) const { return Time{now.time_since_epoch() + offset_}; }
  Duration get_step_sum() const { return step_sum_; }
  // Returns the group's time minus the median of the voters' wall clocks, recent steps included.
  Duration get_wall_clock_offset() const { return offset_ - median_->wall_offset; }

 private:
  struct HostVotes {
    std::size_t voter_count = 0;
    std::vector<HostClock> clocks;  // Of the voters that are measured.
  };
  using Votes = std::map<HostIp, HostVotes>;

  Duration get_target_offset() const;
  std::optional<Duration> bound_steady_offset(MonotonicTime now) const;
  void update_median(HostClocks& clocks, const std::vector<NodeId>& voters,
                     const NodeId& controller, Time logged_time, bool is_leader, MonotonicTime now);
  void count_votes(const Votes& votes);
  void count_first_votes(const Votes& votes, HostClocks& clocks, const NodeId& controller,
                         bool has_timed_out);

  std::vector<NodeId> voters_;
  std::vector<NodeId> witnesses_;
  MonotonicTime voters_change_time_;
  std::uint64_t revision_ = 0;  // Of the HostClocks.
  MonotonicTime update_time_;
  std::optional<HostClock> median_;
  std::optional<Duration> logged_offset_;  // As in HostClock.
  Duration offset_{};                      // Likewise.
  std::optional<Duration> steady_offset_;  // Likewise; empty until the group has had a leader.
  MonotonicTime steady_update_time_;
  Duration step_sum_{};
  std::uint64_t leader_term_ = 0;
  Time saved_time_;
  bool is_ready_ = false;
  bool needs_second_clock_ = false;
  bool has_reported_dispute_ = false;
};

}  // namespace chainkeeper
