#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/monotonic_time.h"
#include "chainkeeper/packet.h"
#include "gateway/counters.h"

namespace chainkeeper {

// RFC 8200 section 5: the least that IPv6 requires of a link.
inline constexpr std::size_t kMinMtu = 1280;

// `configured_mtu` is that of the options, or 0 without one.
constexpr std::size_t limit_mtu(std::size_t link_mtu, std::size_t configured_mtu) {
  return configured_mtu != 0 && configured_mtu < link_mtu ? configured_mtu : link_mtu;
}

// A read loop ends once it has this many packets, so that it does not delay the other direction.
inline constexpr std::size_t kMaxReceiveBatchPackets = 512;

constexpr Direction get_ingress_direction(Side side) {
  return side == Side::kInside ? Direction::kOutbound : Direction::kInbound;
}

constexpr Side get_ingress_side(Direction direction) {
  return direction == Direction::kOutbound ? Side::kInside : Side::kOutside;
}

// One thread's queues of the inside and the outside interface. They carry complete IP packets with
// finished checksums, and count what they discard.
class Interfaces {
 public:
  // `packet` is valid during the call.
  using PacketHandler = std::function<void(Side side, ByteView packet)>;

  virtual ~Interfaces() = default;

  // Returns the size of the largest IP packet that `side` can send.
  virtual std::size_t get_mtu(Side side) const = 0;

  // Follows a change of the host's routes or devices, up to the MTUs of the options.
  virtual void update_mtus() {}

  virtual std::vector<int> get_descriptors() const = 0;

  // Reads a bounded batch from one of get_descriptors(), without blocking.
  virtual void receive_packets(int descriptor, const PacketHandler& handle_packet) = 0;

  // For the PacketHandler: returns when the kernel received the packet, if it tells.
  virtual std::optional<MonotonicTime> get_arrival_time() const { return std::nullopt; }

  // Returns whether the packets of one flow can arrive on several descriptors, of any threads. Each
  // descriptor then yields its packets in the order of their arrival times.
  virtual bool splits_flows() const { return false; }

  // With splits_flows: returns whether the last receive_packets ended at its limit. The unread
  // packets have then arrived after get_arrival_time().
  virtual bool has_unread_packets() const { return false; }

  // Returns how often a receive queue may have overflowed, if the kernel does not count that.
  virtual std::uint64_t count_possible_overflows() const { return 0; }

  // May hold a copy of `packet` until flush. The packets of one flow keep their order.
  virtual void send_packet(Side side, ByteView packet) = 0;
  virtual void flush() = 0;

  // Returns whether a busy device has left packets for a later flush.
  virtual bool has_unsent_packets() const { return false; }

 protected:
  // Does the work of infer_offloads on a received `packet`, and passes on the results.
  static void deliver_finished_packets(Side side, MutableByteView packet, std::size_t mtu,
                                       const PacketHandler& handle_packet,
                                       GatewayCounters& counters);
};

struct ThreadShare {
  std::size_t index = 0;
  std::size_t thread_count = 1;
  // With AF_XDP a thread sends on the last of its queues, unless this is set.
  bool sends_on_first_queue = false;
};

// What the Interfaces of all threads have in common. It outlives them. One thread calls its
// methods, which throw InputError or std::system_error.
class InterfaceSet {
 public:
  virtual ~InterfaceSet() = default;

  virtual std::size_t get_max_thread_count() const { return SIZE_MAX; }

  // Call it once for each thread.
  virtual std::unique_ptr<Interfaces> open_queues(const ThreadShare& share,
                                                  GatewayCounters& counters) = 0;

  // Call it before the first packet, and with each later plan. `cluster_ips` are the addresses of
  // etcd and the store nodes.
  virtual void set_plan(const AddressPlan& /*plan*/,
                        const std::vector<IpAddress>& /*cluster_ips*/) {}

  // Follows changes of the host's network. Returns false if a peer is known to be unreachable.
  virtual bool refresh_links() { return true; }
};

using QueueOpener =
    std::function<std::unique_ptr<Interfaces>(const ThreadShare&, GatewayCounters&)>;

// For interfaces whose flows the kernel divides among all that `open_interfaces` has returned.
std::unique_ptr<InterfaceSet> make_interface_set(QueueOpener open_interfaces);

}  // namespace chainkeeper
