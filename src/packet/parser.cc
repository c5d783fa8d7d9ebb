#include "packet/parser.h"

#include <algorithm>
#include <array>

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// RFC 792: an ICMP error quotes at least this much of the transport header.
constexpr std::size_t kMinQuotedTransportBytes = 8;

bool is_icmp(const Packet& packet) {
  return packet.protocol == (packet.is_ipv4() ? kIcmp : kIcmpV6);
}

// Sets the addresses from the IP header at `header`, which has its fixed part.
[[gnu::always_inline]] inline void read_addresses(const std::uint8_t* header, bool is_ipv4,
                                                  Packet& packet) {
  const std::size_t local_index = packet.is_outbound() ? 0 : 1;
  const auto read_address = [&](std::size_t index) {
    return is_ipv4
               ? IpAddress::from_ipv4(load_big_endian32(header + ipv4::kSourceOffset + 4 * index))
               : load_unaligned<IpAddress>(header + ipv6::kSourceOffset + 16 * index);
  };
  packet.flow.local_address = read_address(local_index);
  packet.flow.remote_address = read_address(1 - local_index);
}

// The three functions below set the IP fields and `packet.payload`, and check no IP length, so that
// they also read the quote of an ICMP error.

[[gnu::always_inline]] inline ParseError read_ipv4_header(ByteView bytes, Packet& packet) {
  const std::size_t header_byte_count = (bytes[0] & 0xfU) * 4;
  if (header_byte_count < ipv4::kMinHeaderBytes) return ParseError::kBadIpLength;
  if (header_byte_count > bytes.size()) return ParseError::kTruncatedIpHeader;
  const std::uint16_t fragment_field = load_big_endian16(&bytes[ipv4::kFragmentOffset]);
  packet.ip_id = load_big_endian16(&bytes[ipv4::kIdOffset]);
  packet.fragment_offset = (fragment_field & ipv4::kFragmentOffsetMask) * 8;
  packet.has_more_fragments = (fragment_field & ipv4::kMoreFragments) != 0;
  packet.has_dont_fragment = (fragment_field & ipv4::kDontFragment) != 0;
  packet.ttl = bytes[ipv4::kTtlOffset];
  packet.protocol = bytes[ipv4::kProtocolOffset];
  packet.payload = bytes.subspan(header_byte_count);
  return ParseError::kNone;
}

ParseError read_ipv6_header(ByteView bytes, Packet& packet) {
  if (packet.flow.local_address.is_ipv4() || packet.flow.remote_address.is_ipv4()) {
    return ParseError::kBadIpAddress;
  }
  packet.ttl = bytes[ipv6::kHopLimitOffset];
  packet.protocol = bytes[ipv6::kNextHeaderOffset];
  packet.payload = bytes.subspan(ipv6::kHeaderBytes);
  ByteView rest = packet.payload;
  while (packet.fragment_offset == 0) {
    const std::size_t byte_count = ipv6::get_extension_byte_count(packet.protocol, rest);
    if (byte_count == 0) break;
    // RFC 7112: a first fragment must hold the whole header chain.
    if (byte_count > rest.size()) return ParseError::kBadExtensionHeader;
    const bool is_in_fragment_data = packet.is_fragment();
    if (packet.protocol == ipv6::kFragmentHeader) {
      if (is_in_fragment_data) return ParseError::kBadFragment;
      // RFC 6946: with offset 0 and no more fragments, the packet is not a fragment.
      packet.fragment_offset = load_big_endian16(&rest[2]) & 0xfff8U;
      packet.has_more_fragments = (rest[3] & 1U) != 0;
      packet.ip_id = load_big_endian32(&rest[4]);
    }
    packet.protocol = rest[0];
    rest = rest.subspan(byte_count);
    if (!is_in_fragment_data) packet.payload = rest;
  }
  packet.fragment_transport_offset = packet.payload.size() - rest.size();
  return ParseError::kNone;
}

// Returns the final destination of a complete Routing header, or nothing if it is the one in the IP
// header or is unknown.
std::optional<IpAddress> find_final_destination(ByteView header) {
  constexpr std::size_t kTypeOffset = 2;
  constexpr std::size_t kSegmentsLeftOffset = 3;
  constexpr std::size_t kAddressesOffset = 8;
  constexpr std::uint8_t kSourceRoute = 0;     // RFC 2460 section 4.4.
  constexpr std::uint8_t kHomeAddress = 2;     // RFC 6275 section 6.4.
  constexpr std::uint8_t kSegmentRouting = 4;  // RFC 8754 section 2: the list is in reverse order.
  const ByteView addresses = header.subspan(kAddressesOffset);
  if (header[kSegmentsLeftOffset] == 0 || addresses.size() < sizeof(IpAddress)) return std::nullopt;
  switch (header[kTypeOffset]) {
    case kSourceRoute:
    case kHomeAddress:
      return load_unaligned<IpAddress>(addresses.last(sizeof(IpAddress)).data());
    case kSegmentRouting:
      return load_unaligned<IpAddress>(addresses.data());
    default:
      return std::nullopt;
  }
}

// RFC 8200 section 8.1: the pseudo-header has the final destination of a Routing header.
IpAddress find_checksum_destination(const Packet& packet) {
  IpAddress destination = packet.get_destination_address();
  if (packet.is_ipv4() || packet.bytes.empty()) return destination;
  std::uint8_t protocol = packet.bytes[ipv6::kNextHeaderOffset];
  ByteView rest = packet.bytes.subspan(ipv6::kHeaderBytes);
  while (true) {
    const std::size_t byte_count = ipv6::get_extension_byte_count(protocol, rest);
    if (byte_count == 0 || byte_count > rest.size()) return destination;
    if (protocol == ipv6::kRoutingHeader) {
      destination = find_final_destination(rest.first(byte_count)).value_or(destination);
    }
    protocol = rest[0];
    rest = rest.subspan(byte_count);
  }
}

// Requires that `packet.flow` has the addresses of the IP header.
bool is_message_checksum_valid(const Packet& packet, ByteView message) {
  return finish_checksum(sum_pseudo_header(packet.get_source_address(),
                                           find_checksum_destination(packet), packet.protocol,
                                           message.size()) +
                         sum_words(message)) == 0;
}

bool read_quoted_ip_header(ByteView bytes, bool is_ipv4, Packet& packet) {
  if (bytes.size() < (is_ipv4 ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes)) return false;
  if (bytes[0] >> 4U != (is_ipv4 ? 4 : 6)) return false;
  read_addresses(bytes.data(), is_ipv4, packet);
  return (is_ipv4 ? read_ipv4_header(bytes, packet) : read_ipv6_header(bytes, packet)) ==
         ParseError::kNone;
}

[[gnu::always_inline]] inline void read_ports(const std::uint8_t* header, Packet& packet) {
  const std::size_t local_offset = packet.is_outbound() ? 0 : 2;
  packet.flow.local_port = load_big_endian16(header + local_offset);
  packet.flow.remote_port = load_big_endian16(header + 2 - local_offset);
  packet.has_ports = true;
}

void read_icmp_header(const std::uint8_t* header, Packet& packet) {
  packet.icmp_type = header[0];
  packet.icmp_code = header[1];
  const bool is_request = icmp::is_echo_request(packet.protocol, packet.icmp_type);
  if (!is_request && !icmp::is_echo_reply(packet.protocol, packet.icmp_type)) return;
  (is_request == packet.is_outbound() ? packet.flow.local_port : packet.flow.remote_port) =
      load_big_endian16(header + icmp::kIdentifierOffset);
  packet.has_ports = true;
}

// Returns whether `error` is about a packet of its own local end.
bool is_usable_quote(const Packet& error, const FlowKey& quoted_flow) {
  // An error goes to the sender of the quoted packet.
  if (!error.is_outbound()) return quoted_flow.local_address == error.flow.local_address;
  // RFC 5508 REQ-5 and RFC 6146 section 3.4: a router on the inside may report a subscriber's
  // packet, and its error must be translated.
  return quoted_flow.remote_address == error.flow.remote_address;
}

// RFC 4884 extensions start at least 128 bytes into the quote, after every IPv4 field that is read
// or rewritten, so they need no handling.
[[gnu::noinline]] void read_icmp_error(ByteView message, Packet& packet) {
  packet.has_bad_icmp_checksum = !is_message_checksum_valid(packet, message);
  Packet quoted;
  quoted.direction = get_opposite(packet.direction);
  if (!read_quoted_ip_header(message.subspan(icmp::kHeaderBytes), packet.is_ipv4(), quoted) ||
      !is_usable_quote(packet, quoted.flow)) {
    return;
  }
  const ByteView transport = quoted.payload.subspan(quoted.fragment_transport_offset);
  if (quoted.fragment_offset == 0 && transport.size() >= kMinQuotedTransportBytes) {
    if (quoted.protocol == kTcp || quoted.protocol == kUdp) read_ports(transport.data(), quoted);
    if (is_icmp(quoted)) read_icmp_header(transport.data(), quoted);
  }
  if (packet.is_ipv4()) {
    packet.quoted_ip_id = quoted.ip_id;
    packet.quoted_ip_byte_count =
        load_big_endian16(&message[icmp::kHeaderBytes + ipv4::kLengthOffset]);
    packet.is_quote_fragment = quoted.is_fragment();
    packet.has_quoted_dont_fragment = quoted.has_dont_fragment;
  }
  packet.icmp_error_source = packet.get_source_address();
  packet.flow = quoted.flow;
  packet.flow.protocol = quoted.protocol;
  packet.has_ports = quoted.has_ports;
  packet.is_icmp_error = true;
}

// RFC 7323 section 2.2.
std::uint8_t find_window_scale(ByteView options) {
  constexpr std::uint8_t kEndOfOptions = 0;
  constexpr std::uint8_t kNoOperation = 1;
  constexpr std::uint8_t kWindowScale = 3;
  constexpr std::uint8_t kMaxShift = 14;
  while (options.size() >= 3 && options[0] != kEndOfOptions) {
    if (options[0] == kWindowScale && options[1] == 3) return std::min(options[2], kMaxShift);
    const std::size_t byte_count = options[0] == kNoOperation ? 1 : options[1];
    if (byte_count == 0 || byte_count > options.size()) break;
    options = options.subspan(byte_count);
  }
  return kNoWindowScale;
}

// The three functions below leave the payload of a first fragment as it is.

[[gnu::always_inline]] inline ParseError read_tcp(ByteView segment, Packet& packet) {
  // RFC 1858 section 3.1: this also refuses a first fragment that hides the flags.
  if (segment.size() < tcp::kMinHeaderBytes) return ParseError::kTruncatedTransportHeader;
  const std::size_t header_byte_count = (segment[tcp::kHeaderLengthOffset] >> 4U) * 4;
  if (header_byte_count < tcp::kMinHeaderBytes) return ParseError::kBadTransportLength;
  if (!packet.has_more_fragments) {
    if (header_byte_count > segment.size()) return ParseError::kBadTransportLength;
    packet.payload = segment.subspan(header_byte_count);
  }
  read_ports(segment.data(), packet);
  packet.tcp_sequence = load_big_endian32(&segment[tcp::kSequenceOffset]);
  packet.tcp_acknowledgement = load_big_endian32(&segment[tcp::kAcknowledgementOffset]);
  packet.tcp_flags = segment[tcp::kFlagsOffset];
  packet.tcp_window = load_big_endian16(&segment[tcp::kWindowOffset]);
  if ((packet.tcp_flags & kTcpSyn) != 0) {
    packet.tcp_window_scale = find_window_scale(
        segment.first(std::min(header_byte_count, segment.size())).subspan(tcp::kMinHeaderBytes));
  }
  return ParseError::kNone;
}

[[gnu::always_inline]] inline ParseError read_udp(ByteView datagram, Packet& packet) {
  if (datagram.size() < udp::kHeaderBytes) return ParseError::kTruncatedTransportHeader;
  const std::size_t byte_count = load_big_endian16(&datagram[udp::kLengthOffset]);
  if (byte_count < udp::kHeaderBytes) return ParseError::kBadTransportLength;
  if (!packet.has_more_fragments) {
    if (byte_count > datagram.size()) return ParseError::kBadTransportLength;
    packet.payload = datagram.first(byte_count).subspan(udp::kHeaderBytes);
  }
  read_ports(datagram.data(), packet);
  return ParseError::kNone;
}

ParseError read_icmp(ByteView message, Packet& packet) {
  if (message.size() < icmp::kHeaderBytes) return ParseError::kTruncatedTransportHeader;
  read_icmp_header(message.data(), packet);
  // The quote of a fragmented error is not used: all its fragments must have one local address.
  if (packet.has_more_fragments) return ParseError::kNone;
  packet.payload = message.subspan(icmp::kHeaderBytes);
  if (icmp::is_error(packet.protocol, packet.icmp_type)) read_icmp_error(message, packet);
  return ParseError::kNone;
}

[[gnu::always_inline]] inline ParseError read_transport(ByteView transport, Packet& packet) {
  if (packet.protocol == kTcp) return read_tcp(transport, packet);
  if (packet.protocol == kUdp) return read_udp(transport, packet);
  return is_icmp(packet) ? read_icmp(transport, packet) : ParseError::kNone;
}

[[gnu::noinline]] ParseError read_fragment(Packet& packet) {
  const std::size_t data_byte_count = packet.payload.size();
  const std::size_t counted_header_byte_count =
      packet.bytes.size() - data_byte_count -
      (packet.is_ipv4() ? 0 : ipv6::kHeaderBytes + ipv6::kFragmentHeaderBytes);
  // RFC 8200 section 4.5; RFC 1858 section 3.2 for a fragment that replaces the TCP flags.
  if (data_byte_count == 0 || (packet.has_more_fragments && data_byte_count % 8 != 0) ||
      counted_header_byte_count + packet.fragment_offset + data_byte_count > kMaxIpPacketBytes ||
      (packet.protocol == kTcp && packet.fragment_offset == 8)) {
    return ParseError::kBadFragment;
  }
  if (packet.fragment_offset != 0) return ParseError::kNone;
  return read_transport(packet.payload.subspan(packet.fragment_transport_offset), packet);
}

[[gnu::always_inline]] inline ParseError read_ip(ByteView bytes, Packet& packet) {
  if (bytes.empty()) return ParseError::kTruncatedIpHeader;
  if (bytes[0] >> 4U == 4) {
    if (bytes.size() < ipv4::kMinHeaderBytes) return ParseError::kTruncatedIpHeader;
    read_addresses(bytes.data(), true, packet);
    const std::size_t byte_count = load_big_endian16(&bytes[ipv4::kLengthOffset]);
    if (byte_count < ipv4::kMinHeaderBytes || byte_count > bytes.size()) {
      return ParseError::kBadIpLength;
    }
    packet.bytes = bytes.first(byte_count);
    return read_ipv4_header(packet.bytes, packet);
  }
  if (bytes[0] >> 4U != 6) return ParseError::kBadIpVersion;
  if (bytes.size() < ipv6::kHeaderBytes) return ParseError::kTruncatedIpHeader;
  read_addresses(bytes.data(), false, packet);
  const std::size_t byte_count =
      ipv6::kHeaderBytes + load_big_endian16(&bytes[ipv6::kPayloadLengthOffset]);
  if (byte_count > std::min(bytes.size(), kMaxIpPacketBytes)) return ParseError::kBadIpLength;
  packet.bytes = bytes.first(byte_count);
  return read_ipv6_header(packet.bytes, packet);
}

// Returns the offset of the IP addresses if the rest of the packet follows them directly, and is a
// TCP segment or a whole UDP datagram with a checksum. Otherwise it returns 0.
std::size_t find_adjacent_addresses(const Packet& packet) {
  if ((packet.protocol != kTcp && packet.protocol != kUdp) || packet.bytes.empty()) return 0;
  const bool is_ipv4 = packet.has_ipv4_header();
  if (is_ipv4 ? (packet.bytes[0] & 0xfU) * 4 != ipv4::kMinHeaderBytes
              : packet.bytes[ipv6::kNextHeaderOffset] != packet.protocol) {
    return 0;
  }
  const ByteView message =
      packet.bytes.subspan(is_ipv4 ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes);
  if (packet.protocol == kUdp &&
      (message.size() < udp::kHeaderBytes ||
       load_big_endian16(&message[udp::kLengthOffset]) != message.size() ||
       load_unaligned<std::uint16_t>(&message[udp::kChecksumOffset]) == 0)) {
    return 0;
  }
  return is_ipv4 ? ipv4::kSourceOffset : ipv6::kSourceOffset;
}

}  // namespace

std::string_view get_name(ParseError error) {
  static constexpr std::array<std::string_view, 9> kNames{"none",
                                                          "truncated_ip_header",
                                                          "bad_ip_version",
                                                          "bad_ip_length",
                                                          "bad_ip_address",
                                                          "bad_extension_header",
                                                          "bad_fragment",
                                                          "truncated_transport_header",
                                                          "bad_transport_length"};
  const auto index = static_cast<std::size_t>(error);
  return index < kNames.size() ? kNames[index] : "unknown";
}

ParseError parse_packet(ByteView bytes, Direction direction, Packet& packet) {
  reset_packet(direction, packet);
  ParseError error = read_ip(bytes, packet);
  if (error != ParseError::kNone) [[unlikely]] {
    return error;
  }
  packet.ip_byte_count = packet.bytes.size();
  packet.flow.protocol = packet.protocol;
  error = packet.is_fragment() ? read_fragment(packet) : read_transport(packet.payload, packet);
  packet.payload_byte_count = packet.payload.size();
  return error;
}

ParseError parse_headers(ByteView bytes, Direction direction, Packet& packet) {
  reset_packet(direction, packet);
  const bool is_ipv4 = !bytes.empty() && bytes[0] >> 4U == 4;
  if (!is_ipv4 && !bytes.empty() && bytes[0] >> 4U != 6) return ParseError::kBadIpVersion;
  if (!read_quoted_ip_header(bytes, is_ipv4, packet)) return ParseError::kTruncatedIpHeader;
  if (packet.is_fragment()) return ParseError::kBadFragment;
  if (packet.protocol == kUdp && packet.payload.size() >= udp::kHeaderBytes) {
    read_ports(packet.payload.data(), packet);
    packet.payload = packet.payload.subspan(udp::kHeaderBytes);
  } else if (packet.protocol != kTcp || read_tcp(packet.payload, packet) != ParseError::kNone) {
    return ParseError::kTruncatedTransportHeader;
  }
  packet.bytes = bytes.first(bytes.size() - packet.payload.size());
  const std::size_t byte_count =
      is_ipv4 ? load_big_endian16(&bytes[ipv4::kLengthOffset])
              : ipv6::kHeaderBytes + load_big_endian16(&bytes[ipv6::kPayloadLengthOffset]);
  if (byte_count <= packet.bytes.size() || byte_count > kMaxIpPacketBytes) {
    return ParseError::kBadIpLength;
  }
  packet.flow.protocol = packet.protocol;
  packet.ip_byte_count = byte_count;
  packet.payload_byte_count = byte_count - packet.bytes.size();
  packet.payload = packet.payload.first(0);
  packet.is_payload_omitted = true;
  return ParseError::kNone;
}

std::optional<IpAddress> read_local_address(ByteView bytes, Direction direction) {
  const bool is_outbound = direction == Direction::kOutbound;
  // Only an outbound error can have a local host other than that of its outer header.
  const auto parse_address = [&] {
    Packet packet;
    parse_packet(bytes, direction, packet);
    return packet.flow.local_address;
  };
  if (bytes.size() >= ipv4::kMinHeaderBytes && bytes[0] >> 4U == 4) {
    if (is_outbound && bytes[ipv4::kProtocolOffset] == kIcmp) [[unlikely]]
      return parse_address();
    return IpAddress::from_ipv4(
        load_big_endian32(&bytes[is_outbound ? ipv4::kSourceOffset : ipv4::kDestinationOffset]));
  }
  if (bytes.size() < ipv6::kHeaderBytes || bytes[0] >> 4U != 6) return std::nullopt;
  if (const std::uint8_t protocol = bytes[ipv6::kNextHeaderOffset];
      is_outbound && protocol != kTcp && protocol != kUdp) [[unlikely]] {
    return parse_address();
  }
  return load_unaligned<IpAddress>(
      &bytes[is_outbound ? ipv6::kSourceOffset : ipv6::kDestinationOffset]);
}

std::uint32_t steer_packet(const AddressPlan& plan, ByteView bytes, Direction direction) {
  const std::optional<IpAddress> address = read_local_address(bytes, direction);
  return address ? plan.get_partition(*address) : 0;
}

std::optional<Packet> parse_reassembled(const Packet& first_fragment, ByteView data) {
  if (data.size() > kMaxIpPacketBytes || data.size() < first_fragment.fragment_transport_offset) {
    return std::nullopt;
  }
  Packet packet = first_fragment;
  packet.bytes = {};
  packet.payload = data.subspan(packet.fragment_transport_offset);
  packet.has_more_fragments = false;
  packet.fragment_offset = 0;
  packet.fragment_transport_offset = 0;
  if (read_transport(packet.payload, packet) != ParseError::kNone) return std::nullopt;
  // `data` has the port as it arrived, which for an inbound packet is the public one.
  if (packet.is_translated && !packet.is_outbound()) {
    packet.flow.local_port = first_fragment.flow.local_port;
  }
  packet.ip_byte_count = std::min<std::size_t>(
      first_fragment.ip_byte_count - first_fragment.payload_byte_count + data.size(),
      kMaxIpPacketBytes);
  packet.payload_byte_count = packet.payload.size();
  return packet;
}

ByteView find_transport_message(const Packet& packet) {
  Packet ip_fields;
  read_ip(packet.bytes, ip_fields);
  return {ip_fields.payload.data(), packet.payload.data() + packet.payload.size()};
}

bool has_valid_checksum(const Packet& packet) {
  if (packet.is_payload_omitted) return true;  // The edge has verified it.
  // The checksum covers the addresses as they arrived, not those of a translated `packet.flow`.
  if (const std::size_t offset = find_adjacent_addresses(packet); offset != 0) [[likely]] {
    const std::size_t header_byte_count =
        packet.has_ipv4_header() ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes;
    const std::uint32_t segment_byte_count = packet.bytes.size() - header_byte_count;
    return finish_checksum(
               sum_words(packet.bytes.subspan(offset)) +
               __builtin_bswap32(std::uint32_t{packet.protocol} << 16U | segment_byte_count)) == 0;
  }
  Packet arrived;
  if (parse_packet(packet.bytes, packet.direction, arrived) != ParseError::kNone) return false;
  if (icmp::is_error(arrived.protocol, arrived.icmp_type)) return !arrived.has_bad_icmp_checksum;
  if (arrived.protocol != kTcp && arrived.protocol != kUdp && !is_icmp(arrived)) return true;
  const ByteView message = find_transport_message(arrived);
  if (arrived.protocol == kUdp && !arrived.is_fragment() &&
      load_unaligned<std::uint16_t>(&message[udp::kChecksumOffset]) == 0) {
    return arrived.is_ipv4();  // RFC 8200 section 8.1: only IPv4 may omit the UDP checksum.
  }
  return is_message_checksum_valid(arrived, message);
}

}  // namespace chainkeeper
