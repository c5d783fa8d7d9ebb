#include "edge/overload_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "edge/subscriber_loads.h"

namespace chainkeeper {
namespace {

// The reasons for these values are in journal/overload.md.
constexpr Duration kMinTargetDelay = 5ms;
constexpr Duration kMaxTargetDelay = 250ms;
// A path with a longer baseline delay has jitter of many times that under load.
constexpr Duration kSlowPathDelay = 4ms;
constexpr int kJitterFactor = 40;

// The time constants of the exponential averages.
constexpr Duration kProcessedLoadPeriod = 30ms;
constexpr Duration kHistogramPeriod = 100ms;
constexpr Duration kBaselineLoadPeriod = 500ms;
constexpr Duration kPeakLoadPeriod = 5s;
constexpr Duration kRisingDelayPeriod = 3s;
constexpr Duration kFallingDelayPeriod = 500ms;

constexpr int kSurgeGrowthCount = 3;
constexpr double kSurgeLoadFactor = 1.25;
constexpr double kSignificantCost = 2500;
// Real traffic exceeds its mean by this much of that mean's time.
constexpr Duration kBurstDuration = 20ms;
// A partition with less load has shown no capacity, so any traffic is a surge. It is shed only from
// a delay that scheduling and repairs do not reach.
constexpr double kMinProvenLoad = 100'000;
// One thread runs a partition's function, so no partition processes the load of this many CPUs.
constexpr double kUnreachableLoad = 4'000'000;

constexpr double kGapLoadFactor = 0.85;
constexpr double kDeficitMargin = 1.5;
constexpr Duration kMaxDeficitDuration = 400ms;

constexpr Duration kBacklogDelay = 100ms;
constexpr Duration kBacklogDuration = 3s;
constexpr Duration kStallDuration = 1s;

constexpr double kMinBaselineFactor = 1.1;
constexpr double kMinCapacityShare = 0.85;
constexpr Duration kMinLoadDoublingTime = 100s;
constexpr Duration kSheddingHoldTime = 1s;
constexpr double kMaxCostRatio = 1.5;
// Each bin is admitted with this fraction of the probability of the previous one.
constexpr double kBinShareFactor = 0.25;

double get_decay_factor(double seconds, Duration period) {
  return 1 / (1 + seconds / to_seconds(period));
}

void update_average(double& average, double sample, double seconds, Duration period) {
  average = sample + (average - sample) * get_decay_factor(seconds, period);
}

}  // namespace

bool OverloadController::admit_packet(float cost, float subscriber_load,
                                      std::uint32_t random_bits) {
  Episode& episode = *episode_;
  // The exponent and the two highest bits of the mantissa.
  const std::size_t bin = std::min<std::size_t>(
      (std::bit_cast<std::uint32_t>(1 + subscriber_load) - std::bit_cast<std::uint32_t>(1.0F)) >>
          21U,
      kBinCount - 1);
  episode.offered_cost += cost;
  episode.histogram[bin] += cost;
  if (bin < episode.first_shed_bin) return true;
  static_assert(kBinShareFactor == 0x1p-2);
  const auto limit = static_cast<std::uint64_t>(episode.admitted_share * 0x1p32);
  return random_bits < limit >> std::min<std::size_t>(2 * (bin - episode.first_shed_bin), 63);
}

void OverloadController::run_step(Duration queueing_delay, bool is_catching_up, MonotonicTime now) {
  // Each stamp frees a part of an overflowing queue for a moment.
  const bool is_queue_full = now < queue_full_time_ + kBacklogDelay;
  const bool has_stepped = step_time_ != MonotonicTime{};
  const double seconds = to_seconds(now - std::exchange(step_time_, now));
  double load =
      to_microseconds(total_cost_ - std::exchange(step_total_cost_, total_cost_)) / seconds;
  update_average(processed_load_, load, seconds, kProcessedLoadPeriod);
  const double new_cost =
      settle_deficit(episode_ ? episode_->offered_cost : load * seconds, seconds);
  if (has_stepped) {
    baseline_seconds_ += seconds * get_decay_factor(seconds, SubscriberLoad::kBaselinePeriod) *
                         (1 - baseline_seconds_ / to_seconds(SubscriberLoad::kBaselinePeriod));
  }
  const Duration target_delay = get_target_delay();
  if (episode_) {
    Episode& episode = *episode_;
    const double processed_cost = load * seconds;
    episode.queued_cost =
        std::max(episode.queued_cost + episode.offered_cost - processed_cost, 0.0);
    // A stall must not lower the baseline.
    load = std::max(baseline_load_, processed_load_);
    const double factor = get_decay_factor(seconds, kHistogramPeriod);
    for (float& cost : episode.histogram) cost = cost > 0.01 ? cost * factor : 0;
    episode.histogram_seconds = (episode.histogram_seconds + seconds) * factor;
    episode.recent_seconds = (episode.recent_seconds + seconds) *
                             get_decay_factor(seconds, SubscriberLoad::kRecentPeriod);
    episode.excess_cost =
        std::max(episode.excess_cost + new_cost - kSurgeLoadFactor * peak_load_ * seconds, 0.0);
    if (episode.is_shedding) {
      episode.excess_cost = std::min(episode.excess_cost, get_significant_excess());
    } else if (is_catching_up) {
      episode.excess_cost = 0;
      if (episode.backlog && !episode.backlog->has_filled_queue) episode.backlog.reset();
    }
    if (const std::optional<double> capacity = measure_capacity(episode, is_queue_full, now)) {
      start_shedding(episode, kMinCapacityShare * *capacity, now);
      episode.has_measured_capacity = true;
    } else if (!episode.is_shedding && detect_surge(episode, is_queue_full)) {
      start_surge_shedding(episode, now);
    }
    episode.offered_cost = 0;
    const bool was_shedding = episode.is_shedding;
    if (episode.is_shedding) {
      const double cost_ratio = update_cost_ratio(episode.estimates, processed_cost, seconds, now);
      select_shed_bins(episode, compute_allowed_load(episode, queueing_delay, now) / cost_ratio);
      if (!episode.has_measured_capacity && episode.excess_cost == 0)
        episode.first_shed_bin = kBinCount;
      // The allowed load follows the processed one, so its noise sheds packets at any load. Only an
      // overload also keeps the delay near the target.
      update_average(episode.backlog_share, queueing_delay >= target_delay / 2 ? 1 : 0, seconds,
                     kBaselineLoadPeriod);
      if (episode.first_shed_bin < kBinCount && episode.backlog_share >= 0.5)
        episode.shed_time = now;
      episode.is_shedding = now - episode.shed_time < kSheddingHoldTime;
    } else {
      episode.estimates = {};
    }
    // The episode's sums include the shed packets, which would hide the next surge.
    if (!episode.is_shedding && (was_shedding || queueing_delay < target_delay * 3 / 4))
      episode_.reset();
  } else if (queueing_delay > target_delay) {
    episode_ =
        Episode{.start_load = peak_load_, .start_time = now, .start_total_cost = total_cost_};
    ++episode_count_;
  }
  if (!is_shedding()) {
    update_average(baseline_load_, load, seconds, kBaselineLoadPeriod);
    peak_load_ = std::max(peak_load_ * get_decay_factor(seconds, kPeakLoadPeriod), baseline_load_);
    if (frame_delay_ && (!episode_ || episode_->queued_cost < kSignificantCost)) {
      const double sample = to_seconds(std::min({*frame_delay_, target_delay, kMaxBaselineDelay}));
      update_average(baseline_delay_seconds_, sample, to_seconds(now - progress_time_),
                     sample > baseline_delay_seconds_ ? kRisingDelayPeriod : kFallingDelayPeriod);
    }
  }
  if (std::exchange(frame_delay_, std::nullopt)) progress_time_ = now;
}

// Returns `cost` without the part that only makes up for a recent gap, as after a pause of the
// edge.
double OverloadController::settle_deficit(double cost, double seconds) {
  const double surplus = cost - kGapLoadFactor * peak_load_ * seconds;
  const double settled_cost = std::clamp(surplus, 0.0, deficit_cost_);
  deficit_cost_ = std::min(deficit_cost_ - settled_cost + kDeficitMargin * std::max(-surplus, 0.0),
                           peak_load_ * to_seconds(kMaxDeficitDuration));
  return cost - settled_cost;
}

double OverloadController::get_significant_excess() const {
  return std::max(kSignificantCost, peak_load_ * to_seconds(kBurstDuration));
}

bool OverloadController::detect_surge(Episode& episode, bool is_queue_full) const {
  const bool has_grown = record_delay_growth(episode) || (is_queue_full && frame_delay_);
  // Otherwise most of the backlog comes from a slow cluster, and not from the load.
  const bool explains_backlog = episode.excess_cost >= episode.queued_cost / 2;
  if (!explains_backlog || episode.excess_cost < get_significant_excess()) return false;
  if (has_grown) return episode.queued_cost >= kSignificantCost;
  // Each further outcome of such a load can take seconds.
  return episode.queued_cost >= to_microseconds(kMaxTargetDelay) &&
         std::reduce(episode.histogram.begin(), episode.histogram.end()) >=
             kUnreachableLoad * episode.histogram_seconds;
}

// Returns whether the outcomes of this step show that the delay keeps growing.
bool OverloadController::record_delay_growth(Episode& episode) const {
  if (!frame_delay_) return false;
  if (*frame_delay_ > episode.max_frame_delay) {
    episode.max_frame_delay = *frame_delay_;
    episode.growth_count = std::min(episode.growth_count + 1, kSurgeGrowthCount);
  } else if (*frame_delay_ < episode.max_frame_delay - kMinTargetDelay) {
    episode.growth_count = 0;
  }
  return episode.growth_count == kSurgeGrowthCount &&
         (episode.start_load >= kMinProvenLoad || *frame_delay_ >= kMaxTargetDelay);
}

// Returns the load that the partition processed while its backlog grew for too long.
std::optional<double> OverloadController::measure_capacity(Episode& episode, bool is_queue_full,
                                                           MonotonicTime now) const {
  std::optional<Backlog>& backlog = episode.backlog;
  if (backlog) backlog->has_filled_queue = queue_full_time_ > backlog->time;
  if (!frame_delay_) return std::nullopt;
  // The delay of packets that were queued before `min_load` was set says nothing about it.
  const bool precedes_shedding =
      episode.is_shedding && now - *frame_delay_ < episode.shedding_start_time;
  if ((*frame_delay_ < kBacklogDelay && !is_queue_full) || precedes_shedding) {
    backlog.reset();
    return std::nullopt;
  }
  if (!backlog || *frame_delay_ < backlog->max_delay - kBacklogDelay ||
      now - progress_time_ >= kStallDuration) {
    backlog = {now, *frame_delay_, total_cost_};
  }
  backlog->max_delay = std::max(backlog->max_delay, *frame_delay_);
  const Duration duration = now - backlog->time;
  // Otherwise the delay may be that of the path, or the senders already adapt to it.
  const bool has_grown =
      backlog->has_filled_queue || (*frame_delay_ > backlog->delay + kBacklogDelay / 2 &&
                                    episode.queued_cost >= kSignificantCost);
  const bool loses_packets = episode.is_shedding || backlog->has_filled_queue;
  if (!has_grown || duration < (loses_packets ? kStallDuration : kBacklogDuration)) {
    return std::nullopt;
  }
  return to_microseconds(total_cost_ - backlog->total_cost) / to_seconds(duration);
}

void OverloadController::start_shedding(Episode& episode, double min_load, MonotonicTime now) {
  episode.is_shedding = true;
  episode.min_load = min_load;
  episode.backlog_share = 1;
  episode.shedding_start_time = episode.shed_time = episode.min_load_time = now;
  episode.backlog.reset();
}

// The outcomes of a long batch arrive at once, so the averages of the processed load can exceed the
// capacity.
void OverloadController::start_surge_shedding(Episode& episode, MonotonicTime now) {
  const double mean_load = to_microseconds(total_cost_ - episode.start_total_cost) /
                           to_seconds(now - episode.start_time);
  const double min_load =
      std::max(kMinBaselineFactor * episode.start_load, std::min(processed_load_, mean_load) / 2);
  episode.has_measured_capacity = false;
  start_shedding(episode, min_load, now);
  baseline_load_ = std::min(baseline_load_, min_load);
  peak_load_ = std::min(peak_load_, min_load);
}

double OverloadController::compute_allowed_load(Episode& episode, Duration queueing_delay,
                                                MonotonicTime now) const {
  const double delay_ratio = to_seconds(queueing_delay) / to_seconds(get_target_delay());
  // The minimum keeps a failover during an overload from shedding everything. It rises while the
  // delay stays far above the target, in case the delay has another cause.
  if (delay_ratio < 2) episode.min_load_time = now;
  const double growth = to_seconds(now - episode.min_load_time) / to_seconds(kMinLoadDoublingTime);
  return std::max(processed_load_ * std::max(1 + (1 - delay_ratio) / 3, 0.5),
                  episode.min_load * (1 + growth));
}

// Returns the cost of recent outcomes over their estimate. The allowed load is in the former unit
// and the histogram in the latter, which lacks the costs that a subscriber's earlier packets had
// not.
double OverloadController::update_cost_ratio(EstimateCheck& check, double processed_cost,
                                             double seconds, MonotonicTime now) const {
  auto& steps = check.queued_steps;
  if (check.admitted_cost > 0) steps.emplace_back(now, std::exchange(check.admitted_cost, 0));
  if (frame_delay_) {
    for (; !steps.empty() && steps.front().first <= now - *frame_delay_; steps.pop_front()) {
      check.estimated_cost += steps.front().second;
    }
    if (check.estimated_cost > 0) check.actual_cost += processed_cost;
    const double factor = get_decay_factor(seconds, kBaselineLoadPeriod);
    check.estimated_cost *= factor;
    check.actual_cost *= factor;
  }
  return std::clamp(
      (check.actual_cost + kSignificantCost) / (check.estimated_cost + kSignificantCost), 1.0,
      kMaxCostRatio);
}

void OverloadController::select_shed_bins(Episode& episode, double allowed_load) {
  // For each bin, the cost that is admitted from it and the higher ones if all of its own is.
  std::array<double, kBinCount + 1> tail_costs{};
  for (std::size_t bin = kBinCount; bin-- > 0;) {
    tail_costs[bin] = episode.histogram[bin] + kBinShareFactor * tail_costs[bin + 1];
  }
  double allowed_cost = allowed_load * episode.histogram_seconds;
  std::size_t& bin = episode.first_shed_bin = 0;
  for (; bin < kBinCount && tail_costs[bin] <= allowed_cost; ++bin) {
    allowed_cost -= episode.histogram[bin];
  }
  episode.admitted_share = bin < kBinCount ? allowed_cost / tail_costs[bin] : 1;
}

Duration OverloadController::get_target_delay() const {
  const auto delay = std::chrono::duration_cast<Duration>(1s * baseline_delay_seconds_);
  return std::clamp(kJitterFactor * (delay - kSlowPathDelay), kMinTargetDelay + delay * 3 / 2,
                    kMaxTargetDelay);
}

}  // namespace chainkeeper
