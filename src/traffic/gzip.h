#pragma once

#include <cstddef>

#include "base/shared_bytes.h"

namespace chainkeeper {

struct GzipContent {
  SharedBytes bytes;
  bool is_truncated = false;  // `bytes` is what precedes the end of the input.
};

// Reads all members of `input`. Throws DecodeError if it is damaged or exceeds `max_byte_count`.
GzipContent decompress_gzip(ByteView input, std::size_t max_byte_count);

inline bool is_gzip(ByteView input) { return get_text(input).starts_with("\x1f\x8b"); }

}  // namespace chainkeeper
