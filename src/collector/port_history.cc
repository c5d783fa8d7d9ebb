#include "collector/port_history.h"

#include <algorithm>
#include <functional>

#include <fmt/core.h>

#include "base/monotonic_time.h"

namespace chainkeeper {

void PortHistory::restrict_to_time(Time time) {
  const auto add_cause = [&](std::string cause) {
    unknown_intervals.push_back({{time, time + Duration{1}}, std::move(cause)});
  };
  // Either the stamps or the wall clocks were right, so both must give the same answer.
  for (const ClockOffsetInterval& clock : clock_offsets) {
    const Time stamp_time = time + clock.offset;
    const auto contains_one = [&](const TimeInterval& interval) {
      return interval.contains(time) != interval.contains(stamp_time);
    };
    if ((clock.contains(time) || clock.contains(stamp_time)) &&
        (std::ranges::any_of(leases, contains_one) ||
         std::ranges::any_of(unknown_intervals, contains_one))) {
      add_cause(fmt::format("stamp time and the hosts' clocks differed by {:.3f} s",
                            to_seconds(clock.offset)));
      break;
    }
  }

  const auto excludes_time = [&](const TimeInterval& interval) { return !interval.contains(time); };
  std::erase_if(leases, excludes_time);
  std::erase_if(unknown_intervals, excludes_time);
  if (std::ranges::adjacent_find(leases, std::not_equal_to{}, &PortLease::subscriber) !=
      leases.end()) {
    add_cause("the clocks of several clusters covered this time, with different subscribers");
  }
  if (!unknown_intervals.empty()) leases.clear();
}

}  // namespace chainkeeper
