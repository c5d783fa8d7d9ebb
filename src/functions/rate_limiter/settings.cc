#include "settings.h"

#include <algorithm>
#include <limits>
#include <map>

#include <fmt/format.h>

namespace chainkeeper::rate_limiter {
namespace {

constexpr const char* kDefaultPlanName = "default";
using namespace std::chrono_literals;

constexpr RateLimit kDefaultLimit{.bits_per_second = 50'000'000, .burst_byte_count = 1'000'000};

struct PlanPrefix {
  HostRange hosts;
  std::size_t plan_index = 0;
};

// By length, then by address.
using PlanPrefixes = std::map<std::pair<std::uint8_t, IpAddress>, PlanPrefix>;

// One TCP download needs this burst for 95% of the rate; see journal/rate-limiter-tcp-burst.md.
std::uint64_t get_recommended_burst(std::uint64_t bits_per_second) {
  return std::max(bits_per_second / 8, 3 * kMtuByteCount);
}

RateLimit read_limit(ConfigReader& config, std::string_view rate_key, std::string_view burst_key,
                     const RateLimit& fallback) {
  const RateLimit limit{config.get_bits_per_second(rate_key, fallback.bits_per_second),
                        config.get_byte_count(burst_key, fallback.burst_byte_count)};
  if (limit.bits_per_second == 0) config.reject(rate_key, "expected a rate above 0");
  if (limit.burst_byte_count < kMtuByteCount) {
    config.reject(burst_key, fmt::format("{} bytes is below one MTU of {} bytes, so a full-size "
                                         "packet could never pass",
                                         limit.burst_byte_count, kMtuByteCount));
  }
  return limit;
}

// `parent` is the function's table for a plan, and null for the function itself.
RateLimit read_subscriber_limit(ConfigReader& config, const ConfigReader* parent,
                                const RateLimit& fallback) {
  RateLimit limit = read_limit(config, "rate", "burst", fallback);
  if (!config.has_key("rate") && !config.has_key("burst")) return limit;
  const std::uint64_t recommended_burst = get_recommended_burst(limit.bits_per_second);
  if (!config.has_key("burst") && (parent == nullptr || !parent->has_key("burst"))) {
    limit.burst_byte_count = std::max(kDefaultLimit.burst_byte_count, recommended_burst);
  } else if (limit.burst_byte_count < recommended_burst) {
    config.warn("burst", fmt::format("{} bytes can keep a TCP download below 95% of the rate; use "
                                     "at least {} bytes (1 s of the rate, and three packets)",
                                     limit.burst_byte_count, recommended_burst));
  }
  return limit;
}

// Many flows share an aggregate, so a smaller burst gets no warning.
std::optional<Aggregate> read_aggregate(ConfigReader& config, const RateLimit& plan_limit,
                                        std::uint32_t partition_count) {
  if (!config.has_key("aggregate_rate")) {
    if (config.has_key("aggregate_burst")) config.reject("aggregate_burst", "needs aggregate_rate");
    return std::nullopt;
  }
  const std::uint64_t burst =
      get_recommended_burst(config.get_bits_per_second("aggregate_rate", 0));
  const Aggregate aggregate(
      read_limit(config, "aggregate_rate", "aggregate_burst",
                 {.burst_byte_count = std::max(burst, plan_limit.burst_byte_count)}),
      partition_count);
  if (aggregate.window_byte_count == 0) {
    config.inform("aggregate_burst",
                  fmt::format("below {} bytes, or as many per second, each packet of the plan "
                              "waits for a shard",
                              Aggregate::get_min_windowed_burst(partition_count)));
  }
  return aggregate;
}

void warn_if_without_subscribers(ConfigReader& config, const Prefix& prefix,
                                 const PrefixSet& subscriber_prefixes) {
  if (subscriber_prefixes.contains(prefix.address) ||
      std::ranges::any_of(subscriber_prefixes,
                          [&](const Prefix& other) { return prefix.contains(other.address); })) {
    return;
  }
  config.warn("prefixes", fmt::format("{} is outside network.subscriber_prefixes, so the plan "
                                      "applies to no subscriber there",
                                      to_string(prefix)));
}

PlanId get_plan_id(std::string_view name) {
  return PlanId{hash_bytes(get_text_bytes(name), name.size())};
}

std::string read_plan_name(ConfigReader& config) {
  const std::vector<Prefix> prefixes = config.get_prefixes("prefixes");
  return config.get_string("name", prefixes.empty() ? "" : to_string(prefixes.front()));
}

void read_plan(ConfigReader& config, const ConfigReader& parent, const AddressPlan& address_plan,
               Settings& settings, PlanPrefixes& plan_prefixes) {
  const std::vector<Prefix> prefixes = config.get_prefixes("prefixes");
  if (prefixes.empty() && !config.has_key("name")) {
    config.reject("prefixes", "expected at least one prefix, or a name for `subscriber set-plan`");
  }
  const std::size_t plan_index = settings.plans.size();
  for (const Prefix& prefix : prefixes) {
    if (const int length = address_plan.get_subscriber_prefix(prefix.address).length;
        prefix.length > length) {
      config.reject("prefixes", fmt::format("{} is longer than the /{} of an IPv6 subscriber",
                                            to_string(prefix), length));
    }
    warn_if_without_subscribers(config, prefix, address_plan.subscriber_prefixes);
    const auto entry = plan_prefixes.try_emplace({prefix.length, prefix.address},
                                                 PlanPrefix{get_host_range(prefix), plan_index});
    if (entry.first->second.plan_index != plan_index) {
      config.reject("prefixes", fmt::format("{} is also in an earlier plan", to_string(prefix)));
    }
  }
  Plan plan{.name = read_plan_name(config)};
  plan.id = get_plan_id(plan.name);
  if (settings.find_plan(plan.id) != nullptr) {
    config.reject("name", fmt::format("another plan is named \"{}\"", plan.name));
  }
  const auto [entry, is_new] = settings.plan_indexes.emplace(get_plan_tag(plan.id), plan_index);
  if (!is_new) {
    config.reject("name", fmt::format("\"{}\" has the same hash as \"{}\"; rename one of the plans",
                                      plan.name, settings.plans[entry->second].name));
  }
  plan.limit = read_subscriber_limit(config, &parent, settings.plans.front().limit);
  plan.aggregate = read_aggregate(config, plan.limit, address_plan.partition_count);
  settings.plans.push_back(std::move(plan));
}

// Shorter prefixes come first, so each prefix lies within one segment and splits it.
std::vector<PlanSegment> build_segments(const PlanPrefixes& plan_prefixes) {
  std::map<HostId, std::size_t> plan_indexes{{HostId{}, 0}};
  for (const auto& [key, prefix] : plan_prefixes) {
    const auto last = static_cast<std::uint64_t>(prefix.hosts.last);
    if (last != std::numeric_limits<std::uint64_t>::max()) {
      plan_indexes.try_emplace(HostId{last + 1},
                               std::prev(plan_indexes.upper_bound(prefix.hosts.last))->second);
    }
    plan_indexes[prefix.hosts.first] = prefix.plan_index;
  }
  std::vector<PlanSegment> segments;
  for (const auto& [first_host, plan_index] : plan_indexes) {
    if (segments.empty() || segments.back().plan_index != plan_index) {
      segments.push_back({first_host, plan_index});
    }
  }
  return segments;
}

}  // namespace

const Plan* Settings::find_plan(PlanId id) const {
  const auto plan = std::ranges::find(plans, id, &Plan::id);
  return plan == plans.end() ? nullptr : &*plan;
}

std::vector<std::string> list_plan_names(ConfigReader& config) {
  std::vector<std::string> names{kDefaultPlanName};
  for (ConfigReader* plan : config.get_tables("plan")) names.push_back(read_plan_name(*plan));
  return names;
}

Settings read_settings(ConfigReader& config, const AddressPlan& address_plan) {
  Settings settings{.plans = {{kDefaultPlanName, get_plan_id(kDefaultPlanName),
                               read_subscriber_limit(config, nullptr, kDefaultLimit)}},
                    .idle_timeout = config.get_duration("idle_timeout", 300s),
                    .address_plan = address_plan,
                    .max_bucket_count = static_cast<std::uint32_t>(
                        config.get_integer("max_buckets", 500'000, 4, 1'000'000'000))};
  if (settings.idle_timeout < 1s || settings.idle_timeout > kMaxIdleTimeout) {
    config.reject("idle_timeout", "expected a duration from 1s to 1h");
  }
  settings.plan_indexes.emplace(get_plan_tag(settings.plans.front().id), 0);
  PlanPrefixes plan_prefixes;
  for (ConfigReader* plan : config.get_tables("plan"))
    read_plan(*plan, config, address_plan, settings, plan_prefixes);
  settings.segments = build_segments(plan_prefixes);
  return settings;
}

}  // namespace chainkeeper::rate_limiter
