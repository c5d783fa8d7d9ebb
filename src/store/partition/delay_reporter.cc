#include "store/partition/delay_reporter.h"

#include <algorithm>
#include <utility>

#include "runtime/event.h"
#include "store/partition/second_pass.h"

namespace chainkeeper {
namespace {

// A delay that has lasted this long may be the normal one of a large cluster. Each report then also
// covers a part of that time in advance, so that the reports do not fill the archive.
constexpr Duration kMinStandingDuration = 5s;
constexpr int kStandingDurationPerAdvance = 8;
constexpr Duration kMaxAdvance = 5s;
constexpr Duration kMaxStandingGap = 1s;

bool contains_packet(ByteView records) {
  for (ByteReader reader(records); !reader.is_at_end();) {
    if (is_packet(read_record(reader).kind)) return true;
  }
  return false;
}

}  // namespace

bool DelayReporter::is_needed() {
  has_leases_ = has_leases_ || std::ranges::count(context_.state.get_chain().functions,
                                                  kLeaseFunctionType, &FunctionConfig::type) > 0;
  return has_leases_ && context_.store.layout.clock_mode == ClockMode::kLive;
}

void DelayReporter::record_oldest_stamp(Time oldest_time, bool has_second_pass) {
  // A packet that was acknowledged since the previous call may have left just now.
  const Time now = context_.clock.get_time(context_.store.host_now);
  Time since = std::min(std::exchange(oldest_time_, oldest_time), oldest_time);
  expire_short_waits(now);
  // A packet between two subscribers may have had its first stamp that much earlier.
  const Duration short_wait = std::ranges::max(short_waits_);
  if (since != kNever) since -= short_wait;
  const bool had_second_pass = std::exchange(had_second_pass_, has_second_pass);
  const bool is_covered =
      since >= reported_delay_.since && now < reported_delay_.until &&
      (reported_delay_.has_second_pass || !(had_second_pass || has_second_pass));
  if (now - since > kMaxUnreportedDelay && !is_covered) {
    if (!unreported_) unreported_ = {since};
    unreported_->until = now;
    unreported_->has_second_pass |= had_second_pass || has_second_pass;
  }
  // The margin keeps a delay near the limit from ending, and being reported, with every batch.
  const bool has_ended =
      oldest_time == kNever || now - oldest_time + short_wait < kMaxUnreportedDelay / 2;
  if (unreported_ && (has_ended || now >= next_report_time_)) {
    reported_delay_ = *std::exchange(unreported_, std::nullopt);
    reported_delay_.until += extend_standing_delay(now);
    propose_delay(reported_delay_);
    next_report_time_ = now + kDelayReportInterval;
  }
  if (has_ended) next_report_time_ = {};
}

void DelayReporter::expire_short_waits(Time now) {
  if (now < short_wait_period_end_) return;
  const bool is_adjacent = now < short_wait_period_end_ + kDelayReportInterval;
  short_waits_ = {Duration::zero(), is_adjacent ? short_waits_.front() : Duration::zero()};
  short_wait_period_end_ = now + kDelayReportInterval;
}

// The margins let one report cover the following frames, and the departure of their packets.
void DelayReporter::record_edge_wait(Duration wait, ByteView records) {
  if (!is_needed() || !contains_packet(records)) return;
  const Time now = context_.clock.get_time(context_.store.host_now);
  if (wait <= kMaxUnreportedDelay) {
    expire_short_waits(now);
    short_waits_.front() = std::max(short_waits_.front(), wait);
    return;
  }
  const Time since = now - wait;
  const bool has_second_pass = contains_second_pass(records);
  DelayEntry& reported_wait = reported_waits_[has_second_pass ? 1 : 0];
  if (since >= reported_wait.since && now + kMaxUnreportedDelay < reported_wait.until) return;
  reported_wait = {since - kMaxUnreportedDelay,
                   now + kDelayReportInterval + extend_standing_delay(now),
                   /*is_before_stamp=*/true, has_second_pass};
  propose_delay(reported_wait);
}

// Call it for each report. Returns the time that it covers in advance.
Duration DelayReporter::extend_standing_delay(Time now) {
  if (now > standing_end_ + kMaxStandingGap) standing_start_ = now;
  const Duration advance =
      std::clamp((now - standing_start_ - kMinStandingDuration) / kStandingDurationPerAdvance, {},
                 kMaxAdvance);
  standing_end_ = now + advance;
  return advance;
}

void DelayReporter::propose_delay(DelayEntry delay) {
  delay.edge_timeout = context_.store.options.node.timeouts.edge_timeout;
  context_.propose(delay);
}

}  // namespace chainkeeper
