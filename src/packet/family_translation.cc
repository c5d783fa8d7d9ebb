// Both directions read the IP header into one neutral form and write it in the other version, so
// the transport layer and the quote of an ICMP error have one implementation.
#include "packet/family_translation.h"

#include <algorithm>
#include <optional>

#include "packet/checksum_change.h"
#include "packet/headers.h"
#include "packet/icmp_translation.h"

namespace chainkeeper {
namespace {

// RFC 7915 section 5.1: a larger result has the DF flag.
constexpr std::size_t kMaxFragmentableBytes = 1260;
// RFC 1812 section 4.3.2.3.
constexpr std::size_t kMaxIpv4ErrorBytes = 576;
// RFC 4884 section 4: a quote that an extension follows has at least this size.
constexpr std::size_t kMinExtendedQuoteBytes = 128;

struct NeutralHeader {
  IpAddress source;
  IpAddress destination;
  ByteView data;  // In a quote it may be shorter than `data_byte_count`.
  std::size_t data_byte_count = 0;
  std::uint32_t ip_id = 0;
  std::uint16_t fragment_offset = 0;  // In bytes.
  bool has_more_fragments = false;
  std::uint8_t traffic_class = 0;
  std::uint8_t ttl = 0;
  std::uint8_t protocol = 0;

  bool is_ipv4() const { return source.is_ipv4(); }
  bool is_fragment() const { return has_more_fragments || fragment_offset != 0; }
  bool is_icmp() const { return protocol == kIcmp || protocol == kIcmpV6; }

  // Without options or any extension header but the Fragment header.
  std::size_t get_header_byte_count() const {
    if (is_ipv4()) return ipv4::kMinHeaderBytes;
    return ipv6::kHeaderBytes + (is_fragment() ? ipv6::kFragmentHeaderBytes : 0);
  }
};

// RFC 791 section 3.1: a source route has expired once its pointer exceeds its length.
bool has_unexpired_source_route(ByteView options) {
  constexpr std::uint8_t kLooseSourceRoute = 131;
  constexpr std::uint8_t kStrictSourceRoute = 137;
  bool has_route = false;
  visit_options(options, [&](ByteView option) {
    has_route |= (option[0] == kLooseSourceRoute || option[0] == kStrictSourceRoute) &&
                 option.size() > 2 && option[2] <= option.size();
  });
  return has_route;
}

// The two readers return false for a header that is malformed, or that must not be translated.

bool read_neutral_ipv4(ByteView bytes, NeutralHeader& header) {
  const std::size_t header_byte_count = ipv4::get_header_byte_count(bytes);
  if (header_byte_count == 0) return false;
  const std::size_t byte_count = load_big_endian16(&bytes[ipv4::kLengthOffset]);
  if (byte_count < header_byte_count) return false;
  const std::uint16_t fragment_field = load_big_endian16(&bytes[ipv4::kFragmentOffset]);
  header = {
      .source = IpAddress::from_ipv4(load_big_endian32(&bytes[ipv4::kSourceOffset])),
      .destination = IpAddress::from_ipv4(load_big_endian32(&bytes[ipv4::kDestinationOffset])),
      .data = trim_to_ip_length(bytes).subspan(header_byte_count),
      .data_byte_count = byte_count - header_byte_count,
      .ip_id = load_big_endian16(&bytes[ipv4::kIdOffset]),
      .fragment_offset =
          static_cast<std::uint16_t>((fragment_field & ipv4::kFragmentOffsetMask) * 8),
      .has_more_fragments = (fragment_field & ipv4::kMoreFragments) != 0,
      .traffic_class = bytes[1],
      .ttl = bytes[ipv4::kTtlOffset],
      .protocol = bytes[ipv4::kProtocolOffset]};
  // Section 4.1.
  return !has_unexpired_source_route(bytes.first(header_byte_count).subspan(ipv4::kMinHeaderBytes));
}

bool read_neutral_ipv6(ByteView bytes, NeutralHeader& header) {
  constexpr std::size_t kSegmentsLeftOffset = 3;
  if (bytes.size() < ipv6::kHeaderBytes || bytes[0] >> 4U != 6) return false;
  header = {.source = load_unaligned<IpAddress>(&bytes[ipv6::kSourceOffset]),
            .destination = load_unaligned<IpAddress>(&bytes[ipv6::kDestinationOffset]),
            .data = trim_to_ip_length(bytes).subspan(ipv6::kHeaderBytes),
            .data_byte_count = load_big_endian16(&bytes[ipv6::kPayloadLengthOffset]),
            .traffic_class = static_cast<std::uint8_t>(load_big_endian16(bytes.data()) >> 4U),
            .ttl = bytes[ipv6::kHopLimitOffset],
            .protocol = bytes[ipv6::kNextHeaderOffset]};
  while (const std::size_t byte_count =
             ipv6::get_extension_byte_count(header.protocol, header.data)) {
    const ByteView extension = header.data;
    // Sections 5.1 and 5.1.1. An Authentication Header covers the addresses (section 8).
    if (byte_count > extension.size() || header.is_fragment() ||
        header.protocol == ipv6::kAuthenticationHeader ||
        (header.protocol == ipv6::kRoutingHeader && extension[kSegmentsLeftOffset] != 0)) {
      return false;
    }
    if (header.protocol == ipv6::kFragmentHeader) {
      header.fragment_offset = load_big_endian16(&extension[2]) & 0xfff8U;
      header.has_more_fragments = (extension[3] & 1U) != 0;
      header.ip_id = load_big_endian32(&extension[4]);
    }
    header.protocol = extension[0];
    header.data = extension.subspan(byte_count);
    header.data_byte_count -= byte_count;
  }
  return !header.source.is_ipv4() && !header.destination.is_ipv4();
}

void write_neutral_ipv4(const NeutralHeader& header, std::uint8_t* bytes) {
  const std::size_t byte_count = ipv4::kMinHeaderBytes + header.data_byte_count;
  const bool has_dont_fragment = !header.is_fragment() && byte_count > kMaxFragmentableBytes;
  bytes[0] = 0x45;
  bytes[1] = header.traffic_class;
  store_big_endian16(bytes + ipv4::kLengthOffset, byte_count);
  store_big_endian16(bytes + ipv4::kIdOffset, static_cast<std::uint16_t>(header.ip_id));
  store_big_endian16(bytes + ipv4::kFragmentOffset,
                     header.fragment_offset / 8 | (has_dont_fragment ? ipv4::kDontFragment : 0U) |
                         (header.has_more_fragments ? ipv4::kMoreFragments : 0U));
  bytes[ipv4::kTtlOffset] = header.ttl;
  bytes[ipv4::kProtocolOffset] = header.protocol;
  store_big_endian32(bytes + ipv4::kSourceOffset, header.source.to_ipv4());
  store_big_endian32(bytes + ipv4::kDestinationOffset, header.destination.to_ipv4());
  set_ipv4_checksum({bytes, ipv4::kMinHeaderBytes});
}

void write_neutral_ipv6(const NeutralHeader& header, std::uint8_t* bytes) {
  store_big_endian32(bytes, 6U << 28U | std::uint32_t{header.traffic_class} << 20U);
  store_big_endian16(bytes + ipv6::kPayloadLengthOffset,
                     header.get_header_byte_count() - ipv6::kHeaderBytes + header.data_byte_count);
  bytes[ipv6::kNextHeaderOffset] = header.is_fragment() ? ipv6::kFragmentHeader : header.protocol;
  bytes[ipv6::kHopLimitOffset] = header.ttl;
  store_unaligned(bytes + ipv6::kSourceOffset, header.source);
  store_unaligned(bytes + ipv6::kDestinationOffset, header.destination);
  if (!header.is_fragment()) return;
  ipv6::write_fragment_header(bytes + ipv6::kHeaderBytes, header.protocol, header.fragment_offset,
                              header.has_more_fragments, header.ip_id);
}

void write_neutral_header(const NeutralHeader& header, std::uint8_t* bytes) {
  header.is_ipv4() ? write_neutral_ipv4(header, bytes) : write_neutral_ipv6(header, bytes);
}

IcmpHeader read_icmp_fields(ByteView message) {
  return {message[0], message[1], load_big_endian32(&message[icmp::kIdentifierOffset])};
}

void write_icmp_fields(const IcmpHeader& fields, std::uint8_t* message) {
  message[0] = fields.type;
  message[1] = fields.code;
  store_big_endian32(message + icmp::kIdentifierOffset, fields.rest);
}

class FamilyTranslator {
 public:
  // The result has the version of `local_address`. Towards IPv4, only the length of `prefix`
  // counts.
  FamilyTranslator(const IpAddress& local_address, const Prefix& prefix, std::uint16_t ip_id,
                   ByteWriter& writer)
      : local_address_(local_address),
        prefix_(prefix),
        ip_id_(ip_id),
        is_to_ipv4_(local_address.is_ipv4()),
        writer_(writer) {}

  bool translate_packet(ByteView bytes, Direction direction) {
    NeutralHeader original;
    // IPv6 has no header checksum that could stay invalid (RFC 1812 section 5.2.2).
    if (!read_header(bytes, original) || original.data.size() != original.data_byte_count ||
        (!is_to_ipv4_ &&
         finish_checksum(sum_words(bytes.first(ipv4::get_header_byte_count(bytes)))) != 0)) {
      return false;
    }
    const std::size_t offset = writer_.size();
    const bool is_error = original.is_icmp() && original.data.size() >= icmp::kHeaderBytes &&
                          icmp::is_error(original.protocol, original.data[0]);
    const bool is_translated = is_error ? append_error(original, direction)
                                        : append_packet(original, direction, /*is_quote=*/false);
    if (!is_translated) writer_.truncate(offset);
    return is_translated;
  }

 private:
  // Section 1.2: a fragmented ICMP message is not translated, as its length is unknown.
  bool read_header(ByteView bytes, NeutralHeader& header) const {
    if (!(is_to_ipv4_ ? read_neutral_ipv6(bytes, header) : read_neutral_ipv4(bytes, header))) {
      return false;
    }
    return !header.is_icmp() ||
           (!header.is_fragment() && (header.protocol == kIcmp) != is_to_ipv4_);
  }

  NeutralHeader translate_header(NeutralHeader header, Direction direction) const {
    const bool is_outbound = direction == Direction::kOutbound;
    IpAddress& remote = is_outbound ? header.destination : header.source;
    remote = is_to_ipv4_ ? extract_ipv4_address(remote, prefix_.length)
                         : embed_ipv4_address(prefix_, remote.to_ipv4());
    (is_outbound ? header.source : header.destination) = local_address_;
    if (header.is_icmp()) header.protocol = is_to_ipv4_ ? kIcmp : kIcmpV6;
    if (!header.is_fragment()) header.ip_id = ip_id_;
    return header;
  }

  std::optional<IcmpHeader> translate_icmp_fields(ByteView message,
                                                  const NeutralHeader& quoted) const {
    return is_to_ipv4_ ? translate_to_icmpv4(read_icmp_fields(message), quoted.is_fragment())
                       : translate_to_icmpv6(read_icmp_fields(message),
                                             ipv4::kMinHeaderBytes + quoted.data_byte_count);
  }

  bool append_packet(const NeutralHeader& original, Direction direction, bool is_quote) {
    const NeutralHeader header = translate_header(original, direction);
    const std::size_t header_byte_count = header.get_header_byte_count();
    if (header_byte_count + header.data_byte_count > kMaxIpPacketBytes) return false;
    std::uint8_t* bytes = writer_.extend(header_byte_count + header.data.size());
    write_neutral_header(header, bytes);
    std::copy_n(header.data.data(), header.data.size(), bytes + header_byte_count);
    return header.fragment_offset != 0 ||
           translate_transport(original, header, {bytes + header_byte_count, header.data.size()},
                               is_quote);
  }

  // Sections 4.5 and 5.5. The lengths in the pseudo-headers of TCP and UDP cancel.
  bool translate_transport(const NeutralHeader& original, const NeutralHeader& header,
                           MutableByteView message, bool is_quote) const {
    const auto sum_header = [](const NeutralHeader& fields) {
      return sum_pseudo_header(fields.source, fields.destination, fields.protocol,
                               fields.data_byte_count);
    };
    const SumChange change = finish_checksum(sum_header(original)) + sum_header(header);
    // RFC 792: even a quote has 8 bytes of the transport header.
    if (message.size() < udp::kHeaderBytes) return false;
    if (header.protocol == kTcp) {
      if (message.size() < tcp::kChecksumOffset + 2) return is_quote;
      adjust_checksum(&message[tcp::kChecksumOffset], change);
    } else if (header.protocol == kUdp) {
      if (load_unaligned<std::uint16_t>(&message[udp::kChecksumOffset]) == 0 && !is_quote) {
        return add_udp_checksum(header, message);
      }
      adjust_udp_checksum(&message[udp::kChecksumOffset], change);
    } else if (header.is_icmp()) {
      // Section 4.3: an error that quotes an error is dropped.
      if (icmp::is_error(original.protocol, message[0])) return false;
      const std::optional<IcmpHeader> fields = translate_icmp_fields(message, {});
      if (!fields) return false;
      const auto type_word = __builtin_bswap16(fields->type << 8U | fields->code);
      adjust_checksum(&message[icmp::kChecksumOffset],
                      change + replace_field(message.data(), type_word));
      repair_zero_message(message);
    }
    return true;
  }

  // Only IPv4 may omit the checksum (RFC 8200 section 8.1), and only a whole datagram yields one.
  static bool add_udp_checksum(const NeutralHeader& header, MutableByteView message) {
    const std::size_t byte_count = load_big_endian16(&message[udp::kLengthOffset]);
    if (header.is_ipv4() || header.is_fragment() || byte_count < udp::kHeaderBytes ||
        byte_count > message.size()) {
      return false;
    }
    set_transport_checksum(header.source, header.destination, kUdp, message.first(byte_count));
    return true;
  }

  // RFC 4884 sections 4.1 to 4.6: the offset of the quote's length in an error, and its unit.
  struct LengthField {
    std::size_t offset = 0;
    std::size_t unit_byte_count = 0;  // 0 if the type has no such field.
  };

  static LengthField get_length_field(std::uint8_t protocol, std::uint8_t type) {
    if (protocol == kIcmp) return {5, 4};
    return type == 1 || type == 3 ? LengthField{4, 8} : LengthField{};
  }

  // Sections 4.3 and 5.3.
  bool append_error(const NeutralHeader& original, Direction direction) {
    const ByteView message = original.data;
    ByteView quote = message.subspan(icmp::kHeaderBytes);
    ByteView extension;
    const LengthField field = get_length_field(original.protocol, message[0]);
    if (const std::size_t byte_count = message[field.offset] * field.unit_byte_count;
        byte_count >= kMinExtendedQuoteBytes && byte_count < quote.size()) {
      extension = quote.subspan(byte_count);
      quote = quote.first(byte_count);
    }
    NeutralHeader quoted;
    if (!read_header(quote, quoted)) return false;
    const std::optional<IcmpHeader> fields = translate_icmp_fields(message, quoted);
    if (!fields) return false;

    NeutralHeader header = translate_header(original, direction);
    const std::size_t offset = writer_.size();
    const std::size_t message_offset = offset + header.get_header_byte_count();
    writer_.extend(header.get_header_byte_count());
    write_icmp_fields(*fields, writer_.extend(icmp::kHeaderBytes));
    if (!append_packet(quoted, get_opposite(direction), /*is_quote=*/true)) return false;
    const std::size_t max_size = offset + (is_to_ipv4_ ? kMaxIpv4ErrorBytes : kMinIpv6Mtu);
    writer_.truncate(max_size);
    append_extension(extension, get_length_field(header.protocol, fields->type), message_offset,
                     max_size);
    header.data_byte_count = writer_.size() - message_offset;
    write_neutral_header(header, writer_.data() + offset);
    set_transport_checksum(header.source, header.destination, header.protocol,
                           {writer_.data() + message_offset, header.data_byte_count});
    return true;
  }

  // Pads the quote at the end of the writer. An extension that does not fit is left out.
  void append_extension(ByteView extension, const LengthField& field, std::size_t message_offset,
                        std::size_t max_size) {
    if (extension.empty() || field.unit_byte_count == 0) return;
    const std::size_t quote_byte_count = writer_.size() - message_offset - icmp::kHeaderBytes;
    const std::size_t unit_count =
        (std::max(quote_byte_count, kMinExtendedQuoteBytes) - 1) / field.unit_byte_count + 1;
    const std::size_t padding_byte_count = unit_count * field.unit_byte_count - quote_byte_count;
    if (writer_.size() + padding_byte_count + extension.size() > max_size) return;
    std::fill_n(writer_.extend(padding_byte_count), padding_byte_count, 0);
    writer_.write_bytes(extension);
    writer_.data()[message_offset + field.offset] = unit_count;
  }

  IpAddress local_address_;
  Prefix prefix_;
  std::uint16_t ip_id_;
  bool is_to_ipv4_;
  ByteWriter& writer_;
};

}  // namespace

bool translate_to_ipv4(ByteView bytes, Direction direction, std::uint32_t local_address,
                       std::uint8_t prefix_length, std::uint16_t ip_id, ByteWriter& writer) {
  return FamilyTranslator(IpAddress::from_ipv4(local_address), {{}, prefix_length}, ip_id, writer)
      .translate_packet(bytes, direction);
}

bool translate_to_ipv6(ByteView bytes, Direction direction, const Ipv6Addresses& addresses,
                       ByteWriter& writer) {
  return !addresses.local_address.is_ipv4() && !embed_ipv4_address(addresses.prefix, 0).is_ipv4() &&
         FamilyTranslator(addresses.local_address, addresses.prefix, /*ip_id=*/0, writer)
             .translate_packet(bytes, direction);
}

void convert_to_ipv4(Packet& packet, std::uint8_t prefix_length) {
  packet.flow.remote_address = extract_ipv4_address(packet.flow.remote_address, prefix_length);
  packet.has_dont_fragment =
      !packet.is_fragment() &&
      packet.ip_byte_count > kMaxFragmentableBytes + ipv6::kHeaderBytes - ipv4::kMinHeaderBytes;
  packet.ip_id = packet.is_fragment() ? packet.ip_id & 0xffffU : 0;
  if (packet.flow.protocol == kIcmpV6) packet.flow.protocol = kIcmp;
  if (packet.protocol != kIcmpV6) return;
  packet.protocol = kIcmp;
  // The edge drops a message without an equivalent.
  constexpr IcmpHeader kReservedType{255};
  const IcmpHeader fields =
      translate_to_icmpv4({packet.icmp_type, packet.icmp_code}, /*is_quote_fragment=*/false)
          .value_or(kReservedType);
  packet.icmp_type = fields.type;
  packet.icmp_code = fields.code;
}

}  // namespace chainkeeper
