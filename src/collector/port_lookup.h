#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "chainkeeper/address.h"
#include "collector/port_history.h"

namespace chainkeeper {

// Returns who had a public address and port, and when the files of `directories` do not determine
// that. Throws InputError for a missing directory or a damaged file.
PortHistory find_port_history(const std::vector<std::filesystem::path>& directories,
                              const IpAddress& public_address, std::uint16_t port);

}  // namespace chainkeeper
