// The process phase's row for one subscriber and direction.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "arrival_bucket.h"
#include "counters.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

struct Subscriber {
  static constexpr std::string_view kTableName = "subscribers";

  std::uint32_t generation = 0;
  PlanTag assigned_plan{};  // A copy from PlanAssignments, so that a packet reads no other row.
  ArrivalBucket bucket;
  Counters counters;
  PlanId aggregate_plan{};  // The last plan with an aggregate, or 0.

  // Once the subscriber has been under an aggregate, DeferredBuckets has its bucket until this row
  // expires. `bucket` is then a shadow, which estimates the demand: the aggregate's drops take its
  // tokens too. Its latest arrival is that of any packet.
  bool is_deferred() const { return aggregate_plan != PlanId{}; }

  // Returns a time, not before `time`, from which the subscriber's real bucket is full.
  Time get_full_time(Time time) const {
    if (!is_deferred()) return bucket.get_full_time(time);
    return std::max(
        time, add_saturating(bucket.get_latest_arrival(), get_refill_duration(bucket.get_limit()) +
                                                              std::chrono::milliseconds{1}));
  }
};

}  // namespace chainkeeper::rate_limiter
