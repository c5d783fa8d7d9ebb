// The shards' buckets: those of aggregates, and of the subscribers under them.
#pragma once

#include <cstdint>
#include <optional>

#include "backlog_credit.h"
#include "chainkeeper/common_operations.h"
#include "keys.h"

namespace chainkeeper::rate_limiter {

using AggregateBuckets = SharedTokenBuckets<PlanKey>;

inline std::uint64_t get_plan_shard_key(PlanId plan, Direction direction) {
  return AggregateBuckets::Take{.key = {plan, direction}}.get_shard_key();
}

enum class Verdict : std::uint8_t {
  kPass,
  kOverSubscriberRate,
  kOverAggregateRate,
  // The aggregate has paid, and the packet passes if the tokens of a pending ImportBucket cover it.
  kAwaitsImport,
};

struct Backlog {
  Duration delay{};
  std::uint64_t lent_token_count =
      0;  // What BacklogCredit has just added to the subscriber's bucket.
};

// Takes a packet's tokens from both the subscriber's bucket and the aggregate, or from neither.
// Each bucket's decision depends on the other's, so both are in the shard.
struct PolicePacket {
  static constexpr std::uint8_t kCode = 1;
  using Result = Verdict;

  PlanId plan{};              // Selects the shard and the aggregate.
  PlanId current_plan{};      // The subscriber's. It differs from `plan` if it has no aggregate.
  RateLimit aggregate_limit;  // Zero if no aggregate applies.
  HostId subscriber{};
  Time stamp_time;  // The subscriber's bucket runs on its partition's clock.
  // A bucket with at most the subscriber's tokens. It replaces the shard's bucket if
  // `replaces_bucket` is not 0, or if the shard has none.
  TokenBucket lower_bound;
  Backlog backlog;
  std::uint16_t byte_count = 0;
  Direction direction = Direction::kOutbound;
  std::uint8_t replaces_bucket = 0;
  // The partition reports a reload's new limit within this time, even without packets.
  std::uint16_t idle_second_count = 0;
  std::uint16_t partition = 0;

  AggregateBuckets::Take get_aggregate_operation() const {
    return {{plan, direction}, aggregate_limit, byte_count};
  }
  std::uint64_t get_shard_key() const { return get_plan_shard_key(plan, direction); }
};

struct ExportedBucket {
  TokenBucket bucket;
  std::uint64_t import_capacity = 0;  // For the tokens of an ImportBucket that has not arrived.
};

// An operation on a subscriber's bucket in the shard of `plan`.
template <std::uint8_t Code>
struct BucketOperation {
  static constexpr std::uint8_t kCode = Code;
  using Result = ExportedBucket;  // Only ExportBucket has one.

  PlanId plan{};
  SubscriberKey key;
  Time stamp_time;
  TokenBucket lower_bound;
  PlanId next_plan{};           // Of ExportBucket.
  TokenBucket exported_bucket;  // Of ImportBucket.

  std::uint64_t get_shard_key() const { return get_plan_shard_key(plan, key.get_direction()); }
};

// Applies the limit of `lower_bound` at `stamp_time`.
using SetBucketLimit = BucketOperation<2>;

// These move a bucket between shards. Results reach only the complete phase, so the new shard
// starts from the lower bound at ExpectBucket, and adds the remaining tokens at ImportBucket.
// Meanwhile the complete phase spends those on the packets with Verdict::kAwaitsImport.
using ExportBucket = BucketOperation<3>;
using ExpectBucket = BucketOperation<4>;
using ImportBucket = BucketOperation<5>;

// Returns the aggregate's tokens for a packet with Verdict::kAwaitsImport that was dropped.
struct RefundAggregate {
  static constexpr std::uint8_t kCode = 8;
  using Result = bool;  // Never returned.

  PlanKey key;
  std::uint64_t byte_count = 0;

  std::uint64_t get_shard_key() const {
    return get_plan_shard_key(key.get_id(), key.get_direction());
  }
};

// Returns by how many tokens `exact` exceeds `lower_bound` and `spent_count` together at `now`.
inline std::uint64_t count_surplus_tokens(const TokenBucket& exact, const TokenBucket& lower_bound,
                                          std::uint64_t spent_count, Time now) {
  const std::uint64_t count = exact.get_token_count(now);
  return count - std::min(count, lower_bound.get_token_count(now) + spent_count);
}

class AggregatePolicer {
 public:
  explicit AggregatePolicer(SharedSetup& setup);

  // Must be called once. Saved state requires these tables to follow the assignments.
  void declare_appended_tables(SharedSetup& setup);

 private:
  // The most tokens that a pending import can still add. The bucket would have discarded the rest
  // if it had had them from the start, whatever limits have applied since.
  struct ImportCapacity {
    std::uint64_t byte_count = 0;
    Time stamp_time;  // Of the last operation on the bucket.

    void record_bucket(const TokenBucket& bucket, Time time) {
      stamp_time = time;
      byte_count =
          std::min(byte_count, bucket.get_limit().burst_byte_count - bucket.get_token_count(time));
    }
  };

  Verdict police_packet(const PolicePacket& operation, Time now);
  bool take_aggregate_tokens(const PolicePacket& operation, Time now);
  Verdict reserve_imported_tokens(const PolicePacket& operation, Time now);
  void set_bucket_limit(const SetBucketLimit& operation, Time now);
  std::optional<ExportedBucket> export_bucket(const ExportBucket& operation);
  void expect_bucket(const ExpectBucket& operation, Time now);
  void import_bucket(const ImportBucket& operation);
  void cancel_import(const SubscriberKey& key);

  AggregateBuckets aggregate_buckets_;
  // A row may be absent at any time, because PolicePacket::lower_bound replaces it.
  Table<SubscriberKey, TokenBucket> subscriber_buckets_;
  Table<PlanKey, TotalDebt> retired_debts_;  // Only older saved states have rows, which expire.
  RecentDelay recent_lag_;                   // Of the results of `lags_`.
  PartitionLags lags_;
  Table<SubscriberKey, Time> expected_imports_;  // The stamp time of ExpectBucket.
  // The bytes with Verdict::kAwaitsImport since then.
  std::optional<Table<SubscriberKey, std::uint64_t>> reserved_tokens_;
  std::optional<BacklogCredit<PlanKey, IntervalDebts>> aggregate_credit_;
  std::optional<Table<SubscriberKey, ImportCapacity>> import_capacities_;
};

}  // namespace chainkeeper::rate_limiter
