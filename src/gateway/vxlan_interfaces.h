#pragma once

#include <memory>

#include "gateway/vxlan_framing.h"

namespace chainkeeper {

// Both segments receive on one UDP socket at `address`. Threads and processes that name the same
// address share its flows. Throws InputError or std::system_error.
std::unique_ptr<Interfaces> open_vxlan_interfaces(const SocketAddress& address,
                                                  const BySide<VxlanOptions>& options,
                                                  GatewayCounters& counters);

// The same for several threads. Their sockets start to receive together, with the first thread's
// queues.
std::unique_ptr<InterfaceSet> open_vxlan_interface_set(const SocketAddress& address,
                                                       const BySide<VxlanOptions>& options);

}  // namespace chainkeeper
