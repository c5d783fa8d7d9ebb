#include "aggregate_policer.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::uint32_t kMaxSubscriberBucketCount = 2'000'000;
constexpr std::chrono::seconds kSubscriberBucketRetention{60};

// A lower bound that was charged for a dropped packet must not replace the shard's row until it is
// full, which a reload that the shard learns of within `idle_duration` can delay.
Time get_inexact_deadline(const TokenBucket& lower_bound, Time stamp_time, Duration idle_duration,
                          Time now) {
  stamp_time = std::clamp(stamp_time, Time{}, kNever);
  return std::min(now + kSubscriberBucketRetention, kNever) +
         std::max(lower_bound.get_full_time(stamp_time) - stamp_time, idle_duration);
}

// A partition's row is used or reaches its deadline within this time.
constexpr Duration kMaxRowIdleDuration = 2 * kMaxIdleTimeout;

}  // namespace

AggregatePolicer::AggregatePolicer(SharedSetup& setup)
    : aggregate_buckets_(setup, "aggregate_buckets"),
      subscriber_buckets_(setup, "shared_subscriber_buckets",
                          {.max_row_count = kMaxSubscriberBucketCount}),
      retired_debts_(setup, "aggregate_backlog_debts"),
      recent_lag_(setup, "recent_lag"),
      lags_(setup),
      expected_imports_(setup, "expected_imports", {.max_row_count = kMaxSubscriberBucketCount}) {
  setup.add_operation<SetBucketLimit>([this](const SetBucketLimit& operation, Time now) {
    set_bucket_limit(operation, now);
    return std::nullopt;
  });
  setup.add_operation<ExportBucket>(
      [this](const ExportBucket& operation, Time) { return export_bucket(operation); });
  setup.add_operation<ExpectBucket>([this](const ExpectBucket& operation, Time now) {
    expect_bucket(operation, now);
    return std::nullopt;
  });
  setup.add_operation<ImportBucket>([this](const ImportBucket& operation, Time) {
    import_bucket(operation);
    return std::nullopt;
  });
  setup.add_operation<RefundAggregate>([this](const RefundAggregate& operation, Time now) {
    if (const auto bucket = aggregate_buckets_.get_table().find(operation.key))
      bucket->add_tokens(operation.byte_count, now);
    return std::nullopt;
  });
  setup.add_operation<PolicePacket>(
      [this](const PolicePacket& operation, Time now) { return police_packet(operation, now); });
  setup.add_prefetcher<PolicePacket>([this](const PolicePacket& operation) {
    subscriber_buckets_.prefetch({operation.subscriber, operation.direction});
  });
}

void AggregatePolicer::declare_appended_tables(SharedSetup& setup) {
  reserved_tokens_.emplace(setup, "reserved_tokens");
  aggregate_credit_.emplace(setup, "aggregate_interval_debts", kDefaultMaxSharedRowCount);
  import_capacities_.emplace(setup, "import_capacities");
}

Verdict AggregatePolicer::police_packet(const PolicePacket& operation, Time now) {
  const SubscriberKey key{operation.subscriber, operation.direction};
  auto row = subscriber_buckets_.find(key);
  TokenBucket bucket = operation.lower_bound;
  if (operation.replaces_bucket != 0) {
    cancel_import(key);
  } else if (row) {
    bucket = *row;
    if (const std::uint64_t count = operation.backlog.lent_token_count; count > 0)
      bucket.add_tokens(count, operation.stamp_time);
    if (const auto capacity = import_capacities_->find(key))
      capacity->record_bucket(bucket, operation.stamp_time);
  }
  const bool is_lower_bound_exact =
      std::ranges::equal(get_bytes(bucket), get_bytes(operation.lower_bound));
  TokenBucket charged_bucket = bucket;
  Verdict verdict = Verdict::kPass;
  if (!charged_bucket.try_take(operation.byte_count, operation.stamp_time)) {
    verdict = reserve_imported_tokens(operation, now);
  } else if (!take_aggregate_tokens(operation, now)) {
    verdict = Verdict::kOverAggregateRate;
  } else {
    bucket = charged_bucket;
  }
  Time deadline = now + kSubscriberBucketRetention;
  if (verdict != Verdict::kPass || !is_lower_bound_exact) {
    TokenBucket lower_bound = operation.lower_bound;
    lower_bound.take_saturating(operation.byte_count, operation.stamp_time);
    deadline = get_inexact_deadline(lower_bound, operation.stamp_time,
                                    std::chrono::seconds{operation.idle_second_count}, now);
  }
  if (!row) row = subscriber_buckets_.insert(key, deadline);
  if (row) {
    *row = bucket;
    row.set_deadline(deadline);
  }
  return verdict;
}

// Decides a packet for which the shard's bucket has too few tokens.
Verdict AggregatePolicer::reserve_imported_tokens(const PolicePacket& operation, Time now) {
  const SubscriberKey key{operation.subscriber, operation.direction};
  const auto capacity = import_capacities_->find(key);
  if (!capacity || capacity->byte_count < operation.byte_count) return Verdict::kOverSubscriberRate;
  if (!take_aggregate_tokens(operation, now)) return Verdict::kOverAggregateRate;
  capacity->byte_count -= operation.byte_count;
  *reserved_tokens_->find_or_insert(key, capacity.get_deadline()) += operation.byte_count;
  return Verdict::kAwaitsImport;
}

bool AggregatePolicer::take_aggregate_tokens(const PolicePacket& operation, Time now) {
  if (operation.aggregate_limit == RateLimit{}) return true;
  const AggregateBuckets::Take take = operation.get_aggregate_operation();
  // The shard gets a partition's packets together after an instance's failover, or in a replay.
  const Duration lag = now - std::clamp(operation.stamp_time, Time{}, kNever);
  recent_lag_.record_delay(lags_.record_lag(operation.partition, lag, now), now);
  if (const auto bucket = aggregate_buckets_.get_table().find(take.key)) {
    aggregate_credit_->lend_packet_tokens(take.key, *bucket, take.byte_count,
                                          operation.backlog.delay, now);
    aggregate_credit_->lend_tokens(take.key, *bucket, take.byte_count, recent_lag_.get_delay(),
                                   now);
  }
  return aggregate_buckets_.take_tokens(take, now) == true;
}

void AggregatePolicer::set_bucket_limit(const SetBucketLimit& operation, Time now) {
  const auto row = subscriber_buckets_.find(operation.key);
  if (!row) return;
  const auto capacity = import_capacities_->find(operation.key);
  if (capacity) capacity->record_bucket(*row, operation.stamp_time);
  row->set_limit(operation.lower_bound.get_limit(), operation.stamp_time);
  if (capacity) capacity->record_bucket(*row, operation.stamp_time);
  row.set_deadline(
      get_inexact_deadline(operation.lower_bound, operation.stamp_time, kMaxRowIdleDuration, now));
}

std::optional<ExportedBucket> AggregatePolicer::export_bucket(const ExportBucket& operation) {
  const auto capacity = import_capacities_->find(operation.key);
  const std::uint64_t import_capacity = capacity ? capacity->byte_count : 0;
  cancel_import(operation.key);
  const auto row = subscriber_buckets_.find(operation.key);
  if (!row) return std::nullopt;
  const TokenBucket bucket = *row;
  row.erase();
  return ExportedBucket{bucket, import_capacity};
}

void AggregatePolicer::expect_bucket(const ExpectBucket& operation, Time now) {
  const Time deadline =
      get_inexact_deadline(operation.lower_bound, operation.stamp_time, kMaxRowIdleDuration, now);
  const auto row = subscriber_buckets_.find_or_insert(operation.key, deadline);
  if (!row) return;
  *row = operation.lower_bound;
  row.set_deadline(deadline);
  cancel_import(operation.key);
  if (const auto expected = expected_imports_.insert(operation.key, deadline)) {
    *expected = operation.stamp_time;
    *import_capacities_->insert(operation.key, deadline) = {UINT64_MAX, operation.stamp_time};
  }
}

void AggregatePolicer::import_bucket(const ImportBucket& operation) {
  const auto expected = expected_imports_.find(operation.key);
  if (!expected || *expected != operation.stamp_time) return;
  const std::uint64_t* reserved = reserved_tokens_->peek(operation.key);
  const std::uint64_t surplus_count =
      count_surplus_tokens(operation.exported_bucket, operation.lower_bound,
                           reserved == nullptr ? 0 : *reserved, operation.stamp_time);
  const auto row = subscriber_buckets_.find(operation.key);
  const auto capacity = import_capacities_->find(operation.key);
  if (row && capacity && surplus_count > 0)
    row->add_tokens(std::min(surplus_count, capacity->byte_count), capacity->stamp_time);
  cancel_import(operation.key);
}

void AggregatePolicer::cancel_import(const SubscriberKey& key) {
  if (const auto expected = expected_imports_.find(key)) expected.erase();
  if (const auto reserved = reserved_tokens_->find(key)) reserved.erase();
  if (const auto capacity = import_capacities_->find(key)) capacity.erase();
}

}  // namespace chainkeeper::rate_limiter
