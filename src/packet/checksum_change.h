// Incremental updates of checksums (RFC 1624).
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper {

// The one's complement sum of the new words and the complements of the old ones (RFC 1624).
using SumChange = std::uint64_t;

// `value` is in memory order.
template <typename Word>
SumChange replace_field(std::uint8_t* field, Word value) {
  const auto complement = static_cast<Word>(~load_unaligned<Word>(field));
  store_unaligned(field, value);
  return SumChange{complement} + value;
}

// RFC 1624 equation 3. Returns the change that the new checksum makes to an enclosing checksum.
inline SumChange adjust_checksum(std::uint8_t* field, SumChange change) {
  const auto complement = static_cast<std::uint16_t>(~load_unaligned<std::uint16_t>(field));
  return replace_field(field, finish_checksum(complement + change));
}

// RFC 768: 0 means that there is no checksum, and a computed 0 is sent as 0xffff.
inline SumChange adjust_udp_checksum(std::uint8_t* field, SumChange change) {
  if (load_unaligned<std::uint16_t>(field) == 0) return 0;
  const SumChange checksum_change = adjust_checksum(field, change);
  if (load_unaligned<std::uint16_t>(field) == 0) store_unaligned(field, std::uint16_t{0xffff});
  return checksum_change;
}

// RFC 1624 assumes a nonzero word. An ICMPv4 echo reply can have none, and then needs 0xffff.
inline void repair_zero_message(MutableByteView message) {
  if (std::ranges::all_of(message, std::logical_not())) {
    store_big_endian16(&message[icmp::kChecksumOffset], 0xffff);
  }
}

}  // namespace chainkeeper
