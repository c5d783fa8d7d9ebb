#include "collector/identity_timeline.h"

#include <algorithm>

namespace chainkeeper {
namespace {

IdentityInterval select_identity(const std::vector<const IdentityInterval*>& claims) {
  IdentityInterval selected;
  for (const IdentityInterval* claim : claims) {
    if (claim->evidence != Evidence::kDisputed)
      selected.evidence = std::max(selected.evidence, claim->evidence);
  }
  for (const IdentityInterval* claim : claims) {
    if (claim->evidence != selected.evidence) continue;
    if (!selected.identity.empty() && !is_same_person(selected.identity, claim->identity))
      return {};
    selected.identity.insert(boost::container::ordered_unique_range, claim->identity.begin(),
                             claim->identity.end());
    selected.confirmed_until = std::max(selected.confirmed_until, claim->confirmed_until);
  }
  const auto disputes_name = [&](const IdentityInterval* claim) {
    return claim->evidence == Evidence::kDisputed &&
           !is_same_person(selected.identity, claim->identity);
  };
  if (std::ranges::any_of(claims, disputes_name)) return {};
  return selected;
}

}  // namespace

std::vector<IdentityInterval> resolve_claims(const std::vector<IdentityInterval>& claims) {
  std::vector<const IdentityInterval*> starts;
  std::vector<Time> points{Time{}, kNever};
  for (const IdentityInterval& claim : claims) {
    if (claim.is_empty()) continue;
    starts.push_back(&claim);
    points.insert(points.end(), {claim.start, claim.end});
  }
  std::ranges::stable_sort(starts, {}, &TimeInterval::start);
  std::ranges::sort(points);
  points.erase(std::ranges::unique(points).begin(), points.end());
  std::vector<IdentityInterval> intervals;
  intervals.reserve(points.size());
  std::vector<const IdentityInterval*> active;
  auto next_start = starts.begin();
  for (auto point = points.begin(); *point < kNever; ++point) {
    for (; next_start != starts.end() && (*next_start)->start == *point; ++next_start)
      active.push_back(*next_start);
    std::erase_if(active, [&](const auto* claim) { return claim->end <= *point; });
    IdentityInterval interval = select_identity(active);
    interval.start = *point;
    interval.end = *std::next(point);
    IdentityInterval* last = intervals.empty() ? nullptr : &intervals.back();
    if (last != nullptr && last->evidence == interval.evidence &&
        last->identity == interval.identity) {
      last->end = interval.end;
      continue;
    }
    if (last != nullptr && last->evidence == Evidence::kProven &&
        is_same_person(last->identity, interval.identity)) {
      interval.confirmed_until = last->end;
    }
    intervals.push_back(std::move(interval));
  }
  return intervals;
}

}  // namespace chainkeeper
