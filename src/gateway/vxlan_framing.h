#pragma once

#include "base/node_id.h"
#include "gateway/ecn.h"
#include "gateway/ethernet.h"
#include "gateway/flow_hash.h"
#include "gateway/interfaces.h"

namespace chainkeeper {

inline constexpr std::uint16_t kVxlanPort = 4789;
inline constexpr std::uint32_t kMaxVni = 0xffffff;

// One VXLAN segment (RFC 7348), whose only other station is a router.
struct VxlanOptions {
  SocketAddress peer;
  MacAddress peer_mac{};  // Of the peer's VXLAN device.
  std::uint32_t vni = 0;
  std::size_t mtu = 0;  // 0 selects the largest that the route to the peer carries.
  bool has_fixed_source_port =
      false;  // The listening port, instead of one that depends on the flow.
};

// Two VXLAN segments. A derived class carries the UDP datagrams.
class VxlanFraming : public Interfaces {
 public:
  std::size_t get_mtu(Side side) const final { return mtus_[side]; }
  void update_mtus() override;
  void send_packet(Side side, ByteView packet) final;

 protected:
  // `address` is the tunnel endpoint. Throws InputError or std::system_error.
  VxlanFraming(const SocketAddress& address, const BySide<VxlanOptions>& options,
               GatewayCounters& counters, std::size_t max_route_mtu = SIZE_MAX);

  const VxlanOptions& get_options(Side side) const { return options_[side]; }

  void handle_datagram(std::uint32_t source_ip, Ecn ecn, MutableByteView datagram,
                       const PacketHandler& handle_packet);

 private:
  // Queues a datagram to the peer of `side`, and returns its bytes, or none if it is dropped.
  virtual MutableByteView append_datagram(Side side, std::size_t byte_count, Ecn ecn,
                                          FlowHash flow) = 0;

  void send_frame(Side side, std::uint16_t ether_type, ByteView payload, Ecn ecn, FlowHash flow);

  std::uint32_t source_ip_;
  std::size_t max_route_mtu_;  // What the derived class can send.
  BySide<VxlanOptions> options_;
  BySide<std::size_t> mtus_{};
  GatewayCounters& counters_;
};

}  // namespace chainkeeper
