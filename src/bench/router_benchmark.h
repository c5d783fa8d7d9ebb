// Plays both routers of running gateways.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "bench/forwarding_checker.h"
#include "bench/router_traffic.h"
#include "gateway/interfaces.h"
#include "traffic/latency_histogram.h"

namespace chainkeeper::bench {

struct RouterOptions {
  std::size_t thread_count = 1;
  // In packets per second, one for each open-loop trial. Without any, one trial has a closed loop.
  std::vector<double> rates;
  std::uint64_t window_packet_count = 0;  // Of a closed loop, and of the opening of the flows.
  Duration duration{};                    // Of the timed part of each trial.
  // Is called at the start and at the end of each timed part.
  std::function<void(std::size_t trial_index)> take_sample = [](std::size_t) {};

  std::size_t count_trials() const { return std::max<std::size_t>(rates.size(), 1); }
};

// Of the packets that arrived in the timed part of one trial.
struct RouterTrial {
  TrafficCounter traffic;
  LatencyHistogram latencies;
};

struct RouterReport {
  std::vector<RouterTrial> trials;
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
