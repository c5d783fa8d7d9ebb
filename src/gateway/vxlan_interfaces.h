#pragma once

#include <memory>

#include "base/node_id.h"
#include "gateway/ethernet.h"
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
};

// Both segments use one UDP socket at `address`. Throws InputError or std::system_error.
std::unique_ptr<Interfaces> open_vxlan_interfaces(const SocketAddress& address,
                                                  const BySide<VxlanOptions>& options,
                                                  GatewayCounters& counters);

}  // namespace chainkeeper
