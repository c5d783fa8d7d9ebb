#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "edge/load_average.h"

namespace chainkeeper {

// A *cost* is an estimate of the cluster's CPU time: this, plus Outcome::reported_cost.
constexpr Duration get_base_cost(std::size_t byte_count) { return 1us + Duration{byte_count}; }

// Bounds the cost that one edge has in flight to one partition, to what that partition delivers in
// the *horizon*: twice its unloaded delay plus a target. A stamped packet can be neither dropped
// nor overtaken, so any further backlog must wait at the edge.
//
// A stall at the usual load is best drained in the order of arrival. So the window is *enforced*
// only once it is full while the load surges, or has been full for kBurstDuration; in an overload,
// for kOverloadDuration. That decides where packets wait, and never whether they are dropped.
class CreditWindow {
 public:
  // The totals when a frame was closed.
  struct Mark {
    Duration base_cost{};
    Duration charged_cost{};
    Duration delivered_cost{};
  };

  explicit CreditWindow(Duration target_delay) : target_delay_(target_delay) {}

  void set_target_delay(Duration delay) { target_delay_ = delay; }

  // While this is true, a packet needs no credit.
  bool admits_without_credit() const { return sent_.charged_cost < free_limit_; }
  bool has_credit() const { return !is_full() && sent_.charged_cost < paced_limit_; }
  // For packets within their account's reserved share (see FairQueue). A busy cluster's delay can
  // exceed the horizon without a queue, and the window alone then admits less than the earlier
  // load.
  bool has_reserved_credit() const {
    return !is_overdue_ && drain_.round_count == 0 && sent_.charged_cost < reserved_limit_ &&
           sent_.charged_cost - retired_.charged_cost < kReservedSizeFactor * size_;
  }
  bool is_enforced() const { return now_ < enforcement_end_; }
  // Call it when a packet must wait for credit.
  void start_enforcement();

  // Charges the packet with get_mean_reported_cost.
  void record_sent_packet(std::size_t byte_count) {
    sent_.base_cost += get_base_cost(byte_count);
    sent_.charged_cost += get_base_cost(byte_count) + mean_reported_cost_;
  }
  // Replaces that estimate for the last packet.
  void set_expected_cost(Duration cost) { sent_.charged_cost += cost - mean_reported_cost_; }
  Duration get_mean_reported_cost() const { return mean_reported_cost_; }

  Mark get_mark() const { return sent_; }
  Duration get_in_flight_base_cost() const { return sent_.base_cost - retired_.base_cost; }
  // Call it for each outcome.
  void add_reported_cost(Duration cost) {
    sent_.delivered_cost += cost;
    ++outcome_count_;
  }
  // The frame with `mark`, which left at `send_time`, has all its outcomes. `stamp_time` is that of
  // the last one. Its delay lasts until the next poll, so it includes the edge's own work.
  void retire_frame(const Mark& mark, MonotonicTime send_time, Time stamp_time);

  // `oldest_send_time` is that of the first frame that is not retired, or `now`.
  void poll(MonotonicTime oldest_send_time, bool has_waiting_packets, bool is_overloaded,
            MonotonicTime now);
  // Without a frame in flight or a waiting packet, no other poll is needed.
  bool is_poll_due(MonotonicTime now) const {
    return retired_send_time_ || now - now_ >= kMaxIdlePollInterval;
  }
  // Returns when a waiting packet may have credit without a further outcome.
  MonotonicTime get_pacing_deadline() const {
    return is_full() ? MonotonicTime::max() : now_ + get_horizon() / kPacingStepCount;
  }

 private:
  // The window's size without any delivery.
  static constexpr Duration kMinSize = 250us;
  static constexpr Duration kMaxIdlePollInterval = 10ms;
  static constexpr Duration kBurstDuration = 1s;
  static constexpr Duration kMinEnforcementDuration = 20ms;
  static constexpr Duration kOverloadDuration = 250ms;
  // The load surges if its mean over kRecentPeriod exceeds that over kUsualPeriod by
  // kSurgeFactor.
  static constexpr Duration kRecentPeriod = 100ms;
  static constexpr Duration kUsualPeriod = 500ms;
  static constexpr double kSurgeFactor = 1.125;
  // A frame that is this many horizons old shows that the costs in flight are underestimated.
  static constexpr int kOverdueFactor = 4;
  // Reserved credit ends at these multiples of the earlier load and of the window's size.
  static constexpr double kReservedLoadFactor = 1.25;
  static constexpr int kReservedSizeFactor = 4;
  // A window that leaves at once forms one batch, and the chain's steps then idle in turn.
  static constexpr int kPacingStepCount = 8;
  static constexpr double kPacingGain = 2;
  static constexpr int kMaxDrainRoundCount = 4;
  static constexpr int kMinHorizonsPerDrain = 32;
  static constexpr Duration kMinDrainInterval = 2s;

  // A standing queue hides the unloaded delay. So all edges empty it at the same whole seconds of
  // the partition's clock, much as BBR does.
  struct Drain {
    std::int64_t second = 0;  // Of the last outcome outside a drain.
    int round_count = 0;      // 0 unless one is in progress.
    MonotonicTime round_start;
    Duration min_delay{};
    double max_rate = 0;
  };

  Duration get_horizon() const { return 2 * unloaded_delay_ + target_delay_; }
  Duration get_size() const { return is_overdue_ || drain_.round_count > 0 ? kMinSize : size_; }
  bool is_full() const { return sent_.charged_cost - retired_.charged_cost >= get_size(); }
  void measure_delivery(MonotonicTime now);
  void continue_drain(MonotonicTime send_time, double rate, MonotonicTime now);
  void update_reserved_limit(Duration elapsed);
  void update_loads();

  Mark sent_;
  Duration free_limit_ = kMinSize;  // This and the other limits are of `sent_.charged_cost`.
  Duration mean_reported_cost_{};
  std::int64_t outcome_count_ = 0;  // Since `load_time_`.
  Mark retired_;
  std::optional<MonotonicTime> retired_send_time_;  // Until the next poll.
  Time retired_stamp_time_;
  Duration target_delay_;
  Duration size_ = kMinSize;
  Duration paced_limit_ = Duration::max();
  Duration reserved_limit_{};
  Duration surge_limit_{};
  bool is_overdue_ = false;
  MonotonicTime now_;
  MonotonicTime credit_time_;  // When credit was last left over, or the backlog shrank.
  MonotonicTime enforcement_end_;
  MonotonicTime backlog_time_;
  Duration backlog_{};  // The base cost in flight at that time.

  double delivery_rate_ = 0;  // Cost per time, smoothed over a few frames.
  // Its highest value in this period and the previous one. A period
  // lasts kRecentPeriod and a round trip, so no stall ends both.
  std::array<double, 2> delivery_rates_{};
  MonotonicTime rate_period_start_;
  Duration unloaded_delay_{};
  Drain drain_;

  LoadAverage recent_load_{kRecentPeriod};
  LoadAverage usual_load_{kUsualPeriod};
  // The load before the enforcement. It adds to the delivery rate, so that the edges of one
  // partition share it by their earlier loads.
  double earlier_load_ = 0;
  MonotonicTime load_time_;
  Mark averaged_sent_;  // The totals at `load_time_`.
  Duration averaged_retired_cost_{};
};

}  // namespace chainkeeper
