#include "packet/rewrite.h"

#include <algorithm>
#include <cstring>

#include "chainkeeper/tcp_edit.h"
#include "packet/checksum_change.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kUrgentPointerOffset = 18;

// `transport` has at least 8 bytes.
SumChange rewrite_transport(MutableByteView transport, std::uint8_t protocol, bool is_source,
                            SumChange address_change, std::uint16_t port) {
  const std::uint16_t port_word = __builtin_bswap16(port);
  if (protocol == kIcmp) {
    // The identifier is the port of the end that sends the requests.
    if (!(is_source ? icmp::is_echo_request(kIcmp, transport[0])
                    : icmp::is_echo_reply(kIcmp, transport[0]))) {
      return 0;
    }
    const SumChange change = replace_field(&transport[icmp::kIdentifierOffset], port_word);
    const SumChange checksum_change = adjust_checksum(&transport[icmp::kChecksumOffset], change);
    repair_zero_message(transport);
    return change + checksum_change;
  }
  if (protocol != kTcp && protocol != kUdp) return 0;
  const SumChange change = replace_field(&transport[is_source ? 0 : 2], port_word);
  if (protocol == kUdp) {
    return change + adjust_udp_checksum(&transport[udp::kChecksumOffset], change + address_change);
  }
  if (transport.size() < tcp::kChecksumOffset + 2) return change;  // A quote may end before it.
  return change + adjust_checksum(&transport[tcp::kChecksumOffset], change + address_change);
}

// Rewrites one end of a packet or a quote that has a complete IPv4 header. Returns the change to
// the sum of `bytes`.
[[gnu::always_inline]] inline SumChange rewrite_endpoint(MutableByteView bytes, bool is_source,
                                                         std::uint32_t address,
                                                         std::uint16_t port) {
  const MutableByteView transport = bytes.subspan((bytes[0] & 0xfU) * 4);
  const bool has_transport_header =
      (load_big_endian16(&bytes[ipv4::kFragmentOffset]) & ipv4::kFragmentOffsetMask) == 0 &&
      transport.size() >= 8;
  const SumChange address_change =
      replace_field(&bytes[is_source ? ipv4::kSourceOffset : ipv4::kDestinationOffset],
                    __builtin_bswap32(address));
  const SumChange change =
      address_change + adjust_checksum(&bytes[ipv4::kChecksumOffset], address_change);
  if (!has_transport_header) return change;
  return change + rewrite_transport(transport, bytes[ipv4::kProtocolOffset], is_source,
                                    address_change, port);
}

// RFC 5508 REQ-4 and REQ-5. The parser decides whether there is a quote of the local end.
[[gnu::noinline]] void rewrite_quote(MutableByteView bytes, Direction direction,
                                     std::uint32_t address, std::uint16_t port) {
  Packet packet;
  if (parse_packet(bytes, direction, packet) != ParseError::kNone || !packet.is_icmp_error) return;
  const std::size_t quote_offset = packet.payload.data() - bytes.data();
  const SumChange change = rewrite_endpoint(bytes.subspan(quote_offset, packet.payload.size()),
                                            !packet.is_outbound(), address, port);
  adjust_checksum(&bytes[quote_offset - icmp::kHeaderBytes + icmp::kChecksumOffset], change);
}

// Includes the length in the pseudo-header.
SumChange sum_segment(ByteView segment) {
  return sum_words(segment) + __builtin_bswap16(segment.size());
}

void replace_with_padding(MutableByteView option) {
  constexpr std::uint8_t kNoOperation = 1;
  std::ranges::fill(option, kNoOperation);
}

// RFC 7413 section 4.1.1, and its experimental form (RFC 6994).
void remove_fast_open_option(MutableByteView options) {
  constexpr std::uint8_t kFastOpen = 34;
  constexpr std::uint8_t kExperiment = 254;
  constexpr std::uint16_t kFastOpenExperimentId = 0xf989;
  visit_options(options, [&](MutableByteView option) {
    if (option[0] == kFastOpen || (option[0] == kExperiment && option.size() >= 4 &&
                                   load_big_endian16(&option[2]) == kFastOpenExperimentId)) {
      replace_with_padding(option);
    }
  });
}

// RFC 8684 section 3.
void remove_multipath_options(MutableByteView options) {
  constexpr std::uint8_t kMultipath = 30;
  visit_options(options, [&](MutableByteView option) {
    if (option[0] == kMultipath) replace_with_padding(option);
  });
}

// Returns the rest of `segment`. The urgent pointer counts from the sequence number (RFC 9293
// section 3.1).
MutableByteView remove_payload_prefix(MutableByteView segment, const Packet& packet,
                                      std::uint16_t byte_count) {
  constexpr std::size_t kSequenceOffset = 4;
  const MutableByteView payload = segment.last(packet.payload.size());
  std::memmove(payload.data(), payload.data() + byte_count, payload.size() - byte_count);
  store_big_endian32(&segment[kSequenceOffset], packet.tcp_sequence + byte_count);
  const int urgent_pointer = load_big_endian16(&segment[kUrgentPointerOffset]);
  store_big_endian16(&segment[kUrgentPointerOffset], std::max(urgent_pointer - byte_count, 0));
  return segment.first(segment.size() - byte_count);
}

// Returns no bytes unless `bytes` is an unfragmented TCP segment.
MutableByteView find_tcp_segment(MutableByteView bytes, Packet& packet) {
  if (parse_packet(bytes, Direction::kOutbound, packet) != ParseError::kNone ||
      packet.protocol != kTcp || packet.is_fragment()) {
    return {};
  }
  const ByteView segment = find_transport_message(packet);
  return bytes.subspan(segment.data() - bytes.data(), segment.size());
}

// `bytes` is a well-formed IP packet, apart from its length field.
void set_ip_length(MutableByteView bytes) {
  if (ipv4::get_header_byte_count(bytes) == 0) {
    return store_big_endian16(&bytes[ipv6::kPayloadLengthOffset],
                              bytes.size() - ipv6::kHeaderBytes);
  }
  adjust_checksum(&bytes[ipv4::kChecksumOffset],
                  replace_field(&bytes[ipv4::kLengthOffset], __builtin_bswap16(bytes.size())));
}

}  // namespace

void rewrite_local_endpoint(MutableByteView bytes, Direction direction, std::uint32_t address,
                            std::uint16_t port) {
  const std::size_t header_byte_count = ipv4::get_header_byte_count(bytes);
  if (header_byte_count == 0) return;
  const std::size_t ip_byte_count = load_big_endian16(&bytes[ipv4::kLengthOffset]);
  bytes = bytes.first(std::clamp(ip_byte_count, header_byte_count, bytes.size()));
  if (bytes[ipv4::kProtocolOffset] == kIcmp) rewrite_quote(bytes, direction, address, port);
  rewrite_endpoint(bytes, direction == Direction::kOutbound, address, port);
}

void rewrite_ip_id(MutableByteView bytes, std::uint32_t ip_id) {
  if (ipv4::get_header_byte_count(bytes) != 0) [[likely]] {
    adjust_checksum(&bytes[ipv4::kChecksumOffset],
                    replace_field(&bytes[ipv4::kIdOffset], __builtin_bswap16(ip_id)));
    return;
  }
  // The identification ends the Fragment header, which the fragment data follows.
  Packet packet;
  if (parse_packet(bytes, Direction::kOutbound, packet) == ParseError::kNone &&
      packet.is_fragment()) {
    store_big_endian32(&bytes[packet.payload.data() - bytes.data() - sizeof(ip_id)], ip_id);
  }
}

// The quoted header's checksum cancels the change, so the ICMP checksum stays.
void rewrite_quoted_ip_id(MutableByteView bytes, std::uint16_t ip_id) {
  Packet packet;
  if (parse_packet(bytes, Direction::kInbound, packet) != ParseError::kNone || !packet.is_ipv4() ||
      packet.protocol != kIcmp || packet.is_fragment() ||
      !icmp::is_error(kIcmp, packet.icmp_type)) {
    return;
  }
  const MutableByteView quote =
      bytes.subspan(packet.payload.data() - bytes.data(), packet.payload.size());
  if (ipv4::get_header_byte_count(quote) != 0) rewrite_ip_id(quote, ip_id);
}

MutableByteView rewrite_tcp_segment(MutableByteView bytes, unsigned edit_mask,
                                    std::uint16_t prefix_byte_count) {
  Packet packet;
  MutableByteView segment = find_tcp_segment(bytes, packet);
  if (segment.empty()) return bytes;
  const std::size_t header_offset = segment.data() - bytes.data();
  const SumChange old_sum = sum_segment(segment);
  if (has_tcp_edit(edit_mask, TcpEdit::kClearUrgent)) {
    segment[tcp::kFlagsOffset] &= ~kTcpUrg;
    store_big_endian16(&segment[kUrgentPointerOffset], 0);
  }
  if (has_tcp_edit(edit_mask, TcpEdit::kRemoveMultipath)) {
    remove_multipath_options(
        segment.first(segment.size() - packet.payload.size()).subspan(tcp::kMinHeaderBytes));
  }
  if (has_tcp_edit(edit_mask, TcpEdit::kRemoveData)) {
    if (prefix_byte_count != 0 && prefix_byte_count <= packet.payload.size()) {
      segment = remove_payload_prefix(segment, packet, prefix_byte_count);
    } else {
      segment = segment.first(segment.size() - packet.payload.size());
      segment[tcp::kFlagsOffset] &= ~kTcpFin;
      remove_fast_open_option(segment.subspan(tcp::kMinHeaderBytes));
    }
    bytes = bytes.first(header_offset + segment.size());
    set_ip_length(bytes);
  }
  adjust_checksum(&segment[tcp::kChecksumOffset], finish_checksum(old_sum) + sum_segment(segment));
  return bytes;
}

// RFC 9293 section 3.7.1. The option can start at an odd offset, so the whole header is summed.
void rewrite_tcp_mss(MutableByteView bytes, std::uint16_t max_byte_count) {
  constexpr std::uint8_t kMaxSegmentSize = 2;
  Packet packet;
  const MutableByteView segment = find_tcp_segment(bytes, packet);
  if (segment.empty() || (packet.tcp_flags & kTcpSyn) == 0) return;
  const MutableByteView header = segment.first(segment.size() - packet.payload.size());
  visit_options(header.subspan(tcp::kMinHeaderBytes), [&](MutableByteView option) {
    if (option[0] != kMaxSegmentSize || option.size() != 4 ||
        load_big_endian16(&option[2]) <= max_byte_count) {
      return;
    }
    const SumChange old_sum = sum_words(header);
    store_big_endian16(&option[2], max_byte_count);
    adjust_checksum(&header[tcp::kChecksumOffset], finish_checksum(old_sum) + sum_words(header));
  });
}

void build_icmp_error(ByteView original, std::uint8_t type, std::uint8_t code,
                      std::uint32_t source_address, ByteWriter& writer) {
  constexpr std::size_t kQuoteOffset = ipv4::kMinHeaderBytes + icmp::kHeaderBytes;
  const std::size_t header_byte_count = ipv4::get_header_byte_count(original);
  CHECK_INVARIANT(header_byte_count != 0, "original has {} bytes and no IPv4 header",
                  original.size());
  const std::size_t quote_byte_count =
      std::min({header_byte_count + 8, original.size(),
                std::size_t{load_big_endian16(&original[ipv4::kLengthOffset])}});
  const std::size_t byte_count = kQuoteOffset + quote_byte_count;
  const MutableByteView bytes(writer.extend(byte_count), byte_count);
  std::fill_n(bytes.begin(), kQuoteOffset, 0);
  std::copy_n(original.begin(), quote_byte_count, bytes.begin() + kQuoteOffset);
  bytes[0] = 0x45;
  bytes[1] = 0xc0;  // RFC 1812 section 4.3.2.5: precedence 6.
  store_big_endian16(&bytes[ipv4::kLengthOffset], byte_count);
  // RFC 6864: an atomic datagram needs no unique identification.
  store_big_endian16(&bytes[ipv4::kFragmentOffset], ipv4::kDontFragment);
  bytes[ipv4::kTtlOffset] = 64;
  bytes[ipv4::kProtocolOffset] = kIcmp;
  store_big_endian32(&bytes[ipv4::kSourceOffset], source_address);
  std::copy_n(&original[ipv4::kSourceOffset], 4, &bytes[ipv4::kDestinationOffset]);
  set_ipv4_checksum(bytes.first(ipv4::kMinHeaderBytes));
  const MutableByteView message = bytes.subspan(ipv4::kMinHeaderBytes);
  message[0] = type;
  message[1] = code;
  set_transport_checksum({}, {}, kIcmp, message);
}

}  // namespace chainkeeper
