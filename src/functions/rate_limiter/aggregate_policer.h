// The shared state of the rate limiter: the buckets of plans with an aggregate limit.
#pragma once

#include <array>
#include <cstdint>

#include "backlog_credit.h"
#include "chainkeeper/common_operations.h"
#include "keys.h"

namespace chainkeeper::rate_limiter {

using AggregateBuckets = SharedTokenBuckets<PlanKey>;

enum class Verdict : std::uint8_t { kPass, kOverSubscriberRate, kOverAggregateRate };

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

  PlanId plan{};
  RateLimit aggregate_limit;
  HostId subscriber{};
  Time stamp_time;  // The subscriber's bucket runs on its partition's clock.
  // A bucket with at most the subscriber's tokens. It replaces the shard's bucket if
  // `replaces_bucket` is not 0, or if the shard has none.
  TokenBucket lower_bound;
  Backlog backlog;
  std::uint16_t byte_count = 0;
  Direction direction = Direction::kOutbound;
  std::uint8_t replaces_bucket = 0;
  std::array<std::uint8_t, 4> reserved{};

  AggregateBuckets::Take get_aggregate_operation() const {
    return {{plan, direction}, aggregate_limit, byte_count};
  }
  std::uint64_t get_shard_key() const { return get_aggregate_operation().get_shard_key(); }
};

class AggregatePolicer final : public SharedState {
 public:
  explicit AggregatePolicer(SharedSetup& setup);

 private:
  Verdict police_packet(const PolicePacket& operation, Time now);
  bool take_aggregate_tokens(const PolicePacket& operation, Time now);

  AggregateBuckets aggregate_buckets_;
  // A row may be absent at any time, because PolicePacket::lower_bound replaces it.
  Table<SubscriberKey, TokenBucket> subscriber_buckets_;
  BacklogCredit<PlanKey> aggregate_credit_;
  RecentDelay recent_lag_;  // Of the operations' stamps behind the shard's time.
};

}  // namespace chainkeeper::rate_limiter
