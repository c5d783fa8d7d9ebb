#include "aggregate_policer.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::uint32_t kMaxSubscriberBucketCount = 2'000'000;
constexpr std::chrono::milliseconds kMinCreditedLag{15};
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
                          {.max_row_count = kMaxSubscriberBucketCount}),
      aggregate_credit_(setup, "aggregate_backlog_debts", kDefaultMaxSharedRowCount),
      recent_lag_(setup, "recent_lag") {
  setup.add_operation<PolicePacket>(
      [this](const PolicePacket& operation, Time now) { return police_packet(operation, now); });
  setup.add_prefetcher<PolicePacket>([this](const PolicePacket& operation) {
    subscriber_buckets_.prefetch({operation.subscriber, operation.direction});
  });
}

Verdict AggregatePolicer::police_packet(const PolicePacket& operation, Time now) {
  const SubscriberKey key{operation.subscriber, operation.direction};
  auto row = subscriber_buckets_.find(key);
  TokenBucket bucket = operation.lower_bound;
  if (row && operation.replaces_bucket == 0) {
    bucket = *row;
    if (const std::uint64_t count = operation.backlog.lent_token_count; count > 0)
      bucket.add_tokens(count, operation.stamp_time);
  }
  const bool is_lower_bound_exact =
      std::ranges::equal(get_bytes(bucket), get_bytes(operation.lower_bound));
  TokenBucket charged_bucket = bucket;
  Verdict verdict = Verdict::kPass;
  if (!charged_bucket.try_take(operation.byte_count, operation.stamp_time)) {
    verdict = Verdict::kOverSubscriberRate;
  } else if (!take_aggregate_tokens(operation, now)) {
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

bool AggregatePolicer::take_aggregate_tokens(const PolicePacket& operation, Time now) {
  const AggregateBuckets::Take take = operation.get_aggregate_operation();
  // The shard gets a partition's packets together after an instance's failover, or in a replay.
  const Duration lag = now - std::clamp(operation.stamp_time, Time{}, kNever);
  if (lag >= kMinCreditedLag) recent_lag_.record_delay(lag, now);
  const Duration delay = std::max(operation.backlog.delay, recent_lag_.get_delay());
  if (const auto bucket = aggregate_buckets_.get_table().find(take.key)) {
    aggregate_credit_.lend_tokens(take.key, *bucket, take.byte_count, delay, now);
  }
  return aggregate_buckets_.take_tokens(take, now) == true;
}

}  // namespace chainkeeper::rate_limiter
