// What the gateway tells its XDP program. This header is both C and C++.
#pragma once

#include <linux/types.h>

struct XdpSettings {
  __be32 tunnel_ip;
  __be16 tunnel_port;  // 0 for plain Ethernet.
  __u8 device_mac[6];  // NOLINT(modernize-avoid-c-arrays)
  // Nonzero at the last byte of each host address, so that most packets need no hash lookup.
  __u8 host_suffixes[256];  // NOLINT(modernize-avoid-c-arrays)
};
