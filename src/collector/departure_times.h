// A claim is about the time at which the subscriber sent a packet, and a query about the time at
// which it left. So a claim starts once the packets of earlier holders have left.
#pragma once

#include <vector>

#include "collector/identity_timeline.h"
#include "collector/port_history.h"

namespace chainkeeper {

class DepartureTimes {
 public:
  // `history` must outlive this.
  explicit DepartureTimes(const PortHistory& history);

  // Appends the parts of `claim` in which no other holder's packet can have left, from `lease` if
  // that is not null.
  void append_departures(IdentityInterval claim, const PortLease* lease,
                         std::vector<IdentityInterval>& claims) const;

 private:
  class DelayTable {
   public:
    explicit DelayTable(std::vector<TimeInterval> delays);

    // Returns the time by which the delays that began before `max_start` have passed on each packet
    // that they had at `time`.
    Time skip_delays(Time time, Time max_start = kNever) const;

   private:
    std::vector<TimeInterval> delays_;  // Sorted by start. Each ends no earlier than the previous.
  };

  Duration find_clock_error(Time time) const;

  const PortHistory& history_;
  DelayTable edge_waits_;
  DelayTable delays_;
};

}  // namespace chainkeeper
