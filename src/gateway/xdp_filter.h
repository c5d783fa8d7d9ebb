#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "gateway/ethernet.h"
#include "gateway/xdp_settings.h"

struct bpf_link;
struct bpf_object;

namespace chainkeeper {

// xdp_filter.bpf.c, attached to one device until this object or the process ends. The methods throw
// std::system_error.
class XdpFilter {
 public:
  // Selects the UDP datagrams to `tunnel_address` or, if its port is 0, every IP packet that is not
  // for this host. Until a queue has a socket, its selected frames are dropped.
  XdpFilter(const std::string& device, const MacAddress& device_mac,
            const SocketAddress& tunnel_address);

  void add_socket(std::uint32_t queue_index, int descriptor);
  void update_host_addresses();

  void set_device_mac(const MacAddress& device_mac);

 private:
  void store_settings();
  void update_map(const char* name, ByteView key, ByteView value);

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  std::unique_ptr<bpf_link, int (*)(bpf_link*)> link_;
  XdpSettings settings_;
  std::vector<IpAddress> host_addresses_;
};

}  // namespace chainkeeper
