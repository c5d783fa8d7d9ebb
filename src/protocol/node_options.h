#pragma once

#include <cstdint>
#include <string>

#include "protocol/result_limit.h"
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
  std::uint64_t max_result_byte_count = kMinResultLimitBytes;
};

}  // namespace chainkeeper
