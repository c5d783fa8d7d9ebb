#include "simulation/random_run.h"

#include <spdlog/spdlog.h>

#include "simulation/fault_injector.h"
#include "simulation/power_cut_run.h"
#include "simulation/progress_oracle.h"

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

// One of the last two functions stays, because the oracle needs payload; and a NAT cannot be
// removed.
void draw_chain_changes(Settings& settings, Random& random) {
  settings.function_types.insert(settings.function_types.end() - 1, "digest");
  settings.absent_functions.resize(5);
  for (std::set<std::size_t>& absent : settings.absent_functions) {
    for (std::size_t index = 0; index < settings.function_types.size(); ++index) {
      if (settings.function_types[index] != "nat" && random.draw_chance(0.35)) absent.insert(index);
    }
    const std::size_t last_index = settings.function_types.size() - 1;
    if (absent.contains(last_index - 1)) absent.erase(last_index);
  }
  settings.build_count = random.draw_between(1, 3);
  settings.builds_change_operations = true;
}

void draw_topology(Settings& settings, Random& random) {
  settings.replica_count = random.draw_element({3, 3, 5});
  settings.domain_count = random.draw_element({1, 3, 3, 4});
  settings.host_count = std::max(3, settings.domain_count * random.draw_between(1, 2));
  settings.store_count =
      std::max(settings.replica_count, settings.host_count * random.draw_between(1, 3));
  settings.partition_count = random.draw_element({2, 4, 12});
  settings.controller_count = 2;
}

Settings draw_settings(std::uint64_t seed, int time_scale, Random& random) {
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
  settings.mean_burst_interval =
      random.draw_element({3ms, 10ms, 30ms}) * settings.edge_count * time_scale;
  settings.waits_for_convergence = random.draw_chance(0.8);
  // A few runs fill the windows, and have snapshots of several messages.
  if (time_scale == 1 && random.draw_chance(0.01)) {
    settings.max_burst_packet_count = 60;
    settings.max_payload_byte_count = 1400;
  }
  settings.allows_lost_outcomes = time_scale > 1;
  if (random.draw_chance(0.1)) {
    settings.timeouts.edge_timeout = 150ms;
    settings.allows_lost_outcomes = true;
  }
  // This generator is separate, so that the segments change no other draw of a seed.
  Random segment_random(mix_hash(seed, 1));
  if (seed >= kFirstChainChangeSeed) draw_chain_changes(settings, segment_random);
  for (std::size_t index = 1; index < settings.function_types.size(); ++index) {
    if (segment_random.draw_chance(0.6)) settings.joined_functions.insert(index);
  }
  settings.shares_hosts = seed % 2 == 0;
  if (seed % (2 * kSpacedSeedOffset) >= kSpacedSeedOffset)
    settings.network.send_cost = segment_random.draw_between(10us, 100us);
  draw_result_limit(settings);
  settings.has_disks = seed >= kFirstDiskSeed;
  settings.has_link_limits = seed >= kFirstLimitedLinkSeed;
  if (seed >= kFirstTopologySeed && seed < kFirstCombinedSeed)
    draw_topology(settings, segment_random);
  return settings;
}

}  // namespace

void draw_result_limit(Settings& settings) {
  if (!is_split_seed(settings.seed)) return;
  settings.max_unsplit_result_byte_count =
      settings.function_types.size() * Random(mix_hash(settings.seed, 2)).draw_between(700, 2500);
}

RunResult run_seed(std::uint64_t seed) {
  if (seed >= kFirstPowerCutSeed) return run_power_cut_seed(seed);
  Random random(~seed);
  // A few runs have faults that outlast the protocols' longest timeouts.
  const int time_scale = random.draw_chance(0.02) ? 20 : 1;
  const Settings settings = draw_settings(seed, time_scale, random);
  const bool has_disaster = random.draw_chance(0.05) && !settings.has_disks;
  const bool combines_faults = seed < kFirstChainChangeSeed || seed >= kFirstCombinedSeed;
  const bool has_planned_stop = random.draw_chance(0.05) && combines_faults;
  spdlog::info("seed {}: {}", seed, to_string(settings));
  RunResult result;
  Cluster cluster(settings);
  FaultInjector injector(cluster, random.draw(), time_scale);
  try {
    cluster.start();
    injector.inject_faults(random.draw_between(300ms, 1500ms));
    if (has_planned_stop) {
      injector.stop_and_restart_cluster();
      injector.inject_faults(300ms);
    }
    if (has_disaster) {
      // A recovery loses committed state, so its history matches no failure-free run.
      injector.destroy_majority();
      injector.inject_faults(300ms);
      cluster.require_progress();
    } else {
      if (random.draw_chance(0.2) && combines_faults && !is_split_seed(seed)) {
        cluster.heal();
        const PartialFault fault = draw_partial_fault(cluster, random);
        check_progress(cluster, fault, /*kills_controllers=*/random.draw_chance(0.3));
      }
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
