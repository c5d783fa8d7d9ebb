#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "edge/cost.h"
#include "protocol/batch_delays.h"

namespace chainkeeper {

// What a leader reports with the last outcome of a frame.
struct FrameDelays {
  Duration uplink{};  // The wait before the leader took it.
  BatchDelays batch;
};

// The credit of one edge at one partition: a rate of cost, and a bound on the cost in flight. A
// stamped packet can be neither dropped nor overtaken, so any further backlog waits at the edge.
//
// Only the leader's reports lower the rate: a frame's wait on the uplink, and its batch's time from
// the stamp to the commit. The rate exceeds the delivered one while their sum is below the *limit*,
// which is twice its usual value plus a target. The rest of a round trip (the path, the disks, the
// edge's own loop) only widens the bound. See journal/overload-credits.md.
class ClusterCredit {
 public:
  struct Delays {
    Duration get_total() const { return uplink + cluster; }

    Duration uplink{};
    Duration cluster{};  // From the stamp to the commit.
  };

  // The totals when a frame was closed.
  struct Mark {
    std::uint64_t record_count = 0;
    Duration base_cost{};
    Duration charged_cost{};
    Duration delivered_cost{};
    Delays delays;  // The latest report.
  };

  explicit ClusterCredit(Duration target_delay) : target_delay_(target_delay) {}

  void set_target_delay(Duration delay) { target_delay_ = delay; }
  // Records wait for up to `spacing` in their frame. A shorter delay is no sign of a queue.
  void set_frame_spacing(Duration spacing) { frame_spacing_ = spacing; }

  bool has_credit() const { return sent_.charged_cost < std::min(window_end_, paced_end_); }

  // Charges the record with get_mean_reported_cost.
  void record_sent_packet(std::size_t byte_count) {
    ++sent_.record_count;
    sent_.base_cost += get_base_cost(byte_count);
    sent_.charged_cost += get_base_cost(byte_count) + mean_reported_cost_;
  }
  // Replaces that estimate for the last record.
  void set_expected_cost(Duration cost) { sent_.charged_cost += cost - mean_reported_cost_; }
  Duration get_mean_reported_cost() const { return mean_reported_cost_; }
  // Returns the cost per time that the partition carried while no packet waited.
  double get_earlier_load() const { return earlier_load_; }

  const Mark& get_mark() const { return sent_; }
  Duration get_in_flight_base_cost() const { return sent_.base_cost - retired_.base_cost; }
  // Call it for each outcome.
  void add_reported_cost(Duration cost) { sent_.delivered_cost += cost; }
  // The frame with `mark`, which left at `send_time`, has all its outcomes. `delays` are those of
  // the last one. Its round trip lasts until the next poll, so it includes the edge's own work.
  void retire_frame(const Mark& mark, MonotonicTime send_time, const FrameDelays& delays);

  // Call it while the uplink has no credit. The rate then exceeds the delivered
  // one only slightly.
  void record_full_uplink() { full_uplink_time_ = saturation_time_ = now_; }
  void record_lost_segments() { loss_time_ = full_uplink_time_ = saturation_time_ = now_; }
  bool is_uplink_full() const;
  // This many partitions of the thread, at least 1, have waiting packets and a full uplink.
  void set_uplink_sharer_count(std::size_t count) { uplink_sharer_count_ = count; }

  void poll(bool has_waiting_packets, MonotonicTime now);
  // Without a waiting packet, no other poll is needed.
  bool is_poll_due() const { return retired_send_time_ || paced_end_ != Duration::max(); }
  // Returns when a waiting packet may have credit without a further outcome.
  MonotonicTime get_pacing_deadline() const {
    return sent_.charged_cost < window_end_ ? pacing_time_ + get_pacing_step()
                                            : MonotonicTime::max();
  }

 private:
  // Every edge may have this cost in flight.
  static constexpr Duration kMinCost = 250us;

  // The highest value of this period and the previous one.
  template <typename Value>
  struct RecentMaximum {
    Value get_value() const { return std::max(values[0], values[1]); }
    void add_value(Value value) { values[0] = std::max(values[0], value); }
    void start_period() { values = {Value{}, values[0]}; }

    std::array<Value, 2> values{};
  };

  // A time in which the delays have stayed above the limit.
  struct Excess {
    MonotonicTime start;
    double initial_rate = 0;
    int round_count = 0;  // Round trips at half of the rate.
    MonotonicTime round_start;
    Duration min_delay = Duration::max();
  };

  Duration get_limit() const {
    return 2 * std::max(usual_delay_, min_delay_) + foreign_delay_ + target_delay_ + frame_spacing_;
  }
  bool is_testing_excess() const;
  Duration get_horizon() const {
    return 2 * path_delay_.get_value() + target_delay_ + frame_spacing_;
  }
  // `excess` is a delay less its limit.
  bool has_queue(Duration excess) const { return excess > -target_delay_ / 2; }
  Duration get_excess() const;
  Duration get_min_cost() const;
  Duration get_pacing_step() const;
  double compute_rate(bool has_waiting_packets) const;
  double compute_gain(Duration excess) const;
  void measure_frame(MonotonicTime send_time, bool has_waiting_packets);
  void update_standing_delays(MonotonicTime send_time, Duration gap);
  void update_means(Duration elapsed, bool has_waiting_packets);
  void detect_foreign_delay(MonotonicTime send_time, bool has_waiting_packets);

  Mark sent_;
  Duration window_end_ = kMinCost;  // Both are values of `sent_.charged_cost`.
  Duration paced_end_ = Duration::max();
  Duration pause_credit_end_{};  // Its value after the last pause of the thread.
  MonotonicTime pacing_time_;    // When `paced_end_` was last raised.
  Duration mean_reported_cost_{};
  Mark retired_;
  std::optional<MonotonicTime> retired_send_time_;  // Until the next poll.
  Duration target_delay_;
  Duration frame_spacing_{};
  std::size_t uplink_sharer_count_ = 1;
  MonotonicTime now_;
  MonotonicTime saturation_time_ = MonotonicTime::min();
  MonotonicTime full_uplink_time_ = MonotonicTime::min();
  MonotonicTime loss_time_ = MonotonicTime::min();
  double rate_ = 0;  // Cost per time, like the other rates and loads.

  double frame_rate_ = 0;  // The delivered rate during a round trip, smoothed over a few frames.
  double mean_rate_ = 0;   // The delivered rate of the last interval, which spans the bursts.
  MonotonicTime interval_start_;
  MonotonicTime interval_send_time_;    // Of the last frame before it.
  Duration interval_delivered_cost_{};  // The total at that time.
  // A period includes a round trip, so no stall ends both.
  RecentMaximum<double> max_frame_rate_;
  RecentMaximum<double> max_mean_rate_;
  RecentMaximum<Duration> path_delay_;  // The round trip without the reported queues.
  MonotonicTime period_start_;

  Duration gather_delay_{};  // The latest report.
  Delays standing_;          // The latest report that is not that of a stall.
  Duration usual_delay_{};   // The mean of their total while no packet waited.
  Duration min_delay_{};     // Its lowest value, for an edge that starts with a backlog.
  Duration
      foreign_delay_{};  // What a lower rate did not remove, as from a slow link to an instance.
  std::optional<Excess> excess_;
  Duration gap_{};  // The longest time without an outcome, while the latest frame was in flight.
  MonotonicTime gap_end_;

  MonotonicTime measurement_time_;
  Mark measured_;                 // The retired totals and the delivered cost at that time.
  double reported_cost_sum_ = 0;  // Both decay.
  double outcome_count_sum_ = 0;
  double earlier_load_ = 0;
};

}  // namespace chainkeeper
