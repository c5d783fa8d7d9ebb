// Packets that the public builder cannot make.
#pragma once

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "packet/checksum.h"
#include "packet/parser.h"

namespace chainkeeper {

inline const Endpoint kSubscriber = make_endpoint("100.64.0.7", 40000);
inline const Endpoint kServer = make_endpoint("192.0.2.1", 443);
inline const Endpoint kSubscriberV6 = make_endpoint("2001:db8::7", 40000);
inline const Endpoint kServerV6 = make_endpoint("2001:db8:ffff::1", 443);

// The result points into `bytes`.
inline Packet parse_valid(const PacketBytes& bytes, Direction direction = Direction::kOutbound) {
  Packet packet;
  EXPECT_EQ(get_name(parse_packet(bytes, direction, packet)), "none");
  return packet;
}

inline PacketBytes add_ipv4_options(PacketBytes bytes, std::size_t word_count) {
  bytes.insert(bytes.begin() + 20, 4 * word_count, 1);
  bytes[0] += word_count;
  store_big_endian16(&bytes[2], bytes.size());
  set_ipv4_checksum(MutableByteView(bytes).first(20 + 4 * word_count));
  return bytes;
}

// Inserts `header` directly after the fixed header, and sets its next header field.
inline PacketBytes add_ipv6_extension(PacketBytes bytes, std::uint8_t type, PacketBytes header) {
  header[0] = std::exchange(bytes[6], type);
  bytes.insert(bytes.begin() + 40, header.begin(), header.end());
  store_big_endian16(&bytes[4], bytes.size() - 40);
  return bytes;
}

inline PacketBytes build_query(const Endpoint& source, const Endpoint& destination,
                               std::uint8_t type, std::uint16_t identifier) {
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = kIcmp,
                       .icmp_type = type,
                       .icmp_rest = std::uint32_t{identifier} << 16U});
}

// Returns a destination unreachable error that quotes at most `quote_byte_count` bytes.
inline PacketBytes build_error(const Endpoint& source, const Endpoint& destination, ByteView quoted,
                               std::size_t quote_byte_count = 1000) {
  const bool is_ipv4 = source.address.is_ipv4();
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = is_ipv4 ? kIcmp : kIcmpV6,
                       .payload = get_text(quoted).substr(0, quote_byte_count),
                       .icmp_type = static_cast<std::uint8_t>(is_ipv4 ? 3 : 1),
                       .icmp_code = 4,
                       .icmp_rest = 1400});
}

}  // namespace chainkeeper
