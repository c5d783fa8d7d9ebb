// Answers the questions of the API and of `top`.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "chainkeeper/subscriber_scan.h"
#include "deferred_buckets.h"
#include "plan_assignments.h"
#include "subscriber.h"

namespace chainkeeper::rate_limiter {

// The methods are those of Function. A subscriber's counters are the sum of two tables.
struct Inspector {
  void inspect_subscriber(HostId subscriber, Json& fields) const;
  void inspect_plans(Json& plans) const;
  std::optional<std::uint32_t> scan_subscribers(const SubscriberScan& scan,
                                                std::vector<SubscriberCount>& counts) const;

  const Settings& settings;
  const PlanAssignments& assignments;
  const Table<SubscriberKey, Subscriber>& buckets;
  const Table<SubscriberKey, DeferredBuckets::Value>& deferred_buckets;
};

}  // namespace chainkeeper::rate_limiter
