#include "gateway/xdp_interfaces.h"

#include <algorithm>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "gateway/host_filter.h"
#include "gateway/host_network.h"
#include "gateway/xdp_links.h"
#include "packet/checksum.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kOuterHeaderBytes = ipv4::kMinHeaderBytes + udp::kHeaderBytes;

class XdpVxlanInterfaces final : public VxlanFraming {
 public:
  XdpVxlanInterfaces(const SocketAddress& address, const BySide<VxlanOptions>& options,
                     XdpLinks& links, const ThreadShare& share, GatewayCounters& counters)
      : VxlanFraming(address, options, counters, kMaxXdpMtu),
        address_(address),
        counters_(counters),
        queues_(links, share, counters) {}

  void update_mtus() override {
    VxlanFraming::update_mtus();
    queues_.count_receive_drops();
  }

  std::vector<int> get_descriptors() const override { return queues_.get_descriptors(); }

  // The filter has checked the protocols and the destination. RFC 7348 section 5 allows an endpoint
  // to ignore the UDP checksum.
  void receive_packets(int descriptor, const PacketHandler& handle_packet) override {
    queues_.receive_payloads(descriptor, [&](Side /*side*/, MutableByteView packet) {
      const std::size_t byte_count = load_big_endian16(&packet[ipv4::kLengthOffset]);
      if (byte_count < kOuterHeaderBytes || byte_count > packet.size() ||
          finish_checksum(sum_words(packet.first(ipv4::kMinHeaderBytes))) != 0) {
        return counters_.add_drops(GatewayDrop::kBadVxlanHeader);
      }
      handle_datagram(load_big_endian32(&packet[ipv4::kSourceOffset]), get_ecn(packet),
                      packet.first(byte_count).subspan(kOuterHeaderBytes), handle_packet);
    });
  }

  std::optional<MonotonicTime> get_arrival_time() const override {
    return queues_.get_arrival_time();
  }

  bool splits_flows() const override { return queues_.splits_flows(); }
  bool has_unread_packets() const override { return queues_.has_unread_frames(); }

  void flush() override { queues_.flush(); }
  bool has_unsent_packets() const override { return queues_.has_unsent_frames(); }

 private:
  MutableByteView append_datagram(Side side, std::size_t byte_count, Ecn ecn,
                                  FlowHash flow) override {
    constexpr std::uint16_t kFirstDynamicPort = 0xc000;  // RFC 7348 section 5.
    const MutableByteView packet =
        queues_.append_payload(side, kIpv4EtherType, kOuterHeaderBytes + byte_count);
    if (packet.empty()) return {};
    const VxlanOptions& options = get_options(side);
    std::ranges::fill(packet.first(kOuterHeaderBytes), 0);
    store_big_endian16(packet.data(), 0x4500U | static_cast<unsigned>(ecn));
    store_big_endian16(&packet[ipv4::kLengthOffset], packet.size());
    store_big_endian16(&packet[ipv4::kFragmentOffset], ipv4::kDontFragment);
    packet[ipv4::kTtlOffset] = 64;
    packet[ipv4::kProtocolOffset] = kUdp;
    store_big_endian32(&packet[ipv4::kSourceOffset], address_.ip);
    store_big_endian32(&packet[ipv4::kDestinationOffset], options.peer.ip);
    set_ipv4_checksum(packet.first(ipv4::kMinHeaderBytes));
    std::uint8_t* udp_header = &packet[ipv4::kMinHeaderBytes];
    store_big_endian16(
        udp_header, options.has_fixed_source_port ? address_.port : kFirstDynamicPort | flow.value);
    store_big_endian16(udp_header + 2, options.peer.port);
    store_big_endian16(udp_header + udp::kLengthOffset, udp::kHeaderBytes + byte_count);
    return packet.subspan(kOuterHeaderBytes);
  }

  SocketAddress address_;
  GatewayCounters& counters_;
  XdpQueues queues_;
};

class XdpEthernetInterfaces final : public Interfaces {
 public:
  XdpEthernetInterfaces(const BySide<EthernetOptions>& options, XdpLinks& links,
                        const ThreadShare& share, GatewayCounters& counters)
      : links_(links), options_(options), counters_(counters), queues_(links, share, counters) {
    update_mtus();
  }

  std::size_t get_mtu(Side side) const override { return mtus_[side]; }

  void update_mtus() override {
    for (const Side side : kSides) {
      try {
        const std::size_t device_mtu = get_device_mtu(links_.get_device_name(side));
        mtus_[side] = limit_mtu(std::clamp(device_mtu, kMinMtu, kMaxXdpMtu), options_[side].mtu);
      } catch (const std::system_error&) {
        // XdpLinks reports a missing device.
      }
    }
    queues_.count_receive_drops();
  }

  std::vector<int> get_descriptors() const override { return queues_.get_descriptors(); }

  void receive_packets(int descriptor, const PacketHandler& handle_packet) override {
    queues_.receive_payloads(descriptor, [&](Side side, MutableByteView packet) {
      // XDP gets no joined segments.
      deliver_finished_packets(side, packet, kMaxIpPacketBytes, handle_packet, counters_);
    });
  }

  void send_packet(Side side, ByteView packet) override {
    const MutableByteView payload =
        queues_.append_payload(side, get_ether_type(packet), packet.size());
    std::copy_n(packet.data(), payload.size(), payload.data());
  }

  std::optional<MonotonicTime> get_arrival_time() const override {
    return queues_.get_arrival_time();
  }

  bool splits_flows() const override { return queues_.splits_flows(); }
  bool has_unread_packets() const override { return queues_.has_unread_frames(); }

  void flush() override { queues_.flush(); }
  bool has_unsent_packets() const override { return queues_.has_unsent_frames(); }

 private:
  const XdpLinks& links_;
  BySide<EthernetOptions> options_;
  BySide<std::size_t> mtus_{kMinMtu, kMinMtu};
  GatewayCounters& counters_;
  XdpQueues queues_;
};

class XdpVxlanSet final : public XdpLinks {
 public:
  XdpVxlanSet(const SocketAddress& address, const BySide<VxlanOptions>& options)
      : XdpLinks(address, {options.inside.peer.ip, options.outside.peer.ip}),
        address_(address),
        options_(options) {}

  std::unique_ptr<Interfaces> open_queues(const ThreadShare& share,
                                          GatewayCounters& counters) override {
    return std::make_unique<XdpVxlanInterfaces>(address_, options_, *this, share, counters);
  }

 private:
  SocketAddress address_;
  BySide<VxlanOptions> options_;
};

class XdpEthernetSet final : public XdpLinks {
 public:
  explicit XdpEthernetSet(const BySide<EthernetOptions>& options)
      : XdpLinks(/*tunnel_address=*/{}, {options.inside.peer_ip, options.outside.peer_ip}),
        options_(options),
        host_filter_({make_filtered_link(Side::kInside), make_filtered_link(Side::kOutside)}) {}

  void set_plan(const AddressPlan& plan, const std::vector<IpAddress>& cluster_ips) override {
    host_filter_.set_plan(plan, cluster_ips);
  }

  bool refresh_links() override {
    host_filter_.refresh_tables();
    return XdpLinks::refresh_links();
  }

  std::unique_ptr<Interfaces> open_queues(const ThreadShare& share,
                                          GatewayCounters& counters) override {
    return std::make_unique<XdpEthernetInterfaces>(options_, *this, share, counters);
  }

 private:
  FilteredLink make_filtered_link(Side side) const {
    return {if_nametoindex(get_device_name(side).c_str()), options_[side].peer_ip};
  }

  BySide<EthernetOptions> options_;
  HostFilter host_filter_;
};

}  // namespace

std::unique_ptr<InterfaceSet> open_xdp_vxlan_interfaces(const SocketAddress& address,
                                                        const BySide<VxlanOptions>& options) {
  if (address.ip == 0) throw InputError("with AF_XDP, the tunnel endpoint cannot be 0.0.0.0");
  return std::make_unique<XdpVxlanSet>(address, options);
}

std::unique_ptr<InterfaceSet> open_xdp_ethernet_interfaces(const BySide<EthernetOptions>& options) {
  BySide<std::string> devices;
  for (const Side side : kSides) {
    const NextHop next_hop = find_next_hop(/*source_ip=*/0, options[side].peer_ip);
    if (next_hop.ip != options[side].peer_ip || !get_device_mac(next_hop.device)) {
      throw InputError(fmt::format("the {} peer {} is not a neighbor on an Ethernet link",
                                   get_name(side),
                                   to_string(IpAddress::from_ipv4(options[side].peer_ip))));
    }
    devices[side] = next_hop.device;
    const std::size_t device_mtu = get_device_mtu(next_hop.device);
    if (options[side].mtu > device_mtu) {
      throw InputError(fmt::format("the {} MTU is {}, but {} has an MTU of {}", get_name(side),
                                   options[side].mtu, next_hop.device, device_mtu));
    }
  }
  if (devices.inside == devices.outside) {
    throw InputError(fmt::format("the inside and the outside peer are both on {}", devices.inside));
  }
  // The filter ends with the process, and the kernel must not forward past the chain afterwards.
  for (const Side side : kSides) forbid_forwarding(devices[side]);
  return std::make_unique<XdpEthernetSet>(options);
}

}  // namespace chainkeeper
