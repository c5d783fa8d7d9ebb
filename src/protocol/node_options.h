#pragma once

#include <cstdint>
#include <string>

#include "protocol/types.h"

namespace chainkeeper {

// The settings that store nodes and instances have in common.
struct NodeOptions {
  std::string name;
  std::string failure_domain;
  Timeouts timeouts;
  Duration report_interval = 200ms;
  std::uint64_t (*get_heap_byte_count)() = [] { return std::uint64_t{0}; };
  ProgramVersion version;
};

}  // namespace chainkeeper
