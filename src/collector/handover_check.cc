#include "collector/handover_check.h"

#include <algorithm>
#include <ranges>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/keyed_events.h"

namespace chainkeeper {
namespace {

// The reports of one session can have different attributes, so only the common ones must be equal.
bool may_have_identity(const PortLease& lease, const std::string& identity) {
  if (lease.identity.empty()) return false;
  const Json lease_fields = Json::parse(lease.identity);
  const Json fields = Json::parse(identity);
  for (auto field = fields.begin(); fields.is_object() && field != fields.end(); ++field) {
    const auto found = lease_fields.find(field.key());
    if (found != lease_fields.end() && *found != *field) return false;
  }
  return true;
}

}  // namespace

HandoverCheck::HandoverCheck(const ArchiveCatalog& catalog, const FileSummaries& files,
                             const TimeInterval& range)
    : catalog_(catalog), range_(range) {
  for (const auto& [key, file] : files) {
    for (const LateSessionEnd& end : file.late_session_ends)
      late_ends_.emplace(end.subscriber, &end);
  }
}

void HandoverCheck::mark_late_session_ends(PortHistory& history) const {
  for (const PortLease& lease : history.leases) {
    const auto [first, last] = late_ends_.equal_range(lease.subscriber);
    for (const auto& [subscriber, end] : std::ranges::subrange(first, last)) {
      if (!lease.overlaps(*end) || !may_have_identity(lease, end->identity)) continue;
      history.unknown_intervals.push_back(
          {{std::max(end->start, lease.start), std::min(end->end, lease.end)},
           "the session may have ended, since the report of its end arrived late"});
    }
  }
}

void HandoverCheck::mark_handovers(PortHistory& history) {
  // A packet that leaves in the range may have been stamped at the start of a delay.
  TimeInterval stamps = range_;
  for (const auto* delays : {&history.delays, &history.second_pass_delays}) {
    for (const TimeInterval& delay : *delays) {
      if (delay.contains(range_.start)) stamps.start = std::min(stamps.start, delay.start);
    }
  }
  std::erase_if(history.edge_waits,
                [&](const TimeInterval& wait) { return !wait.overlaps(stamps); });
  std::vector<UnknownInterval> intervals;
  for (const TimeInterval& wait : history.edge_waits) {
    for (const PortLease& lease : history.leases) {
      if (lease.identity.empty() || !lease.overlaps(wait)) continue;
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
  mark_late_session_ends(history);
}

// A start counts too, because the stop of a holder without an identity has no event.
void HandoverCheck::read_change_times(const std::vector<EdgeWait>& waits) {
  const TimeInterval range{std::ranges::min(waits, {}, &TimeInterval::start).start,
                           std::ranges::max(waits, {}, &TimeInterval::end).end};
  change_times_.emplace();
  const std::vector<EventKey> keys{{KeyField::kEventType, std::string(kSessionEvent)}};
  visit_keyed_events(catalog_, keys, range, [&](std::string_view line, const Json&) {
    const Json event = Json::parse(line);
    const Time time = parse_time_field(event, "timestamp");
    if (std::ranges::any_of(waits, [&](const TimeInterval& wait) { return wait.contains(time); })) {
      const auto subscriber = event.find("subscriber_ip");
      if (subscriber != event.end() && subscriber->is_string())
        change_times_->emplace(*subscriber, time);
    }
  });
}

}  // namespace chainkeeper
