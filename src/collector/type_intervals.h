// The times that the events of each type in one file concern.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "collector/event_line.h"
#include "collector/port_history.h"

namespace chainkeeper {

// By event_type, with JSON's escapes. An interval has the events' timestamps, and the times that
// they report on.
using TypeIntervals = std::map<std::string, TimeInterval>;

inline constexpr TimeInterval kEmptyInterval{kNever, Time{}};

inline void extend_interval(TimeInterval& hull, const TimeInterval& interval) {
  hull = {std::min(hull.start, interval.start), std::max(hull.end, interval.end)};
}

// Its methods throw for a damaged line.
class TypeIntervalBuilder {
 public:
  void add_event(std::string_view line, const EventPrefix& prefix);
  TypeIntervals get_intervals() const;

 private:
  // The first and the last one. Timestamps have one length and one zone, so they sort as text.
  std::map<std::string, std::pair<std::string, std::string>, std::less<>> timestamps_;
  TypeIntervals reported_intervals_;
};

}  // namespace chainkeeper
