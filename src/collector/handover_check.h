// Finds the leases whose subscriber address changed hands while records waited in an edge, or
// before a late report said so. It concerns only archives without requests, whose leases have
// an identity.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/file_summary.h"
#include "collector/port_history.h"

namespace chainkeeper {

// Edges have no order among each other. A session's end can therefore overtake the holder's waiting
// packet, or be overtaken by the next holder's, and the packet then gets the other's lease.
class HandoverCheck {
 public:
  HandoverCheck(const ArchiveCatalog& catalog, const FileSummaries& files,
                const TimeInterval& range);

  // Adds the unknown intervals that concern the range. The histories must be of one public address.
  void mark_handovers(PortHistory& history);

 private:
  void mark_late_session_ends(PortHistory& history) const;
  void read_change_times(const std::vector<EdgeWait>& waits);

  const ArchiveCatalog& catalog_;
  TimeInterval range_;
  std::multimap<std::string, const LateSessionEnd*> late_ends_;  // By subscriber address.
  // By subscriber address. It takes another pass over the files, so it is read only when needed.
  std::optional<std::multimap<std::string, Time>> change_times_;
};

}  // namespace chainkeeper
