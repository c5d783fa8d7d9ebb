#pragma once

#include <array>
#include <cstdint>

#include "packet/headers.h"

namespace chainkeeper {

// Returns true for every fragment, and for few other packets. Safe on any bytes.
inline bool may_be_fragment(ByteView bytes) {
  if (bytes.size() < ipv4::kMinHeaderBytes) return false;
  if (bytes[0] >> 4U != 4)
    return bytes[ipv6::kNextHeaderOffset] != kTcp && bytes[ipv6::kNextHeaderOffset] != kUdp;
  return (load_big_endian16(&bytes[ipv4::kFragmentOffset]) &
          (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask)) != 0;
}

// Equal for the fragments of one datagram. RFC 8200 section 4.5: the protocol identifies no IPv6
// datagram.
inline std::uint64_t hash_datagram(const Packet& fragment, std::uint64_t seed) {
  const std::array<std::uint32_t, 3> key{fragment.ip_id,
                                         fragment.is_ipv4() ? fragment.protocol : 0U,
                                         static_cast<std::uint32_t>(fragment.direction)};
  return hash_value(
      key, hash_value(std::array{fragment.flow.local_address, fragment.flow.remote_address}, seed));
}

}  // namespace chainkeeper
