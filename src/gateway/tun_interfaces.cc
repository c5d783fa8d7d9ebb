#include "gateway/tun_interfaces.h"

#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <future>

#include <bpf/libbpf.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <spdlog/spdlog.h>

#include "chainkeeper/config.h"
#include "gateway/arrival_log.h"
#include "gateway/host_network.h"
#include "gateway/offload.h"
#include "net/file_descriptor.h"
#include "packet/headers.h"

// The compiled program; see chainkeeper_embed_bpf_program in cmake/modules.cmake.
extern "C" {
extern const std::uint8_t tun_steering_bytes[];
extern const std::uint32_t tun_steering_byte_count;
}

namespace chainkeeper {
namespace {

// The kernel's default of 500 packets overflows when the process waits a few milliseconds for a
// CPU.
constexpr int kDeviceQueueLength = 4096;
// The kernel frees the slots of its ring in batches, so a queue can be full with fewer packets.
constexpr int kMinFullQueueLength = kDeviceQueueLength - 128;

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6;
// TUN_F_USO4 and TUN_F_USO6, which Linux has from version 6.2.
constexpr unsigned kUdpOffloads = 0x20 | 0x40;

// One thread's part of a device.
struct TunDevice {
  FileDescriptor queue;  // Closed if the thread does not read the device.
  // Without a steering program it is detached, because a write to an attached queue then moves the
  // flow's replies there, which can reorder them. The kernel applies no receive packet steering
  // (RPS) to a detached queue. With that program it is a duplicate of `queue`.
  FileDescriptor send_queue;
  std::shared_ptr<ArrivalLog> arrival_log;  // Of the whole device.
  ArrivalLog::Cursor cursor = 0;
  TunOptions options;
  FileDescriptor control;  // A socket in the device's network namespace.
  std::size_t mtu = 0;
  bool has_udp_offload = false;
};

FileDescriptor open_file(const std::string& path, int flags) {
  return FileDescriptor(
      check_system_call(open(path.c_str(), flags | O_CLOEXEC), "cannot open " + path));
}

FileDescriptor attach_queue(const std::string& device) {
  FileDescriptor queue = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request = make_device_request(device);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  check_system_call(ioctl(queue.get(), TUNSETIFF, &request),
                    fmt::format("cannot attach to {}, which needs CAP_NET_ADMIN and, if the device "
                                "exists, \"mode tun multi_queue\"",
                                device));
  return queue;
}

void detach_queue(const FileDescriptor& queue, const std::string& device) {
  ifreq request = make_device_request(device);
  request.ifr_flags = IFF_DETACH_QUEUE;
  check_system_call(ioctl(queue.get(), TUNSETQUEUE, &request),
                    "cannot detach a queue of " + device);
}

// Returns false if the program cannot be loaded, as without CAP_BPF.
bool steer_by_addresses(const FileDescriptor& queue) {
  const libbpf_print_fn_t print_message = libbpf_set_print(nullptr);
  const std::unique_ptr<bpf_object, void (*)(bpf_object*)> object(
      bpf_object__open_mem(tun_steering_bytes, tun_steering_byte_count, nullptr),
      bpf_object__close);
  const bool is_loaded = object && bpf_object__load(object.get()) == 0;
  libbpf_set_print(print_message);
  if (!is_loaded) return false;
  int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  return ioctl(queue.get(), TUNSETSTEERINGEBPF, &program) == 0;
}

void discard_queued_packets(const FileDescriptor& queue) {
  OffloadHeader header{};  // A short read discards the rest of the packet.
  for (int count = 0; count < kDeviceQueueLength; ++count) {
    if (read(queue.get(), &header, sizeof(header)) < 0) return;
  }
}

// Returns an element for each thread.
std::vector<TunDevice> attach_queues(const std::string& name, std::size_t thread_count) {
  const bool has_other_process = is_link_detected(name);
  std::vector<TunDevice> devices(thread_count);
  devices.front().queue = attach_queue(name);
  if (!steer_by_addresses(devices.front().queue)) {
    if (thread_count > 1) spdlog::warn("one thread reads {}, because more need CAP_BPF", name);
    for (TunDevice& device : devices) {
      device.send_queue = attach_queue(name);
      detach_queue(device.send_queue, name);
    }
    return devices;
  }
  for (TunDevice& device : devices) {
    if (!device.queue.is_open()) device.queue = attach_queue(name);
    device.send_queue = FileDescriptor(check_system_call(
        fcntl(device.queue.get(), F_DUPFD_CLOEXEC, 0), "cannot duplicate a queue of " + name));
  }
  // Each attachment moves flows to another queue, where they would overtake their packets in the
  // former one. So reception starts after the last attachment, unless another process would have
  // forwarded the earlier packets.
  if (has_other_process) return devices;
  for (const TunDevice& device : devices) discard_queued_packets(device.queue);
  return devices;
}

// Leaves the calling thread in the device's namespace.
std::vector<TunDevice> open_device(const TunOptions& options, std::size_t thread_count) {
  ifreq request = make_device_request(options.device);
  if (!options.network_namespace.empty()) {
    const FileDescriptor file = open_file("/run/netns/" + options.network_namespace, O_RDONLY);
    check_system_call(setns(file.get(), CLONE_NEWNET),
                      "cannot enter the network namespace " + options.network_namespace);
  }
  // The log starts before a queue can get a packet, which would otherwise match the entry of an
  // equal later one. It also has the packets of other gateways, and those that a full queue drops.
  const auto open_arrival_log = [&] {
    return std::make_shared<ArrivalLog>(
        options.device, std::max<std::size_t>(2 * thread_count, 8) * kDeviceQueueLength);
  };
  std::shared_ptr<ArrivalLog> arrival_log;
  if (if_nametoindex(options.device.c_str()) != 0) arrival_log = open_arrival_log();
  std::vector<TunDevice> devices = attach_queues(options.device, thread_count);
  if (!arrival_log) arrival_log = open_arrival_log();  // A new device is down.
  const FileDescriptor& queue = devices.front().queue;
  check_system_call(ioctl(queue.get(), TUNSETOFFLOAD, kTcpOffloads),
                    "cannot enable offloads on " + options.device);
  const bool has_udp_offload = ioctl(queue.get(), TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) == 0;
  request.ifr_qlen = kDeviceQueueLength;
  control_device(SIOCSIFTXQLEN, request, "set the queue length");
  request.ifr_mtu = static_cast<int>(options.mtu);
  if (options.mtu != 0) control_device(SIOCSIFMTU, request, "set the MTU");
  set_device_up(options.device, true);
  for (TunDevice& device : devices) {
    device.arrival_log = arrival_log;
    device.options = options;
    device.control = open_control_socket();
    device.mtu = get_device_mtu(options.device, device.control);
    device.has_udp_offload = has_udp_offload;
  }
  return devices;
}

BySide<std::vector<TunDevice>> open_devices(const BySide<TunOptions>& options,
                                            std::size_t thread_count) {
  if (options.inside.device == options.outside.device &&
      options.inside.network_namespace == options.outside.network_namespace) {
    throw InputError(
        fmt::format("the inside and the outside device are both {}", options.inside.device));
  }
  BySide<std::vector<TunDevice>> devices;
  for (const Side side : kSides) {
    // A thread of its own, because setns changes the calling thread permanently.
    devices[side] = std::async(std::launch::async, open_device, options[side], thread_count).get();
  }
  return devices;
}

class TunInterfaces final : public Interfaces {
 public:
  TunInterfaces(BySide<TunDevice> devices, GatewayCounters& counters)
      : counters_(counters),
        devices_(std::move(devices)),
        coalescers_{make_coalescer(Side::kInside), make_coalescer(Side::kOutside)} {
    for (const Side side : kSides) {
      if (devices_[side].queue.is_open()) descriptors_.push_back(devices_[side].queue.get());
    }
  }

  std::size_t get_mtu(Side side) const override { return devices_[side].mtu; }

  void update_mtus() override {
    for (const Side side : kSides) {
      TunDevice& device = devices_[side];
      try {
        device.mtu =
            limit_mtu(get_device_mtu(device.options.device, device.control), device.options.mtu);
      } catch (const std::system_error&) {
        // A renamed device keeps its last MTU.
      }
    }
  }

  std::vector<int> get_descriptors() const override { return descriptors_; }

  void receive_packets(int descriptor, const PacketHandler& handle_packet) override {
    const Side side = descriptor == devices_.inside.queue.get() ? Side::kInside : Side::kOutside;
    std::size_t packet_count = 0;
    const std::function<void(ByteView)> handle_finished_packet = [&](ByteView packet) {
      ++packet_count;
      handle_packet(side, packet);
    };
    TunDevice& device = devices_[side];
    const ArrivalLog::Cursor log_end = device.arrival_log->get_end();
    while (packet_count < kMaxReceiveBatchPackets) {
      const ssize_t byte_count = read(descriptor, buffer_.data(), buffer_.size());
      if (byte_count < 0 && errno == EAGAIN) {
        consecutive_read_counts_[side] = 0;
        device.cursor = std::max(device.cursor, log_end);
        return;
      }
      // Only a queue that yields its whole length without being empty can have been full.
      if (++consecutive_read_counts_[side] >= kMinFullQueueLength) ++possible_overflow_count_;
      check_system_call(byte_count, side == Side::kInside ? "cannot read the inside TUN device"
                                                          : "cannot read the outside TUN device");
      // The kernel returns the full size of a packet that does not fit.
      const MutableByteView packet = MutableByteView(buffer_)
                                         .first(std::min(byte_count, std::ssize(buffer_)))
                                         .subspan(sizeof(OffloadHeader));
      arrival_time_ = device.arrival_log->find_arrival_time(packet, device.cursor);
      if (byte_count > std::ssize(buffer_) ||
          !finish_offloads(load_unaligned<OffloadHeader>(buffer_.data()), packet,
                           handle_finished_packet)) {
        ++packet_count;
        counters_.add_drops(GatewayDrop::kMalformed);
      }
    }
  }

  std::optional<MonotonicTime> get_arrival_time() const override { return arrival_time_; }

  std::uint64_t count_possible_overflows() const override { return possible_overflow_count_; }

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
          if (writev(devices_[side].send_queue.get(), parts.data(), parts.size()) < 0) {
            counters_.add_drops(GatewayDrop::kSendFailed, count);
          }
        },
        devices_[side].has_udp_offload);
  }

  GatewayCounters& counters_;
  BySide<TunDevice> devices_;
  BySide<SegmentCoalescer> coalescers_;
  std::vector<int> descriptors_;
  BySide<std::int64_t> consecutive_read_counts_{};
  std::uint64_t possible_overflow_count_ = 0;
  std::optional<MonotonicTime> arrival_time_;
  std::array<std::uint8_t, sizeof(OffloadHeader) + kMaxIpPacketBytes + 1> buffer_{};
};

}  // namespace

std::unique_ptr<InterfaceSet> open_tun_interface_set(const BySide<TunOptions>& options) {
  const auto devices = std::make_shared<BySide<std::vector<TunDevice>>>();
  return make_interface_set([=](const ThreadShare& share, GatewayCounters& counters) {
    if (devices->inside.empty()) *devices = open_devices(options, share.thread_count);
    return std::make_unique<TunInterfaces>(
        BySide<TunDevice>{std::move(devices->inside.at(share.index)),
                          std::move(devices->outside.at(share.index))},
        counters);
  });
}

}  // namespace chainkeeper
