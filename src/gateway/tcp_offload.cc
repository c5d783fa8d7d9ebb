#include "gateway/tcp_offload.h"

#include <algorithm>
#include <array>
#include <utility>

#include "packet/checksum.h"
#include "packet/headers.h"
#include "packet/parser.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxHeaderBytes = 512;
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

// The checksum field of `packet` was computed for a larger packet with `original_byte_count` bytes.
void finish_segment(MutableByteView packet, std::size_t transport_offset,
                    std::size_t original_byte_count) {
  set_ip_length(packet, transport_offset);
  const MutableByteView segment = packet.subspan(transport_offset);
  const std::uint16_t length_change = ~__builtin_bswap16(original_byte_count - packet.size());
  store_unaligned(&segment[tcp::kChecksumOffset],
                  finish_checksum(sum_words(segment) + length_change));
}

bool split_segments(const OffloadHeader& header, MutableByteView packet,
                    const std::function<void(ByteView)>& handle_packet) {
  const std::size_t transport_offset = header.checksum_start;
  const std::size_t step = header.segment_payload_byte_count;
  if (step == 0 || transport_offset + tcp::kMinHeaderBytes > packet.size() ||
      transport_offset < get_fixed_header_bytes(packet) || packet.size() > kMaxIpPacketBytes) {
    return false;
  }
  const std::size_t header_byte_count =
      transport_offset + (packet[transport_offset + tcp::kHeaderLengthOffset] >> 4U) * 4;
  if (header_byte_count < transport_offset + tcp::kMinHeaderBytes ||
      header_byte_count > std::min(packet.size() - 1, kMaxHeaderBytes)) {
    return false;
  }
  HeaderCopy headers;
  std::copy_n(packet.begin(), header_byte_count, headers.begin());
  const std::size_t payload_byte_count = packet.size() - header_byte_count;
  for (std::size_t offset = 0; offset < payload_byte_count; offset += step) {
    // The headers overwrite the end of the previous segment, so no payload is copied.
    const MutableByteView bytes =
        packet.subspan(offset, header_byte_count + std::min(step, payload_byte_count - offset));
    std::copy_n(headers.begin(), header_byte_count, bytes.begin());
    add_to_ip_id(bytes, offset / step);
    add_to_sequence(bytes.subspan(transport_offset), offset);
    if (offset + step < payload_byte_count) {
      bytes[transport_offset + tcp::kFlagsOffset] &= ~(kTcpFin | kTcpPsh);
    }
    finish_segment(bytes, transport_offset, packet.size());
    handle_packet(bytes);
  }
  return true;
}

std::uint64_t sum_pseudo_header(const Packet& segment, std::size_t transport_byte_count) {
  return sum_pseudo_header(segment.flow.local_address, segment.flow.remote_address, kTcp,
                           transport_byte_count);
}

// A joined packet gets new checksums, so those of its segments must be valid.
bool is_joinable(const Packet& packet) {
  if (packet.protocol != kTcp || packet.payload.empty() || packet.is_fragment() ||
      (packet.tcp_flags & ~kTcpPsh) != kTcpAck) {
    return false;
  }
  const ByteView ip_header = packet.bytes.first(get_fixed_header_bytes(packet.bytes));
  const ByteView segment = packet.bytes.subspan(ip_header.size());
  const bool has_plain_header =
      packet.is_ipv4() ? ip_header[0] == 0x45 && finish_checksum(sum_words(ip_header)) == 0
                       : ip_header[ipv6::kNextHeaderOffset] == kTcp;
  return has_plain_header &&
         finish_checksum(sum_pseudo_header(packet, segment.size()) + sum_words(segment)) == 0;
}

// Returns whether `headers` and `expected` differ only in lengths, checksums and the PSH flag.
bool are_headers_equivalent(ByteView headers, MutableByteView expected) {
  const std::size_t transport_offset = get_fixed_header_bytes(expected);
  const auto copy_field = [&](std::size_t offset) {
    std::copy_n(&headers[offset], 2, &expected[offset]);
  };
  copy_field(is_ipv4_packet(expected) ? ipv4::kLengthOffset : ipv6::kPayloadLengthOffset);
  if (is_ipv4_packet(expected)) copy_field(ipv4::kChecksumOffset);
  copy_field(transport_offset + tcp::kChecksumOffset);
  const std::size_t flags_offset = transport_offset + tcp::kFlagsOffset;
  expected[flags_offset] |= headers[flags_offset] & kTcpPsh;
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
    const std::uint16_t checksum =
        finish_checksum(sum_words(packet.subspan(header.checksum_start)));
    // RFC 768 needs 0xffff for 0, and to TCP they are equal.
    store_unaligned<std::uint16_t>(&packet[field_offset], checksum == 0 ? 0xffff : checksum);
  }
  handle_packet(packet);
  return true;
}

TcpCoalescer::TcpCoalescer(Sink sink) : sink_(std::move(sink)) {
  joined_.reserve(kMaxIpPacketBytes);
}

void TcpCoalescer::add_packet(ByteView bytes) {
  Packet packet;
  if (parse_packet(bytes, Direction::kOutbound, packet) != ParseError::kNone ||
      !is_joinable(packet)) {
    flush();
    sink_({}, bytes, 1);
    return;
  }
  if (segment_count_ == 0 || !try_append(packet)) {
    flush();
    joined_.assign(packet.bytes.begin(), packet.bytes.end());
    first_ = packet;
  }
  ++segment_count_;
  // Only the last segment may be short or have PSH.
  if (packet.payload_byte_count < first_.payload_byte_count || (packet.tcp_flags & kTcpPsh) != 0) {
    flush();
  }
}

void TcpCoalescer::flush() {
  if (segment_count_ == 0) return;
  const OffloadHeader header = segment_count_ > 1 ? finish_joined_packet() : OffloadHeader{};
  sink_(header, joined_, std::exchange(segment_count_, 0));
}

bool TcpCoalescer::try_append(const Packet& segment) {
  const std::size_t header_byte_count = first_.ip_byte_count - first_.payload_byte_count;
  if (segment.bytes.size() != header_byte_count + segment.payload.size() ||
      segment.payload.size() > first_.payload_byte_count ||
      joined_.size() + segment.payload.size() > kMaxIpPacketBytes) {
    return false;
  }
  const std::size_t transport_offset = get_fixed_header_bytes(joined_);
  HeaderCopy headers;
  const MutableByteView expected(headers.data(), header_byte_count);
  std::copy_n(joined_.begin(), header_byte_count, expected.begin());
  add_to_ip_id(expected, segment_count_);
  add_to_sequence(expected.subspan(transport_offset), joined_.size() - header_byte_count);
  if (!are_headers_equivalent(segment.bytes.first(header_byte_count), expected)) return false;
  joined_[transport_offset + tcp::kFlagsOffset] = segment.tcp_flags;
  joined_.insert(joined_.end(), segment.payload.begin(), segment.payload.end());
  return true;
}

OffloadHeader TcpCoalescer::finish_joined_packet() {
  const std::size_t transport_offset = get_fixed_header_bytes(joined_);
  set_ip_length(joined_, transport_offset);
  store_unaligned<std::uint16_t>(
      &joined_[transport_offset + tcp::kChecksumOffset],
      ~finish_checksum(sum_pseudo_header(first_, joined_.size() - transport_offset)));
  return {.flags = OffloadHeader::kNeedsChecksum,
          .segmentation = first_.is_ipv4() ? OffloadHeader::kTcpV4Segmentation
                                           : OffloadHeader::kTcpV6Segmentation,
          .header_byte_count =
              static_cast<std::uint16_t>(first_.ip_byte_count - first_.payload_byte_count),
          .segment_payload_byte_count = first_.payload_byte_count,
          .checksum_start = static_cast<std::uint16_t>(transport_offset),
          .checksum_offset = tcp::kChecksumOffset};
}

}  // namespace chainkeeper
