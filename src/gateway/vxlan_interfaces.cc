#include "gateway/vxlan_interfaces.h"

#include <absl/functional/function_ref.h>

#include "gateway/batched_udp_socket.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMinOverflowBatchSize = 16;
// Each source port is a socket, and so a system call for each flush.
constexpr std::size_t kSourcePortCount = 16;
// More than a receive buffer holds. It bounds the start under a flood.
constexpr std::size_t kMaxDiscardedDatagramCount = 1'000'000;

class VxlanInterfaces final : public VxlanFraming {
 public:
  VxlanInterfaces(const SocketAddress& address, const BySide<VxlanOptions>& options,
                  const ThreadShare& share, GatewayCounters& counters,
                  absl::FunctionRef<BatchedUdpSocket()> open_listener)
      : VxlanFraming(address, options, counters),
        counters_(counters),
        thread_count_(share.thread_count) {
    sockets_.push_back(open_listener());
    sockets_.front().enable_timestamps();
    if (options.inside.has_fixed_source_port && options.outside.has_fixed_source_port) return;
    while (sockets_.size() <= kSourcePortCount) {
      sockets_.emplace_back(open_send_only_socket(address.ip));
    }
  }

  std::vector<int> get_descriptors() const override { return {sockets_.front().get_descriptor()}; }

  void receive_packets(int /*descriptor*/, const PacketHandler& handle_packet) override {
    BatchedUdpSocket& socket = sockets_.front();
    const std::size_t count = socket.receive_datagrams(
        kMaxReceiveBatchPackets, [&](const SocketAddress& from, Ecn ecn, MutableByteView datagram) {
          handle_datagram(from.ip, ecn, datagram, handle_packet);
        });
    has_unread_packets_ = count >= kMaxReceiveBatchPackets;
    // A buffer that has overflowed yields a large batch, so a small one needs no system call.
    if (count < kMinOverflowBatchSize) return;
    counters_.add_drops(GatewayDrop::kReceiveBufferFull, socket.take_receive_drop_count());
  }

  std::optional<MonotonicTime> get_arrival_time() const override {
    return sockets_.front().get_arrival_time();
  }

  // The kernel selects the socket by the outer source port, which differs for a flow's fragments.
  bool splits_flows() const override { return thread_count_ > 1; }
  bool has_unread_packets() const override { return has_unread_packets_; }

  void flush() override {
    for (BatchedUdpSocket& socket : sockets_) {
      socket.flush();
      counters_.add_drops(GatewayDrop::kSendFailed, socket.take_send_failure_count());
    }
  }

 private:
  MutableByteView append_datagram(Side side, std::size_t byte_count, Ecn ecn,
                                  FlowHash flow) override {
    // A flow's fragments and its whole packets use different sockets, and must keep their order.
    if (std::exchange(holds_fragments_, flow.is_fragment) != flow.is_fragment) flush();
    const VxlanOptions& options = get_options(side);
    const std::size_t index = options.has_fixed_source_port ? 0 : 1 + flow.value % kSourcePortCount;
    return sockets_[index].append_datagram(options.peer, byte_count, ecn);
  }

  GatewayCounters& counters_;
  std::size_t thread_count_;
  std::vector<BatchedUdpSocket> sockets_;  // The first one listens.
  bool has_unread_packets_ = false;
  bool holds_fragments_ = false;
};

// Each bind moves flows to another socket, where they would overtake their datagrams in the former
// one. So reception starts only after the last bind.
std::vector<BatchedUdpSocket> open_listeners(const SocketAddress& address, std::size_t count) {
  std::vector<BatchedUdpSocket> listeners;
  while (listeners.size() < count) listeners.emplace_back(address);
  for (BatchedUdpSocket& listener : std::span(listeners).first(count - 1)) {
    listener.receive_datagrams(kMaxDiscardedDatagramCount,
                               [](const SocketAddress&, Ecn, MutableByteView) {});
  }
  return listeners;
}

class VxlanInterfaceSet final : public InterfaceSet {
 public:
  VxlanInterfaceSet(const SocketAddress& address, const BySide<VxlanOptions>& options)
      : address_(address), options_(options) {}

  std::unique_ptr<Interfaces> open_queues(const ThreadShare& share,
                                          GatewayCounters& counters) override {
    return std::make_unique<VxlanInterfaces>(address_, options_, share, counters, [&] {
      if (listeners_.empty()) listeners_ = open_listeners(address_, share.thread_count);
      BatchedUdpSocket listener = std::move(listeners_.back());
      listeners_.pop_back();
      return listener;
    });
  }

 private:
  SocketAddress address_;
  BySide<VxlanOptions> options_;
  std::vector<BatchedUdpSocket> listeners_;  // Of the threads that have no queues yet.
};

}  // namespace

std::unique_ptr<InterfaceSet> open_vxlan_interface_set(const SocketAddress& address,
                                                       const BySide<VxlanOptions>& options) {
  return std::make_unique<VxlanInterfaceSet>(address, options);
}

}  // namespace chainkeeper
