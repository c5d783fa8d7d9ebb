#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "chainkeeper/address.h"
#include "collector/port_history.h"

namespace chainkeeper {

struct PortQuery {
  IpAddress public_address;
  std::optional<std::uint16_t> port;  // Otherwise every port.
  std::optional<Time> time;           // Otherwise `range`.
  TimeInterval range;
};

// Returns who had a public address and port, and when the files of `directories` do not determine
// that. Throws InputError for a missing directory or a damaged file.
PortHistory find_port_history(const std::vector<std::filesystem::path>& directories,
                              const PortQuery& query);

}  // namespace chainkeeper
