#include "gateway/xdp_filter.h"

#include <netinet/in.h>

#include <algorithm>

#include <bpf/libbpf.h>

#include "gateway/host_network.h"
#include "net/file_descriptor.h"

// The compiled program; see chainkeeper_embed_bpf_program in cmake/modules.cmake.
extern "C" {
extern const std::uint8_t xdp_filter_bytes[];
extern const std::uint32_t xdp_filter_byte_count;
}

namespace chainkeeper {

XdpFilter::XdpFilter(const std::string& device, const MacAddress& device_mac,
                     const SocketAddress& tunnel_address)
    : object_(bpf_object__open_mem(xdp_filter_bytes, xdp_filter_byte_count, nullptr),
              bpf_object__close),
      link_(nullptr, bpf_link__destroy),
      settings_{htonl(tunnel_address.ip), htons(tunnel_address.port)} {
  check_system_call(object_ ? bpf_object__load(object_.get()) : -1,
                    "cannot load the XDP program, which needs CAP_BPF and CAP_NET_ADMIN");
  set_device_mac(device_mac);
  update_host_addresses();
  link_.reset(bpf_program__attach_xdp(bpf_object__next_program(object_.get(), nullptr),
                                      static_cast<int>(if_nametoindex(device.c_str()))));
  check_system_call(link_ ? 0 : -1, "cannot attach the XDP program to " + device +
                                        ", which must have no other gateway or XDP program");
}

void XdpFilter::add_socket(std::uint32_t queue_index, int descriptor) {
  update_map("sockets", get_bytes(queue_index), get_bytes(descriptor));
}

void XdpFilter::update_host_addresses() {
  if (settings_.tunnel_port != 0) return;
  const std::vector<IpAddress> old_addresses =
      std::exchange(host_addresses_, list_host_addresses());
  if (old_addresses == host_addresses_) return;
  for (const IpAddress& address : old_addresses) {
    if (std::ranges::count(host_addresses_, address) != 0) continue;
    bpf_map__delete_elem(bpf_object__find_map_by_name(object_.get(), "host_addresses"), &address,
                         sizeof(address), 0);
  }
  for (const IpAddress& address : host_addresses_) {
    update_map("host_addresses", get_bytes(address), get_bytes(std::uint8_t{1}));
    settings_.host_suffixes[address.bytes.back()] = 1;
  }
  store_settings();
}

void XdpFilter::set_device_mac(const MacAddress& device_mac) {
  std::ranges::copy(device_mac, settings_.device_mac);
  store_settings();
}

void XdpFilter::store_settings() {
  update_map("settings", get_bytes(std::uint32_t{0}), get_bytes(settings_));
}

void XdpFilter::update_map(const char* name, ByteView key, ByteView value) {
  check_system_call(bpf_map__update_elem(bpf_object__find_map_by_name(object_.get(), name),
                                         key.data(), key.size(), value.data(), value.size(), 0),
                    std::string("cannot update the XDP map ") + name);
}

}  // namespace chainkeeper
