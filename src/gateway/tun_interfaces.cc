#include "gateway/tun_interfaces.h"

#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <future>

#include <fmt/core.h>
#include <linux/if_tun.h>

#include "chainkeeper/config.h"
#include "gateway/offload.h"
#include "net/file_descriptor.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// The kernel's default of 500 packets overflows when the process waits a few milliseconds for a
// CPU.
constexpr int kDeviceQueueLength = 4096;

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6;
// TUN_F_USO4 and TUN_F_USO6, which Linux has from version 6.2.
constexpr unsigned kUdpOffloads = 0x20 | 0x40;

struct TunDevice {
  FileDescriptor queue;
  std::size_t mtu = 0;
  bool has_udp_offload = false;
};

FileDescriptor open_file(const std::string& path, int flags) {
  return FileDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC), "cannot open " + path));
}

// Leaves the calling thread in the device's namespace.
TunDevice open_device(const TunOptions& options) {
  if (options.device.empty() || options.device.size() >= IFNAMSIZ) {
    throw InputError(fmt::format("device name \"{}\" has {} characters, expected 1 to {}",
                                 options.device, options.device.size(), IFNAMSIZ - 1));
  }
  if (!options.network_namespace.empty()) {
    const FileDescriptor file = open_file("/run/netns/" + options.network_namespace, O_RDONLY);
    check_system_call(setns(file.get(), CLONE_NEWNET),
                      "cannot enter the network namespace " + options.network_namespace);
  }
  FileDescriptor queue = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  options.device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  check_system_call(ioctl(queue.get(), TUNSETIFF, &request),
                    fmt::format("cannot attach to {}, which needs CAP_NET_ADMIN and, if the device "
                                "exists, \"mode tun multi_queue\"",
                                options.device));
  check_system_call(ioctl(queue.get(), TUNSETOFFLOAD, kTcpOffloads),
                    "cannot enable offloads on " + options.device);
  const bool has_udp_offload = ioctl(queue.get(), TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) == 0;

  const FileDescriptor control(
      check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const auto configure = [&](unsigned long operation, std::string_view description) {
    check_system_call(ioctl(control.get(), operation, &request),
                      fmt::format("cannot {} of {}", description, options.device));
  };
  request.ifr_qlen = kDeviceQueueLength;
  configure(SIOCSIFTXQLEN, "set the queue length");
  request.ifr_mtu = static_cast<int>(options.mtu);
  if (options.mtu != 0) configure(SIOCSIFMTU, "set the MTU");
  configure(SIOCGIFFLAGS, "read the flags");
  request.ifr_flags |= IFF_UP;
  configure(SIOCSIFFLAGS, "set the flags");
  configure(SIOCGIFMTU, "read the MTU");
  return {std::move(queue), static_cast<std::size_t>(request.ifr_mtu), has_udp_offload};
}

BySide<TunDevice> open_devices(const BySide<TunOptions>& options) {
  if (options.inside.device == options.outside.device &&
      options.inside.network_namespace == options.outside.network_namespace) {
    throw InputError(
        fmt::format("the inside and the outside device are both {}", options.inside.device));
  }
  BySide<TunDevice> devices;
  for (const Side side : kSides) {
    // A thread of its own, because setns changes the calling thread permanently.
    devices[side] = std::async(std::launch::async, open_device, options[side]).get();
  }
  return devices;
}

class TunInterfaces final : public Interfaces {
 public:
  TunInterfaces(const BySide<TunOptions>& options, GatewayCounters& counters)
      : counters_(counters),
        devices_(open_devices(options)),
        coalescers_{make_coalescer(Side::kInside), make_coalescer(Side::kOutside)} {}

  std::size_t get_mtu(Side side) const override { return devices_[side].mtu; }

  std::vector<int> get_descriptors() const override {
    return {devices_.inside.queue.get(), devices_.outside.queue.get()};
  }

  void receive_packets(int descriptor, const PacketHandler& handle_packet) override {
    const Side side = descriptor == devices_.inside.queue.get() ? Side::kInside : Side::kOutside;
    std::size_t packet_count = 0;
    const std::function<void(ByteView)> handle_finished_packet = [&](ByteView packet) {
      ++packet_count;
      handle_packet(side, packet);
    };
    while (packet_count < kMaxReceiveBatchPackets) {
      const ssize_t byte_count = read(descriptor, buffer_.data(), buffer_.size());
      if (byte_count < 0 && errno == EAGAIN) return;
      check_system_call(byte_count, side == Side::kInside ? "cannot read the inside TUN device"
                                                          : "cannot read the outside TUN device");
      // The kernel returns the full size of a packet that does not fit.
      if (byte_count > std::ssize(buffer_) ||
          !finish_offloads(
              load_unaligned<OffloadHeader>(buffer_.data()),
              MutableByteView(buffer_).first(byte_count).subspan(sizeof(OffloadHeader)),
              handle_finished_packet)) {
        ++packet_count;
        counters_.add_drops(GatewayDrop::kMalformed);
      }
    }
  }

  void send_packet(Side side, ByteView packet) override { coalescers_[side].add_packet(packet); }

  void flush() override {
    for (const Side side : kSides) coalescers_[side].flush();
  }

 private:
  SegmentCoalescer make_coalescer(Side side) {
    return SegmentCoalescer(
        [this, side](OffloadHeader header, ByteView packet, std::size_t count) {
          const std::array<iovec, 2> parts{
              {{&header, sizeof(header)},
               {const_cast<std::uint8_t*>(packet.data()), packet.size()}}};
          if (writev(devices_[side].queue.get(), parts.data(), parts.size()) < 0) {
            counters_.add_drops(GatewayDrop::kSendFailed, count);
          }
        },
        devices_[side].has_udp_offload);
  }

  GatewayCounters& counters_;
  BySide<TunDevice> devices_;
  BySide<SegmentCoalescer> coalescers_;
  std::array<std::uint8_t, sizeof(OffloadHeader) + kMaxIpPacketBytes + 1> buffer_{};
};

}  // namespace

std::unique_ptr<Interfaces> open_tun_interfaces(const BySide<TunOptions>& options,
                                                GatewayCounters& counters) {
  return std::make_unique<TunInterfaces>(options, counters);
}

}  // namespace chainkeeper
