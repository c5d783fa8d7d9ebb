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
// Processes that name the same devices share their flows. Throws InputError or std::system_error.
std::unique_ptr<Interfaces> open_tun_interfaces(const BySide<TunOptions>& options,
                                                const ThreadShare& share,
                                                GatewayCounters& counters);

}  // namespace chainkeeper
