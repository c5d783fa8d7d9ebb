#include "edge/cluster_credit.h"

#include <tuple>
#include <utility>

namespace chainkeeper {
namespace {

// The rate is the delivered one times a gain.
constexpr double kMinGain = 1.0 / 8;
constexpr double kProbeGain = 1.25;
constexpr double kMaxGain = 2;
constexpr double kLossGain = 0.7;
constexpr Duration kSaturationHoldDuration = 1s;
constexpr Duration kMinCostOnFullUplink = 10us;
constexpr double kRateWeight = 4;
constexpr Duration kMinUnsmoothedRoundTrip = 20ms;  // A shorter path starts fast enough.
constexpr int kMaxDelayPerCost = 4;
constexpr Duration kMaximumPeriod = 250ms;
// The time constants of the means.
constexpr Duration kCostPeriod = 100ms;
constexpr Duration kUsualPeriod = 500ms;
constexpr Duration kForeignDelayPeriod = 2s;
constexpr Duration kMaxExcessDuration = 500ms;
// On a long path, the rate needs longer than those two to remove a queue and to recover.
constexpr int kHorizonsPerPeriod = 2;
constexpr int kHorizonsPerExcess = 4;
constexpr int kForeignDelayRoundCount = 4;
// The usual delay stays within this of the lowest one. Else it would follow a queue that grows
// gradually, and raise the limit without bound. Only detect_foreign_delay accepts a longer delay.
constexpr Duration kMaxUsualDelayRise = 40ms;
// A window that leaves at once forms one batch, and the chain's steps then idle in turn.
constexpr int kPacingStepsPerLimit = 4;

// Returns the weight of `elapsed` in a mean over `period`.
double get_mean_weight(Duration elapsed, Duration period) {
  return to_seconds(elapsed) / to_seconds(elapsed + period);
}

}  // namespace

void ClusterCredit::retire_frame(const Mark& mark, MonotonicTime send_time,
                                 const FrameDelays& delays) {
  sent_.delivered_cost += mark.base_cost - retired_.base_cost;
  window_end_ += mark.charged_cost - retired_.charged_cost;
  retired_ = mark;
  retired_send_time_ = send_time;
  gather_delay_ = delays.batch.get_delay(BatchStep::kGather);
  Duration delay{};
  for (const BatchStep step : {BatchStep::kStamp, BatchStep::kDispatch, BatchStep::kProcess,
                               BatchStep::kShards, BatchStep::kCommit})
    delay += delays.batch.get_delay(step);
  if (delay > 0s) {  // Else this leader has not timed the batch.
    sent_.delays = {delays.uplink, delay};
    min_delay_ = min_delay_ == 0s ? delay : std::min(min_delay_, delay);
  }
}

void ClusterCredit::poll(bool has_waiting_packets, MonotonicTime now) {
  const MonotonicTime previous_time = std::exchange(now_, now);
  if (retired_send_time_) {
    measure_frame(*std::exchange(retired_send_time_, std::nullopt), has_waiting_packets);
    rate_ = compute_rate(has_waiting_packets);
    window_end_ = retired_.charged_cost + get_min_cost() + scale_duration(get_horizon(), rate_);
  }
  if (!has_waiting_packets) {
    paced_end_ = Duration::max();
    return;
  }
  // Only a backlog can fill the window at once. Its credit comes in whole steps: with a part at
  // each poll, it would leave in small batches, which lower the capacity that it needs to drain.
  if (paced_end_ == Duration::max()) {
    pacing_time_ = previous_time;
  } else if (now < pacing_time_ + get_pacing_step()) {
    return;
  }
  const Duration elapsed = now - std::exchange(pacing_time_, now);
  const Duration horizon = get_horizon();
  const double rate = rate_ + to_seconds(get_min_cost()) / to_seconds(horizon);
  // Unused credit expires after a step, except for that of the thread's own pause. The rate is a
  // mean that includes such pauses, so the thread needs that credit while it runs. A queue or a
  // stall in the cluster cancels it.
  if (has_queue(get_excess()) || sent_.charged_cost >= window_end_) pause_credit_end_ = {};
  const Duration kept_end =
      std::clamp(pause_credit_end_, sent_.charged_cost + scale_duration(get_pacing_step(), rate),
                 sent_.charged_cost + scale_duration(horizon, rate));
  paced_end_ = std::min(paced_end_, kept_end) + scale_duration(std::min(elapsed, horizon), rate);
  if (now - previous_time > get_pacing_step()) pause_credit_end_ = paced_end_;
}

// The partitions of a gateway share its uplink, which may be far slower than an instance. So
// they also share its minimum, down to one packet each.
Duration ClusterCredit::get_min_cost() const {
  if (!is_uplink_full()) return kMinCost;
  return std::max(kMinCostOnFullUplink / static_cast<Duration::rep>(uplink_sharer_count_),
                  get_base_cost(0));
}

bool ClusterCredit::is_uplink_full() const {
  return now_ < full_uplink_time_ + kSaturationHoldDuration;
}

// An uplink that loses segments may have a shorter buffer than the limit, and its delay is then
// certainly a queue.
Duration ClusterCredit::get_excess() const {
  const Duration excess = standing_.get_total() - get_limit();
  if (now_ >= loss_time_ + kSaturationHoldDuration) return excess;
  return std::max(excess,
                  standing_.uplink - std::max(target_delay_, path_delay_.get_value() / 2) / 2);
}

Duration ClusterCredit::get_pacing_step() const {
  return std::min(get_limit(), get_horizon()) / kPacingStepsPerLimit;
}

double ClusterCredit::compute_rate(bool has_waiting_packets) const {
  // Until a bottleneck shows, the rate doubles with each round trip.
  if (now_ >= saturation_time_ + kSaturationHoldDuration)
    return kMaxGain * max_frame_rate_.get_value();
  if (is_testing_excess()) return max_mean_rate_.get_value() / 2;
  const double rate = (has_waiting_packets ? max_mean_rate_ : max_frame_rate_).get_value();
  // On a full uplink the highest rate is that of a moment when other partitions sent less.
  // A buffer that is short against the horizon overflows before its delay lowers the gain enough.
  const double loss_gain = now_ < loss_time_ + get_horizon() ? kLossGain : 1;
  const double shared_rate = is_uplink_full() && get_excess() > 0s ? loss_gain * mean_rate_ : rate;
  // The earlier load yields only at twice the limit, so a flood through one edge takes nothing from
  // the other edges. It ignores the uplink, whose delay may be that of a new path.
  return std::max(
      shared_rate * compute_gain(get_excess()),
      std::min(earlier_load_, rate) * compute_gain(standing_.cluster - 2 * get_limit()));
}

// The gain removes half of `excess` per round trip.
double ClusterCredit::compute_gain(Duration excess) const {
  const double gain = 1 - to_seconds(excess) / to_seconds(get_horizon());
  return has_queue(excess) ? std::clamp(gain, kMinGain, kProbeGain) : kProbeGain;
}

void ClusterCredit::measure_frame(MonotonicTime send_time, bool has_waiting_packets) {
  const Duration round_trip = std::max<Duration>(now_ - send_time, 1us);
  if (send_time >= period_start_ + std::max(kMaximumPeriod, kHorizonsPerPeriod * get_horizon())) {
    period_start_ = now_;
    max_frame_rate_.start_period();
    max_mean_rate_.start_period();
    path_delay_.start_period();
  }
  const double rate =
      to_seconds(sent_.delivered_cost - retired_.delivered_cost) / to_seconds(round_trip);
  // Without a bottleneck, a mean over several frames would keep a backlog's rate from doubling.
  const bool is_starting = has_waiting_packets && round_trip >= kMinUnsmoothedRoundTrip &&
                           now_ >= saturation_time_ + kSaturationHoldDuration;
  frame_rate_ += (rate - frame_rate_) / (is_starting ? 1 : kRateWeight);
  max_frame_rate_.add_value(frame_rate_);
  if (now_ - interval_start_ >= get_horizon()) {
    const Duration previous = std::exchange(interval_delivered_cost_, sent_.delivered_cost);
    // Outcomes that were held up arrive faster than their frames left, as BBR also considers.
    const Duration duration = std::max(now_ - std::exchange(interval_start_, now_),
                                       send_time - std::exchange(interval_send_time_, send_time));
    mean_rate_ = to_seconds(sent_.delivered_cost - previous) / to_seconds(duration);
  }
  max_mean_rate_.add_value(mean_rate_);
  const Duration elapsed = now_ - std::exchange(measurement_time_, now_);
  update_standing_delays(send_time, std::min(elapsed, round_trip));
  update_means(elapsed, has_waiting_packets);
  detect_foreign_delay(send_time, has_waiting_packets);
  if (has_queue(get_excess())) saturation_time_ = now_;
  // A descheduled leader also reports a wait.
  if (standing_.uplink > std::max(standing_.cluster, target_delay_ + frame_spacing_))
    record_full_uplink();
  // A leader gathers its batches for longer while they queue.
  const Duration queue_delay =
      gather_delay_ + sent_.delays.get_total() - (get_limit() - target_delay_);
  path_delay_.add_value(round_trip - std::clamp(queue_delay, {}, round_trip));
}

// A rise that came with a gap in the outcomes, and that this edge's work does not explain, may be a
// stall, which leaves no queue. It counts once it has lasted for a round trip.
void ClusterCredit::update_standing_delays(MonotonicTime send_time, Duration gap) {
  if (gap > gap_ || gap_end_ <= send_time) std::tie(gap_, gap_end_) = std::pair(gap, now_);
  const Duration rise = sent_.delays.get_total() - retired_.delays.get_total();
  const bool may_be_stall =
      gap_ > rise / 2 && rise > kMaxDelayPerCost * (sent_.delivered_cost - retired_.delivered_cost);
  standing_ = may_be_stall ? retired_.delays : sent_.delays;
}

void ClusterCredit::update_means(Duration elapsed, bool has_waiting_packets) {
  const Mark previous = std::exchange(
      measured_, {retired_.record_count, retired_.base_cost, {}, sent_.delivered_cost});
  const double cost = to_seconds(measured_.delivered_cost - previous.delivered_cost);
  const double factor = 1 - get_mean_weight(elapsed, kCostPeriod);
  reported_cost_sum_ =
      reported_cost_sum_ * factor + cost - to_seconds(measured_.base_cost - previous.base_cost);
  outcome_count_sum_ = outcome_count_sum_ * factor +
                       static_cast<double>(measured_.record_count - previous.record_count);
  mean_reported_cost_ = scale_duration(1s, reported_cost_sum_ / (1 + outcome_count_sum_));
  foreign_delay_ -= scale_duration(foreign_delay_, get_mean_weight(elapsed, kForeignDelayPeriod));
  if (has_waiting_packets) return;
  const double weight = get_mean_weight(elapsed, kUsualPeriod);
  earlier_load_ = earlier_load_ * (1 - weight) + cost / to_seconds(elapsed + kUsualPeriod);
  const Duration delay =
      std::min({sent_.delays.get_total(), get_limit(), min_delay_ + kMaxUsualDelayRise});
  usual_delay_ += scale_duration(delay - usual_delay_, weight);
}

// The rate is halved on purpose if it has not fallen so far by itself.
bool ClusterCredit::is_testing_excess() const {
  return excess_ &&
         now_ - excess_->start >= std::max(kMaxExcessDuration, kHorizonsPerExcess * get_horizon());
}

// A delay that outlasts several round trips at half the rate is no queue of this edge. If it
// counted as one, the rate would fall without end.
void ClusterCredit::detect_foreign_delay(MonotonicTime send_time, bool has_waiting_packets) {
  if (!has_waiting_packets || get_excess() <= 0s) return excess_.reset();
  const double rate = max_mean_rate_.get_value();
  if (!excess_) excess_ = {now_, rate, /*round_count=*/0, now_};
  if (send_time < excess_->round_start) return;
  if (rate > excess_->initial_rate / 2 && !is_testing_excess()) {
    excess_->round_start = now_;
    return;
  }
  excess_->round_start = now_;
  // A delay that still falls is a queue.
  if (standing_.get_total() < excess_->min_delay - excess_->min_delay / 8) excess_->round_count = 0;
  excess_->min_delay = std::min(excess_->min_delay, standing_.get_total());
  if (++excess_->round_count < kForeignDelayRoundCount) return;
  if (now_ >= loss_time_ + kSaturationHoldDuration || standing_.cluster > standing_.uplink)
    foreign_delay_ = 2 * excess_->min_delay;
  excess_.reset();
}

}  // namespace chainkeeper
