#pragma once

#include <cstddef>

#include "base/shared_bytes.h"

namespace chainkeeper {

// Returns an uninitialized page of rows that starts at a cache line, so that a row of 32 or 64
// bytes is within one. `byte_count` is a multiple of 64, and at most 64 KiB. Any thread may call
// it.
//
// The pages of one size share large chunks. The allocator itself would round each page up to a size
// class, and add 4 KiB to one of 16 KiB or more: up to 27% in all.
SharedBytes allocate_page(std::size_t byte_count);

}  // namespace chainkeeper
