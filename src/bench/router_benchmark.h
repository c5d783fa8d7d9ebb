// Plays both routers of running gateways.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "bench/forwarding_checker.h"
#include "bench/router_traffic.h"
#include "gateway/interfaces.h"
#include "net/socket_transport.h"
#include "traffic/latency_histogram.h"

namespace chainkeeper::bench {

inline constexpr Duration kRouterWarmUpDuration = std::chrono::seconds{1};

struct RouterOptions {
  std::size_t thread_count = 1;
  // In packets per second, one for each open-loop trial. Without any, one trial has a closed loop.
  std::vector<double> rates;
  std::uint64_t window_packet_count = 0;  // Of a closed loop, and of the opening of the flows.
  Duration duration{};                    // Of the timed part of each trial.
  Duration poll_interval{};               // How long a thread without work sleeps.
  bool reports_seconds = false;
  // Is called once the flows are open. Returns the time at which the first warm-up begins.
  std::function<MonotonicTime()> choose_start_time = get_monotonic_time;
  // Is called at the start and at the end of each timed part.
  std::function<void(std::size_t trial_index)> take_sample = [](std::size_t) {};

  std::size_t count_trials() const { return std::max<std::size_t>(rates.size(), 1); }
};

// Of the packets that were due in one interval, whenever they arrived.
template <unsigned PrecisionBits>
struct RouterInterval {
  void add_sent_packet(bool is_drop_expected, Duration lag) {
    ++sent_count;
    lost_count += is_drop_expected ? 0 : 1;
    max_send_lag = std::max(max_send_lag, lag);
  }
  void add_arrival(bool is_drop_expected, Duration latency) {
    lost_count -= is_drop_expected ? 0 : 1;
    latencies.add_sample(latency);
  }
  void merge(const RouterInterval& other) {
    sent_count += other.sent_count;
    lost_count += other.lost_count;
    max_send_lag = std::max(max_send_lag, other.max_send_lag);
    latencies.merge(other.latencies);
  }

  std::uint64_t sent_count = 0;
  // Missing packets that are neither probes nor throttled. Only the sum of all threads is valid.
  std::int64_t lost_count = 0;
  Duration max_send_lag{};  // The routers' own part of the latency.
  DurationHistogram<PrecisionBits> latencies;
};

// Of the timed part of one trial.
struct RouterTrial : RouterInterval<7> {
  TrafficCounter traffic;  // The packets that arrived in it.
};

using RouterSecond = RouterInterval<4>;

struct RouterReport {
  std::vector<RouterTrial> trials;
  std::vector<RouterSecond> seconds;  // With reports_seconds: from the first warm-up on.
  MonotonicTime start_time;
  // Of the whole run.
  StreamCounters sent;
  ForwardingCounts checks;
  std::uint64_t router_drop_count = 0;  // In the routers' own queues.
};

// Opens the flows, warms up and times each trial, and waits for the last packets. Throws InputError
// or std::runtime_error.
RouterReport run_routers(InterfaceSet& interfaces, const AddressPlan& plan, RouterTraffic& traffic,
                         const RouterOptions& options);

}  // namespace chainkeeper::bench
