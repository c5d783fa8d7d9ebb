// Builds well-formed IP packets with valid checksums, for tests and for Context::emit_packet.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "chainkeeper/packet.h"

namespace chainkeeper {

using PacketBytes = std::vector<std::uint8_t>;

struct Endpoint {
  IpAddress address;
  std::uint16_t port = 0;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// Throws std::invalid_argument if `address` is not an IP address.
Endpoint make_endpoint(std::string_view address, std::uint16_t port = 0);

// The IP version follows from the addresses.
struct PacketSpec {
  Endpoint source;
  Endpoint destination;
  std::uint8_t protocol = kUdp;  // A protocol other than TCP, UDP and ICMP gets no header.
  std::string_view payload;
  std::uint8_t tcp_flags = kTcpAck;
  std::uint32_t tcp_sequence = 0;
  std::uint32_t tcp_acknowledgement = 0;
  std::uint16_t tcp_window = 65535;
  std::uint8_t icmp_type = 8;
  std::uint8_t icmp_code = 0;
  std::uint32_t icmp_rest = 0;  // Header bytes 4 to 7: identifier << 16 | sequence, or the MTU.
  std::uint8_t ttl = 64;
  std::uint16_t ip_id = 0;
  bool has_dont_fragment = false;
};

PacketBytes build_packet(const PacketSpec& spec);

// Splits an IPv4 packet, or an IPv6 packet with no extension header but a Fragment header, into
// fragments with `data_byte_count` bytes of data each, a multiple of 8.
std::vector<PacketBytes> fragment_packet(ByteView packet, std::size_t data_byte_count,
                                         std::uint32_t ip_id);

}  // namespace chainkeeper
