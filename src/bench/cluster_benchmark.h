#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include <nlohmann/json.hpp>

#include "bench/cluster_scenario.h"
#include "bench/report.h"
#include "bench/traffic_model.h"
#include "control/etcd_client.h"

namespace chainkeeper::bench {

struct ClusterBenchmarkOptions {
  EtcdEndpoints etcd;
  SocketAddress address;  // Generators and store nodes reach the coordinator there.
  std::uint32_t node_count = 0;
  std::uint32_t generator_count = 0;
  std::vector<double> rates;  // One trial each.
  Duration duration{};
  std::vector<Scenario> scenarios;  // One in each of the last of those trials.
  std::optional<std::uint64_t> scenario_packet_count;
  double search_start_rate = 0;  // If not 0, a search for the highest rate follows those trials.
  Duration search_duration{};    // Of each trial of the search.
  Duration search_latency_limit{};
  Duration latency_limit{};  // Of the trials at `rates`.
  Duration flush_interval{};
  Duration start_timeout{};                             // For the nodes and for the generators.
  std::function<void(const Json& trial)> handle_trial;  // Called as soon as a trial has ended.

  bool expects_power_cut() const { return std::ranges::count(scenarios, Scenario::kPowerCut) > 0; }
};

struct ClusterReport {
  Report report;
  Duration start_duration{};  // From the last node's first report until the cluster was ready.
  // After a power cut, instead of a re-execution: the port blocks that LeaseChecker has checked.
  std::uint64_t checked_block_count = 0;
  std::vector<std::string> scenario_errors;
};

// Raises the rate in large steps until a trial fails, and then from the last that held in small
// steps until two in a row fail. The last trial that holds has the highest rate.
void climb_rate(double start_rate, const std::function<bool(double)>& holds);

// Creates a cluster from running nodes that belong to none, loads it from remote generators, and
// verifies everything that was sent. Prints its progress to standard error. Throws
// std::runtime_error if the run cannot finish.
ClusterReport run_cluster_benchmark(const LoadedChain& chain, const TrafficModel& model,
                                    const ClusterBenchmarkOptions& options);

}  // namespace chainkeeper::bench
