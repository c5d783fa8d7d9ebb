#include "gateway/ethernet.h"

#include <algorithm>
#include <charconv>

#include "packet/headers.h"

namespace chainkeeper {
namespace {

// RFC 826, for IPv4 on Ethernet.
struct ArpMessage {
  using Ipv4Bytes = std::array<std::uint8_t, 4>;
  static constexpr std::array<std::uint8_t, 7> kPrefix{0, 1, 8, 0, 6, 4, 0};
  static constexpr std::uint8_t kRequest = 1;
  static constexpr std::uint8_t kReply = 2;

  std::array<std::uint8_t, 7> prefix = kPrefix;
  std::uint8_t operation = kReply;
  MacAddress sender_mac{};
  Ipv4Bytes sender_ip{};
  MacAddress target_mac{};
  Ipv4Bytes target_ip{};
};

// RFC 4861 section 4.4: what follows the flags of an advertisement.
struct AdvertisementBody {
  IpAddress target;
  std::array<std::uint8_t, 2> option_header{2, 1};  // Target link-layer address, 8 bytes.
  MacAddress mac = kGatewayMacAddress;
};

std::optional<PacketBytes> build_arp_reply(ByteView payload) {
  if (payload.size() < sizeof(ArpMessage)) return std::nullopt;
  const auto request = load_unaligned<ArpMessage>(payload.data());
  // RFC 5227: a probe has no sender address, and an announcement asks for its own.
  if (request.prefix != ArpMessage::kPrefix || request.operation != ArpMessage::kRequest ||
      request.sender_ip == ArpMessage::Ipv4Bytes{} || request.sender_ip == request.target_ip) {
    return std::nullopt;
  }
  const ArpMessage reply{.sender_mac = kGatewayMacAddress,
                         .sender_ip = request.target_ip,
                         .target_mac = request.sender_mac,
                         .target_ip = request.sender_ip};
  return PacketBytes(get_bytes(reply).begin(), get_bytes(reply).end());
}

std::optional<PacketBytes> build_neighbor_advertisement(ByteView packet) {
  constexpr std::uint8_t kSolicitation = 135;
  constexpr std::uint8_t kAdvertisement = 136;
  constexpr std::uint8_t kOnLinkHopLimit = 255;  // RFC 4861 section 7.1.1.
  constexpr std::uint32_t kRouterSolicitedOverrideFlags = 0xe0000000;
  constexpr std::size_t kTargetOffset = ipv6::kHeaderBytes + icmp::kHeaderBytes;
  if (packet.size() < kTargetOffset + sizeof(IpAddress) ||
      packet[ipv6::kNextHeaderOffset] != kIcmpV6 || packet[ipv6::kHeaderBytes] != kSolicitation ||
      packet[ipv6::kHopLimitOffset] != kOnLinkHopLimit) {
    return std::nullopt;
  }
  const auto source = load_unaligned<IpAddress>(&packet[ipv6::kSourceOffset]);
  const AdvertisementBody body{load_unaligned<IpAddress>(&packet[kTargetOffset])};
  if (source == IpAddress{} || source.is_ipv4() || body.target.is_ipv4()) return std::nullopt;
  return build_packet({.source = {body.target},
                       .destination = {source},
                       .protocol = kIcmpV6,
                       .payload = get_text(get_bytes(body)),
                       .icmp_type = kAdvertisement,
                       .icmp_rest = kRouterSolicitedOverrideFlags,
                       .ttl = kOnLinkHopLimit});
}

}  // namespace

std::optional<MacAddress> parse_mac_address(std::string_view text) {
  MacAddress address{};
  if (text.size() != 3 * address.size() - 1) return std::nullopt;
  for (std::size_t index = 0; index < address.size(); ++index) {
    const char* digits = &text[3 * index];
    if (std::from_chars(digits, digits + 2, address[index], 16).ptr != digits + 2 ||
        (index != 0 && digits[-1] != ':')) {
      return std::nullopt;
    }
  }
  return address;
}

std::optional<PacketBytes> build_neighbor_reply(std::uint16_t ether_type, ByteView payload) {
  if (ether_type == kArpEtherType) return build_arp_reply(payload);
  if (ether_type == kIpv6EtherType) return build_neighbor_advertisement(payload);
  return std::nullopt;
}

}  // namespace chainkeeper
