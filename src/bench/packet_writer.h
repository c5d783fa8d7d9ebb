// Writes a synthetic packet in place, with valid checksums.
#pragma once

#include <cstdint>

#include "bench/payload_pool.h"
#include "chainkeeper/packet.h"

namespace chainkeeper::bench {

// An IPv4 address or an IPv6 /64, and a port, in host byte order.
struct Endpoint {
  std::uint64_t address = 0;
  std::uint16_t port = 0;
};

struct PacketSpec {
  Endpoint source;
  Endpoint destination;
  std::uint32_t tcp_sequence = 0;
  std::uint32_t tcp_acknowledgement = 0;
  std::uint32_t payload_offset = 0;  // In the PayloadPool.
  std::uint16_t payload_byte_count = 0;
  std::uint16_t ip_byte_count = 0;  // TCP options fill what headers and payload leave.
  std::uint8_t tcp_flags = 0;
  bool is_tcp = false;
  bool is_ipv6 = false;
  Direction direction = Direction::kOutbound;
  bool is_nat64 = false;  // With is_ipv6: the remote address is IPv4, in kWellKnownNat64Prefix.
  std::uint64_t local_endpoint_id = 0;  // Equal in both directions of a flow, also behind a NAT.
};

// Returns the size of the IP and transport headers without options.
constexpr std::uint16_t get_header_byte_count(bool is_ipv6, bool is_tcp) {
  return (is_ipv6 ? 40 : 20) + (is_tcp ? 20 : 8);
}

// `output` has `spec.ip_byte_count` bytes.
void write_packet(const PacketSpec& spec, const PayloadPool& payloads, std::uint8_t* output);

}  // namespace chainkeeper::bench
