// The operator's scenarios, on a cluster of separate machines that carries traffic.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "control/cluster_status.h"
#include "control/etcd_client.h"

namespace chainkeeper::bench {

enum class Scenario : std::uint8_t {
  kNone,
  kScaleOut,    // A quarter more IDS instances take a fifth of the partitions.
  kLongReplay,  // A tenth of the scan detector instances, in one failure domain, go silent for
                // good.
  kPowerCut,    // Someone else cuts the power of all store nodes, and starts them again.
};

// Throws InputError.
Scenario parse_scenario(std::string_view name);

constexpr std::uint64_t get_default_packet_count(Scenario scenario) {
  return scenario == Scenario::kScaleOut ? 50'000 : 1'000'000;
}

constexpr bool withholds_commits(Scenario scenario) {
  return scenario == Scenario::kScaleOut || scenario == Scenario::kLongReplay;
}

// Calls `withhold_commits` as for WithholdCommits to all leaders, until `packet_count` packets are
// in flight at the instances that lose their partitions, and then causes the event. The nodes must
// allow fault injection. Throws std::runtime_error if that takes longer than `timeout`.
void run_scenario(Scenario scenario, std::uint64_t packet_count, const EtcdEndpoints& etcd,
                  Duration timeout, const std::function<void(Duration)>& withhold_commits);

// Returns why the increases of the counters do not show the scenario, or nothing if they do.
std::string check_scenario(Scenario scenario, std::uint64_t packet_count,
                           const NodeCounters& counters, std::uint64_t suppressed_operation_count);

}  // namespace chainkeeper::bench
