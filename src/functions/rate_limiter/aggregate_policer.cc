#include "aggregate_policer.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::uint32_t kMaxSubscriberBucketCount = 2'000'000;
constexpr std::chrono::seconds kSubscriberBucketRetention{60};

// Returns the time until the partition's lower bound, which `operation` is charged to, is full.
Duration get_refill_duration(const PolicePacket& operation) {
  TokenBucket lower_bound = operation.lower_bound;
  const Time stamp_time = std::clamp(operation.stamp_time, Time{}, kNever);
  lower_bound.take_saturating(operation.byte_count, stamp_time);
  return lower_bound.get_full_time(stamp_time) - stamp_time;
}

}  // namespace

AggregatePolicer::AggregatePolicer(SharedSetup& setup)
    : aggregate_buckets_(setup, "aggregate_buckets"),
      subscriber_buckets_(setup, "shared_subscriber_buckets",
                          {.max_row_count = kMaxSubscriberBucketCount}) {
  setup.add_operation<PolicePacket>(
      [this](const PolicePacket& operation, Time now) { return police_packet(operation, now); });
  setup.add_prefetcher<PolicePacket>([this](const PolicePacket& operation) {
    subscriber_buckets_.prefetch({operation.subscriber, operation.direction});
  });
}

Verdict AggregatePolicer::police_packet(const PolicePacket& operation, Time now) {
  const SubscriberKey key{operation.subscriber, operation.direction};
  auto row = subscriber_buckets_.find(key);
  TokenBucket bucket = row && operation.replaces_bucket == 0 ? *row : operation.lower_bound;
  const bool is_lower_bound_exact =
      std::ranges::equal(get_bytes(bucket), get_bytes(operation.lower_bound));
  TokenBucket charged_bucket = bucket;
  Verdict verdict = Verdict::kPass;
  if (!charged_bucket.try_take(operation.byte_count, operation.stamp_time)) {
    verdict = Verdict::kOverSubscriberRate;
  } else if (aggregate_buckets_.take_tokens(operation.get_aggregate_operation(), now) != true) {
    verdict = Verdict::kOverAggregateRate;
  } else {
    bucket = charged_bucket;
  }
  Time deadline = now + kSubscriberBucketRetention;
  // A lower bound that was charged for a dropped packet must not replace the row until it is full.
  if (verdict != Verdict::kPass || !is_lower_bound_exact)
    deadline = std::min(deadline, kNever) + get_refill_duration(operation);
  if (!row) row = subscriber_buckets_.insert(key, deadline);
  if (row) {
    *row = bucket;
    row.set_deadline(deadline);
  }
  return verdict;
}

}  // namespace chainkeeper::rate_limiter
