// Ethernet, and the gateway as a station on a VXLAN segment.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {

using MacAddress = std::array<std::uint8_t, 6>;

// Locally administered. All gateways use it, so any of them can replace another.
inline constexpr MacAddress kGatewayMacAddress{0x02, 0x43, 0x4b, 0x00, 0x00, 0x00};

inline constexpr std::uint16_t kIpv4EtherType = 0x0800;
inline constexpr std::uint16_t kArpEtherType = 0x0806;
inline constexpr std::uint16_t kIpv6EtherType = 0x86dd;

inline std::uint16_t get_ether_type(ByteView ip_packet) {
  return ip_packet[0] >> 4U == 4 ? kIpv4EtherType : kIpv6EtherType;
}

struct EthernetHeader {
  std::uint16_t get_type() const { return load_big_endian16(type.data()); }

  MacAddress destination{};
  MacAddress source{};
  std::array<std::uint8_t, 2> type{};
};

// Accepts the form "02:00:5e:10:00:01".
std::optional<MacAddress> parse_mac_address(std::string_view text);

// If `payload` is an ARP request or an IPv6 neighbor solicitation, returns the reply that names the
// gateway as the owner of the address. A probe for a duplicate address gets no reply.
std::optional<PacketBytes> build_neighbor_reply(std::uint16_t ether_type, ByteView payload);

}  // namespace chainkeeper
