#include "gateway/vxlan_framing.h"

#include <algorithm>

#include <system_error>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "gateway/batched_udp_socket.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// RFC 7348 section 5.
struct FrameHeader {
  static constexpr std::uint8_t kValidVniFlag = 0x08;

  std::array<std::uint8_t, 4> flags{kValidVniFlag};
  std::array<std::uint8_t, 4> vni{};  // The last byte is reserved.
  EthernetHeader ethernet;
};

constexpr std::size_t kOverheadBytes =
    ipv4::kMinHeaderBytes + udp::kHeaderBytes + sizeof(FrameHeader);

// RFC 7348 section 4.3: an endpoint must not fragment, so each packet has to fit the route.
std::size_t choose_mtu(const SocketAddress& address, Side side, const VxlanOptions& options) {
  const std::size_t route_mtu = find_route(address.ip, options.peer).mtu;
  const std::size_t mtu =
      std::max(options.mtu != 0 ? options.mtu : route_mtu - kOverheadBytes, kMinMtu);
  if (mtu + kOverheadBytes > route_mtu) {
    throw InputError(fmt::format(
        "the {} MTU of {} needs a route MTU of {}, but the route to {} has an MTU of {}",
        get_name(side), mtu, mtu + kOverheadBytes, to_string(options.peer), route_mtu));
  }
  return mtu;
}

}  // namespace

VxlanFraming::VxlanFraming(const SocketAddress& address, const BySide<VxlanOptions>& options,
                           GatewayCounters& counters, std::size_t max_route_mtu)
    : source_ip_(address.ip),
      max_route_mtu_(max_route_mtu),
      options_(options),
      counters_(counters) {
  if (options.inside.vni == options.outside.vni) {
    throw InputError(fmt::format("the inside and the outside VNI are both {}", options.inside.vni));
  }
  for (const Side side : kSides) mtus_[side] = choose_mtu(address, side, options[side]);
}

void VxlanFraming::update_mtus() {
  for (const Side side : kSides) {
    try {
      const std::size_t route_mtu = find_route(source_ip_, options_[side].peer).mtu;
      mtus_[side] = limit_mtu(
          std::clamp(route_mtu, kMinMtu + kOverheadBytes, max_route_mtu_) - kOverheadBytes,
          options_[side].mtu);
    } catch (const std::system_error&) {
      // Without a route no packet leaves, whatever its size.
    }
  }
}

void VxlanFraming::send_packet(Side side, ByteView packet) {
  // RFC 6040 section 4.1, normal mode: the outer header gets a copy of the ECN field.
  send_frame(side, get_ether_type(packet), packet, get_ecn(packet), hash_flow(packet));
}

void VxlanFraming::handle_datagram(std::uint32_t source_ip, Ecn ecn, MutableByteView datagram,
                                   const PacketHandler& handle_packet) {
  if (datagram.size() < sizeof(FrameHeader) || (datagram[0] & FrameHeader::kValidVniFlag) == 0) {
    return counters_.add_drops(GatewayDrop::kBadVxlanHeader);
  }
  const auto header = load_unaligned<FrameHeader>(datagram.data());
  const std::uint32_t vni = load_big_endian32(header.vni.data()) >> 8U;
  const Side side = vni == options_.inside.vni ? Side::kInside : Side::kOutside;
  if (vni != options_[side].vni || source_ip != options_[side].peer.ip) {
    return counters_.add_drops(GatewayDrop::kUnknownVxlanPeer);
  }
  const std::uint16_t ether_type = header.ethernet.get_type();
  const MutableByteView payload = datagram.subspan(sizeof(FrameHeader));
  if (const std::optional<PacketBytes> reply = build_neighbor_reply(ether_type, payload)) {
    send_frame(side, ether_type, *reply, Ecn::kNotEct, {});
  } else if (ether_type != kIpv4EtherType && ether_type != kIpv6EtherType) {
    counters_.add_drops(GatewayDrop::kNotIp);
  } else if (!decapsulate_ecn(ecn, payload)) {
    counters_.add_drops(GatewayDrop::kCongestion);
  } else {
    deliver_finished_packets(side, payload, std::min(mtus_.inside, mtus_.outside), handle_packet,
                             counters_);
  }
}

void VxlanFraming::send_frame(Side side, std::uint16_t ether_type, ByteView payload, Ecn ecn,
                              FlowHash flow) {
  FrameHeader header{.ethernet = {options_[side].peer_mac, kGatewayMacAddress}};
  store_big_endian32(header.vni.data(), options_[side].vni << 8U);
  store_big_endian16(header.ethernet.type.data(), ether_type);
  const MutableByteView datagram =
      append_datagram(side, sizeof(header) + payload.size(), ecn, flow);
  if (datagram.empty()) return;
  store_unaligned(datagram.data(), header);
  std::copy_n(payload.data(), payload.size(), datagram.data() + sizeof(header));
}

}  // namespace chainkeeper
