#include "store/replica/group_clock.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr int kSlewDivisor = 100;
constexpr Duration kMaxSlewInterval = 1s;
// A leader waits this long for the clocks of a majority, and then assigns times without them.
constexpr Duration kMeasurementTimeout = 500ms;

Duration find_lower_median(std::vector<HostClock>& clocks, Duration HostClock::*offset) {
  std::ranges::sort(clocks, {}, offset);
  return clocks[(clocks.size() - 1) / 2].*offset;
}

}  // namespace

void GroupClock::update(HostClocks& clocks, const std::vector<NodeId>& voters, Time logged_time,
                        bool is_leader, MonotonicTime now) {
  if (is_leader) {
    // Its own entries return with a delay, and would undo the slew.
    logged_offset_ = get_offset();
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
  count_votes(clocks, now);

  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxSlewInterval);
  if (median_ && logged_offset_ > median_->filtered_offset) {
    logged_offset_ = std::max(median_->filtered_offset, *logged_offset_ - elapsed / kSlewDivisor);
  }
}

void GroupClock::count_votes(HostClocks& clocks, MonotonicTime now) {
  std::vector<HostClock> votes;
  for (const NodeId& voter : voters_) {
    if (const std::optional<HostClock> clock = clocks.find_clock(voter)) votes.push_back(*clock);
  }
  if (votes.empty()) return;
  is_ready_ |=
      2 * votes.size() > voters_.size() || now - voters_change_time_ >= kMeasurementTimeout;
  // The log votes for each clock that is not measured, and breaks a tie.
  if (logged_offset_) votes.resize(voters_.size() | 1U, {*logged_offset_, *logged_offset_});
  median_ = {find_lower_median(votes, &HostClock::filtered_offset),
             find_lower_median(votes, &HostClock::wall_offset)};
}

Duration GroupClock::get_offset() const {
  return std::max(median_->filtered_offset, logged_offset_.value_or(Duration::min()));
}

}  // namespace chainkeeper
