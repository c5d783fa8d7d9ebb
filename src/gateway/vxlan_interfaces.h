#pragma once

#include <memory>

#include "gateway/vxlan_framing.h"

namespace chainkeeper {

// Both segments receive on one UDP socket per thread at `address`. The sockets start to receive
// together, with the first thread's queues. Threads and processes that name the same address share
// its flows. Opening throws InputError or std::system_error.
std::unique_ptr<InterfaceSet> open_vxlan_interface_set(const SocketAddress& address,
                                                       const BySide<VxlanOptions>& options);

}  // namespace chainkeeper
