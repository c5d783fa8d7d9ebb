// The configuration of the rate limiter.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/config.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/token_bucket.h"

namespace chainkeeper::rate_limiter {

inline constexpr std::chrono::hours kMaxIdleTimeout{1};
inline constexpr std::uint64_t kMtuByteCount = 1500;  // The smallest burst.

// The hash of a plan's name. It identifies the plan's counters and aggregate buckets across
// reloads.
enum class PlanId : std::uint64_t {};

struct Plan {
  std::string name;
  PlanId id{};
  RateLimit limit;
  std::optional<RateLimit> aggregate_limit;
};

// The hosts from `first_host` up to the next segment.
struct PlanSegment {
  HostId first_host{};
  std::size_t plan_index = 0;
};

struct Settings {
  std::vector<Plan> plans;            // The default plan first.
  std::vector<PlanSegment> segments;  // Sorted. The first starts at host 0.
  Duration idle_timeout{};
  std::uint32_t partition_count = 1;
  std::uint32_t max_bucket_count = 0;  // Per partition.

  // Returns the plan with the longest prefix that contains `subscriber`.
  const Plan& get_plan(HostId subscriber) const {
    const auto next = std::ranges::upper_bound(segments, subscriber, {}, &PlanSegment::first_host);
    return plans[std::prev(next)->plan_index];
  }

  // Returns null if no plan has `id`.
  const Plan* find_plan(PlanId id) const;
};

// Throws InputError.
Settings read_settings(ConfigReader& config, const AddressPlan& address_plan);

}  // namespace chainkeeper::rate_limiter
