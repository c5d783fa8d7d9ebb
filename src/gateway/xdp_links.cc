#include "gateway/xdp_links.h"

#include <algorithm>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/monotonic_time.h"
#include "chainkeeper/config.h"
#include "gateway/host_network.h"

namespace chainkeeper {
namespace {

MacAddress require_device_mac(const std::string& device) {
  const std::optional<MacAddress> mac = get_device_mac(device);
  if (!mac)
    throw InputError(fmt::format("AF_XDP needs an Ethernet device, and {} is not one", device));
  return *mac;
}

// Returns an empty string if AF_XDP can carry the MTU of `device`.
std::string find_mtu_fault(const std::string& device) {
  const std::size_t mtu = get_device_mtu(device);
  if (mtu <= kMaxXdpMtu) return {};
  return fmt::format("{} has an MTU of {}, and AF_XDP allows at most {}", device, mtu, kMaxXdpMtu);
}

}  // namespace

XdpLinks::Device::Device(const std::string& device_name, const SocketAddress& tunnel_address)
    : name(device_name),
      mac(require_device_mac(device_name)),
      queue_count(get_receive_queue_count(device_name)),
      filter(device_name, mac, tunnel_address) {}

XdpLinks::XdpLinks(const SocketAddress& tunnel_address, const BySide<std::uint32_t>& peer_ips)
    : source_ip_(tunnel_address.ip) {
  for (const Side side : kSides) {
    const std::string name = find_next_hop(source_ip_, peer_ips[side]).device;
    if (const std::string fault = find_mtu_fault(name); !fault.empty()) throw InputError(fault);
    if (devices_.empty() || devices_.back().name != name)
      devices_.emplace_back(name, tunnel_address);
    Link& link = links_[side];
    link.peer_ip = peer_ips[side];
    link.device_index = devices_.size() - 1;
    // ARP gets a second, so that the first packets are not dropped.
    for (int count = 0; count < 100 && !refresh_link(link).empty(); ++count) {
      std::this_thread::sleep_for(10ms);
    }
  }
}

std::size_t XdpLinks::get_max_thread_count() const {
  return std::ranges::min_element(devices_, {}, &Device::queue_count)->queue_count;
}

bool XdpLinks::refresh_links() {
  for (Device& device : devices_) device.filter.update_host_addresses();
  for (const Side side : kSides) {
    Link& link = links_[side];
    const std::string previous_fault = std::exchange(link.fault, refresh_link(link));
    if (link.fault == previous_fault) continue;
    if (link.fault.empty()) {
      spdlog::info("the {} peer is reachable", get_name(side));
    } else {
      spdlog::warn("the {} peer is unreachable: {}", get_name(side), link.fault);
    }
  }
  return links_.inside.fault.empty() && links_.outside.fault.empty();
}

// Returns the fault of `link`, or an empty string. During a fault, frames keep the last next hop.
std::string XdpLinks::refresh_link(Link& link) {
  const std::string& device = devices_[link.device_index].name;
  if (!has_carrier(device)) return device + " is down";
  try {
    Device& state = devices_[link.device_index];
    if (const MacAddress mac = get_device_mac(device).value_or(state.mac); mac != state.mac) {
      state.filter.set_device_mac(mac);
      state.mac = mac;
    }
    link.source = {state.mac, true};
    if (const std::size_t count = get_receive_queue_count(device); count > state.queue_count) {
      return fmt::format("{} now has {} receive queues, and the gateway reads {}; restart it",
                         device, count, state.queue_count);
    }
    const NextHop next_hop = find_next_hop(source_ip_, link.peer_ip);
    if (next_hop.device != device) {
      return fmt::format("its route has moved from {} to {}", device, next_hop.device);
    }
    const std::optional<MacAddress> mac = resolve_neighbor(next_hop);
    if (!mac) return to_string(IpAddress::from_ipv4(next_hop.ip)) + " does not answer ARP";
    link.next_hop = {*mac, true};
    return find_mtu_fault(device);
  } catch (const std::system_error& error) {
    return error.what();
  }
}

XdpQueues::XdpQueues(XdpLinks& links, const ThreadShare& share, GatewayCounters& counters)
    : links_(links), counters_(counters) {
  for (XdpLinks::Device& device : links.devices_) {
    if (share.thread_count > device.queue_count) {
      throw InputError(fmt::format(
          "{} threads need as many receive queues, but {} has {}; see `ethtool --set-channels`",
          share.thread_count, device.name, device.queue_count));
    }
    const std::size_t first_index = queues_.size();
    for (std::size_t index = share.index; index < device.queue_count; index += share.thread_count) {
      queues_.emplace_back(device, index, kSides[send_sockets_.size()]);
      device.filter.add_socket(index, queues_.back().socket.get_descriptor());
    }
    send_sockets_.push_back(
        &(share.sends_on_first_queue ? queues_[first_index] : queues_.back()).socket);
  }
}

std::vector<int> XdpQueues::get_descriptors() const {
  std::vector<int> descriptors;
  descriptors.reserve(queues_.size());
  for (const Queue& queue : queues_) descriptors.push_back(queue.socket.get_descriptor());
  return descriptors;
}

void XdpQueues::receive_payloads(int descriptor,
                                 absl::FunctionRef<void(Side, MutableByteView)> handle_payload) {
  for (Queue& queue : queues_) {
    if (queue.socket.get_descriptor() != descriptor) continue;
    const std::size_t count =
        queue.socket.receive_frames(kMaxReceiveBatchPackets, [&](MutableByteView frame) {
          arrival_time_ = load_unaligned<MonotonicTime>(frame.data());  // From the filter.
          handle_payload(queue.side, frame.subspan(sizeof(EthernetHeader)));
        });
    has_unread_frames_ = count == kMaxReceiveBatchPackets;
    // A ring that has overflowed yields a full batch, so any other needs no system call.
    if (!has_unread_frames_) return;
    counters_.add_drops(GatewayDrop::kReceiveBufferFull, queue.socket.take_receive_drop_count());
  }
}

void XdpQueues::count_receive_drops() {
  for (Queue& queue : queues_)
    counters_.add_drops(GatewayDrop::kReceiveBufferFull, queue.socket.take_receive_drop_count());
}

MutableByteView XdpQueues::append_payload(Side side, std::uint16_t ether_type,
                                          std::size_t byte_count) {
  const XdpLinks::Link& link = links_.links_[side];
  const XdpLinks::Neighbor next_hop = link.next_hop.load(std::memory_order_relaxed);
  if (!next_hop.is_known) {
    counters_.add_drops(GatewayDrop::kSendFailed);
    return {};
  }
  EthernetHeader header{next_hop.mac, link.source.load(std::memory_order_relaxed).mac};
  const MutableByteView frame =
      send_sockets_[link.device_index]->append_frame(sizeof(header) + byte_count);
  if (frame.empty()) return {};
  store_big_endian16(header.type.data(), ether_type);
  store_unaligned(frame.data(), header);
  return frame.subspan(sizeof(header));
}

bool XdpQueues::splits_flows() const {
  return std::ranges::any_of(links_.devices_,
                             [](const XdpLinks::Device& device) { return device.queue_count > 1; });
}

bool XdpQueues::has_unsent_frames() const {
  return std::ranges::any_of(send_sockets_, &XdpSocket::has_unsent_frames);
}

void XdpQueues::flush() {
  for (XdpSocket* socket : send_sockets_) {
    socket->flush();
    counters_.add_drops(GatewayDrop::kSendFailed, socket->take_send_failure_count());
  }
}

}  // namespace chainkeeper
