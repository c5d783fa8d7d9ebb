// Plays both routers of running gateways.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "bench/forwarding_checker.h"
#include "bench/router_traffic.h"
#include "gateway/interfaces.h"
#include "traffic/latency_histogram.h"

namespace chainkeeper::bench {

struct RouterOptions {
  std::size_t thread_count = 1;
  std::optional<double> packets_per_second;  // Open loop. Without it, a closed loop.
  std::uint64_t window_packet_count = 0;     // Of a closed loop, and of the opening of the flows.
  Duration duration{};
  // Is called at the start and at the end of the timed part.
  std::function<void()> take_sample = [] {};
};

struct RouterReport {
  // Of the packets that arrived in the timed part.
  TrafficCounter timed_traffic;
  LatencyHistogram latencies;
  // Of the whole run.
  StreamCounters sent;
  ForwardingCounts checks;
  std::uint64_t router_drop_count = 0;  // In the routers' own queues.
};

// Opens the flows, warms up, runs the timed part, and waits for the last packets. Throws InputError
// or std::runtime_error.
RouterReport run_routers(InterfaceSet& interfaces, const AddressPlan& plan, RouterTraffic& traffic,
                         const RouterOptions& options);

}  // namespace chainkeeper::bench
