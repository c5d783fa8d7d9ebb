// Joins TUN devices as a network of small machines: with a delay for each pair, and a limit on each
// host's packets per second, whatever their size. It needs no netem in the kernel.
//
// Usage: link_emulator MIN_ROUND_TRIP_US MAX_ROUND_TRIP_US PACKETS_PER_SECOND...
//
// There is one host for each rate. Host N has the device `hostN` and the address 10.1.0.0 + N + 1.
// Each line of standard input is a command, and gets one line of JSON:
//   sides S0 S1 ...   Packets pass only between hosts with equal numbers,
//   filters F0 F1 ... or between hosts that both have 0 here. Initially all have 1.
//   counts            Returns the totals since the previous `counts`.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <optional>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include <nlohmann/json.hpp>

#include "net/file_descriptor.h"

namespace {

using namespace std::chrono_literals;
using chainkeeper::check_system_call;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kFirstAddress = 0x0a010001;
constexpr std::size_t kHostsPerThread = 32;
constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::size_t kTcpHeaderBytes = 20;
// A wake-up for each packet would cost more CPU time than the packet. On average a packet waits
// half a tick before it is read, and half a tick after it is due.
constexpr Clock::duration kTickInterval = 200us;
constexpr int kBurstPacketCount = 32;
constexpr Clock::duration kMaxQueueDelay = 200ms;

// A token bucket with a queue. Safe in any thread.
class PacketLimit {
 public:
  explicit PacketLimit(int packets_per_second)
      : interval_(Clock::duration(1s) / packets_per_second) {}

  // Returns when a packet that arrives at `time` passes, or nothing if the queue is full.
  std::optional<Clock::time_point> reserve_slot(Clock::time_point time) {
    Clock::time_point previous = last_slot_;
    Clock::time_point slot;
    do {
      slot = std::max(previous + interval_, time - kBurstPacketCount * interval_);
      if (slot - time > kMaxQueueDelay) return std::nullopt;
    } while (!last_slot_.compare_exchange_weak(previous, slot));
    return std::max(slot, time);
  }

 private:
  Clock::duration interval_;
  std::atomic<Clock::time_point> last_slot_{};
};

struct Host {
  Host(std::size_t index, std::size_t host_count, int packets_per_second)
      : descriptor(
            check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun")),
        egress(packets_per_second),
        ingress(packets_per_second),
        sent_counts(host_count) {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    ("host" + std::to_string(index)).copy(request.ifr_name, IFNAMSIZ - 1);
    check_system_call(ioctl(descriptor, TUNSETIFF, &request), "TUNSETIFF");
  }

  int descriptor;
  PacketLimit egress;
  PacketLimit ingress;
  std::atomic<int> side = 0;
  std::atomic<bool> has_filter = true;
  std::vector<std::atomic<std::uint32_t>> sent_counts;  // By receiver.
  std::atomic<std::uint32_t> udp_count = 0;             // Of the sent packets.
  std::atomic<std::uint32_t> empty_tcp_count = 0;
  std::atomic<std::uint32_t> overflow_count = 0;  // Packets that one of its queues has dropped.
};

class LinkEmulator {
 public:
  explicit LinkEmulator(const std::vector<int>& arguments)
      : min_round_trip_(arguments.at(0)), max_round_trip_(arguments.at(1)) {
    const std::size_t host_count = arguments.size() - 2;
    for (std::size_t index = 0; index < host_count; ++index) {
      hosts_.emplace_back(index, host_count, arguments[index + 2]);
    }
    const std::size_t thread_count = host_count / kHostsPerThread + 1;
    for (std::size_t index = 0; index < thread_count; ++index) {
      std::thread(&LinkEmulator::forward_packets, this, index, thread_count).detach();
    }
  }

  nlohmann::json run_command(const std::string& line) {
    std::istringstream words(line);
    std::string command;
    words >> command;
    if (command == "counts") return take_counts();
    for (Host& host : hosts_) {
      int value = 0;
      if ((command != "sides" && command != "filters") || !(words >> value))
        throw std::invalid_argument("bad command: " + line);
      if (command == "sides") {
        host.side = value;
      } else {
        host.has_filter = value != 0;
      }
    }
    return nullptr;
  }

 private:
  struct DelayedPacket {
    int descriptor = -1;
    std::vector<std::uint8_t> bytes;
  };
  using PacketQueue = std::multimap<Clock::time_point, DelayedPacket>;

  void forward_packets(std::size_t first_host, std::size_t stride) {
    const int poller = check_system_call(epoll_create1(0), "epoll_create1");
    for (std::size_t index = first_host; index < hosts_.size(); index += stride) {
      epoll_event event{.events = EPOLLIN, .data = {.u64 = index}};
      check_system_call(epoll_ctl(poller, EPOLL_CTL_ADD, hosts_[index].descriptor, &event),
                        "epoll_ctl");
    }
    PacketQueue queue;
    std::vector<std::uint8_t> buffer(UINT16_MAX);
    std::array<epoll_event, kHostsPerThread> events{};
    while (true) {
      for (; !queue.empty() && queue.begin()->first <= Clock::now(); queue.erase(queue.begin())) {
        const DelayedPacket& packet = queue.begin()->second;
        // A device that is down drops the packet.
        std::ignore = write(packet.descriptor, packet.bytes.data(), packet.bytes.size());
      }
      const int event_count =
          epoll_wait(poller, events.data(), events.size(), queue.empty() ? -1 : 0);
      if (event_count == 0) std::this_thread::sleep_for(kTickInterval);
      for (int index = 0; index < event_count; ++index) {
        const std::size_t sender = events[index].data.u64;
        const ssize_t byte_count = read(hosts_[sender].descriptor, buffer.data(), buffer.size());
        if (byte_count <= static_cast<ssize_t>(kIpHeaderBytes) || buffer[0] != 0x45) continue;
        route_packet(sender, {buffer.begin(), buffer.begin() + byte_count}, queue);
      }
    }
  }

  void route_packet(std::size_t sender_index, std::vector<std::uint8_t> bytes, PacketQueue& queue) {
    std::uint32_t address = 0;
    std::memcpy(&address, &bytes[16], sizeof(address));
    const std::size_t receiver_index = ntohl(address) - kFirstAddress;
    if (receiver_index >= hosts_.size()) return;
    Host& sender = hosts_[sender_index];
    Host& receiver = hosts_[receiver_index];
    ++sender.sent_counts[receiver_index];
    sender.udp_count += bytes[9] == IPPROTO_UDP;
    sender.empty_tcp_count +=
        bytes[9] == IPPROTO_TCP && bytes.size() >= kIpHeaderBytes + kTcpHeaderBytes &&
        bytes.size() == kIpHeaderBytes + (bytes[kIpHeaderBytes + 12] >> 4U) * 4UL;
    const auto departure = sender.egress.reserve_slot(Clock::now());
    sender.overflow_count += !departure;
    const bool is_cut = sender.side != receiver.side && (sender.has_filter || receiver.has_filter);
    if (!departure || is_cut) return;
    // The receiver's slots are reserved in the order of reading, so that a sender with a long queue
    // delays no other sender.
    const auto arrival = receiver.ingress.reserve_slot(Clock::now());
    receiver.overflow_count += !arrival;
    if (!arrival) return;
    queue.emplace(std::max(*departure, *arrival) + get_delay(sender_index, receiver_index),
                  DelayedPacket{receiver.descriptor, std::move(bytes)});
  }

  Clock::duration get_delay(std::size_t sender, std::size_t receiver) const {
    constexpr int kStepCount = 16;
    const int step = static_cast<int>((sender + receiver) * 7 % (kStepCount + 1));
    return (min_round_trip_ + (max_round_trip_ - min_round_trip_) * step / kStepCount) / 2 -
           kTickInterval;
  }

  nlohmann::json take_counts() {
    nlohmann::json counts;
    for (Host& host : hosts_) {
      nlohmann::json sent = nlohmann::json::array();
      for (std::size_t receiver = 0; receiver < hosts_.size(); ++receiver) {
        if (const auto count = host.sent_counts[receiver].exchange(0))
          sent.push_back({receiver, count});
      }
      counts.push_back({{"sent", std::move(sent)},
                        {"udp", host.udp_count.exchange(0)},
                        {"empty_tcp", host.empty_tcp_count.exchange(0)},
                        {"overflows", host.overflow_count.exchange(0)}});
    }
    return counts;
  }

  std::chrono::microseconds min_round_trip_;
  std::chrono::microseconds max_round_trip_;
  std::deque<Host> hosts_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    std::vector<int> numbers;
    for (int index = 1; index < argument_count; ++index)
      numbers.push_back(std::stoi(arguments[index]));
    LinkEmulator emulator(numbers);
    for (std::string line; std::getline(std::cin, line);) {
      std::cout << emulator.run_command(line) << std::endl;
    }
    std::_Exit(0);  // The threads still use `emulator`.
  } catch (const std::exception& error) {
    std::cerr << "link_emulator: " << error.what() << '\n';
    std::_Exit(2);
  }
}
