#include "store/replica/group_clock.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr int kSlewDivisor = 100;
constexpr Duration kMaxSlewInterval = 1s;
// Each step costs a record, so a leader ignores the noise of its measurements.
constexpr Duration kMinLeaderStep = 1ms;
// A leader waits this long for the clocks of a majority, and then takes the log's time for them.
constexpr Duration kMeasurementTimeout = 500ms;
// Of two clocks that differ by more than this, one is wrong.
constexpr Duration kMaxAgreedDifference = 1s;

HostClock find_lower_median(std::vector<HostClock> clocks) {
  const auto find_offset = [&](Duration HostClock::*offset) {
    std::ranges::sort(clocks, {}, offset);
    return clocks[(clocks.size() - 1) / 2].*offset;
  };
  return {find_offset(&HostClock::filtered_offset), find_offset(&HostClock::wall_offset)};
}

}  // namespace

void GroupClock::record_leader_time(std::uint64_t term, Time steady_time, MonotonicTime now) {
  const Duration sample =
      std::clamp(steady_time, Time{}, kNever).time_since_epoch() - now.time_since_epoch();
  // A bound from an earlier term could be ahead of this leader's steady time.
  const bool is_same_leader = std::exchange(leader_term_, term) == term;
  steady_offset_ = is_same_leader ? std::max(*bound_steady_offset(now), sample) : sample;
  steady_update_time_ = now;
}

std::optional<Time> GroupClock::find_steady_time(MonotonicTime now) const {
  const std::optional<Duration> offset = bound_steady_offset(now);
  return offset ? std::optional(Time{now.time_since_epoch() + *offset}) : std::nullopt;
}

std::optional<Duration> GroupClock::bound_steady_offset(MonotonicTime now) const {
  if (!steady_offset_) return std::nullopt;
  return *steady_offset_ - (now - steady_update_time_) / kMaxDriftDivisor;
}

void GroupClock::update(HostClocks& clocks, const std::vector<NodeId>& voters,
                        const NodeId& controller, const LoggedTime& logged, bool is_leader,
                        MonotonicTime now) {
  if (is_leader) {
    steady_offset_ = offset_ - step_sum_;
    steady_update_time_ = now;
  }
  update_median(clocks, voters, controller, logged.time, is_leader, now);
  if (!median_ || (is_leader && abs(get_target_offset() - offset_) < kMinLeaderStep)) return;
  offset_ = get_target_offset();
  step_sum_ = offset_ - bound_steady_offset(now).value_or(offset_ - logged.step_sum);
}

void GroupClock::update_median(HostClocks& clocks, const std::vector<NodeId>& voters,
                               const NodeId& controller, Time logged_time, bool is_leader,
                               MonotonicTime now) {
  if (is_leader) {
    // Its own entries return with a delay, and would undo the slew.
    logged_offset_ = get_target_offset();
  } else if (logged_time != Time{}) {
    logged_offset_ = std::max(logged_offset_.value_or(Duration::min()),
                              logged_time.time_since_epoch() - now.time_since_epoch());
  }
  // After `recover`, the last measurements of the lost voters still outvote the survivor's clock.
  if (voters.size() >= voters_.size() && voters != voters_) {
    voters_ = voters;
    voters_change_time_ = now;
  } else if (revision_ == clocks.get_revision()) {
    return;
  }
  revision_ = clocks.get_revision();

  const bool has_timed_out = now - voters_change_time_ >= kMeasurementTimeout;
  const bool has_present_time = is_leader || logged_time > saved_time_;
  std::vector<NodeId> sources = voters_;
  if (needs_second_clock_ && voters_.size() == 1) {
    std::ranges::copy_if(witnesses_, std::back_inserter(sources), [&](const NodeId& witness) {
      return clocks.find_clock(witness) || !has_timed_out;
    });
    if (sources.size() == 1 && has_present_time) sources.push_back(controller);
  }
  Votes votes;
  std::size_t measured_count = 0;
  for (const NodeId& source : sources) {
    HostVotes& host = votes[source.get_host()];
    ++host.voter_count;
    if (const auto clock = source.is_empty() ? std::nullopt : clocks.find_clock(source)) {
      host.clocks.push_back(*clock);
      ++measured_count;
    }
  }
  if (measured_count == 0) return;
  if (has_present_time) {
    is_ready_ |= 2 * measured_count > sources.size() || has_timed_out;
    count_votes(votes);
  } else {
    count_first_votes(votes, clocks, controller, has_timed_out);
  }

  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxSlewInterval);
  if (median_ && logged_offset_ > median_->filtered_offset) {
    logged_offset_ = std::max(median_->filtered_offset, *logged_offset_ - elapsed / kSlewDivisor);
  }
}

// The voters of one host share a clock, and therefore one vote. The log votes for each clock that
// is not measured, and breaks a tie.
void GroupClock::count_votes(const Votes& votes) {
  const auto find_median = [&](std::vector<HostClock> clocks, std::size_t vote_count) {
    clocks.resize(vote_count | 1U, {*logged_offset_, *logged_offset_});
    return find_lower_median(std::move(clocks));
  };
  std::vector<HostClock> host_clocks;
  for (const auto& [ip, host] : votes) {
    host_clocks.push_back(find_median(host.clocks, host.voter_count));
  }
  median_ = find_median(host_clocks, votes.size());
}

// The log has no present time yet, and the first one cannot be taken back. It needs three
// independent clocks, or two that agree. In a group on one host, each process counts as one.
void GroupClock::count_first_votes(const Votes& votes, HostClocks& clocks, const NodeId& controller,
                                   bool has_timed_out) {
  std::vector<HostClock> independent_clocks;
  std::vector<HostClock> all_clocks;
  bool is_controller_independent = true;
  for (const auto& [ip, host] : votes) {
    if (host.clocks.empty()) continue;
    all_clocks.insert(all_clocks.end(), host.clocks.begin(), host.clocks.end());
    independent_clocks.push_back(find_lower_median(host.clocks));
    is_controller_independent &= votes.size() == 1 || ip != controller.get_host();
  }
  if (votes.size() == 1) independent_clocks = all_clocks;
  const bool is_every_voter_measured = std::ranges::all_of(votes, [](const auto& entry) {
    return entry.second.clocks.size() == entry.second.voter_count;
  });
  const auto have_agreement = [&] {
    const auto [min, max] = std::ranges::minmax(all_clocks, {}, &HostClock::filtered_offset);
    return all_clocks.size() >= 2 &&
           max.filtered_offset - min.filtered_offset <= kMaxAgreedDifference;
  };
  const auto is_decided = [&] {
    return (voters_.size() == 1 && !needs_second_clock_) || independent_clocks.size() >= 3 ||
           ((independent_clocks.size() == 2 || has_timed_out) && have_agreement());
  };
  if (!is_decided() && !controller.is_empty() &&
      (all_clocks.size() >= 2 || has_timed_out || needs_second_clock_)) {
    if (const std::optional<HostClock> clock = clocks.find_clock(controller)) {
      all_clocks.push_back(*clock);
      if (is_controller_independent) independent_clocks.push_back(*clock);
    }
  }
  if (is_decided() || (is_every_voter_measured && has_timed_out)) {
    is_ready_ = true;
    median_ = find_lower_median(independent_clocks);
  } else if (!is_ready_ && has_timed_out && all_clocks.size() >= 2 &&
             !std::exchange(has_reported_dispute_, true)) {
    spdlog::warn("a new group waits for a third clock, because two differ by more than {} s",
                 kMaxAgreedDifference / 1s);
  }
}

Duration GroupClock::get_target_offset() const {
  return std::max(median_.value().filtered_offset, logged_offset_.value_or(Duration::min()));
}

}  // namespace chainkeeper
