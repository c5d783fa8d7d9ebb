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
  const auto append_ends = [&](Time stamp_time) {
    std::ranges::copy_if(lease_ends, std::back_inserter(recent_ends), [&](const LeaseEnd& end) {
      return end.time <= stamp_time && stamp_time - end.time <= kMaxUnreportedDelay;
    });
  };
  append_ends(time);
  for (const ClockOffsetInterval& clock : clock_offsets) {
    if (clock.contains(time) || clock.contains(time + clock.offset))
      append_ends(time + clock.offset);
  }
  return recent_ends;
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
