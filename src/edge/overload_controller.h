#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Decides from the delays at one edge whether a partition is overloaded, and which packets are then
// shed. A cost is an estimate of CPU time in microseconds, and a load is a cost per second.
//
// A failover also delays packets, but its backlog shrinks once outcomes arrive again. A slow node
// loses its work within seconds. So shedding starts only if a rise of the offered load explains the
// backlog, and either the delay grows while outcomes arrive or no partition could carry that load;
// or if the backlog has grown for seconds. A full queue counts as growth, whatever its delay.
// While the leader reports the backlog of a fault, only a full queue starts it.
class OverloadController {
 public:
  // While it is, the caller passes every offered packet to admit_packet.
  bool is_congested() const { return episode_.has_value(); }
  bool is_shedding() const { return episode_ && episode_->is_shedding; }

  // Whether a lasting backlog has started the shedding, and not a surge.
  bool has_measured_capacity() const { return episode_ && episode_->has_measured_capacity; }

  // Identifies the current interval of congestion.
  std::uint16_t get_episode() const { return episode_count_; }
  // Returns the episode's duration, decayed like SubscriberLoad::recent_cost.
  float get_recent_seconds() const { return episode_->recent_seconds; }

  // Returns for how long the edge has run, decayed like SubscriberLoad::baseline_cost.
  float get_baseline_seconds() const { return baseline_seconds_; }

  // Returns false if the packet must be shed. Those with the highest `subscriber_load` go first.
  bool admit_packet(float cost, float subscriber_load, std::uint32_t random_bits);

  // For each packet that is finally admitted during congestion, with the `cost` of admit_packet.
  void record_admission(float cost) { episode_->estimates.admitted_cost += cost; }

  void record_outcome(Duration cost) { total_cost_ += cost; }
  // `delay` lasted from the flush of a frame to its last outcome.
  void record_frame_delay(Duration delay) { frame_delay_ = delay; }

  // `queueing_delay` is the age of the oldest record without an outcome. `is_catching_up` is as in
  // EgressHeader.
  void poll(Duration queueing_delay, bool is_queue_full, bool is_catching_up, MonotonicTime now) {
    if (is_queue_full) queue_full_time_ = now;
    if (now - step_time_ >= kStepInterval) run_step(queueing_delay, is_catching_up, now);
  }

 private:
  static constexpr Duration kStepInterval = 3ms;
  static constexpr Duration kMaxBaselineDelay = 40ms;
  static constexpr std::size_t kBinCount = 96;  // Four for each factor of 2 in subscriber load.

  // The start of an interval in which the delay has been long, and has not shrunk.
  struct Backlog {
    MonotonicTime time;
    Duration delay{};
    Duration total_cost{};
    Duration max_delay{};
    bool has_filled_queue = false;
  };

  // Compares the costs that were estimated at admission with those of the same packets' outcomes.
  struct EstimateCheck {
    double admitted_cost = 0;  // Since the last step.
    // The time and `admitted_cost` of each step with shedding whose packets are still queued.
    std::deque<std::pair<MonotonicTime, double>> queued_steps;
    // Both are decayed.
    double estimated_cost = 0;
    double actual_cost = 0;
  };

  struct Episode {
    double start_load = 0;  // The peak load before it.
    MonotonicTime start_time;
    Duration start_total_cost{};
    float recent_seconds = 0.003F;
    double offered_cost = 0;                   // Since the last step.
    std::array<float, kBinCount> histogram{};  // The offered costs, decayed.
    double histogram_seconds = 0;              // Decayed alike.

    double excess_cost = 0;  // A cumulative sum of the offered cost beyond the baseline.
    double queued_cost = 0;  // The same beyond the processed cost.
    Duration max_frame_delay{};
    int growth_count = 0;  // The steps that raised `max_frame_delay` since the delay last fell.
    std::optional<Backlog> backlog;

    bool is_shedding = false;
    bool has_measured_capacity = false;  // Otherwise shedding lasts only as long as the surge.
    MonotonicTime shedding_start_time;   // When `min_load` was set.
    MonotonicTime shed_time;
    double backlog_share = 1;  // Of the recent time, with a delay of at least half the target.
    double min_load = 0;       // This much is admitted whatever the delay.
    MonotonicTime min_load_time;
    EstimateCheck estimates;
    std::size_t first_shed_bin = kBinCount;
    double admitted_share = 1;  // Of that bin.
  };

  void run_step(Duration queueing_delay, bool is_catching_up, MonotonicTime now);
  double settle_deficit(double cost, double seconds);
  bool detect_surge(Episode& episode, bool is_queue_full) const;
  bool record_delay_growth(Episode& episode) const;
  double get_significant_excess() const;
  std::optional<double> measure_capacity(Episode& episode, bool is_queue_full,
                                         MonotonicTime now) const;
  static void start_shedding(Episode& episode, double min_load, MonotonicTime now);
  void start_surge_shedding(Episode& episode, MonotonicTime now);
  double compute_allowed_load(Episode& episode, Duration queueing_delay, MonotonicTime now) const;
  double update_cost_ratio(EstimateCheck& check, double processed_cost, double seconds,
                           MonotonicTime now) const;
  static void select_shed_bins(Episode& episode, double allowed_load);
  Duration get_target_delay() const;

  MonotonicTime step_time_;
  MonotonicTime progress_time_;
  MonotonicTime queue_full_time_ = MonotonicTime::min();
  Duration total_cost_{};                // Of all outcomes.
  Duration step_total_cost_{};           // The same at the last step.
  std::optional<Duration> frame_delay_;  // The latest since the last step.
  double processed_load_ = 0;
  // Both describe the time before any shedding.
  double baseline_load_ = 0;
  double baseline_delay_seconds_ = to_seconds(kMaxBaselineDelay);
  float baseline_seconds_ = 0.003F;
  double peak_load_ = 0;     // The recent maximum of `baseline_load_`.
  double deficit_cost_ = 0;  // What the offered cost has recently lacked of the baseline.
  std::uint16_t episode_count_ = 0;
  std::optional<Episode> episode_;
};

}  // namespace chainkeeper
