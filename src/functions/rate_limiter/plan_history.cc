#include "plan_history.h"

namespace chainkeeper::rate_limiter {
namespace {

// Every bucket is used or reaches its deadline, and so applies a reload, within this time.
constexpr Duration kRetention = 2 * kMaxIdleTimeout;

constexpr std::size_t kMaxSegmentCount = 250'000;

}  // namespace

PlanHistory::PlanHistory(TableSetup& setup)
    : generation_(setup, "generation"),
      reloads_(setup, "reloads", {.expiry = Expiry::kDeferred}),
      segments_(setup, "segments", {.expiry = Expiry::kDeferred}),
      plan_limits_(setup, "plan_limits", {.expiry = Expiry::kDeferred}) {}

std::uint32_t PlanHistory::record_reload(const Settings& settings, const Context& context) {
  const Time now = context.get_time();
  const std::uint32_t generation = ++*generation_.find_or_insert(0);
  const bool has_capacity =
      segments_.get_row_count() + settings.segments.size() <= kMaxSegmentCount &&
      plan_limits_.get_row_count() + settings.plans.size() <= kMaxSegmentCount;
  const std::size_t segment_count = has_capacity ? settings.segments.size() : 0;
  *reloads_.insert(generation, now + kRetention) = {context.get_steady_clock().convert_time(now),
                                                    segment_count};
  for (std::uint32_t index = 0; index < segment_count; ++index) {
    const PlanSegment& segment = settings.segments[index];
    *segments_.insert({generation, index}, now + kRetention) = {
        segment.first_host, settings.plans[segment.plan_index].limit};
  }
  if (!has_capacity) return generation;
  for (const Plan& plan : settings.plans) {
    *plan_limits_.insert({generation, get_plan_tag(plan.id)}, now + kRetention) = plan.limit;
  }
  return generation;
}

std::optional<LimitChange> PlanHistory::find_limit_change(std::uint32_t generation,
                                                          HostId subscriber, PlanTag assigned_plan,
                                                          const RateLimit& fallback) const {
  const Reload* reload = reloads_.peek(generation);
  if (reload == nullptr) return std::nullopt;
  if (const RateLimit* limit = plan_limits_.peek({generation, assigned_plan})) {
    return LimitChange{*limit, reload->time};
  }
  // Binary search for the last segment that starts at or before `subscriber`.
  RateLimit limit = fallback;
  std::uint32_t begin = 0;
  auto end = static_cast<std::uint32_t>(reload->segment_count);
  while (begin < end) {
    const std::uint32_t middle = begin + (end - begin) / 2;
    const Segment* segment = segments_.peek({generation, middle});
    if (segment == nullptr) return std::nullopt;  // The reload's rows are expiring.
    if (segment->first_host <= subscriber) {
      limit = segment->limit;
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return LimitChange{limit, reload->time};
}

}  // namespace chainkeeper::rate_limiter
