#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/packet.h"

namespace chainkeeper {

// The drop reasons of malformed packets.
enum class ParseError : std::uint8_t {
  kNone,
  kTruncatedIpHeader,
  kBadIpVersion,
  kBadIpLength,
  kBadIpAddress,  // An IPv4-mapped address in an IPv6 header.
  kBadExtensionHeader,
  kBadFragment,
  kTruncatedTransportHeader,
  kBadTransportLength,
};

std::string_view get_name(ParseError error);

// Overwrites every field of `packet` except `time` and `sequence`. Safe on any bytes. Bytes after
// the IP length are padding, and are left out of `packet.bytes`.
ParseError parse_packet(ByteView bytes, Direction direction, Packet& packet);

// The same for an unfragmented TCP or UDP packet whose payload is omitted. It ignores the bytes
// after the transport header.
ParseError parse_headers(ByteView bytes, Direction direction, Packet& packet);

// Returns the transport header and payload of a parsed packet that is not a fragment.
ByteView find_transport_message(const Packet& packet);

// Returns the parsed `flow.local_address` of a packet, or nothing if it has no complete IP header.
// Safe on any bytes.
std::optional<IpAddress> read_local_address(ByteView bytes, Direction direction);

// Returns the partition of a packet as it arrives: that of its parsed `flow.local_address`. Safe on
// any bytes; a packet without a complete IP header belongs to partition 0.
std::uint32_t steer_packet(const AddressPlan& plan, ByteView bytes, Direction direction);

}  // namespace chainkeeper
