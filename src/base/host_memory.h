#pragma once

#include <unistd.h>

#include <cstdint>

namespace chainkeeper {

inline std::uint64_t get_host_memory_byte_count() {
  return static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

}  // namespace chainkeeper
