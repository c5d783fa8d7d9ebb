#include "traffic/packet_repair.h"

#include <algorithm>
#include <cstdint>

#include "packet/checksum.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

bool has_ipv6_header(ByteView packet) {
  return packet.size() >= ipv6::kHeaderBytes && packet[0] >> 4U == 6;
}

// Returns 0 if the header is incomplete. Excludes IPv6 extension headers.
std::size_t get_ip_header_byte_count(ByteView packet) {
  return has_ipv6_header(packet) ? ipv6::kHeaderBytes : ipv4::get_header_byte_count(packet);
}

void set_ip_length(MutableByteView packet) {
  if (has_ipv6_header(packet)) {
    store_big_endian16(&packet[ipv6::kPayloadLengthOffset], packet.size() - ipv6::kHeaderBytes);
    return;
  }
  store_big_endian16(&packet[ipv4::kLengthOffset], packet.size());
  set_ipv4_checksum(packet.first(ipv4::get_header_byte_count(packet)));
}

// Returns the IP and TCP headers and removes them from `packet`, or returns nothing.
std::optional<PacketBytes> take_tcp_headers(ByteView& packet) {
  // RFC 2675: the hop-by-hop header with the length of a packet above 64 KiB.
  constexpr std::size_t kJumboHeaderBytes = 8;
  constexpr std::uint16_t kJumboLengthAndOption = 0x00c2;
  const bool is_ipv6 = has_ipv6_header(packet);
  std::size_t offset = get_ip_header_byte_count(packet);
  PacketBytes headers(packet.data(), packet.data() + offset);
  std::uint8_t& protocol = headers[is_ipv6 ? ipv6::kNextHeaderOffset : ipv4::kProtocolOffset];
  if (is_ipv6 && protocol == ipv6::kHopByHopHeader &&
      load_big_endian16(&packet[offset + 1]) == kJumboLengthAndOption) {
    protocol = packet[offset];
    offset += kJumboHeaderBytes;
  }
  const bool is_fragment =
      !is_ipv6 && (load_big_endian16(&packet[ipv4::kFragmentOffset]) & ~ipv4::kDontFragment) != 0;
  const ByteView tcp_header =
      packet.subspan(offset, (packet[offset + tcp::kHeaderLengthOffset] >> 4U) * std::size_t{4});
  if (protocol != kTcp || is_fragment || tcp_header.size() < tcp::kMinHeaderBytes) return {};
  headers.insert(headers.end(), tcp_header.begin(), tcp_header.end());
  packet = packet.subspan(offset + tcp_header.size());
  return headers;
}

// `segments` have the checksum of the segment that `headers` and `payload` formed. If that was
// valid, they get valid ones. An unfinished one stays, because the flow's smaller segments have
// such too.
void repair_checksums(std::vector<PacketBytes>& segments, ByteView headers, ByteView payload) {
  Packet first;
  if (parse_packet(segments.front(), Direction::kOutbound, first) != ParseError::kNone) return;
  const IpAddress source = first.get_source_address();
  const IpAddress destination = first.get_destination_address();
  const std::size_t tcp_offset = get_ip_header_byte_count(headers);
  const ByteView tcp_header = headers.subspan(tcp_offset);
  const std::uint64_t sum =
      sum_pseudo_header(source, destination, kTcp, tcp_header.size() + payload.size()) +
      sum_words(tcp_header) + sum_words(payload);
  if (finish_checksum(sum) != 0) return;
  for (PacketBytes& segment : segments) {
    set_transport_checksum(source, destination, kTcp, MutableByteView(segment).subspan(tcp_offset));
  }
}

}  // namespace

std::optional<std::size_t> find_ip_length(ByteView packet) {
  if (has_ipv6_header(packet)) {
    return ipv6::kHeaderBytes + load_big_endian16(&packet[ipv6::kPayloadLengthOffset]);
  }
  if (packet.size() < ipv4::kMinHeaderBytes || packet[0] >> 4U != 4) return std::nullopt;
  const std::size_t byte_count = load_big_endian16(&packet[ipv4::kLengthOffset]);
  return byte_count >= ipv4::kMinHeaderBytes ? std::optional(byte_count) : std::nullopt;
}

bool has_offloaded_length(ByteView packet) {
  if (!has_ipv6_header(packet)) {
    return ipv4::get_header_byte_count(packet) != 0 &&
           load_big_endian16(&packet[ipv4::kLengthOffset]) == 0;
  }
  // Fewer bytes may be the padding of a packet that really has no payload.
  return load_big_endian16(&packet[ipv6::kPayloadLengthOffset]) == 0 &&
         packet.size() >= ipv6::kHeaderBytes + tcp::kMinHeaderBytes;
}

std::optional<PacketBytes> pad_packet(ByteView packet, std::size_t byte_count) {
  if (get_ip_header_byte_count(packet) == 0) return std::nullopt;
  PacketBytes padded(packet.begin(), packet.end());
  padded.resize(byte_count);
  // Zeros are valid TCP options, so only the fixed part of that header is required.
  std::size_t required_byte_count = get_ip_header_byte_count(packet) + tcp::kMinHeaderBytes;
  Packet parsed;
  if (parse_packet(padded, Direction::kOutbound, parsed) == ParseError::kNone &&
      (!parsed.is_fragment() || parsed.fragment_offset != 0)) {
    const bool follows_ip_header =
        parsed.is_ipv4() || packet[ipv6::kNextHeaderOffset] == parsed.protocol;
    const std::size_t header_byte_count = parsed.ip_byte_count - parsed.payload_byte_count;
    required_byte_count =
        follows_ip_header ? std::min(required_byte_count, header_byte_count) : header_byte_count;
  }
  if (packet.size() < required_byte_count) return std::nullopt;
  return padded;
}

std::vector<PacketBytes> segment_packet(ByteView packet, std::size_t max_byte_count) {
  std::vector<PacketBytes> segments;
  if (packet.size() <= max_byte_count) {
    set_ip_length(segments.emplace_back(packet.begin(), packet.end()));
    return segments;
  }
  if (get_ip_header_byte_count(packet) == 0) return {};
  const std::optional<PacketBytes> headers = take_tcp_headers(packet);
  if (!headers) return {};
  const std::size_t step = max_byte_count - headers->size();
  for (std::size_t offset = 0; offset < packet.size(); offset += step) {
    const ByteView payload = packet.subspan(offset, std::min(step, packet.size() - offset));
    PacketBytes& segment = segments.emplace_back(*headers);
    segment.insert(segment.end(), payload.begin(), payload.end());
    set_ip_length(segment);
    std::uint8_t* header = &segment[get_ip_header_byte_count(segment)];
    store_big_endian32(header + tcp::kSequenceOffset,
                       load_big_endian32(header + tcp::kSequenceOffset) + offset);
    if (offset + step < packet.size()) header[tcp::kFlagsOffset] &= ~(kTcpFin | kTcpPsh);
  }
  if (!segments.empty()) repair_checksums(segments, *headers, packet);
  return segments;
}

}  // namespace chainkeeper
