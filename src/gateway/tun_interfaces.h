#pragma once

#include <memory>
#include <string>

#include "gateway/interfaces.h"

namespace chainkeeper {

struct TunOptions {
  std::string device;
  std::string network_namespace;  // A name from `ip netns`; empty for that of this process.
  std::size_t mtu = 0;            // 0 keeps that of the device.
};

// Attaches to two multi-queue TUN devices, creates them if they do not exist, and sets them up.
// The first call of open_queues does that for all threads. Processes that name the same devices
// share their flows.
std::unique_ptr<InterfaceSet> open_tun_interface_set(const BySide<TunOptions>& options);

}  // namespace chainkeeper
