// Interprets a ClusterStatus for an operator.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "control/cluster_status.h"

namespace chainkeeper {

// Returns the partitions that cannot carry traffic. Every partition may use every shard, so a lost
// shard affects all of them, as does the loss of every gateway.
std::vector<std::uint32_t> list_stopped_partitions(const ClusterStatus& status);

// Returns one sentence for each kind of problem, the most serious first.
std::vector<std::string> list_problems(const ClusterStatus& status);

enum class ClusterHealth : std::uint8_t {
  kUninitialized,
  kHealthy,
  kDegraded,  // It has a problem, but every partition carries traffic.
  kUnavailable,
};

ClusterHealth get_cluster_health(const ClusterStatus& status);

// Returns whether the cluster is healthy except for holes in an export, which a restart neither
// ends nor enlarges.
bool is_healthy_for_restart(ClusterStatus status);

std::vector<std::string> list_public_addresses(const AddressPlan& plan, std::uint32_t partition);

// Returns "0-3, 7" for a sorted list.
std::string format_ranges(const std::vector<std::uint32_t>& numbers);

}  // namespace chainkeeper
