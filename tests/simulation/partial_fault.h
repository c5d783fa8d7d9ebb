// Faults of some links, and whether any placement can carry the traffic during them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// A filter drops `packets` from each of `senders` to each of `receivers`.
struct PartialFault {
  std::vector<Process*> senders;
  std::vector<Process*> receivers;
  PacketClass packets = PacketClass::kAll;
  bool is_one_way = false;
};

std::string to_string(const PartialFault& fault);

// Draws a fault between two roles, or between two racks.
PartialFault draw_partial_fault(Cluster& cluster, Random& random);

// What it takes to carry all traffic during a fault.
enum class Remedy : std::uint8_t {
  kFailover,    // Other leaders among the voters, or assigned instances of the same build.
  kController,  // Another instance or build, or a replica on another store node.
  kNone,
};

// Tries every placement. It shares no code with the nodes. Requires a leader of each group.
Remedy find_remedy(Cluster& cluster, const PartialFault& fault);

}  // namespace chainkeeper::simulation
