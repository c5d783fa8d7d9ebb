// Explicit congestion notification at a tunnel endpoint (RFC 6040).
#pragma once

#include <cstdint>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// RFC 3168 section 5.
enum class Ecn : std::uint8_t { kNotEct, kEct1, kEct0, kCe };

inline constexpr std::uint8_t kEcnMask = 3;

// Returns kNotEct if `packet` is too short for an IP header.
Ecn get_ecn(ByteView packet);

// Merges the field of the removed outer header into `packet`. Returns false if it must be dropped.
bool decapsulate_ecn(Ecn outer, MutableByteView packet);

}  // namespace chainkeeper
