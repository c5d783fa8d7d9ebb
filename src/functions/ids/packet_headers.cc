#include "packet_headers.h"

#include <algorithm>

namespace chainkeeper::ids {
namespace {

constexpr std::uint8_t kIpv6RoutingHeader = 43;

// Returns the offset of the first header of the type `protocol`. RFC 8200 section 4, and RFC 4302
// section 2.2 for the authentication header.
std::size_t count_ipv6_header_bytes(ByteView headers, std::uint8_t protocol) {
  constexpr std::uint8_t kFragmentHeader = 44;
  constexpr std::uint8_t kAuthenticationHeader = 51;
  std::size_t offset = 40;
  for (std::uint8_t type = headers[6]; type != protocol && offset + 2 <= headers.size();) {
    const std::size_t length = type == kFragmentHeader ? 0 : headers[offset + 1];
    const std::size_t byte_count = 8 + length * (type == kAuthenticationHeader ? 4 : 8);
    type = headers[offset];
    offset += byte_count;
  }
  return offset;
}

}  // namespace

bool has_source_route(ByteView network) {
  constexpr std::uint8_t kLooseSourceRoute = 131;
  constexpr std::uint8_t kStrictSourceRoute = 137;
  if (network[0] >> 4U == 6) {
    return count_ipv6_header_bytes(network, kIpv6RoutingHeader) < network.size();
  }
  bool has_route = false;
  visit_header_options(network, [&](std::uint8_t type, ByteView /*data*/) {
    has_route |= type == kLooseSourceRoute || type == kStrictSourceRoute;
  });
  return has_route;
}

bool has_partial_checksum(const Packet& segment, const PacketHeaders& headers) {
  constexpr std::size_t kChecksumOffset = 16;
  const ByteView addresses =
      segment.has_ipv4_header() ? headers.network.subspan(12, 8) : headers.network.subspan(8, 32);
  std::size_t sum = kTcp + headers.transport.size() + segment.payload.size();
  for (std::size_t offset = 0; offset < addresses.size(); offset += 2)
    sum += load_big_endian16(&addresses[offset]);
  return sum % 0xffff == load_big_endian16(&headers.transport[kChecksumOffset]) % 0xffffU;
}

bool has_fast_open_option(ByteView tcp_header) {
  constexpr std::uint8_t kFastOpen = 34;
  constexpr std::uint8_t kExperiment = 254;
  bool has_option = false;
  visit_header_options(tcp_header, [&](std::uint8_t type, ByteView /*data*/) {
    has_option |= type == kFastOpen || type == kExperiment;
  });
  return has_option;
}

bool has_multipath_handshake_option(ByteView tcp_header) {
  constexpr std::uint8_t kMultipath = 30;
  constexpr unsigned kJoinSubtype = 1;
  bool has_option = false;
  visit_header_options(tcp_header, [&](std::uint8_t type, ByteView data) {
    has_option |= type == kMultipath && !data.empty() && data[0] >> 4U <= kJoinSubtype;
  });
  return has_option;
}

bool has_signature_option(ByteView tcp_header) {
  constexpr std::uint8_t kMd5Signature = 19;
  constexpr std::uint8_t kAuthentication = 29;
  bool has_option = false;
  visit_header_options(tcp_header, [&](std::uint8_t type, ByteView /*data*/) {
    has_option |= type == kMd5Signature || type == kAuthentication;
  });
  return has_option;
}

PacketHeaders find_headers(const Packet& packet) {
  const ByteView headers = packet.is_payload_omitted
                               ? packet.bytes
                               : packet.bytes.first(packet.payload.data() - packet.bytes.data());
  const std::size_t network_byte_count = std::min<std::size_t>(
      headers.size(), headers[0] >> 4U == 4 ? (headers[0] & 0xfU) * 4
                                            : count_ipv6_header_bytes(headers, packet.protocol));
  return {headers.first(network_byte_count), headers.subspan(network_byte_count)};
}

}  // namespace chainkeeper::ids
