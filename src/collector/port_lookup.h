#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "chainkeeper/address.h"
#include "collector/archive_catalog.h"
#include "collector/port_history.h"

namespace chainkeeper {

struct PortQuery {
  IpAddress public_address;
  std::optional<std::uint16_t> port;  // Otherwise every port.
  std::optional<Time> time;           // Otherwise `range`.
  TimeInterval range;

  TimeInterval get_range() const { return time ? TimeInterval{*time, *time + Duration{1}} : range; }
};

// Returns who had a public address and port, and when the files of `directories` do not determine
// that. Throws InputError for a missing directory or a damaged file.
PortHistory find_port_history(const std::vector<std::filesystem::path>& directories,
                              const PortQuery& query);
PortHistory find_port_history(const ArchiveCatalog& catalog, const PortQuery& query);

// The same for each of `queries`, in any order, with one pass over the files. They must have a
// port, and differ only in it.
std::vector<PortHistory> find_port_histories(const ArchiveCatalog& catalog,
                                             std::vector<PortQuery> queries);

// Returns only the delays, the clock offsets and the disjoint lifetimes of one partition of each
// cluster. `partitions` has that by partition count, and is not empty. It reads only the files that
// concern `range`.
PortHistory find_partition_history(const ArchiveCatalog& catalog,
                                   const std::map<std::uint32_t, std::uint32_t>& partitions,
                                   const TimeInterval& range);

}  // namespace chainkeeper
