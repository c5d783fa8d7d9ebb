// Sizes, field offsets and type numbers of the IP, TCP, UDP and ICMP headers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "chainkeeper/packet.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxIpPacketBytes = 65535;

// RFC 791 section 3.1.
namespace ipv4 {
inline constexpr std::size_t kMinHeaderBytes = 20;
inline constexpr std::size_t kLengthOffset = 2;
inline constexpr std::size_t kIdOffset = 4;
inline constexpr std::size_t kFragmentOffset = 6;
inline constexpr std::size_t kTtlOffset = 8;
inline constexpr std::size_t kProtocolOffset = 9;
inline constexpr std::size_t kChecksumOffset = 10;
inline constexpr std::size_t kSourceOffset = 12;
inline constexpr std::size_t kDestinationOffset = 16;
inline constexpr std::uint16_t kDontFragment = 0x4000;
inline constexpr std::uint16_t kMoreFragments = 0x2000;
inline constexpr std::uint16_t kFragmentOffsetMask = 0x1fff;

// Returns the size of the IPv4 header at the start of `bytes`, or 0 if there is no complete one.
inline std::size_t get_header_byte_count(ByteView bytes) {
  if (bytes.size() < kMinHeaderBytes || bytes[0] >> 4U != 4) return 0;
  const std::size_t byte_count = (bytes[0] & 0xfU) * 4;
  return byte_count >= kMinHeaderBytes && byte_count <= bytes.size() ? byte_count : 0;
}
}  // namespace ipv4

// RFC 8200 sections 3 and 4.
namespace ipv6 {
inline constexpr std::size_t kHeaderBytes = 40;
inline constexpr std::size_t kPayloadLengthOffset = 4;
inline constexpr std::size_t kNextHeaderOffset = 6;
inline constexpr std::size_t kHopLimitOffset = 7;
inline constexpr std::size_t kSourceOffset = 8;
inline constexpr std::size_t kDestinationOffset = 24;
inline constexpr std::size_t kFragmentHeaderBytes = 8;
inline constexpr std::uint8_t kHopByHopHeader = 0;
inline constexpr std::uint8_t kRoutingHeader = 43;
inline constexpr std::uint8_t kFragmentHeader = 44;
inline constexpr std::uint8_t kAuthenticationHeader = 51;
inline constexpr std::uint8_t kDestinationOptionsHeader = 60;

// Returns the size of the extension header of type `protocol` at the start of `rest`: 0 if that is
// no extension header, and more than rest.size() if it is truncated.
inline std::size_t get_extension_byte_count(std::uint8_t protocol, ByteView rest) {
  const std::size_t length_field = rest.size() >= 2 ? rest[1] : 0;
  switch (protocol) {
    case kHopByHopHeader:
    case kRoutingHeader:
    case kDestinationOptionsHeader:
      return (length_field + 1) * 8;
    case kAuthenticationHeader:
      return (length_field + 2) * 4;  // RFC 4302 section 2.2.
    case kFragmentHeader:
      return kFragmentHeaderBytes;
    default:
      return 0;
  }
}

// `offset` is in bytes.
inline void write_fragment_header(std::uint8_t* header, std::uint8_t protocol, std::size_t offset,
                                  bool has_more_fragments, std::uint32_t ip_id) {
  header[0] = protocol;
  header[1] = 0;
  store_big_endian16(header + 2, offset | (has_more_fragments ? 1U : 0U));
  store_big_endian32(header + 4, ip_id);
}
}  // namespace ipv6

// RFC 9293 section 3.1.
namespace tcp {
inline constexpr std::size_t kMinHeaderBytes = 20;
inline constexpr std::size_t kSequenceOffset = 4;
inline constexpr std::size_t kAcknowledgementOffset = 8;
inline constexpr std::size_t kHeaderLengthOffset = 12;
inline constexpr std::size_t kFlagsOffset = 13;
inline constexpr std::size_t kWindowOffset = 14;
inline constexpr std::size_t kChecksumOffset = 16;
}  // namespace tcp

// RFC 768.
namespace udp {
inline constexpr std::size_t kHeaderBytes = 8;
inline constexpr std::size_t kLengthOffset = 4;
inline constexpr std::size_t kChecksumOffset = 6;
}  // namespace udp

// RFC 792 and RFC 4443. `protocol` is kIcmp or kIcmpV6.
namespace icmp {
inline constexpr std::size_t kHeaderBytes = 8;
inline constexpr std::size_t kChecksumOffset = 2;
inline constexpr std::size_t kIdentifierOffset = 4;

inline bool is_echo_request(std::uint8_t protocol, std::uint8_t type) {
  return type == (protocol == kIcmp ? 8 : 128);
}

inline bool is_echo_reply(std::uint8_t protocol, std::uint8_t type) {
  return type == (protocol == kIcmp ? 0 : 129);
}

// Source quench (RFC 6633) and redirect (RFC 5508 REQ-9) are not errors that a NAT forwards.
inline bool is_error(std::uint8_t protocol, std::uint8_t type) {
  return protocol == kIcmp ? type == 3 || type == 11 || type == 12 : type >= 1 && type <= 4;
}
}  // namespace icmp

// Calls `visit(Bytes option)` for each IPv4 or TCP option that has a length, up to a malformed one.
template <typename Bytes, typename Visitor>
void visit_options(Bytes options, Visitor visit) {
  constexpr std::uint8_t kEndOfOptions = 0;
  constexpr std::uint8_t kNoOperation = 1;
  while (options.size() >= 2 && options[0] != kEndOfOptions) {
    const std::size_t byte_count = options[0] == kNoOperation ? 1 : options[1];
    if (byte_count == 0 || byte_count > options.size()) return;
    if (byte_count >= 2) visit(options.first(byte_count));
    options = options.subspan(byte_count);
  }
}

inline Direction get_opposite(Direction direction) {
  return direction == Direction::kOutbound ? Direction::kInbound : Direction::kOutbound;
}

// Gives every field of `packet` its default, except the stamp and `direction`.
[[gnu::always_inline]] inline void reset_packet(Direction direction, Packet& packet) {
  const Time time = packet.time;
  const std::uint64_t sequence = packet.sequence;
  std::construct_at(&packet);
  packet.time = time;
  packet.sequence = sequence;
  packet.direction = direction;
}

// Removes link-layer padding. Safe on any bytes.
inline ByteView trim_to_ip_length(ByteView packet) {
  if (packet.size() < ipv4::kMinHeaderBytes) return packet;
  const std::size_t ip_length =
      (packet[0] >> 4U) == 4
          ? load_big_endian16(&packet[ipv4::kLengthOffset])
          : load_big_endian16(&packet[ipv6::kPayloadLengthOffset]) + ipv6::kHeaderBytes;
  return packet.first(std::min(packet.size(), ip_length));
}

}  // namespace chainkeeper
