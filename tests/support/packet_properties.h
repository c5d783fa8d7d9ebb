// Properties of the packet module that hold for any bytes. A unit test and a fuzzer share them.
#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/invariant.h"
#include "packet/checksum.h"
#include "packet/descriptor.h"
#include "packet/headers.h"
#include "packet/parser.h"
#include "packet/rewrite.h"

namespace chainkeeper {

inline auto get_descriptor_fields(const Packet& packet) {
  return std::make_tuple(
      packet.flow, packet.icmp_error_source, packet.tcp_sequence, packet.tcp_acknowledgement,
      packet.ip_id, packet.ip_byte_count, packet.payload_byte_count, packet.fragment_offset,
      packet.fragment_transport_offset, packet.tcp_window, packet.protocol, packet.tcp_flags,
      packet.tcp_window_scale, packet.icmp_type, packet.icmp_code, packet.ttl, packet.direction,
      packet.has_ports, packet.is_icmp_error, packet.has_bad_icmp_checksum,
      packet.has_more_fragments, packet.has_dont_fragment, packet.quoted_ip_id,
      packet.quoted_ip_byte_count, packet.is_quote_fragment, packet.has_quoted_dont_fragment);
}

inline void check_descriptor_round_trip(const Packet& packet) {
  ByteWriter writer;
  encode_descriptor(packet, writer);
  ByteReader reader(writer.get_view());
  Packet decoded;
  decode_descriptor(reader, decoded);
  CHECK_INVARIANT(
      reader.is_at_end() && get_descriptor_fields(decoded) == get_descriptor_fields(packet),
      "a descriptor of {} bytes does not reproduce its packet", writer.size());
}

// The headers of a TCP or UDP packet describe it as the whole packet does.
inline void check_headers_alone(const Packet& packet) {
  if ((packet.protocol != kTcp && packet.protocol != kUdp) || packet.is_fragment() ||
      packet.payload.empty() || &packet.payload.back() != &packet.bytes.back()) {
    return;
  }
  const ByteView headers = packet.bytes.first(packet.bytes.size() - packet.payload.size());
  Packet parsed;
  CHECK_INVARIANT(parse_headers(headers, packet.direction, parsed) == ParseError::kNone &&
                      get_descriptor_fields(parsed) == get_descriptor_fields(packet),
                  "{} bytes of headers do not reproduce their packet", headers.size());
}

// `bytes` is the result of translating `original` to `address`.
inline void check_rewritten_packet(const Packet& original, ByteView bytes, std::uint32_t address) {
  Packet rewritten;
  CHECK_INVARIANT(parse_packet(bytes, original.direction, rewritten) == ParseError::kNone,
                  "a rewritten packet is malformed");
  const IpAddress expected_address = IpAddress::from_ipv4(address);
  CHECK_INVARIANT(
      rewritten.flow.local_address == expected_address &&
          (!original.is_outbound() || rewritten.get_source_address() == expected_address),
      "the untranslated address {} remains", to_string(original.flow.local_address));
  CHECK_INVARIANT(rewritten.flow.remote_address == original.flow.remote_address &&
                      rewritten.flow.remote_port == original.flow.remote_port,
                  "the remote end changed");
  // An echo reply of zeros only is invalid just because its checksum is +0 and not -0.
  const bool is_zero_message =
      original.protocol == kIcmp &&
      sum_words(original.bytes.subspan(ipv4::get_header_byte_count(original.bytes))) == 0;
  CHECK_INVARIANT(original.is_fragment() || is_zero_message ||
                      has_valid_checksum(rewritten) == has_valid_checksum(original),
                  "the validity of the checksum of protocol {} changed", original.protocol);
}

// Aborts on a violation. Returns whether `bytes` is a well-formed packet.
inline bool check_packet_properties(ByteView bytes, Direction direction, std::uint32_t address,
                                    std::uint16_t port) {
  const AddressPlan plan{.partition_count = 4096};
  Packet packet;
  parse_headers(bytes, direction, packet);
  const bool is_valid = parse_packet(bytes, direction, packet) == ParseError::kNone;
  const std::uint32_t partition = steer_packet(plan, bytes, direction);
  std::vector<std::uint8_t> rewritten(bytes.begin(), bytes.end());
  rewrite_local_endpoint(rewritten, direction, address, port);
  rewrite_ip_id(rewritten, port);
  rewrite_quoted_ip_id(rewritten, port);
  std::vector<std::uint8_t> edited(bytes.begin(), bytes.end());
  edited.resize(rewrite_tcp_segment(edited, /*edit_mask=*/port).size());
  if (!is_valid) return false;

  CHECK_INVARIANT(partition == plan.get_partition(packet.flow.local_address),
                  "partition {} is not that of {}", partition,
                  to_string(packet.flow.local_address));
  check_descriptor_round_trip(packet);
  check_headers_alone(packet);
  if (packet.is_fragment()) parse_reassembled(packet, packet.payload);
  Packet edited_packet;
  CHECK_INVARIANT(parse_packet(edited, direction, edited_packet) == ParseError::kNone &&
                      edited_packet.flow == packet.flow,
                  "the edit mask {} has damaged a packet", port);
  if (!packet.is_ipv4()) {
    rewrite_ip_id(rewritten, packet.ip_id);
    CHECK_INVARIANT(std::ranges::equal(rewritten, bytes), "an IPv6 packet changed");
    return true;
  }
  check_rewritten_packet(packet, rewritten, address);
  ByteWriter error;
  build_icmp_error(bytes, 3, 1, address, error);
  CHECK_INVARIANT(error.size() <= kMaxIcmpErrorBytes, "an ICMP error has {} bytes", error.size());
  return true;
}

}  // namespace chainkeeper
