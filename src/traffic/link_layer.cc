#include "traffic/link_layer.h"

#include <algorithm>
#include <cstddef>

namespace chainkeeper {
namespace {

// The bytes from one header on, and the function that removes that header. A loop runs the
// decoders, so that no nesting of headers can exhaust the stack.
struct Layer {
  using Decoder = Layer (*)(ByteView bytes);

  Decoder decode = nullptr;  // Null if no IP packet follows.
  ByteView bytes;
  bool is_ip = false;
};

Layer skip_header(ByteView bytes, std::size_t header_byte_count, Layer::Decoder next) {
  return bytes.size() < header_byte_count ? Layer{} : Layer{next, bytes.subspan(header_byte_count)};
}

// These read zeros after the end, and skip_header then rejects the frame.
unsigned read_byte(ByteView bytes, std::size_t offset) {
  return offset < bytes.size() ? bytes[offset] : 0;
}
unsigned read_big_endian16(ByteView bytes, std::size_t offset) {
  return (read_byte(bytes, offset) << 8U) | read_byte(bytes, offset + 1);
}
unsigned read_little_endian16(ByteView bytes, std::size_t offset) {
  return __builtin_bswap16(read_big_endian16(bytes, offset));
}

std::size_t align_to_four(std::size_t byte_count) { return (byte_count + 3) / 4 * 4; }

Layer accept_ip(ByteView bytes) { return {.bytes = bytes, .is_ip = true}; }

// For headers that name no protocol, or an address family whose value differs between systems.
Layer detect_ip(ByteView bytes) {
  const unsigned version = read_byte(bytes, 0) >> 4U;
  return version == 4 || version == 6 ? accept_ip(bytes) : Layer{};
}

Layer::Decoder select_by_ether_type(unsigned ether_type);

template <std::size_t kHeaderBytes, std::size_t kTypeOffset = kHeaderBytes - 2>
Layer decode_typed_header(ByteView bytes) {
  return skip_header(bytes, kHeaderBytes,
                     select_by_ether_type(read_big_endian16(bytes, kTypeOffset)));
}

template <std::size_t kHeaderBytes, Layer::Decoder kNext>
Layer decode_fixed_header(ByteView bytes) {
  return skip_header(bytes, kHeaderBytes, kNext);
}

Layer decode_ethernet(ByteView bytes) { return decode_typed_header<14>(bytes); }

// IEEE 802.2, with the SNAP header of RFC 1042 or IEEE 802.1H, or with the SAP of IP.
Layer decode_llc(ByteView bytes) {
  const unsigned access_points = read_big_endian16(bytes, 0);
  if (access_points == 0x0606) return skip_header(bytes, 3, detect_ip);
  const bool has_ether_type = access_points == 0xaaaa && read_big_endian16(bytes, 3) == 0 &&
                              (read_byte(bytes, 5) == 0 || read_byte(bytes, 5) == 0xf8);
  return has_ether_type ? decode_typed_header<8>(bytes) : Layer{};
}

// RFC 3032. A first nibble of 0 is the control word of an Ethernet pseudowire (RFC 4385).
Layer decode_mpls(ByteView bytes) {
  if ((read_byte(bytes, 2) & 1U) == 0) return skip_header(bytes, 4, decode_mpls);
  if (read_byte(bytes, 4) >> 4U == 0) return skip_header(bytes, 8, decode_ethernet);
  return skip_header(bytes, 4, detect_ip);
}

// RFC 1661. The address and control fields are optional, and an odd protocol byte is the last.
Layer decode_ppp(ByteView bytes) {
  std::size_t offset = read_big_endian16(bytes, 0) == 0xff03 ? 2 : 0;
  unsigned protocol = read_byte(bytes, offset++);
  if (protocol % 2 == 0) protocol = (protocol << 8U) | read_byte(bytes, offset++);
  if (protocol == 0x21 || protocol == 0x57) return skip_header(bytes, offset, accept_ip);
  return protocol == 0x281 || protocol == 0x283 ? skip_header(bytes, offset, decode_mpls) : Layer{};
}

// PPP in HDLC framing (RFC 1662), or Cisco's HDLC.
Layer decode_serial(ByteView bytes) {
  return (read_byte(bytes, 0) & 0x7fU) == 0x0f ? decode_typed_header<4>(bytes) : decode_ppp(bytes);
}

// Unencrypted IEEE 802.11 data frames. Some drivers pad the header to a multiple of four bytes.
Layer decode_wifi(ByteView bytes) {
  const unsigned control = read_little_endian16(bytes, 0);
  if ((control & 0x400cU) != 0x0008) return {};
  const bool has_fourth_address = (control & 0x0300U) == 0x0300;
  const bool has_qos = (control & 0x0080U) != 0;
  const bool has_ht_control = has_qos && (control & 0x8000U) != 0;
  const std::size_t end =
      24 + (has_fourth_address ? 6 : 0) + (has_qos ? 2 : 0) + (has_ht_control ? 4 : 0);
  return skip_header(bytes, read_big_endian16(bytes, end) == 0xaaaa ? end : align_to_four(end),
                     decode_llc);
}

Layer decode_radiotap(ByteView bytes) {
  return skip_header(bytes, read_little_endian16(bytes, 2), decode_wifi);
}

Layer decode_pflog(ByteView bytes) {
  return skip_header(bytes, align_to_four(read_byte(bytes, 0)), detect_ip);
}

// The length and the type have the byte order of the capturing host, and every type is below 256.
Layer decode_nflog_attribute(ByteView bytes) {
  constexpr unsigned kPayloadType = 9;
  constexpr unsigned kTypeMask = 0x3fff;  // The other bits are flags.
  const bool is_big_endian = (read_little_endian16(bytes, 2) & kTypeMask) > 0xff;
  const auto read_field = is_big_endian ? read_big_endian16 : read_little_endian16;
  const std::size_t byte_count = read_field(bytes, 0);
  if (byte_count < 4) return {};
  if (read_field(bytes, 2) != kPayloadType) {
    return skip_header(bytes, align_to_four(byte_count), decode_nflog_attribute);
  }
  return skip_header(bytes.first(std::min(byte_count, bytes.size())), 4, detect_ip);
}

Layer::Decoder select_by_link_type(unsigned link_type);

// A little-endian header that has its own length and the link type of the rest.
template <std::size_t kLengthOffset, std::size_t kLinkTypeOffset>
Layer decode_wrapper(ByteView bytes) {
  const std::size_t byte_count = read_little_endian16(bytes, kLengthOffset);
  if (byte_count <= kLinkTypeOffset) return {};
  return skip_header(bytes, byte_count,
                     select_by_link_type(read_little_endian16(bytes, kLinkTypeOffset)));
}

// clang-format off
Layer::Decoder select_by_ether_type(unsigned ether_type) {
  constexpr unsigned kMaxFrameLength = 1500;  // IEEE 802.3 has a length in this field.
  switch (ether_type) {
    case 0x0800: case 0x86dd: return accept_ip;
    // IEEE 802.1Q, 802.1ad, and the stacked tags from before 802.1ad.
    case 0x8100: case 0x88a8: case 0x9100: case 0x9200: return decode_typed_header<4>;
    case 0x8847: case 0x8848: return decode_mpls;
    case 0x880b: return decode_ppp;
    case 0x8864: return decode_fixed_header<6, decode_ppp>;        // PPPoE session, RFC 2516.
    case 0x8870: return decode_llc;                                // In a jumbo frame.
    case 0x88e7: return decode_fixed_header<4, decode_ethernet>;   // IEEE 802.1ah.
    case 0x8903: return decode_fixed_header<2, decode_ethernet>;   // Cisco FabricPath.
    case 0x8926: return decode_typed_header<6>;                    // Cisco VN-Tag.
    case 0x893f: return decode_typed_header<8>;                    // IEEE 802.1BR.
    default: return ether_type <= kMaxFrameLength ? decode_llc : nullptr;
  }
}

Layer::Decoder select_by_link_type(unsigned link_type) {
  switch (link_type) {
    case 1: return decode_ethernet;
    case 12: case 14: case 101: case 228: case 229: return accept_ip;  // Raw IP.
    case 0: case 108: return decode_fixed_header<4, detect_ip>;        // BSD loopback.
    case 8: return decode_fixed_header<16, detect_ip>;                 // SLIP.
    case 9: case 50: return decode_serial;
    case 10: return decode_fixed_header<13, decode_llc>;               // FDDI.
    case 51: return decode_fixed_header<6, decode_ppp>;                // PPPoE.
    case 100: case 106: return decode_llc;                             // ATM.
    case 104: return decode_typed_header<4>;                           // Cisco HDLC.
    case 105: return decode_wifi;
    case 109: return decode_fixed_header<12, detect_ip>;               // BSD enc.
    case 113: return decode_typed_header<16>;                          // Linux cooked v1.
    case 117: return decode_pflog;
    case 127: return decode_radiotap;
    case 192: return decode_wrapper<2, 4>;                             // Per-Packet Information.
    case 204: return decode_fixed_header<1, decode_ppp>;               // PPP with a direction.
    case 219: return decode_mpls;
    case 226: return decode_fixed_header<24, detect_ip>;               // Solaris ipnet.
    case 239: return decode_fixed_header<4, decode_nflog_attribute>;
    case 258: return decode_wrapper<0, 8>;                             // Apple PKTAP.
    case 276: return decode_typed_header<20, 0>;                       // Linux cooked v2.
    default: return nullptr;
  }
}
// clang-format on

}  // namespace

bool is_link_type_supported(std::uint16_t link_type) {
  return select_by_link_type(link_type) != nullptr;
}

std::optional<ByteView> find_ip_packet(std::uint16_t link_type, ByteView frame) {
  Layer layer{select_by_link_type(link_type), frame};
  while (layer.decode != nullptr) layer = layer.decode(layer.bytes);
  return layer.is_ip ? std::optional(layer.bytes) : std::nullopt;
}

}  // namespace chainkeeper
