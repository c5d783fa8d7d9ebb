#include "deferred_buckets.h"

namespace chainkeeper::rate_limiter {

DeferredBuckets::DeferredBuckets(TableSetup& setup, const Settings& settings,
                                 const PlanAssignments& assignments)
    : settings_(settings),
      buckets_(setup, kTableName, {.phase = Phase::kComplete}),
      history_(setup, "aggregate_token_history", Phase::kComplete, settings.max_bucket_count) {
  buckets_.set_describer([&settings, &assignments](const SubscriberKey& row_key, const Value& row,
                                                   Time, Json& key, Json& value) {
    const HostId host = row_key.get_id();
    describe_subscriber(settings.address_plan, row_key, row.counters,
                        settings.get_plan(host, assignments.get_plan(host)), key, value);
  });
}

void DeferredBuckets::apply_change(const OperationResult& change, const Context& context) {
  if (change.is<CreateBucket>()) {
    const auto operation = change.get_operation<CreateBucket>();
    buckets_.find_or_insert(operation.key)->bucket = operation.bucket;
  } else if (change.is<SetBucketLimit>()) {
    const auto operation = change.get_operation<SetBucketLimit>();
    if (const auto row = buckets_.find(operation.key))
      history_.set_limit(operation.key, row->bucket, operation.limit, operation.time, context);
  } else {
    erase_bucket(change.get_operation<EraseBucket>().key);
  }
}

void DeferredBuckets::erase_bucket(const SubscriberKey& key) {
  if (const auto row = buckets_.find(key)) row.erase();
}

std::optional<bool> DeferredBuckets::police_packet(const Packet& packet, bool has_aggregate_tokens,
                                                   const Context& context) {
  const SubscriberKey key = get_subscriber_key(settings_, packet);
  const auto row = buckets_.find(key);
  if (!row) return std::nullopt;
  const bool has_tokens = has_aggregate_tokens
                              ? history_.try_take(key, row->bucket, packet, context)
                              : history_.has_tokens(key, row->bucket, packet, context);
  row->counters.add_packet(packet, has_tokens && has_aggregate_tokens);
  return has_tokens;
}

}  // namespace chainkeeper::rate_limiter
