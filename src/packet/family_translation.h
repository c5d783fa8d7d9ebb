// Stateless translation between IPv4 and IPv6 headers (RFC 7915). Ports, ICMP identifiers and the
// TTL stay. A transport checksum is adjusted, so an invalid one stays invalid.
#pragma once

#include <cstdint>

#include "base/byte_writer.h"
#include "chainkeeper/packet.h"

namespace chainkeeper {

inline constexpr std::size_t kMinIpv6Mtu = 1280;

// The IPv6 addresses of a NAT64 packet: the subscriber's, and the prefix of each remote address.
struct Ipv6Addresses {
  IpAddress local_address;
  Prefix prefix;
};

// Each appends the translation of `bytes` and returns true, or appends nothing if RFC 7915 drops
// the packet. They are safe on any bytes, but `bytes` must not point into `writer`. The local end
// is the source of an outbound packet; in the quote of an ICMP error it is the other address.

// A remote address gives its IPv4 address after `prefix_length` bits. A fragment keeps the low 16
// bits of its identification, and any other packet gets `ip_id`.
bool translate_to_ipv4(ByteView bytes, Direction direction, std::uint32_t local_address,
                       std::uint8_t prefix_length, std::uint16_t ip_id, ByteWriter& writer);

// It does not fragment the result.
bool translate_to_ipv6(ByteView bytes, Direction direction, const Ipv6Addresses& addresses,
                       ByteWriter& writer);

}  // namespace chainkeeper
