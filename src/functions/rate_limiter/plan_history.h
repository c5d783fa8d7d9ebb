// The limits that recent reloads set, so that a bucket can apply them when it is next used.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/context.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

struct LimitChange {
  RateLimit limit;
  Time time;  // On the function's SteadyClock.
};

// A reload takes effect at one stamp, but cannot visit every bucket. Reload number n starts
// generation n, and each bucket records the last generation that it has applied.
class PlanHistory {
 public:
  explicit PlanHistory(TableSetup& setup);

  // Returns the new generation.
  std::uint32_t record_reload(const Settings& settings, const Context& context);

  // Returns the limit that `generation` gave `subscriber`, or `fallback` if the history was full.
  // Returns nothing if that reload has expired.
  std::optional<LimitChange> find_limit_change(std::uint32_t generation, HostId subscriber,
                                               PlanTag assigned_plan,
                                               const RateLimit& fallback) const;

 private:
  struct Reload {
    Time time;
    std::uint64_t segment_count = 0;
  };

  struct SegmentKey {
    std::uint32_t generation = 0;
    std::uint32_t index = 0;
  };

  struct Segment {
    HostId first_host{};
    RateLimit limit;
  };

  struct PlanLimitKey {
    std::uint32_t generation = 0;
    PlanTag plan{};
  };

  Table<std::uint8_t, std::uint32_t> generation_;  // One row, from the first reload on.
  Table<std::uint32_t, Reload> reloads_;
  Table<SegmentKey, Segment> segments_;
  Table<PlanLimitKey, RateLimit> plan_limits_;
};

}  // namespace chainkeeper::rate_limiter
