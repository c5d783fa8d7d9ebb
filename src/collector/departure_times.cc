#include "collector/departure_times.h"

#include <algorithm>

#include "runtime/event.h"

namespace chainkeeper {
namespace {

std::vector<TimeInterval> list_all_delays(const PortHistory& history) {
  std::vector<TimeInterval> delays = history.delays;
  std::ranges::copy(history.hairpin_delays, std::back_inserter(delays));
  return delays;
}

}  // namespace

DepartureTimes::DelayTable::DelayTable(std::vector<TimeInterval> delays)
    : delays_(std::move(delays)) {
  std::ranges::sort(delays_, {}, &TimeInterval::start);
  Time end;
  for (TimeInterval& delay : delays_) delay.end = end = std::max(end, delay.end);
}

Time DepartureTimes::DelayTable::skip_delays(Time time, Time max_start) const {
  const auto next =
      std::ranges::lower_bound(delays_, std::min(time, max_start), {}, &TimeInterval::start);
  return next == delays_.begin() ? time : std::max(time, std::prev(next)->end);
}

DepartureTimes::DepartureTimes(const PortHistory& history)
    : history_(history),
      edge_waits_({history.edge_waits.begin(), history.edge_waits.end()}),
      delays_(list_all_delays(history)) {}

void DepartureTimes::append_departures(IdentityInterval claim, const PortLease* lease,
                                       std::vector<IdentityInterval>& claims) const {
  const bool is_proven = claim.evidence == Evidence::kProven;
  if (!is_proven && (claim.evidence != Evidence::kUnconfirmed || !claim.predecessor_end))
    return claims.push_back(std::move(claim));
  const Duration margin = is_proven ? kMaxUnreportedDelay : Duration{};
  // Every earlier holder's packet that leaves before `end` has had its stamp by `stamp_time`.
  const auto append_part = [&](Time stamp_time, Time end) {
    // Such a packet is in this lease only if the subscriber had the block.
    const Time max_start =
        lease == nullptr || lease->start < stamp_time ? kNever : lease->previous_end + Duration{1};
    // A packet between two subscribers passes two partitions.
    const Time start = std::max(
        delays_.skip_delays(delays_.skip_delays(stamp_time + margin, max_start), max_start),
        claim.start);
    IdentityInterval& part = claims.emplace_back(claim);
    part.start = start + find_clock_error(start);
    part.end = end - find_clock_error(end);
  };
  const Time handover_time =
      claim.held_since + (claim.predecessor_end > claim.held_since - margin ? margin : Duration{});
  const Time wait_end = edge_waits_.skip_delays(handover_time);
  append_part(wait_end, claim.end);
  if (wait_end == handover_time) return;
  Time end = claim.end;
  for (const EdgeWait& wait : history_.edge_waits) {
    if (wait.start < handover_time && handover_time < wait.end)
      end = std::min(end, wait.first_stamp_time);
  }
  append_part(handover_time, end);
}

Duration DepartureTimes::find_clock_error(Time time) const {
  Duration error{};
  for (const ClockOffsetInterval& clock : history_.clock_offsets) {
    const Duration offset = abs(clock.offset);
    if (clock.overlaps({time - offset, time + offset})) error = std::max(error, offset);
  }
  return error;
}

}  // namespace chainkeeper
