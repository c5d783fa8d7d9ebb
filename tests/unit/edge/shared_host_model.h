// Several edges with a ClusterCredit each, and one partition on hosts that are often descheduled.
// The edges space their frames, the leader gathers them in batches, and each of its three round
// trips has a random delay.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <random>
#include <vector>

#include "edge/cluster_credit.h"
#include "edge/edge_options.h"

namespace chainkeeper::shared_host_model {

struct Settings {
  std::size_t edge_count = 14;
  Duration round_trip = 3ms;
  Duration frame_spacing = 20ms;
  Duration batch_interval = 10ms;
  Duration packet_duration = 16us;  // In the instance, while it runs.
  Duration batch_duration{};        // Likewise.
  double steal_share = 0.2;
  Duration mean_steal_duration = 8ms;
  std::uint64_t seed = 1;
};

class Model {
 public:
  // Without `has_credit_limit` the edges send every packet at once, which is the oracle.
  explicit Model(const Settings& settings, bool has_credit_limit = true)
      : settings_(settings),
        has_credit_limit_(has_credit_limit),
        random_(settings.seed),
        edges_(settings.edge_count) {
    for (Host& host : hosts_) host.random.seed(random_());
    for (Edge& edge : edges_) {
      edge.credit.set_frame_spacing(settings.frame_spacing);
      edge.flush_time = now_ + settings.frame_spacing * (random_() % 64) / 64;
    }
  }

  // Returns it in packets per second.
  double get_capacity() const {
    return (1 - settings_.steal_share) / to_seconds(settings_.packet_duration);
  }

  // `load` is a part of the capacity. Returns the sorted delays of the packets that have left.
  std::vector<Duration> run_for(Duration duration, double load) {
    std::vector<Duration> delays;
    std::poisson_distribution<int> arrival_counts(load * get_capacity() * to_seconds(kTick) /
                                                  static_cast<double>(edges_.size()));
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kTick) {
      for (Host& host : hosts_) update_host(host);
      run_partition();
      for (Edge& edge : edges_) run_edge(edge, arrival_counts(random_), delays);
    }
    std::ranges::sort(delays);
    return delays;
  }

  void stall_leader(Duration duration) { stall_end_ = now_ + duration; }

 private:
  static constexpr Duration kTick = 250us;
  static constexpr std::size_t kPacketBytes = 750;

  struct Frame {
    std::vector<MonotonicTime> arrival_times;
    ClusterCredit::Mark mark;
    MonotonicTime send_time;
    FrameDelays delays;
    MonotonicTime outcome_time = MonotonicTime::max();
  };

  struct Edge {
    ClusterCredit credit{kDefaultTargetDelay};
    std::deque<MonotonicTime> queue;
    std::vector<MonotonicTime> open_frame;
    std::deque<Frame> frames;
    MonotonicTime flush_time;
  };

  struct Host {
    std::mt19937_64 random;
    bool is_running = false;
    MonotonicTime change_time;
  };

  struct Batch {
    std::vector<Frame*> frames;
    MonotonicTime start_time = MonotonicTime::max();
    MonotonicTime stamp_time;
    MonotonicTime arrival_time;  // At its current step.
    Duration remaining_work{};
  };

  // The hosts of the steps of a batch. The first is the leader's.
  static constexpr std::size_t kInstanceStep = 2;
  static constexpr std::array<std::size_t, 6> kHostIndices{1, 0, 2, 0, 1, 0};

  void update_host(Host& host) const {
    if (settings_.steal_share == 0) host.is_running = true;
    if (settings_.steal_share == 0 || now_ < host.change_time) return;
    host.is_running = !host.is_running;
    const double factor = host.is_running ? 1 / settings_.steal_share - 1 : 1;
    host.change_time = now_ + scale_duration(settings_.mean_steal_duration,
                                             factor * std::exponential_distribution()(host.random));
  }

  bool is_running(std::size_t index) const {
    return hosts_[index].is_running && (index != 0 || now_ >= stall_end_);
  }

  void run_partition() {
    const Duration hop_delay = settings_.round_trip / 2;
    for (; is_running(0) && !uplink_.empty() && uplink_.front()->send_time + hop_delay <= now_;
         uplink_.pop_front()) {
      Frame& frame = *open_batch_.frames.emplace_back(uplink_.front());
      frame.delays.uplink = now_ - frame.send_time - hop_delay;
      open_batch_.remaining_work += std::ssize(frame.arrival_times) * settings_.packet_duration;
      open_batch_.start_time = std::min(open_batch_.start_time, now_);
    }
    if (is_running(0) && !open_batch_.frames.empty() &&
        now_ >= batch_time_ + settings_.batch_interval) {
      open_batch_.remaining_work += settings_.batch_duration;
      open_batch_.stamp_time = batch_time_ = now_;
      open_batch_.arrival_time = now_ + hop_delay;
      steps_[0].push_back(std::exchange(open_batch_, {}));
    }
    for (std::size_t step = 0; step < steps_.size(); ++step) {
      Duration cpu_time = kTick;
      for (auto& batches = steps_[step]; is_running(kHostIndices[step]) && !batches.empty() &&
                                         batches.front().arrival_time <= now_;
           batches.pop_front()) {
        Batch& batch = batches.front();
        if (step == kInstanceStep) {
          const Duration work = std::min(cpu_time, batch.remaining_work);
          cpu_time -= work;
          batch.remaining_work -= work;
          if (batch.remaining_work > 0s) break;
        }
        batch.arrival_time = now_ + hop_delay;
        if (step + 1 < steps_.size()) {
          steps_[step + 1].push_back(std::move(batch));
          continue;
        }
        for (Frame* frame : batch.frames) {
          frame->outcome_time = batch.arrival_time;
          frame->delays.batch.add_delay(BatchStep::kGather, batch.stamp_time - batch.start_time);
          frame->delays.batch.add_delay(BatchStep::kDispatch, now_ - batch.stamp_time);
        }
      }
    }
  }

  void run_edge(Edge& edge, int arrival_count, std::vector<Duration>& delays) {
    for (; !edge.frames.empty() && edge.frames.front().outcome_time <= now_;
         edge.frames.pop_front()) {
      const Frame& frame = edge.frames.front();
      for (const MonotonicTime time : frame.arrival_times) delays.push_back(now_ - time);
      edge.credit.retire_frame(frame.mark, frame.send_time, frame.delays);
    }
    if (!edge.queue.empty() || edge.credit.is_poll_due())
      edge.credit.poll(/*has_waiting_packets=*/!edge.queue.empty(), now_);
    edge.queue.insert(edge.queue.end(), arrival_count, now_);
    for (; !edge.queue.empty() && (!has_credit_limit_ || edge.credit.has_credit());
         edge.queue.pop_front()) {
      edge.open_frame.push_back(edge.queue.front());
      edge.credit.record_sent_packet(kPacketBytes);
    }
    if (edge.open_frame.empty() || now_ < edge.flush_time) return;
    edge.flush_time = now_ + settings_.frame_spacing;
    uplink_.push_back(&edge.frames.emplace_back(
        Frame{std::exchange(edge.open_frame, {}), edge.credit.get_mark(), now_}));
  }

  Settings settings_;
  bool has_credit_limit_;
  std::mt19937_64 random_;
  MonotonicTime now_{1000s};
  std::vector<Edge> edges_;
  std::array<Host, 3> hosts_;  // The leader's, a follower's and the instance's.
  std::deque<Frame*> uplink_;
  std::array<std::deque<Batch>, kHostIndices.size()> steps_;
  Batch open_batch_;
  MonotonicTime batch_time_;
  MonotonicTime stall_end_;
};

}  // namespace chainkeeper::shared_host_model
