#include "error_policer.h"

#include <algorithm>

namespace chainkeeper::rate_limiter {

ErrorPolicer::ErrorPolicer(TableSetup& setup, const Settings& settings)
    : settings_(settings),
      buckets_(setup, "error_buckets",
               {.max_row_count = settings.max_bucket_count, .phase = Phase::kComplete}) {}

bool ErrorPolicer::police_error(const Packet& packet, const Plan& plan, Time now) {
  const RateLimit share{
      std::max<std::uint64_t>(plan.limit.bits_per_second / settings_.partition_count, 1),
      std::max(plan.limit.burst_byte_count / settings_.partition_count, kMtuByteCount)};
  const HostId sender = get_host_id(packet.icmp_error_source);
  auto bucket = buckets_.find(sender);
  if (!bucket) {
    bucket = buckets_.insert(sender);
    if (!bucket) return false;
    *bucket = TokenBucket(share, now);
  }
  bucket->set_limit(share, now);
  const bool has_passed = bucket->try_take(packet.ip_byte_count, now);
  bucket.set_deadline(bucket->get_full_time(now));
  return has_passed;
}

}  // namespace chainkeeper::rate_limiter
