#include "error_policer.h"

#include <algorithm>

namespace chainkeeper::rate_limiter {

ErrorPolicer::ErrorPolicer(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      buckets_(setup, kTableName,
               {.max_row_count = settings.max_bucket_count,
                .phase = Phase::kComplete,
                .expiry = Expiry::kDeferred}),
      history_(setup, "error_token_history", Phase::kComplete, settings.max_bucket_count) {}

bool ErrorPolicer::police_error(const Packet& packet, const Plan& plan, const Context& context) {
  const RateLimit share{
      std::max<std::uint64_t>(plan.limit.bits_per_second / settings_.address_plan.partition_count,
                              1),
      std::max(plan.limit.burst_byte_count / settings_.address_plan.partition_count,
               kMtuByteCount)};
  const HostId sender = settings_.get_subscriber(packet.icmp_error_source);
  auto bucket = buckets_.find(sender);
  if (!bucket) {
    bucket = buckets_.insert(sender);
    if (!bucket) return false;
    *bucket = ArrivalBucket(share, packet.arrival_time);
  }
  bucket->set_limit(share, packet.arrival_time);
  const bool has_passed = history_.try_take({sender, packet.direction}, *bucket, packet, context);
  bucket.set_deadline(bucket->get_full_time(context.get_time()));
  return has_passed;
}

}  // namespace chainkeeper::rate_limiter
