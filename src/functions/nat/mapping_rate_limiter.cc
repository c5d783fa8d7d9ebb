#include "mapping_rate_limiter.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::nat {
namespace {

// A subscriber may create the mappings of this interval at once.
constexpr Duration kMappingBurstInterval = std::chrono::seconds(1);

// A packet that was overtaken by less counts at the latest arrival.
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(250);

}  // namespace

std::optional<MappingRateLimiter::Schedule> MappingRateLimiter::schedule_mapping(
    std::uint32_t subscriber_address, Time rate_time, Time arrival_time,
    std::uint32_t mappings_per_second) const {
  const Arrivals* row = arrivals_.peek(subscriber_address);
  const Arrivals arrivals = row != nullptr ? *row : Arrivals{};
  const Duration interval = kMappingBurstInterval / mappings_per_second;
  const Time latest_time = std::max(arrival_time, arrivals.latest_arrival_time);
  const Time next_rate_time = std::max(latest_time, rate_time) + interval;
  const Time limit_time = latest_time + kMappingBurstInterval;
  if (next_rate_time > limit_time) return std::nullopt;
  if (latest_time - arrival_time < kMinBacklogDelay)
    return Schedule{next_rate_time, arrivals.backlog_rate_time, latest_time};
  const Time backlog_rate_time = std::max(arrival_time, arrivals.backlog_rate_time) + interval;
  if (backlog_rate_time > limit_time) return std::nullopt;
  return Schedule{rate_time, backlog_rate_time, latest_time};
}

void MappingRateLimiter::commit_schedule(std::uint32_t subscriber_address,
                                         const Schedule& schedule) {
  *arrivals_.find_or_insert(subscriber_address) = {schedule.backlog_rate_time,
                                                   schedule.latest_arrival_time};
}

void MappingRateLimiter::erase_subscriber(std::uint32_t subscriber_address) {
  if (const auto row = arrivals_.find(subscriber_address)) row.erase();
}

}  // namespace chainkeeper::nat
