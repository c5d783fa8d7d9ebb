#pragma once

#include <cstddef>
#include <cstdint>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// The records in flight exceed the second-level cache, and the hardware's prefetcher stops at each
// page. This loads the bytes that follow `record` at a fixed distance, which need not exist.
inline void prefetch_later_records(ByteView record) {
  constexpr std::size_t kDistanceBytes = 4096;
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(record.data()) + kDistanceBytes;
#pragma clang loop unroll(disable)
  for (std::size_t offset = 0; offset < record.size(); offset += 64) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(start + offset));
  }
}

}  // namespace chainkeeper
