#include "chainkeeper/packet_builder.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

std::size_t get_transport_header_bytes(std::uint8_t protocol) {
  if (protocol == kTcp) return tcp::kMinHeaderBytes;
  if (protocol == kUdp) return udp::kHeaderBytes;
  return protocol == kIcmp || protocol == kIcmpV6 ? icmp::kHeaderBytes : 0;
}

void write_ipv4_header(const PacketSpec& spec, MutableByteView bytes) {
  bytes[0] = 0x45;
  store_big_endian16(&bytes[ipv4::kLengthOffset], bytes.size());
  store_big_endian16(&bytes[ipv4::kIdOffset], spec.ip_id);
  store_big_endian16(&bytes[ipv4::kFragmentOffset],
                     spec.has_dont_fragment ? ipv4::kDontFragment : 0);
  bytes[ipv4::kTtlOffset] = spec.ttl;
  bytes[ipv4::kProtocolOffset] = spec.protocol;
  store_big_endian32(&bytes[ipv4::kSourceOffset], spec.source.address.to_ipv4());
  store_big_endian32(&bytes[ipv4::kDestinationOffset], spec.destination.address.to_ipv4());
  set_ipv4_checksum(bytes.first(ipv4::kMinHeaderBytes));
}

void write_ipv6_header(const PacketSpec& spec, MutableByteView bytes) {
  bytes[0] = 0x60;
  store_big_endian16(&bytes[ipv6::kPayloadLengthOffset], bytes.size() - ipv6::kHeaderBytes);
  bytes[ipv6::kNextHeaderOffset] = spec.protocol;
  bytes[ipv6::kHopLimitOffset] = spec.ttl;
  store_unaligned(&bytes[ipv6::kSourceOffset], spec.source.address);
  store_unaligned(&bytes[ipv6::kDestinationOffset], spec.destination.address);
}

void write_transport_header(const PacketSpec& spec, MutableByteView message) {
  if (spec.protocol == kTcp || spec.protocol == kUdp) {
    store_big_endian16(&message[0], spec.source.port);
    store_big_endian16(&message[2], spec.destination.port);
  }
  if (spec.protocol == kTcp) {
    store_big_endian32(&message[tcp::kSequenceOffset], spec.tcp_sequence);
    store_big_endian32(&message[tcp::kAcknowledgementOffset], spec.tcp_acknowledgement);
    message[tcp::kHeaderLengthOffset] = (tcp::kMinHeaderBytes / 4) << 4U;
    message[tcp::kFlagsOffset] = spec.tcp_flags;
    store_big_endian16(&message[tcp::kWindowOffset], spec.tcp_window);
  } else if (spec.protocol == kUdp) {
    store_big_endian16(&message[udp::kLengthOffset], message.size());
  } else {
    message[0] = spec.icmp_type;
    message[1] = spec.icmp_code;
    store_big_endian32(&message[icmp::kIdentifierOffset], spec.icmp_rest);
  }
  set_transport_checksum(spec.source.address, spec.destination.address, spec.protocol, message);
}

// RFC 791 section 3.2: fragments after the first carry only the options with the copied flag.
void erase_uncopied_options(MutableByteView options) {
  constexpr std::uint8_t kNoOperation = 1;
  constexpr std::uint8_t kCopiedFlag = 0x80;
  while (options.size() >= 2 && options[0] != 0) {
    const std::size_t byte_count =
        options[0] == kNoOperation ? 1 : std::clamp<std::size_t>(options[1], 2, options.size());
    if ((options[0] & kCopiedFlag) == 0) std::fill_n(options.begin(), byte_count, kNoOperation);
    options = options.subspan(byte_count);
  }
}

PacketBytes build_ipv4_fragment(ByteView header, ByteView data, std::size_t offset, bool has_more,
                                std::uint32_t ip_id) {
  PacketBytes bytes(header.begin(), header.end());
  if (offset != 0) erase_uncopied_options(MutableByteView(bytes).subspan(ipv4::kMinHeaderBytes));
  bytes.insert(bytes.end(), data.begin(), data.end());
  // The original may itself be a fragment.
  const std::uint16_t original_field = load_big_endian16(&header[ipv4::kFragmentOffset]) &
                                       (ipv4::kMoreFragments | ipv4::kFragmentOffsetMask);
  store_big_endian16(&bytes[ipv4::kLengthOffset], bytes.size());
  store_big_endian16(&bytes[ipv4::kIdOffset], static_cast<std::uint16_t>(ip_id));
  store_big_endian16(&bytes[ipv4::kFragmentOffset],
                     (original_field + offset / 8) | (has_more ? ipv4::kMoreFragments : 0U));
  set_ipv4_checksum(MutableByteView(bytes).first(header.size()));
  return bytes;
}

PacketBytes build_ipv6_fragment(ByteView header, ByteView data, std::size_t offset, bool has_more,
                                std::uint32_t ip_id) {
  PacketBytes bytes(header.begin(), header.end());
  bytes.resize(ipv6::kHeaderBytes + ipv6::kFragmentHeaderBytes);
  bytes.insert(bytes.end(), data.begin(), data.end());
  store_big_endian16(&bytes[ipv6::kPayloadLengthOffset], bytes.size() - ipv6::kHeaderBytes);
  bytes[ipv6::kNextHeaderOffset] = ipv6::kFragmentHeader;
  // The original may itself be a fragment.
  const bool is_fragment = header.size() > ipv6::kHeaderBytes;
  const std::uint16_t original_field =
      is_fragment ? load_big_endian16(&header[ipv6::kHeaderBytes + 2]) : 0;
  ipv6::write_fragment_header(&bytes[ipv6::kHeaderBytes],
                              header[is_fragment ? ipv6::kHeaderBytes : ipv6::kNextHeaderOffset],
                              (original_field & 0xfff8U) + offset,
                              has_more || (original_field & 1U) != 0, ip_id);
  return bytes;
}

}  // namespace

Endpoint make_endpoint(std::string_view address, std::uint16_t port) {
  const std::optional<IpAddress> parsed = parse_address(address);
  if (!parsed) throw std::invalid_argument(fmt::format("\"{}\" is not an IP address", address));
  return {*parsed, port};
}

PacketBytes build_packet(const PacketSpec& spec) {
  const bool is_ipv4 = spec.source.address.is_ipv4();
  if (is_ipv4 != spec.destination.address.is_ipv4()) {
    throw std::invalid_argument(fmt::format("source {} and destination {} differ in IP version",
                                            to_string(spec.source.address),
                                            to_string(spec.destination.address)));
  }
  const std::size_t transport_offset = is_ipv4 ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes;
  const std::size_t payload_offset = transport_offset + get_transport_header_bytes(spec.protocol);
  if (payload_offset + spec.payload.size() > kMaxIpPacketBytes) {
    throw std::invalid_argument(fmt::format("payload has {} bytes, expected at most {}",
                                            spec.payload.size(),
                                            kMaxIpPacketBytes - payload_offset));
  }
  PacketBytes bytes(payload_offset + spec.payload.size());
  std::ranges::copy(get_text_bytes(spec.payload), bytes.data() + payload_offset);
  (is_ipv4 ? write_ipv4_header : write_ipv6_header)(spec, bytes);
  if (payload_offset != transport_offset) {
    write_transport_header(spec, MutableByteView(bytes).subspan(transport_offset));
  }
  return bytes;
}

std::vector<PacketBytes> fragment_packet(ByteView packet, std::size_t data_byte_count,
                                         std::uint32_t ip_id) {
  if (data_byte_count == 0 || data_byte_count % 8 != 0) {
    throw std::invalid_argument(
        fmt::format("data_byte_count is {}, expected a positive multiple of 8", data_byte_count));
  }
  const std::size_t ipv4_header_byte_count = ipv4::get_header_byte_count(packet);
  const bool is_ipv4 = ipv4_header_byte_count != 0;
  if (!is_ipv4 && (packet.size() < ipv6::kHeaderBytes || packet[0] >> 4U != 6)) {
    throw std::invalid_argument("packet has no complete IP header");
  }
  constexpr std::size_t kIpv6FragmentBytes = ipv6::kHeaderBytes + ipv6::kFragmentHeaderBytes;
  const bool is_ipv6_fragment = packet.size() >= kIpv6FragmentBytes &&
                                packet[ipv6::kNextHeaderOffset] == ipv6::kFragmentHeader;
  const ByteView header = packet.first(is_ipv4            ? ipv4_header_byte_count
                                       : is_ipv6_fragment ? kIpv6FragmentBytes
                                                          : ipv6::kHeaderBytes);
  const ByteView data = packet.subspan(header.size());
  std::vector<PacketBytes> fragments;
  for (std::size_t offset = 0; offset < data.size(); offset += data_byte_count) {
    const ByteView part = data.subspan(offset, std::min(data_byte_count, data.size() - offset));
    fragments.push_back((is_ipv4 ? build_ipv4_fragment : build_ipv6_fragment)(
        header, part, offset, offset + part.size() < data.size(), ip_id));
  }
  return fragments;
}

}  // namespace chainkeeper
