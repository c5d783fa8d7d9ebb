#include "gateway/host_network.h"

#include <ifaddrs.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <memory>

#include <fmt/core.h>
#include <libmnl/libmnl.h>
#include <linux/ethtool.h>
#include <linux/fib_rules.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>

#include "chainkeeper/config.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

// One netlink request and its one reply.
class RoutingRequest {
 public:
  template <typename Body>
  RoutingRequest(std::uint16_t type, std::uint16_t flags, const Body& body) {
    header_->nlmsg_type = type;
    header_->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<Body*>(mnl_nlmsg_put_extra_header(header_, sizeof(body))) = body;
  }

  // After `execute`, it is the header of the reply.
  nlmsghdr* get_header() { return header_; }

  // Returns -1 and sets errno on failure.
  int execute(int protocol = NETLINK_ROUTE) {
    const FileDescriptor channel(
        check_system_call(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, protocol), "socket"));
    if (send(channel.get(), header_, header_->nlmsg_len, 0) < 0) return -1;
    const ssize_t byte_count = recv(channel.get(), buffer_.data(), buffer_.size(), 0);
    return byte_count < 0 ? -1 : mnl_cb_run(buffer_.data(), byte_count, 0, 0, nullptr, nullptr);
  }

 private:
  alignas(nlmsghdr) std::array<char, 8192> buffer_{};
  nlmsghdr* header_ = mnl_nlmsg_put_header(&buffer_);
};

int read_route_attribute(const nlattr* attribute, void* result) {
  auto& next_hop = *static_cast<NextHop*>(result);
  if (mnl_attr_get_type(attribute) == RTA_GATEWAY) {
    next_hop.ip = ntohl(mnl_attr_get_u32(attribute));
  } else if (mnl_attr_get_type(attribute) == RTA_OIF) {
    std::array<char, IFNAMSIZ> name{};
    if_indextoname(mnl_attr_get_u32(attribute), name.data());
    next_hop.device = name.data();
  }
  return MNL_CB_OK;
}

void change_device_route(std::uint16_t type, std::uint16_t flags, const DeviceRoute& route) {
  RoutingRequest request(type, flags | NLM_F_ACK,
                         rtmsg{.rtm_family = AF_INET,
                               .rtm_dst_len = static_cast<std::uint8_t>(route.prefix.length - 96),
                               .rtm_protocol = RTPROT_STATIC,
                               .rtm_scope = RT_SCOPE_LINK,
                               .rtm_type = RTN_UNICAST});
  mnl_attr_put_u32(request.get_header(), RTA_TABLE, route.table);
  mnl_attr_put_u32(request.get_header(), RTA_DST, htonl(route.prefix.address.to_ipv4()));
  mnl_attr_put_u32(request.get_header(), RTA_OIF, if_nametoindex(route.device.c_str()));
  mnl_attr_put_u32(request.get_header(), RTA_PRIORITY, route.metric);
  const std::string description = fmt::format("cannot change the route to {} in table {}",
                                              to_string(route.prefix), route.table);
  const int result = request.execute();
  if (result < 0 && (errno == ENETDOWN || errno == ESRCH)) return;
  check_system_call(result, description);
}

// The family of `address` is AF_INET or AF_INET6.
IpAddress read_ip_address(const sockaddr* address) {
  if (address->sa_family == AF_INET) {
    return IpAddress::from_ipv4(from_sockaddr(*reinterpret_cast<const sockaddr_in*>(address)).ip);
  }
  return load_unaligned<IpAddress>(
      reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr.s6_addr);
}

// Calls `visit` with each IPv4 and IPv6 address of the host.
void visit_host_addresses(const std::function<void(const ifaddrs&)>& visit) {
  ifaddrs* first = nullptr;
  check_system_call(getifaddrs(&first), "cannot list the addresses of the host");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const sa_family_t family = entry->ifa_addr->sa_family;
    if (family == AF_INET || family == AF_INET6) visit(*entry);
  }
}

}  // namespace

FileDescriptor open_control_socket() {
  return FileDescriptor(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
}

ifreq make_device_request(const std::string& device) {
  if (device.empty() || device.size() >= IFNAMSIZ) {
    throw InputError(fmt::format("device name \"{}\" has {} characters, expected 1 to {}", device,
                                 device.size(), IFNAMSIZ - 1));
  }
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

void control_device(unsigned long operation, ifreq& request, std::string_view action) {
  const FileDescriptor control = open_control_socket();
  const std::string description = fmt::format("cannot {} of {}", action, &request.ifr_name[0]);
  check_system_call(ioctl(control.get(), operation, &request), description);
}

void set_device_up(const std::string& device, bool is_up) {
  ifreq request = make_device_request(device);
  control_device(SIOCGIFFLAGS, request, "read the flags");
  request.ifr_flags =
      static_cast<std::int16_t>(is_up ? request.ifr_flags | IFF_UP : request.ifr_flags & ~IFF_UP);
  control_device(SIOCSIFFLAGS, request, "set the flags");
}

bool has_carrier(const std::string& device) {
  ifreq request = make_device_request(device);
  control_device(SIOCGIFFLAGS, request, "read the flags");
  return (request.ifr_flags & IFF_RUNNING) != 0;
}

bool is_link_detected(const std::string& device) {
  ethtool_value link{.cmd = ETHTOOL_GLINK};
  ifreq request = make_device_request(device);
  request.ifr_data = reinterpret_cast<char*>(&link);
  return ioctl(open_control_socket().get(), SIOCETHTOOL, &request) == 0 && link.data != 0;
}

std::size_t get_device_mtu(const std::string& device) {
  return get_device_mtu(device, open_control_socket());
}

std::size_t get_device_mtu(const std::string& device, const FileDescriptor& control) {
  ifreq request = make_device_request(device);
  const std::string description = "cannot read the MTU of " + device;
  check_system_call(ioctl(control.get(), SIOCGIFMTU, &request), description);
  return request.ifr_mtu;
}

std::size_t get_receive_queue_count(const std::string& device) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request = make_device_request(device);
  request.ifr_data = reinterpret_cast<char*>(&channels);
  // A driver that does not support the request has one queue.
  ioctl(open_control_socket().get(), SIOCETHTOOL, &request);
  return std::max(channels.rx_count + channels.combined_count, 1U);
}

std::optional<MacAddress> get_device_mac(const std::string& device) {
  ifreq request = make_device_request(device);
  control_device(SIOCGIFHWADDR, request, "read the address");
  if (request.ifr_hwaddr.sa_family != ARPHRD_ETHER) return std::nullopt;
  return load_unaligned<MacAddress>(get_bytes(request.ifr_hwaddr.sa_data).data());
}

std::vector<IpAddress> list_host_addresses() {
  std::vector<IpAddress> addresses;
  visit_host_addresses(
      [&](const ifaddrs& entry) { addresses.push_back(read_ip_address(entry.ifa_addr)); });
  return addresses;
}

std::vector<Prefix> list_link_prefixes(std::uint32_t device_index) {
  std::vector<Prefix> prefixes;
  visit_host_addresses([&](const ifaddrs& entry) {
    if (entry.ifa_netmask == nullptr || if_nametoindex(entry.ifa_name) != device_index) return;
    const IpAddress mask = read_ip_address(entry.ifa_netmask);
    Prefix prefix{read_ip_address(entry.ifa_addr)};
    // The IPv4-mapped form of a mask lacks the first 80 bits.
    if (entry.ifa_addr->sa_family == AF_INET) prefix.length = 80;
    for (std::size_t index = 0; index < mask.bytes.size(); ++index) {
      prefix.address.bytes[index] &= mask.bytes[index];
      prefix.length += std::popcount(mask.bytes[index]);
    }
    prefixes.push_back(prefix);
  });
  return prefixes;
}

NextHop find_next_hop(std::uint32_t source_ip, std::uint32_t destination_ip) {
  RoutingRequest request(RTM_GETROUTE, 0,
                         rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32});
  mnl_attr_put_u32(request.get_header(), RTA_DST, htonl(destination_ip));
  mnl_attr_put_u32(request.get_header(), RTA_SRC, htonl(source_ip));
  check_system_call(request.execute(),
                    "cannot find a route to " + to_string(IpAddress::from_ipv4(destination_ip)));
  NextHop next_hop{.ip = destination_ip};
  mnl_attr_parse(request.get_header(), sizeof(rtmsg), read_route_attribute, &next_hop);
  return next_hop;
}

std::optional<MacAddress> resolve_neighbor(const NextHop& next_hop) {
  arpreq entry{.arp_pa = std::bit_cast<sockaddr>(to_sockaddr({next_hop.ip, 0}))};
  next_hop.device.copy(entry.arp_dev, sizeof(entry.arp_dev) - 1);
  ioctl(open_control_socket().get(), SIOCGARP, &entry);  // Sets no flag if there is no entry.
  // NTF_USE would make a permanent entry dynamic.
  if ((entry.arp_flags & ATF_PERM) == 0) {
    RoutingRequest request(
        RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_ACK,
        ndmsg{.ndm_family = AF_INET,
              .ndm_ifindex = static_cast<int>(if_nametoindex(next_hop.device.c_str())),
              .ndm_flags = NTF_USE});
    mnl_attr_put_u32(request.get_header(), NDA_DST, htonl(next_hop.ip));
    check_system_call(request.execute(), "cannot resolve a neighbor on " + next_hop.device);
  }
  if ((entry.arp_flags & ATF_COM) == 0) return std::nullopt;
  return load_unaligned<MacAddress>(get_bytes(entry.arp_ha.sa_data).data());
}

// The same as `ip rule add priority 1 iif DEVICE blackhole`. Local delivery has priority 0.
void forbid_forwarding(const std::string& device) {
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    RoutingRequest request(RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL | NLM_F_ACK,
                           fib_rule_hdr{.family = family, .action = FR_ACT_BLACKHOLE});
    mnl_attr_put_u32(request.get_header(), FRA_PRIORITY, 1);
    mnl_attr_put_strz(request.get_header(), FRA_IIFNAME, device.c_str());
    const int result = request.execute();
    if (result < 0 && (errno == EEXIST || errno == EAFNOSUPPORT)) continue;
    check_system_call(result, "cannot add a routing rule, which needs CAP_NET_ADMIN");
  }
}

bool has_netfilter_table(const std::string& name) {
  RoutingRequest request(NFNL_SUBSYS_NFTABLES << 8U | NFT_MSG_GETTABLE, 0,
                         nfgenmsg{.nfgen_family = NFPROTO_INET, .version = NFNETLINK_V0});
  mnl_attr_put_strz(request.get_header(), NFTA_TABLE_NAME, name.c_str());
  const int result = request.execute(NETLINK_NETFILTER);
  if (result < 0 && errno == ENOENT) return false;
  check_system_call(result, "cannot read a table of nftables");
  return true;
}

void add_device_route(const DeviceRoute& route) {
  change_device_route(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, route);
}

void delete_device_route(const DeviceRoute& route) { change_device_route(RTM_DELROUTE, 0, route); }

}  // namespace chainkeeper
