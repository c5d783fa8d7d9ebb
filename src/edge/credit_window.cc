#include "edge/credit_window.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kLoadUpdateInterval = 1ms;
constexpr double kRateWeight = 4;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void CreditWindow::start_enforcement() {
  // Packets that wait only for their thread should not cost a second of classification.
  enforcement_end_ =
      std::max(enforcement_end_, now_ + (is_full() ? kBurstDuration : kMinEnforcementDuration));
  free_limit_ = Duration::min();
}

void CreditWindow::retire_frame(const Mark& mark, MonotonicTime send_time, Time stamp_time) {
  if (mark.base_cost <= retired_.base_cost) return;  // It was retired before its outcomes.
  sent_.delivered_cost += mark.base_cost - retired_.base_cost;
  retired_ = mark;
  retired_send_time_ = send_time;
  retired_stamp_time_ = stamp_time;
}

void CreditWindow::measure_delivery(MonotonicTime now) {
  const MonotonicTime send_time = *std::exchange(retired_send_time_, std::nullopt);
  const Duration delay = now - send_time;
  if (delay <= 0s) return;
  if (unloaded_delay_ == 0s || delay < unloaded_delay_) unloaded_delay_ = delay;
  const double sample =
      to_seconds(sent_.delivered_cost - retired_.delivered_cost) / to_seconds(delay);
  if (drain_.round_count > 0) {
    continue_drain(send_time, sample, now);
  } else if (send_time >= rate_period_start_ + kRecentPeriod) {
    rate_period_start_ = now;
    delivery_rates_ = {0, delivery_rates_[0]};
  }
  delivery_rate_ += (sample - delivery_rate_) / kRateWeight;
  delivery_rates_[0] = std::max(delivery_rates_[0], delivery_rate_);
  const double rate = std::ranges::max(delivery_rates_);
  size_ = kMinSize + scale_duration(get_horizon(), rate + std::min(earlier_load_, rate));

  if (drain_.round_count > 0) return;
  const auto interval = static_cast<std::int64_t>(std::bit_ceil<std::uint64_t>(
      std::max(kMinDrainInterval, kMinHorizonsPerDrain * get_horizon()) / 1s));
  const std::int64_t second = retired_stamp_time_.time_since_epoch() / 1s;
  const bool is_due = std::exchange(drain_.second, second) / interval != second / interval;
  if (!is_enforced() || now - credit_time_ < kBurstDuration) return;
  // No other edge's queue causes an overdue frame, so its drain need not wait for theirs.
  if (is_due ||
      (delay > kOverdueFactor * get_horizon() && now - drain_.round_start >= kBurstDuration))
    drain_ = {second, /*round_count=*/1, now, delay, sample};
}

void CreditWindow::continue_drain(MonotonicTime send_time, double rate, MonotonicTime now) {
  drain_.max_rate = std::max(drain_.max_rate, rate);
  drain_.min_delay = std::min(drain_.min_delay, now - send_time);
  if (send_time < drain_.round_start) return;
  drain_.round_start = now;
  // The other edges add some delay, and one slow round does not show that the path has changed.
  if (drain_.min_delay > get_horizon() * 3 / 4) {
    if (++drain_.round_count <= kMaxDrainRoundCount) return;
    unloaded_delay_ = drain_.min_delay;
    // The cause may be a slow partition, which the earlier rates would flood for the new horizon.
    delivery_rate_ = std::min(delivery_rate_, drain_.max_rate);
    delivery_rates_ = {drain_.max_rate};
  }
  drain_.round_count = 0;
  rate_period_start_ = now;
}

void CreditWindow::poll(MonotonicTime oldest_send_time, bool has_waiting_packets,
                        bool is_overloaded, MonotonicTime now) {
  const Duration elapsed = now - std::exchange(now_, now);
  if (retired_send_time_) measure_delivery(now);
  if (now - load_time_ >= kLoadUpdateInterval) update_loads();
  const Duration horizon = get_horizon();
  is_overdue_ = now - oldest_send_time > kOverdueFactor * horizon;
  if (has_waiting_packets) {
    start_enforcement();
  } else if (!is_full()) {
    credit_time_ = now;
  }
  // Only a backlog can fill the window at once.
  if (has_waiting_packets) {
    const double rate = kPacingGain * to_seconds(size_) / to_seconds(horizon);
    const Duration step = horizon / kPacingStepCount;
    paced_limit_ = std::min(paced_limit_, sent_.charged_cost + scale_duration(step, rate)) +
                   scale_duration(std::min(elapsed, horizon), rate);
  } else {
    paced_limit_ = Duration::max();
  }
  update_reserved_limit(elapsed);
  if (is_enforced()) return;
  // A backlog that shrinks needs no queue, whose cost would slow its drain.
  if (now - backlog_time_ >= kOverloadDuration / 2) {
    backlog_time_ = now;
    const Duration backlog = get_in_flight_base_cost();
    if (backlog < std::exchange(backlog_, backlog)) credit_time_ = now;
  }
  free_limit_ = now - credit_time_ >= (is_overloaded ? kOverloadDuration : kBurstDuration)
                    ? Duration::min()
                    : std::max(retired_.charged_cost + 2 * get_size(), surge_limit_);
}

// A token bucket that every packet drains, so it has credit only while the window admits less than
// its rate. It starts in debt, because the enforcement starts with a full window.
void CreditWindow::update_reserved_limit(Duration elapsed) {
  const Duration depth = kReservedSizeFactor * size_;
  const Duration refill = scale_duration(elapsed, kReservedLoadFactor * earlier_load_);
  reserved_limit_ = is_enforced() ? std::clamp(reserved_limit_ + refill, sent_.charged_cost - depth,
                                               sent_.charged_cost + depth)
                                  : sent_.charged_cost - size_;
}

void CreditWindow::update_loads() {
  const Duration elapsed = now_ - std::exchange(load_time_, now_);
  const Duration delivered_base_cost =
      retired_.base_cost - std::exchange(averaged_retired_cost_, retired_.base_cost);
  const Mark previous = std::exchange(averaged_sent_, sent_);
  const LoadTotals totals{
      to_seconds(sent_.base_cost - previous.base_cost), to_seconds(delivered_base_cost),
      to_seconds(sent_.delivered_cost - previous.delivered_cost - delivered_base_cost),
      static_cast<double>(std::exchange(outcome_count_, 0))};
  recent_load_.add_totals(totals, elapsed);
  usual_load_.add_totals(totals, elapsed);
  mean_reported_cost_ = recent_load_.get_mean_reported_cost();
  if (!is_enforced()) earlier_load_ = std::min(usual_load_.get_load(), recent_load_.get_load());
  surge_limit_ =
      sent_.charged_cost +
      scale_duration(
          kRecentPeriod,
          std::clamp(kSurgeFactor * usual_load_.get_load() - recent_load_.get_load(), -1e3, 1e3));
}

}  // namespace chainkeeper
