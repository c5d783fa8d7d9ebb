#include "error_policer.h"

#include <algorithm>

namespace chainkeeper::rate_limiter {

ErrorPolicer::ErrorPolicer(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      buckets_(setup, kTableName,
               {.max_row_count = settings.max_bucket_count,
                .phase = Phase::kComplete,
                .expiry = Expiry::kDeferred}),
      history_(setup, "error_token_history", Phase::kComplete, settings.max_bucket_count) {
  buckets_.set_expiry_handler([](const auto& bucket, const Context& context) {
    const Time complete_until = context.get_steady_clock().complete_until;
    const Time full_time = bucket->get_full_time(complete_until);
    if (full_time > complete_until) bucket.set_deadline(to_deadline(full_time, context));
  });
}

bool ErrorPolicer::police_error(const Packet& packet, const Plan& plan, const Context& context) {
  const RateLimit share{
      std::max<std::uint64_t>(plan.limit.bits_per_second / settings_.address_plan.partition_count,
                              1),
      std::max(plan.limit.burst_byte_count / settings_.address_plan.partition_count,
               kMtuByteCount)};
  const HostId sender = settings_.get_subscriber(packet.icmp_error_source);
  const Time arrival_time = get_steady_arrival(packet, context);
  auto bucket = buckets_.find(sender);
  if (!bucket) {
    bucket = buckets_.insert(sender);
    if (!bucket) return false;
    *bucket = ArrivalBucket(share, arrival_time);
  }
  bucket->set_limit(share, arrival_time);
  const bool has_passed = history_.try_take({sender, packet.direction}, *bucket, packet, context);
  bucket.set_deadline(to_deadline(bucket->get_full_time(get_steady_time(context)), context));
  return has_passed;
}

}  // namespace chainkeeper::rate_limiter
