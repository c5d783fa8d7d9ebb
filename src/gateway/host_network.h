// The kernel's devices, addresses, routes and neighbors, in the network namespace of the calling
// thread. The functions throw std::system_error.
#pragma once

#include <net/if.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/ethernet.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// Returns a socket for device requests. It stays in the current network namespace.
FileDescriptor open_control_socket();

// Throws InputError unless `device` is a valid name.
ifreq make_device_request(const std::string& device);

// Calls ioctl. `action` completes the message "cannot ACTION of DEVICE".
void control_device(unsigned long operation, ifreq& request, std::string_view action);

void set_device_up(const std::string& device, bool is_up);
bool has_carrier(const std::string& device);
// Unlike has_carrier, it does not lag by up to a second. Returns false if `device` does not exist.
bool is_link_detected(const std::string& device);
std::size_t get_device_mtu(const std::string& device);
// For a device in the network namespace of the socket `control`.
std::size_t get_device_mtu(const std::string& device, const FileDescriptor& control);
std::size_t get_receive_queue_count(const std::string& device);

// Returns nothing unless `device` is an Ethernet device.
std::optional<MacAddress> get_device_mac(const std::string& device);

std::vector<IpAddress> list_host_addresses();
// Returns the subnets of the addresses of a device.
std::vector<Prefix> list_link_prefixes(std::uint32_t device_index);

struct NextHop {
  std::string device;
  std::uint32_t ip = 0;  // The destination itself, if it is on the link.
};

// With `source_ip` 0 the kernel chooses the source.
NextHop find_next_hop(std::uint32_t source_ip, std::uint32_t destination_ip);

// Returns the address in the neighbor table, if any, and makes the kernel find or confirm it.
std::optional<MacAddress> resolve_neighbor(const NextHop& next_hop);

// Makes the kernel discard the packets from `device` that are not for this host, until it restarts.
void forbid_forwarding(const std::string& device);

// Returns whether nftables has the table `name` of the family inet.
bool has_netfilter_table(const std::string& name);

struct DeviceRoute {
  std::uint32_t table = 0;
  Prefix prefix;  // IPv4.
  std::string device;
  std::uint32_t metric = 0;
};

// Both do nothing if the device is down. The kernel deletes a route when its device goes down.
void add_device_route(const DeviceRoute& route);
void delete_device_route(const DeviceRoute& route);

}  // namespace chainkeeper
