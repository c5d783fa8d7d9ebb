// Enforces `max_mappings_per_second` on the arrival times of a subscriber's packets.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/table.h"

namespace chainkeeper::nat {

// The generic cell rate algorithm needs ordered arrivals, but one gateway's packets can be seconds
// older than another's. Such a backlog has a schedule of its own, which is checked against the
// latest arrival. So a subscriber within its limit loses nothing, and one that exhausts its limit
// with current packets gains nothing from a backlog.
class MappingRateLimiter {
 public:
  explicit MappingRateLimiter(TableSetup& setup) : arrivals_(setup, "mapping_arrivals") {}

  // Both times are theoretical arrival times of the algorithm.
  struct Schedule {
    Time rate_time;
    Time backlog_rate_time;
    Time latest_arrival_time;
  };

  // Returns the schedule after one more mapping, or nothing if that exceeds `mappings_per_second`.
  std::optional<Schedule> schedule_mapping(std::uint32_t subscriber_address, Time rate_time,
                                           Time arrival_time,
                                           std::uint32_t mappings_per_second) const;

  // The caller stores `schedule.rate_time`.
  void commit_schedule(std::uint32_t subscriber_address, const Schedule& schedule);
  void erase_subscriber(std::uint32_t subscriber_address);

 private:
  struct Arrivals {
    Time backlog_rate_time;
    Time latest_arrival_time;
  };

  Table<std::uint32_t, Arrivals> arrivals_;  // Its keys are a subset of the table `subscribers`.
};

}  // namespace chainkeeper::nat
