#include "simulation/random_run.h"

#include <spdlog/spdlog.h>

#include "simulation/fault_injector.h"

namespace chainkeeper::simulation {
namespace {

std::vector<std::string> draw_function_types(Random& random) {
  return random.draw_element<std::vector<std::string>>(
      {{"digest"},
       {"digest"},
       {"digest", "digest"},
       {"nat", "digest"},
       {"nat", "scan_detector", "rate_limiter", "ids"}});
}

Settings draw_settings(std::uint64_t seed, Random& random) {
  Settings settings{.seed = seed, .function_types = draw_function_types(random)};
  settings.partition_count = random.draw_between(1, 3);
  settings.replica_count = random.draw_element({1, 3, 3, 3, 3, 3, 3, 5});
  settings.store_count = settings.replica_count + random.draw_between(0, 2);
  settings.spare_count = random.draw_between(0, 2);
  settings.shard_count = random.draw_between(1, 2);
  settings.edge_count = random.draw_element({1, 1, 2, 3});
  settings.controller_count = random.draw_between(1, 2);
  settings.clock_mode = random.draw_element({ClockMode::kLive, ClockMode::kCapture});
  settings.network.latency = random.draw_element<Duration>({20us, 200us, 1ms});
  settings.network.jitter = settings.network.latency * random.draw_element({1, 1, 6});
  settings.max_datagram_byte_count = random.draw_element({200, 1472, 65'000});
  settings.mean_burst_interval = random.draw_element({3ms, 10ms, 30ms}) * settings.edge_count;
  if (random.draw_chance(0.1)) {
    settings.timeouts.edge_timeout = 150ms;
    settings.allows_lost_outcomes = true;
  }
  return settings;
}

}  // namespace

RunResult run_seed(std::uint64_t seed) {
  Random random(~seed);
  const Settings settings = draw_settings(seed, random);
  const bool has_disaster = random.draw_chance(0.05);
  spdlog::info("seed {}: {}", seed, to_string(settings));
  RunResult result;
  Cluster cluster(settings);
  FaultInjector injector(cluster, random.draw());
  try {
    cluster.start();
    injector.inject_faults(random.draw_between(300ms, 1500ms));
    if (has_disaster) {
      // A recovery loses committed state, so its history matches no failure-free run.
      injector.destroy_majority();
      cluster.require_progress();
    } else {
      result.verified_record_count = cluster.finish().record_count;
    }
  } catch (const std::exception& error) {
    result.violation = error.what();
  }
  result.trace_digest = cluster.get_network().get_trace_digest();
  result.fault_count = injector.get_fault_count();
  result.simulated_duration = cluster.get_scheduler().get_time();
  return result;
}

}  // namespace chainkeeper::simulation
