// Totals over the reports of a local cluster's nodes.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "protocol/control_messages.h"

namespace chainkeeper::bench {

// Nodes are named ROLE:INDEX.
inline std::string get_role(const NodeReport& node) {
  return node.name.substr(0, node.name.rfind(':'));
}

// Returns the sum over all groups of the highest `count` that a replica reports.
inline std::uint64_t sum_groups(const std::vector<NodeReport>& reports,
                                std::uint64_t ReplicaReport::*count) {
  std::map<GroupId, std::uint64_t> maximums;
  for (const NodeReport& node : reports) {
    for (const ReplicaReport& replica : node.replicas) {
      maximums[replica.group] = std::max(maximums[replica.group], replica.*count);
    }
  }
  std::uint64_t sum = 0;
  for (const auto& [group, maximum] : maximums) sum += maximum;
  return sum;
}

}  // namespace chainkeeper::bench
