// The answer of a port look-up.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "chainkeeper/time.h"

namespace chainkeeper {

struct TimeInterval {
  Time start;
  Time end = kNever;  // Exclusive.

  bool contains(Time time) const { return start <= time && time < end; }
};

// A time during which a subscriber had a block of public ports.
struct PortLease : TimeInterval {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  bool has_release = false;  // Otherwise the events are complete only up to `end`.
  bool is_open = false;      // It has no release, and the files end at `end`.
};

// A time for which the events do not determine the holder.
struct UnknownInterval : TimeInterval {
  std::string cause;
};

// A stamp time during which the stamps were `offset` ahead of the hosts' wall clocks.
struct ClockOffsetInterval : TimeInterval {
  Duration offset{};
};

// Nobody had the port at a time that is in no lease and in no unknown interval.
struct PortHistory {
  // These two are sorted by their starts.
  std::vector<PortLease> leases;
  std::vector<UnknownInterval> unknown_intervals;
  std::vector<ClockOffsetInterval> clock_offsets;

  // Keeps what contains `time`: either leases of one subscriber, or unknown intervals.
  void restrict_to_time(Time time);
};

}  // namespace chainkeeper
