// A few buffers that each thread reuses for the payload of batches. The allocator spreads batches
// of varying sizes over many size classes, so its buffers have left the cache when they are reused.
#pragma once

#include "base/shared_bytes.h"

namespace chainkeeper {

inline constexpr std::size_t kBatchBufferBytes = std::size_t{512} << 10U;

// Returns at least `byte_count` uninitialized bytes: the first reusable buffer, if there is one and
// the size suits it, and otherwise a new one of exactly that size. Its references must stay in
// this thread.
SharedBytes allocate_batch_buffer(std::size_t byte_count);

}  // namespace chainkeeper
