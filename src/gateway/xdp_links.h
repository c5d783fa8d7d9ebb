// The Ethernet layer of the AF_XDP modes.
#pragma once

#include <atomic>
#include <deque>
#include <string>
#include <vector>

#include "gateway/interfaces.h"
#include "gateway/xdp_filter.h"
#include "gateway/xdp_socket.h"

namespace chainkeeper {

// The devices that lead to the two peers, their filters, and the next hops, which follow the
// kernel's routing and neighbor tables.
class XdpLinks : public InterfaceSet {
 public:
  // See XdpFilter for `tunnel_address`. Throws InputError or std::system_error.
  XdpLinks(const SocketAddress& tunnel_address, const BySide<std::uint32_t>& peer_ips);

  std::size_t get_max_thread_count() const override;
  bool refresh_links() override;

  const std::string& get_device_name(Side side) const {
    return devices_[links_[side].device_index].name;
  }

 private:
  friend class XdpQueues;

  struct Device {
    Device(const std::string& device_name, const SocketAddress& tunnel_address);

    std::string name;
    MacAddress mac;
    std::size_t queue_count;
    XdpFilter filter;
  };

  struct alignas(8) Neighbor {
    MacAddress mac{};
    bool is_known = false;
  };

  struct Link {
    std::uint32_t peer_ip = 0;
    std::size_t device_index = 0;
    std::atomic<Neighbor> source;  // The device's own address.
    std::atomic<Neighbor> next_hop;
    std::string fault;  // Empty while the link works.
  };

  std::string refresh_link(Link& link);

  std::uint32_t source_ip_;
  std::vector<Device> devices_;
  BySide<Link> links_;
};

// One thread's sockets on those devices.
class XdpQueues {
 public:
  // Throws InputError or std::system_error.
  XdpQueues(XdpLinks& links, const ThreadShare& share, GatewayCounters& counters);

  std::vector<int> get_descriptors() const;

  // `side` is that of the device, or kInside if both sides share it.
  void receive_payloads(int descriptor,
                        absl::FunctionRef<void(Side side, MutableByteView)> handle_payload);

  // Counts the frames that the kernel has dropped for their size, which causes no full batch.
  void count_receive_drops();

  // Of the frame being handled.
  MonotonicTime get_arrival_time() const { return arrival_time_; }

  // As in Interfaces. An adapter hashes a flow's fragments without their ports.
  bool splits_flows() const;
  bool has_unread_frames() const { return has_unread_frames_; }

  // Queues a frame to the next hop of `side`, and returns its payload, which the caller fills at
  // once. Returns an empty view, and counts a drop, if the frame cannot be sent.
  MutableByteView append_payload(Side side, std::uint16_t ether_type, std::size_t byte_count);
  void flush();
  bool has_unsent_frames() const;

 private:
  struct Queue {
    Queue(const XdpLinks::Device& device, std::uint32_t index, Side device_side)
        : socket(device.name, index), side(device_side) {}

    XdpSocket socket;
    Side side;
  };

  const XdpLinks& links_;
  GatewayCounters& counters_;
  std::deque<Queue> queues_;
  MonotonicTime arrival_time_;
  bool has_unread_frames_ = false;
  std::vector<XdpSocket*> send_sockets_;  // By device.
};

}  // namespace chainkeeper
