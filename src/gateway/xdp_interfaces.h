// Interfaces that bypass the kernel's network stack with AF_XDP. Each side uses the device of the
// kernel's route to its peer. The functions throw InputError or std::system_error.
#pragma once

#include <memory>

#include "gateway/vxlan_framing.h"

namespace chainkeeper {

// Two VXLAN segments whose tunnel endpoint is `address`, on one device or two.
std::unique_ptr<InterfaceSet> open_xdp_vxlan_interfaces(const SocketAddress& address,
                                                        const BySide<VxlanOptions>& options);

struct EthernetOptions {
  std::uint32_t peer_ip = 0;  // The router on the link, which is the next hop of IPv6 too.
  std::size_t mtu = 0;        // 0 selects that of the device.
};

// Two devices, on which the routers use this host as a next hop.
std::unique_ptr<InterfaceSet> open_xdp_ethernet_interfaces(const BySide<EthernetOptions>& options);

}  // namespace chainkeeper
