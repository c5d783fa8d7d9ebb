// The configuration of the rate limiter.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "aggregate.h"
#include "chainkeeper/config.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/token_bucket.h"

namespace chainkeeper::rate_limiter {

inline constexpr std::chrono::hours kMaxIdleTimeout{1};

// The hash of a plan's name. It identifies the plan's counters and aggregate buckets across
// reloads.
enum class PlanId : std::uint64_t {};

// A shorter form of a PlanId, which fits in a subscriber's row. Unique in one configuration.
enum class PlanTag : std::uint32_t { kNone };

inline PlanTag get_plan_tag(PlanId id) { return PlanTag{static_cast<std::uint32_t>(id) | 1U}; }

struct Plan {
  std::string name;
  PlanId id{};
  RateLimit limit;
  std::optional<Aggregate> aggregate;
};

// The hosts from `first_host` up to the next segment.
struct PlanSegment {
  HostId first_host{};
  std::size_t plan_index = 0;
};

struct Settings {
  std::vector<Plan> plans;            // The default plan first.
  std::vector<PlanSegment> segments;  // Sorted. The first starts at host 0.
  std::unordered_map<PlanTag, std::size_t> plan_indexes;
  Duration idle_timeout{};
  AddressPlan address_plan;
  std::uint32_t max_bucket_count = 0;  // Per partition.

  // Returns `assigned_plan` if that exists, and otherwise the plan with the longest prefix that
  // contains `subscriber`.
  const Plan& get_plan(HostId subscriber, PlanTag assigned_plan) const {
    if (assigned_plan != PlanTag::kNone) {
      const auto index = plan_indexes.find(assigned_plan);
      if (index != plan_indexes.end()) return plans[index->second];
    }
    const auto next = std::ranges::upper_bound(segments, subscriber, {}, &PlanSegment::first_host);
    return plans[std::prev(next)->plan_index];
  }

  HostId get_subscriber(const IpAddress& address) const {
    return get_subscriber_id(address_plan, address);
  }

  // Returns null if no plan has `id`.
  const Plan* find_plan(PlanId id) const;
};

// Throws InputError.
Settings read_settings(ConfigReader& config, const AddressPlan& address_plan);

std::vector<std::string> list_plan_names(ConfigReader& config);

}  // namespace chainkeeper::rate_limiter
