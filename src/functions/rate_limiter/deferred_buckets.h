// The buckets of subscribers under an aggregate. Only the complete phase knows whether the
// aggregate passes a packet, and a dropped packet must take no tokens. The process phase creates,
// changes and erases these buckets with deferred operations.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/context.h"
#include "counters.h"
#include "plan_assignments.h"
#include "token_history.h"

namespace chainkeeper::rate_limiter {

template <std::uint8_t Code>
struct BucketChange {
  static constexpr std::uint8_t kCode = Code;
  using Result = bool;

  SubscriberKey key;

  static std::uint64_t get_shard_key() { return 0; }
};

struct CreateBucket : BucketChange<14> {
  ArrivalBucket bucket;
};

struct SetBucketLimit : BucketChange<15> {
  RateLimit limit;
  Time time;
};

using EraseBucket = BucketChange<16>;

class DeferredBuckets {
 public:
  struct Value {
    ArrivalBucket bucket;
    Counters counters;
  };

  static constexpr std::string_view kTableName = "aggregate_subscribers";

  DeferredBuckets(TableSetup& setup, const Settings& settings, const PlanAssignments& assignments);

  // Requires a BucketChange.
  void apply_change(const OperationResult& change, const Context& context);
  void erase_bucket(const SubscriberKey& key);

  // Returns whether the subscriber has the tokens for `packet`, or nothing if it has no bucket. The
  // packet passes and takes them only with `has_aggregate_tokens`.
  std::optional<bool> police_packet(const Packet& packet, bool has_aggregate_tokens,
                                    const Context& context);

  const Table<SubscriberKey, Value>& get_table() const { return buckets_; }
  void prefetch(const SubscriberKey& key) const { buckets_.prefetch(key); }

 private:
  const Settings& settings_;
  Table<SubscriberKey, Value> buckets_;  // The process phase's rows bound it.
  TokenHistory history_;
};

}  // namespace chainkeeper::rate_limiter
