#include "gateway/offload.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "gateway/interfaces.h"
#include "packet/checksum.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxHeaderBytes = 512;
constexpr std::size_t kMaxUdpSegmentCount = 64;  // UDP_MAX_SEGMENTS in Linux before 6.9.
constexpr std::size_t kMinTcpSegmentBytes = 8;   // Linux cuts no smaller: TCP_MIN_GSO_SIZE.
using HeaderCopy = std::array<std::uint8_t, kMaxHeaderBytes>;

bool is_ipv4_packet(ByteView packet) { return packet[0] >> 4U == 4; }

// Returns the size of an IP header without options or extension headers.
std::size_t get_fixed_header_bytes(ByteView packet) {
  return is_ipv4_packet(packet) ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes;
}

// Sets the IP length to the size of `packet`. `transport_offset` is the size of an IPv4 header.
void set_ip_length(MutableByteView packet, std::size_t transport_offset) {
  if (is_ipv4_packet(packet)) {
    store_big_endian16(&packet[ipv4::kLengthOffset], packet.size());
    set_ipv4_checksum(packet.first(transport_offset));
  } else {
    store_big_endian16(&packet[ipv6::kPayloadLengthOffset], packet.size() - ipv6::kHeaderBytes);
  }
}

void add_to_ip_id(MutableByteView packet, std::size_t increment) {
  if (!is_ipv4_packet(packet)) return;
  std::uint8_t* field = &packet[ipv4::kIdOffset];
  store_big_endian16(field, load_big_endian16(field) + increment);
}

void add_to_sequence(MutableByteView segment, std::size_t increment) {
  std::uint8_t* field = &segment[tcp::kSequenceOffset];
  store_big_endian32(field, load_big_endian32(field) + increment);
}

std::size_t get_checksum_offset(bool is_udp) {
  return is_udp ? udp::kChecksumOffset : tcp::kChecksumOffset;
}

// Completes a checksum field that holds the sum of a pseudo-header.
void store_finished_checksum(std::uint64_t sum, bool is_udp, std::uint8_t* field) {
  const std::uint16_t checksum = finish_checksum(sum);
  // RFC 768: a computed UDP checksum of 0 is sent as 0xffff.
  store_unaligned<std::uint16_t>(field, is_udp && checksum == 0 ? 0xffff : checksum);
}

void set_lengths(MutableByteView packet, std::size_t transport_offset, bool is_udp) {
  set_ip_length(packet, transport_offset);
  if (!is_udp) return;
  store_big_endian16(&packet[transport_offset + udp::kLengthOffset],
                     packet.size() - transport_offset);
}

// The checksum field of `packet` was computed for a larger packet with `original_byte_count` bytes.
void finish_segment(MutableByteView packet, std::size_t transport_offset, bool is_udp,
                    std::size_t original_byte_count) {
  set_lengths(packet, transport_offset, is_udp);
  const MutableByteView segment = packet.subspan(transport_offset);
  const std::uint16_t length_change = ~__builtin_bswap16(original_byte_count - packet.size());
  store_finished_checksum(sum_words(segment) + length_change, is_udp,
                          &segment[get_checksum_offset(is_udp)]);
}

// Returns the size of the IP and transport headers, or nothing if no payload follows them.
std::optional<std::size_t> find_header_size(ByteView packet, std::size_t transport_offset,
                                            bool is_udp) {
  const std::size_t min_byte_count =
      transport_offset + (is_udp ? udp::kHeaderBytes : tcp::kMinHeaderBytes);
  if (min_byte_count > packet.size() || transport_offset < get_fixed_header_bytes(packet)) {
    return std::nullopt;
  }
  const std::size_t byte_count =
      is_udp ? min_byte_count
             : transport_offset + (packet[transport_offset + tcp::kHeaderLengthOffset] >> 4U) * 4;
  if (byte_count < min_byte_count || byte_count > std::min(packet.size() - 1, kMaxHeaderBytes)) {
    return std::nullopt;
  }
  return byte_count;
}

bool split_segments(const OffloadHeader& header, MutableByteView packet,
                    const std::function<void(ByteView)>& handle_packet) {
  const bool is_udp = header.segmentation == OffloadHeader::kUdpSegmentation;
  const std::size_t transport_offset = header.checksum_start;
  const std::size_t step = header.segment_payload_byte_count;
  const std::optional<std::size_t> header_size = find_header_size(packet, transport_offset, is_udp);
  if (step == 0 || !header_size || packet.size() > kMaxIpPacketBytes) return false;
  HeaderCopy headers;
  std::copy_n(packet.begin(), *header_size, headers.begin());
  const std::size_t payload_byte_count = packet.size() - *header_size;
  for (std::size_t offset = 0; offset < payload_byte_count; offset += step) {
    // The headers overwrite the end of the previous segment, so no payload is copied.
    const MutableByteView bytes =
        packet.subspan(offset, *header_size + std::min(step, payload_byte_count - offset));
    std::copy_n(headers.begin(), *header_size, bytes.begin());
    add_to_ip_id(bytes, offset / step);
    if (!is_udp) add_to_sequence(bytes.subspan(transport_offset), offset);
    if (!is_udp && offset + step < payload_byte_count) {
      bytes[transport_offset + tcp::kFlagsOffset] &= ~(kTcpFin | kTcpPsh);
    }
    finish_segment(bytes, transport_offset, is_udp, packet.size());
    handle_packet(bytes);
  }
  return true;
}

std::uint64_t sum_pseudo_header(const Packet& segment, std::size_t transport_byte_count) {
  return sum_pseudo_header(segment.flow.local_address, segment.flow.remote_address,
                           segment.protocol, transport_byte_count);
}

// A joined packet gets new checksums, so those of its segments must be valid.
bool is_joinable(const Packet& packet) {
  if (packet.payload.size() < (packet.protocol == kTcp ? kMinTcpSegmentBytes : 1)) return false;
  const ByteView ip_header = packet.bytes.first(get_fixed_header_bytes(packet.bytes));
  const ByteView segment = packet.bytes.subspan(ip_header.size());
  const bool has_plain_header =
      packet.is_ipv4() ? ip_header[0] == 0x45 && finish_checksum(sum_words(ip_header)) == 0
                       : ip_header[ipv6::kNextHeaderOffset] == packet.protocol;
  if (!has_plain_header) return false;
  const bool has_plain_segment =
      packet.protocol == kTcp ? (packet.tcp_flags & ~kTcpPsh) == kTcpAck
                              : load_big_endian16(&segment[udp::kLengthOffset]) == segment.size() &&
                                    load_big_endian16(&segment[udp::kChecksumOffset]) != 0;
  return has_plain_segment &&
         finish_checksum(sum_pseudo_header(packet, segment.size()) + sum_words(segment)) == 0;
}

// Returns whether `headers` and `expected` differ only in lengths, checksums and the PSH flag.
bool are_headers_equivalent(ByteView headers, MutableByteView expected, bool is_udp) {
  const std::size_t transport_offset = get_fixed_header_bytes(expected);
  const auto copy_field = [&](std::size_t offset) {
    std::copy_n(&headers[offset], 2, &expected[offset]);
  };
  copy_field(is_ipv4_packet(expected) ? ipv4::kLengthOffset : ipv6::kPayloadLengthOffset);
  if (is_ipv4_packet(expected)) copy_field(ipv4::kChecksumOffset);
  copy_field(transport_offset + get_checksum_offset(is_udp));
  if (is_udp) {
    copy_field(transport_offset + udp::kLengthOffset);
  } else {
    const std::size_t flags_offset = transport_offset + tcp::kFlagsOffset;
    expected[flags_offset] |= headers[flags_offset] & kTcpPsh;
  }
  return std::ranges::equal(headers, expected);
}

}  // namespace

bool finish_offloads(const OffloadHeader& header, MutableByteView packet,
                     const std::function<void(ByteView)>& handle_packet) {
  if (header.segmentation != OffloadHeader::kNoSegmentation) {
    return split_segments(header, packet, handle_packet);
  }
  if ((header.flags & OffloadHeader::kNeedsChecksum) != 0) {
    const std::size_t field_offset = header.checksum_start + header.checksum_offset;
    if (field_offset + 2 > packet.size()) return false;
    // The rule of UDP suits every protocol, because to the others 0 and 0xffff are equal.
    store_finished_checksum(sum_words(packet.subspan(header.checksum_start)), /*is_udp=*/true,
                            &packet[field_offset]);
  }
  handle_packet(packet);
  return true;
}

// Such a packet has the sum of its pseudo-header as its checksum. If a finished checksum has that
// value by chance, finishing it again changes nothing.
std::optional<OffloadHeader> infer_offloads(ByteView packet, std::size_t mtu) {
  if (packet.size() < ipv4::kMinHeaderBytes) return std::nullopt;
  const bool is_ipv4 = is_ipv4_packet(packet);
  const std::size_t start = get_fixed_header_bytes(packet);
  const std::uint8_t protocol = packet[is_ipv4 ? ipv4::kProtocolOffset : ipv6::kNextHeaderOffset];
  const std::size_t offset = get_checksum_offset(protocol == kUdp);
  if ((protocol != kTcp && protocol != kUdp) || start + offset + 2 > packet.size())
    return std::nullopt;
  const std::uint16_t pseudo_header_sum = ~finish_checksum(
      sum_words(packet.first(start).subspan(is_ipv4 ? ipv4::kSourceOffset : ipv6::kSourceOffset)) +
      __builtin_bswap16(protocol) + __builtin_bswap16(packet.size() - start));
  if (load_unaligned<std::uint16_t>(&packet[start + offset]) != pseudo_header_sum)
    return std::nullopt;
  if (is_ipv4 && (packet[0] != 0x45 || (load_big_endian16(&packet[ipv4::kFragmentOffset]) &
                                        ~ipv4::kDontFragment) != 0)) {
    return std::nullopt;
  }
  OffloadHeader header{.flags = OffloadHeader::kNeedsChecksum,
                       .checksum_start = static_cast<std::uint16_t>(start),
                       .checksum_offset = static_cast<std::uint16_t>(offset)};
  if (protocol == kTcp && packet.size() > mtu) {
    // The sender's segment size is unknown, and it would ignore an ICMP error about a larger one.
    header.segmentation =
        is_ipv4 ? OffloadHeader::kTcpV4Segmentation : OffloadHeader::kTcpV6Segmentation;
    header.segment_payload_byte_count =
        std::min(mtu, kMinMtu) - find_header_size(packet, start, /*is_udp=*/false).value_or(0);
  }
  return header;
}

void SegmentCoalescer::add_packet(ByteView bytes) {
  Packet packet;
  if (parse_packet(bytes, Direction::kOutbound, packet) != ParseError::kNone ||
      (packet.protocol != kTcp && packet.protocol != kUdp) || packet.is_fragment()) {
    flush();
    return sink_({}, bytes, 1);
  }
  const std::size_t index = hash_value(packet.flow) % trains_.size();
  if ((packet.protocol == kUdp && !joins_udp_) || !is_joinable(packet)) {
    flush_train(index);
    return sink_({}, bytes, 1);
  }
  Train& train = trains_[index];
  if (train.segment_count == 0 || !train.try_append(packet)) {
    flush_train(index);
    train.joined.assign(packet.bytes.begin(), packet.bytes.end());
    train.first = packet;
    open_train_mask_ |= std::uint64_t{1} << index;
  }
  ++train.segment_count;
  // Only the last segment may be short or have PSH.
  const bool is_last = packet.protocol == kUdp ? train.segment_count == kMaxUdpSegmentCount
                                               : (packet.tcp_flags & kTcpPsh) != 0;
  if (is_last || packet.payload_byte_count < train.first.payload_byte_count) flush_train(index);
}

void SegmentCoalescer::flush() {
  while (open_train_mask_ != 0) flush_train(std::countr_zero(open_train_mask_));
}

void SegmentCoalescer::flush_train(std::size_t index) {
  Train& train = trains_[index];
  if (train.segment_count == 0) return;
  open_train_mask_ &= ~(std::uint64_t{1} << index);
  const OffloadHeader header =
      train.segment_count > 1 ? train.finish_joined_packet() : OffloadHeader{};
  sink_(header, train.joined, std::exchange(train.segment_count, 0));
}

bool SegmentCoalescer::Train::try_append(const Packet& segment) {
  const std::size_t header_byte_count = first.ip_byte_count - first.payload_byte_count;
  if (segment.bytes.size() != header_byte_count + segment.payload.size() ||
      segment.payload.size() > first.payload_byte_count ||
      joined.size() + segment.payload.size() > kMaxIpPacketBytes) {
    return false;
  }
  const bool is_udp = first.protocol == kUdp;
  const std::size_t transport_offset = get_fixed_header_bytes(joined);
  HeaderCopy headers;
  const MutableByteView expected(headers.data(), header_byte_count);
  std::copy_n(joined.begin(), header_byte_count, expected.begin());
  add_to_ip_id(expected, segment_count);
  if (!is_udp)
    add_to_sequence(expected.subspan(transport_offset), joined.size() - header_byte_count);
  if (!are_headers_equivalent(segment.bytes.first(header_byte_count), expected, is_udp))
    return false;
  if (!is_udp) joined[transport_offset + tcp::kFlagsOffset] = segment.tcp_flags;
  joined.insert(joined.end(), segment.payload.begin(), segment.payload.end());
  return true;
}

OffloadHeader SegmentCoalescer::Train::finish_joined_packet() {
  const bool is_udp = first.protocol == kUdp;
  const std::size_t transport_offset = get_fixed_header_bytes(joined);
  set_lengths(joined, transport_offset, is_udp);
  store_unaligned<std::uint16_t>(
      &joined[transport_offset + get_checksum_offset(is_udp)],
      ~finish_checksum(sum_pseudo_header(first, joined.size() - transport_offset)));
  return {.flags = OffloadHeader::kNeedsChecksum,
          .segmentation = is_udp            ? OffloadHeader::kUdpSegmentation
                          : first.is_ipv4() ? OffloadHeader::kTcpV4Segmentation
                                            : OffloadHeader::kTcpV6Segmentation,
          .header_byte_count =
              static_cast<std::uint16_t>(first.ip_byte_count - first.payload_byte_count),
          .segment_payload_byte_count = first.payload_byte_count,
          .checksum_start = static_cast<std::uint16_t>(transport_offset),
          .checksum_offset = static_cast<std::uint16_t>(get_checksum_offset(is_udp))};
}

}  // namespace chainkeeper
