#include "collector/handover_check.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"

namespace chainkeeper {

void HandoverCheck::mark_handovers(PortHistory& history) {
  // A packet that leaves in the range may have been stamped at the start of a delay.
  TimeInterval stamps = range_;
  for (const TimeInterval& delay : history.delays) {
    if (delay.contains(range_.start)) stamps.start = std::min(stamps.start, delay.start);
  }
  std::erase_if(history.edge_waits,
                [&](const TimeInterval& wait) { return !wait.overlaps(stamps); });
  std::vector<UnknownInterval> intervals;
  for (const TimeInterval& wait : history.edge_waits) {
    for (const PortLease& lease : history.leases) {
      if (!lease.overlaps(wait)) continue;
      if (!change_times_) read_change_times(history.edge_waits);
      const auto [first, end] = change_times_->equal_range(lease.subscriber);
      const auto may_hide_change = [&](const TimeInterval& unknown) {
        return unknown.overlaps(wait) && unknown.end <= lease.start;
      };
      if (std::any_of(first, end,
                      [&](const auto& change) { return wait.contains(change.second); }) ||
          std::ranges::any_of(history.unknown_intervals, may_hide_change)) {
        intervals.push_back({{std::max(wait.start, lease.start), wait.end},
                             "the subscriber's address may have changed hands while packets or "
                             "session reports waited for their stamps"});
      }
    }
  }
  std::ranges::move(intervals, std::back_inserter(history.unknown_intervals));
}

// A start counts too, because the stop of a holder without an identity has no event.
void HandoverCheck::read_change_times(const std::vector<TimeInterval>& waits) {
  const EventFilter filter{.event_type = "session",
                           .since = std::ranges::min(waits, {}, &TimeInterval::start).start,
                           .until = std::ranges::max(waits, {}, &TimeInterval::end).end};
  change_times_.emplace();
  visit_events(directories_, filter, [&](std::string_view line) {
    const Json event = Json::parse(line);
    const Time time = parse_time_field(event, "timestamp");
    if (std::ranges::any_of(waits, [&](const TimeInterval& wait) { return wait.contains(time); })) {
      change_times_->emplace(event.at("subscriber_ip"), time);
    }
  });
}

}  // namespace chainkeeper
