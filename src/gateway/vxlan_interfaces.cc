#include "gateway/vxlan_interfaces.h"

#include <algorithm>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "gateway/batched_udp_socket.h"
#include "gateway/offload.h"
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

constexpr std::size_t kMinOverflowBatchSize = 16;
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

class VxlanInterfaces final : public Interfaces {
 public:
  VxlanInterfaces(const SocketAddress& address, const BySide<VxlanOptions>& options,
                  GatewayCounters& counters)
      : options_(options), counters_(counters), socket_(address) {
    if (options.inside.vni == options.outside.vni) {
      throw InputError(
          fmt::format("the inside and the outside VNI are both {}", options.inside.vni));
    }
    for (const Side side : kSides) options_[side].mtu = choose_mtu(address, side, options[side]);
  }

  std::size_t get_mtu(Side side) const override { return options_[side].mtu; }

  std::vector<int> get_descriptors() const override { return {socket_.get_descriptor()}; }

  void receive_packets(int /*descriptor*/, const PacketHandler& handle_packet) override {
    const std::size_t count = socket_.receive_datagrams(
        kMaxReceiveBatchPackets, [&](const SocketAddress& from, Ecn ecn, MutableByteView datagram) {
          handle_datagram(from, ecn, datagram, handle_packet);
        });
    // A buffer that has overflowed yields a large batch, so a small one needs no system call.
    if (count < kMinOverflowBatchSize) return;
    counters_.add_drops(GatewayDrop::kReceiveBufferFull, socket_.take_receive_drop_count());
  }

  void send_packet(Side side, ByteView packet) override {
    // RFC 6040 section 4.1, normal mode: the outer header gets a copy of the ECN field.
    send_frame(side, packet[0] >> 4U == 4 ? kIpv4EtherType : kIpv6EtherType, packet,
               get_ecn(packet));
  }

  void flush() override {
    socket_.flush();
    counters_.add_drops(GatewayDrop::kSendFailed, socket_.take_send_failure_count());
  }

 private:
  void handle_datagram(const SocketAddress& from, Ecn ecn, MutableByteView datagram,
                       const PacketHandler& handle_packet) {
    if (datagram.size() < sizeof(FrameHeader) || (datagram[0] & FrameHeader::kValidVniFlag) == 0) {
      return counters_.add_drops(GatewayDrop::kBadVxlanHeader);
    }
    const auto header = load_unaligned<FrameHeader>(datagram.data());
    const std::uint32_t vni = load_big_endian32(header.vni.data()) >> 8U;
    const Side side = vni == options_.inside.vni ? Side::kInside : Side::kOutside;
    if (vni != options_[side].vni || from.ip != options_[side].peer.ip) {
      return counters_.add_drops(GatewayDrop::kUnknownVxlanPeer);
    }
    const std::uint16_t ether_type = header.ethernet.get_type();
    const MutableByteView payload = datagram.subspan(sizeof(FrameHeader));
    if (const std::optional<PacketBytes> reply = build_neighbor_reply(ether_type, payload)) {
      send_frame(side, ether_type, *reply, Ecn::kNotEct);
    } else if (ether_type != kIpv4EtherType && ether_type != kIpv6EtherType) {
      counters_.add_drops(GatewayDrop::kNotIp);
    } else if (!decapsulate_ecn(ecn, payload)) {
      counters_.add_drops(GatewayDrop::kCongestion);
    } else if (const auto offloads =
                   infer_offloads(payload, std::min(options_.inside.mtu, options_.outside.mtu));
               !offloads) {
      handle_packet(side, payload);
    } else if (!finish_offloads(*offloads, payload,
                                [&](ByteView packet) { handle_packet(side, packet); })) {
      counters_.add_drops(GatewayDrop::kMalformed);
    }
  }

  void send_frame(Side side, std::uint16_t ether_type, ByteView payload, Ecn ecn) {
    FrameHeader header{.ethernet = {options_[side].peer_mac, kGatewayMacAddress}};
    store_big_endian32(header.vni.data(), options_[side].vni << 8U);
    store_big_endian16(header.ethernet.type.data(), ether_type);
    const MutableByteView datagram =
        socket_.append_datagram(options_[side].peer, sizeof(header) + payload.size(), ecn);
    store_unaligned(datagram.data(), header);
    std::copy_n(payload.data(), payload.size(), datagram.data() + sizeof(header));
  }

  BySide<VxlanOptions> options_;
  GatewayCounters& counters_;
  BatchedUdpSocket socket_;
};

}  // namespace

std::unique_ptr<Interfaces> open_vxlan_interfaces(const SocketAddress& address,
                                                  const BySide<VxlanOptions>& options,
                                                  GatewayCounters& counters) {
  return std::make_unique<VxlanInterfaces>(address, options, counters);
}

}  // namespace chainkeeper
