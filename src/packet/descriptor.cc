// A descriptor is a tag byte, the two addresses, and the fields of its form, in host byte order.
//
//   form     IPv4  IPv6  used for
//   UDP        18    42  an unfragmented datagram without IP options or extension headers
//   TCP        31    55  an unfragmented segment with less than 256 bytes of headers
//   general    63    87  everything else
#include "packet/descriptor.h"

#include "packet/headers.h"

namespace chainkeeper {
namespace {

constexpr std::uint8_t kInboundTag = 0x01;
constexpr std::uint8_t kIpv6Tag = 0x02;
constexpr std::uint8_t kDontFragmentTag = 0x04;
constexpr std::uint8_t kUdpFormTag = 0x08;
constexpr std::uint8_t kTcpFormTag = 0x10;
constexpr std::uint8_t kReplayedTag = 0x20;

constexpr std::size_t kCommonBytes = 9;
constexpr std::size_t kTcpBytes = 12;
constexpr std::size_t kGeneralBytes = kTcpBytes + 32;

constexpr std::uint8_t kPortsFlag = 0x01;
constexpr std::uint8_t kIcmpErrorFlag = 0x02;
constexpr std::uint8_t kBadIcmpChecksumFlag = 0x04;
constexpr std::uint8_t kMoreFragmentsFlag = 0x08;
constexpr std::uint8_t kQuotedFragmentFlag = 0x10;
constexpr std::uint8_t kQuotedDontFragmentFlag = 0x20;

// The cursors check no bounds: the tag determines the size of a descriptor.
struct WriteCursor {
  template <PlainData... Fields>
  void transfer(const Fields&... fields) {
    ((store_unaligned(position, fields), position += sizeof(Fields)), ...);
  }
  std::uint8_t* position;
};

struct ReadCursor {
  template <PlainData T>
  T read() {
    position += sizeof(T);
    return load_unaligned<T>(position - sizeof(T));
  }
  template <PlainData... Fields>
  void transfer(Fields&... fields) {
    ((fields = read<Fields>()), ...);
  }
  const std::uint8_t* position;
};

// Each list of fields serves both cursors, so the encoder and the decoder cannot disagree.

void transfer_common_fields(auto& cursor, auto& packet) {
  cursor.transfer(packet.flow.local_port, packet.flow.remote_port, packet.ip_byte_count,
                  packet.ttl);
}

void transfer_tcp_fields(auto& cursor, auto& packet) {
  cursor.transfer(packet.tcp_sequence, packet.tcp_acknowledgement, packet.tcp_window,
                  packet.tcp_flags, packet.tcp_window_scale);
}

void transfer_general_fields(auto& cursor, auto& packet) {
  transfer_tcp_fields(cursor, packet);
  cursor.transfer(packet.icmp_error_source, packet.payload_byte_count, packet.fragment_offset,
                  packet.fragment_transport_offset, packet.protocol, packet.flow.protocol,
                  packet.icmp_type, packet.icmp_code, packet.quoted_ip_id,
                  packet.quoted_ip_byte_count);
}

// Returns the size of a descriptor without its tag.
std::size_t get_body_byte_count(std::uint8_t tag) {
  const std::size_t byte_count = ((tag & kIpv6Tag) != 0 ? 32 : 8) + kCommonBytes;
  if ((tag & kUdpFormTag) != 0) return byte_count;
  return byte_count + ((tag & kTcpFormTag) != 0 ? kTcpBytes + 1 : kGeneralBytes + 1);
}

std::size_t get_udp_form_header_bytes(std::uint8_t tag) {
  return ((tag & kIpv6Tag) != 0 ? ipv6::kHeaderBytes : ipv4::kMinHeaderBytes) + udp::kHeaderBytes;
}

std::uint8_t choose_tag(const Packet& packet) {
  const bool is_ipv4 = packet.is_ipv4() && !packet.is_nat64();
  const std::uint8_t tag = (packet.is_outbound() ? 0 : kInboundTag) | (is_ipv4 ? 0 : kIpv6Tag) |
                           (packet.has_dont_fragment ? kDontFragmentTag : 0) |
                           (packet.is_replayed ? kReplayedTag : 0);
  if (!packet.has_ports || packet.is_fragment() || packet.ip_id > 0xffff) return tag;
  const std::size_t header_byte_count = packet.ip_byte_count - packet.payload_byte_count;
  if (packet.protocol == kTcp && header_byte_count <= 0xff) return tag | kTcpFormTag;
  if (packet.protocol == kUdp && header_byte_count == get_udp_form_header_bytes(tag)) {
    return tag | kUdpFormTag;
  }
  return tag;
}

}  // namespace

void encode_descriptor(const Packet& packet, ByteWriter& writer) {
  const std::uint8_t tag = choose_tag(packet);
  WriteCursor cursor{writer.extend(1 + get_body_byte_count(tag))};
  cursor.transfer(tag);
  if ((tag & kIpv6Tag) != 0) {
    cursor.transfer(packet.flow.local_address, packet.flow.remote_address);
  } else {
    cursor.transfer(packet.flow.local_address.to_ipv4(), packet.flow.remote_address.to_ipv4());
  }
  transfer_common_fields(cursor, packet);
  cursor.transfer(static_cast<std::uint16_t>(packet.ip_id));
  if ((tag & kUdpFormTag) != 0) return;
  if ((tag & kTcpFormTag) != 0) {
    transfer_tcp_fields(cursor, packet);
    cursor.transfer(static_cast<std::uint8_t>(packet.ip_byte_count - packet.payload_byte_count));
    return;
  }
  transfer_general_fields(cursor, packet);
  const std::uint8_t flags = (packet.has_ports ? kPortsFlag : 0) |
                             (packet.is_icmp_error ? kIcmpErrorFlag : 0) |
                             (packet.has_bad_icmp_checksum ? kBadIcmpChecksumFlag : 0) |
                             (packet.has_more_fragments ? kMoreFragmentsFlag : 0) |
                             (packet.is_quote_fragment ? kQuotedFragmentFlag : 0) |
                             (packet.has_quoted_dont_fragment ? kQuotedDontFragmentFlag : 0);
  cursor.transfer(static_cast<std::uint16_t>(packet.ip_id >> 16U), flags);
}

void decode_descriptor(ByteReader& reader, Packet& packet) {
  const auto tag = reader.read<std::uint8_t>();
  ReadCursor cursor{reader.read_bytes(get_body_byte_count(tag)).data()};
  reset_packet((tag & kInboundTag) != 0 ? Direction::kInbound : Direction::kOutbound, packet);
  packet.has_dont_fragment = (tag & kDontFragmentTag) != 0;
  packet.is_replayed = (tag & kReplayedTag) != 0;
  if ((tag & kIpv6Tag) != 0) {
    cursor.transfer(packet.flow.local_address, packet.flow.remote_address);
  } else {
    packet.flow.local_address = IpAddress::from_ipv4(cursor.read<std::uint32_t>());
    packet.flow.remote_address = IpAddress::from_ipv4(cursor.read<std::uint32_t>());
  }
  transfer_common_fields(cursor, packet);
  packet.ip_id = cursor.read<std::uint16_t>();
  if ((tag & kUdpFormTag) != 0) {
    packet.has_ports = true;
    packet.protocol = packet.flow.protocol = kUdp;
    packet.payload_byte_count = packet.ip_byte_count - get_udp_form_header_bytes(tag);
  } else if ((tag & kTcpFormTag) != 0) {
    packet.has_ports = true;
    packet.protocol = packet.flow.protocol = kTcp;
    transfer_tcp_fields(cursor, packet);
    packet.payload_byte_count = packet.ip_byte_count - cursor.read<std::uint8_t>();
  } else {
    transfer_general_fields(cursor, packet);
    packet.ip_id |= std::uint32_t{cursor.read<std::uint16_t>()} << 16U;
    const auto flags = cursor.read<std::uint8_t>();
    packet.has_ports = (flags & kPortsFlag) != 0;
    packet.is_icmp_error = (flags & kIcmpErrorFlag) != 0;
    packet.has_bad_icmp_checksum = (flags & kBadIcmpChecksumFlag) != 0;
    packet.has_more_fragments = (flags & kMoreFragmentsFlag) != 0;
    packet.is_quote_fragment = (flags & kQuotedFragmentFlag) != 0;
    packet.has_quoted_dont_fragment = (flags & kQuotedDontFragmentFlag) != 0;
  }
}

}  // namespace chainkeeper
