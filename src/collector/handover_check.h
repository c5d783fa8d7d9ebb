// Finds the leases whose subscriber address changed hands while records waited in an edge.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/port_history.h"

namespace chainkeeper {

// Edges have no order among each other. A session's end can therefore overtake the holder's waiting
// packet, or be overtaken by the next holder's, and the packet then gets the other's lease.
class HandoverCheck {
 public:
  HandoverCheck(const std::vector<std::filesystem::path>& directories, const TimeInterval& range)
      : directories_(directories), range_(range) {}

  // Adds the unknown intervals that concern the range. The histories must be of one public address.
  void mark_handovers(PortHistory& history);

 private:
  void read_change_times(const std::vector<TimeInterval>& waits);

  const std::vector<std::filesystem::path>& directories_;
  TimeInterval range_;
  // By subscriber address. It takes another pass over the files, so it is read only when needed.
  std::optional<std::multimap<std::string, Time>> change_times_;
};

}  // namespace chainkeeper
