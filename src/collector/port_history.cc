#include "collector/port_history.h"

#include <algorithm>
#include <functional>
#include <map>

#include <fmt/core.h>

#include "base/monotonic_time.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

TimeInterval make_instant(Time time) { return {time, time + Duration{1}}; }

// Either the stamps or the wall clocks were right, so both must give the same answer at `time`.
void mark_clock_conflict(Time time, PortHistory& history) {
  for (const ClockOffsetInterval& clock : history.clock_offsets) {
    const Time stamp_time = time + clock.offset;
    const auto contains_one = [&](const TimeInterval& interval) {
      return interval.contains(time) != interval.contains(stamp_time);
    };
    if ((clock.contains(time) || clock.contains(stamp_time)) &&
        (std::ranges::any_of(history.leases, contains_one) ||
         std::ranges::any_of(history.unknown_intervals, contains_one))) {
      return history.unknown_intervals.push_back(
          {make_instant(time), fmt::format("stamp time and the hosts' clocks differed by {:.3f} s",
                                           to_seconds(clock.offset))});
    }
  }
}

// Returns the lower bounds of the stamp time at the wall-clock `time`, each up to its best
// estimate. An offset decreases by up to kMaxClockOffset between two reports.
std::vector<TimeInterval> list_stamp_intervals(Time time,
                                               const std::vector<ClockOffsetInterval>& offsets) {
  std::vector<TimeInterval> intervals{make_instant(time)};
  for (const ClockOffsetInterval& clock : offsets) {
    const Time stamp_time = time + clock.offset;
    if (clock.contains(time) || clock.contains(stamp_time))
      intervals.push_back({stamp_time - kMaxClockOffset, stamp_time + Duration{1}});
  }
  return intervals;
}

// A packet that left in `range` may belong to a holder whose lease had ended by then.
void mark_delayed_packets(const TimeInterval& range, const std::vector<TimeInterval>& delays,
                          bool includes_unknown_holders, PortHistory& history) {
  TimeInterval delay{range.start, range.start};
  for (const TimeInterval& interval : delays) {
    if (range.start <= interval.start + kMaxUnreportedDelay || range.start >= interval.end)
      continue;
    delay = {std::min(delay.start, interval.start), std::max(delay.end, interval.end)};
  }
  if (delay.end == range.start) return;
  const auto is_omitted = [&](const PortLease& earlier) {
    return earlier.end >= delay.start && earlier.end <= range.start &&
           std::ranges::none_of(history.leases, [&](const PortLease& lease) {
             return lease.overlaps(range) && lease.is_same_holder(earlier);
           });
  };
  const auto is_earlier = [&](const TimeInterval& unknown) {
    return unknown.end > delay.start && unknown.end <= range.start;
  };
  // The files may have a lease's release without its start.
  const auto is_omitted_end = [&](const LeaseEnd& end) {
    return !end.subscriber.empty() &&
           is_omitted({{end.time, end.time}, end.subscriber, 0, 0, end.identity});
  };
  if (std::ranges::any_of(history.leases, is_omitted) ||
      std::ranges::any_of(history.lease_ends, is_omitted_end) ||
      (includes_unknown_holders && std::ranges::any_of(history.unknown_intervals, is_earlier))) {
    history.unknown_intervals.push_back(
        {{range.start, std::min(range.end, delay.end)},
         fmt::format("packets had waited in the cluster since {}, and may be an earlier holder's",
                     format_time(delay.start))});
  }
}

// A wait for a first stamp can begin before the cluster does, so it concerns only known leases.
void mark_delayed_packets(const TimeInterval& range, PortHistory& history) {
  mark_delayed_packets(range, history.delays, /*includes_unknown_holders=*/true, history);
  mark_delayed_packets(range, history.second_pass_delays, /*includes_unknown_holders=*/true,
                       history);
  mark_delayed_packets(range, history.hairpin_delays, /*includes_unknown_holders=*/false, history);
}

void erase_outside(const TimeInterval& range, PortHistory& history) {
  const auto is_outside = [&](const TimeInterval& interval) { return !interval.overlaps(range); };
  std::erase_if(history.leases, is_outside);
  std::erase_if(history.unknown_intervals, is_outside);
}

}  // namespace

void PortHistory::extend_open_delays(Duration edge_timeout) {
  for (auto* intervals : {&delays, &hairpin_delays, &second_pass_delays}) {
    for (TimeInterval& delay : *intervals) {
      TimeInterval reported = delay;
      for (const auto& [start, end] : lifetimes) {
        if (reported.start > end || reported.end + 2 * kDelayReportInterval <= end) continue;
        const auto recovery = recovery_delay_ends.find(end);
        const bool is_reported = recovery != recovery_delay_ends.end();
        if (is_reported) reported.end = std::max(reported.end, recovery->second);
        delay.end = std::max(delay.end, is_reported ? reported.end : end + edge_timeout);
      }
    }
  }
}

std::vector<LeaseEnd> PortHistory::list_recent_lease_ends(Time time) const {
  std::vector<LeaseEnd> recent_ends;
  for (const TimeInterval& stamps : list_stamp_intervals(time, clock_offsets)) {
    std::ranges::copy_if(lease_ends, std::back_inserter(recent_ends), [&](const LeaseEnd& end) {
      return end.time < stamps.end && stamps.start - end.time <= kMaxUnreportedDelay;
    });
  }
  return recent_ends;
}

std::vector<LeaseEnd> PortHistory::list_imminent_lease_starts(Time time) const {
  std::vector<LeaseEnd> starts;
  for (const TimeInterval& stamps : list_stamp_intervals(time, clock_offsets)) {
    std::ranges::copy_if(lease_starts, std::back_inserter(starts), [&](const LeaseEnd& start) {
      return start.time >= stamps.end && start.time < stamps.end + kMaxClockOffset;
    });
  }
  return starts;
}

// The range may be in wall-clock time, so it includes its stamp times under each clock offset.
void PortHistory::restrict_to_range(const TimeInterval& range) {
  TimeInterval extended = range;
  for (const ClockOffsetInterval& clock : clock_offsets) {
    const TimeInterval stamps{range.start + clock.offset, range.end + clock.offset};
    if (!clock.overlaps(range) && !clock.overlaps(stamps)) continue;
    extended = {std::min(extended.start, stamps.start), std::max(extended.end, stamps.end)};
  }
  mark_delayed_packets(extended, *this);
  erase_outside(extended, *this);
}

void PortHistory::restrict_to_time(Time time) {
  mark_clock_conflict(time, *this);
  mark_delayed_packets(make_instant(time), *this);
  erase_outside(make_instant(time), *this);
  const auto has_other_holder = [&](const PortLease& lease) {
    return !lease.is_same_holder(leases.front());
  };
  if (std::ranges::any_of(leases, has_other_holder)) {
    unknown_intervals.push_back(
        {make_instant(time),
         "the clocks of several clusters covered this time, with different subscribers"});
  }
  if (!unknown_intervals.empty()) leases.clear();
}

std::vector<TimeInterval> merge_intervals(std::vector<TimeInterval> intervals) {
  std::ranges::sort(intervals, {}, &TimeInterval::start);
  std::vector<TimeInterval> merged;
  for (const TimeInterval& interval : intervals) {
    if (merged.empty() || !merged.back().overlaps(interval)) merged.push_back(interval);
    merged.back().end = std::max(merged.back().end, interval.end);
  }
  return merged;
}

std::vector<TimeInterval> subtract_intervals(std::vector<TimeInterval> intervals,
                                             std::vector<TimeInterval> removed) {
  std::erase_if(intervals, std::mem_fn(&TimeInterval::is_empty));
  std::erase_if(removed, std::mem_fn(&TimeInterval::is_empty));
  removed = merge_intervals(std::move(removed));
  std::vector<TimeInterval> remainder;
  for (TimeInterval interval : merge_intervals(std::move(intervals))) {
    for (auto cut = std::ranges::upper_bound(removed, interval.start, {}, &TimeInterval::end);
         cut != removed.end() && cut->start < interval.end; ++cut) {
      if (interval.start < cut->start) remainder.push_back({interval.start, cut->start});
      interval.start = cut->end;
    }
    if (!interval.is_empty()) remainder.push_back(interval);
  }
  return remainder;
}

void merge_overlaps(std::vector<UnknownInterval>& intervals) {
  std::ranges::stable_sort(intervals, {}, &TimeInterval::start);
  std::vector<UnknownInterval> merged;
  std::map<std::string, std::size_t> last_indexes;  // In `merged`, by cause.
  for (const UnknownInterval& interval : intervals) {
    const auto last = last_indexes.find(interval.cause);
    if (last != last_indexes.end() && merged[last->second].end >= interval.start) {
      merged[last->second].end = std::max(merged[last->second].end, interval.end);
    } else {
      last_indexes[interval.cause] = merged.size();
      merged.push_back(interval);
    }
  }
  intervals = std::move(merged);
}

}  // namespace chainkeeper
