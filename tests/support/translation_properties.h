// Properties of the NAT64 header translation that hold for any bytes.
#pragma once

#include <algorithm>

#include <fmt/format.h>

#include "base/invariant.h"
#include "packet/family_translation.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper {

// Returns whether `bytes` has a translation, and appends it.
inline bool translate_to_other_version(ByteView bytes, Direction direction, const Prefix& prefix,
                                       ByteWriter& writer) {
  constexpr IpAddress kLocalIpv6{{0x20, 0x01, 0x0d, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7}};
  constexpr std::uint32_t kLocalIpv4 = 0xc6120001;
  return translate_to_ipv6(bytes, direction, {kLocalIpv6, prefix}, writer) ||
         translate_to_ipv4(bytes, direction, kLocalIpv4, prefix.length, /*ip_id=*/1, writer);
}

// Aborts on a violation. Returns whether `bytes` is a well-formed packet with a translation.
inline bool check_translation_properties(ByteView bytes, Direction direction,
                                         std::uint8_t prefix_length) {
  const Prefix prefix{{{0x20, 0x01, 0x0d, 0xb9}}, prefix_length};
  ByteWriter writer;
  const bool is_translated = translate_to_other_version(bytes, direction, prefix, writer);
  CHECK_INVARIANT(is_translated != writer.empty(), "a drop has left {} bytes", writer.size());
  Packet original;
  // Only such packets pass the NAT.
  if (!is_translated || parse_packet(bytes, direction, original) != ParseError::kNone ||
      !original.has_ports || !is_valid_nat64_prefix(prefix)) {
    return false;
  }
  Packet result;
  const ParseError error = parse_packet(writer.get_view(), direction, result);
  // IPv4 counts its header in the limit of 65,535 bytes for a datagram, and IPv6 does not.
  if (error == ParseError::kBadFragment && result.is_ipv4()) return false;
  CHECK_INVARIANT(error == ParseError::kNone && result.bytes.size() == writer.size(),
                  "the translation is malformed: {}", get_name(error));
  Packet& ipv6 = original.is_ipv4() ? result : original;
  const Packet& ipv4 = original.is_ipv4() ? original : result;
  const bool is_zero_udp_checksum =
      original.protocol == kUdp && !original.is_fragment() &&
      load_big_endian16(&find_transport_message(original)[udp::kChecksumOffset]) == 0;
  // An echo reply of zeros only is invalid just because its checksum is +0 and not -0.
  const bool is_zero_message =
      original.protocol == kIcmp && std::ranges::count(find_transport_message(original), 0) ==
                                        std::ssize(find_transport_message(original));
  CHECK_INVARIANT(
      original.is_fragment() || is_zero_message ||
          has_valid_checksum(result) ==
              (has_valid_checksum(original) || original.is_icmp_error || is_zero_udp_checksum),
      "the validity of the checksum of protocol {} changed", original.protocol);
  CHECK_INVARIANT(
      original.is_icmp_error ||
          std::ranges::equal(
              result.payload.subspan(
                  original.is_fragment() ? std::min<std::size_t>(20, result.payload.size()) : 0),
              original.payload.subspan(
                  original.is_fragment() ? std::min<std::size_t>(20, original.payload.size()) : 0)),
      "the payload of {} bytes changed", original.payload.size());
  // The functions must see the IPv4 packet's flow.
  convert_to_ipv4(ipv6, prefix_length);
  ipv6.flow.local_address = ipv4.flow.local_address;
  CHECK_INVARIANT(ipv6.flow == ipv4.flow && ipv6.protocol == ipv4.protocol &&
                      ipv6.is_icmp_error == ipv4.is_icmp_error && ipv6.ttl == ipv4.ttl &&
                      ipv6.has_more_fragments == ipv4.has_more_fragments,
                  "the two versions of {:02x} differ", fmt::join(bytes, ""));
  return true;
}

}  // namespace chainkeeper
