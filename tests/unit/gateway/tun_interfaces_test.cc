#include "gateway/tun_interfaces.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <fstream>
#include <future>
#include <map>
#include <set>

#include <gtest/gtest.h>

#include "gateway/host_network.h"
#include "net/file_descriptor.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kTunThreadCount = 4;

// Returns false without the privileges for that, or for TUN devices.
bool enter_new_network_namespace() {
  return unshare(CLONE_NEWNET) == 0 && access("/dev/net/tun", W_OK) == 0;
}

void send_to_inside_device(const FileDescriptor& sender, const PacketBytes& bytes) {
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ETH_P_IP),
                           .sll_ifindex = static_cast<int>(if_nametoindex("inside"))};
  EXPECT_GT(sendto(sender.get(), bytes.data(), bytes.size(), 0,
                   reinterpret_cast<const sockaddr*>(&device), sizeof(device)),
            0);
}

// Calls `handle_packet` with each waiting IPv4 packet, and the index of its thread.
void receive_ipv4_packets(const std::vector<std::unique_ptr<Interfaces>>& threads,
                          const std::function<void(std::size_t, ByteView)>& handle_packet) {
  for (std::size_t index = 0; index < threads.size(); ++index) {
    for (const int descriptor : threads[index]->get_descriptors()) {
      threads[index]->receive_packets(descriptor, [&](Side, ByteView packet) {
        // The kernel solicits IPv6 routers.
        if (packet[0] >> 4U == 4) handle_packet(index, packet);
      });
    }
  }
}

// Returns the threads that read the packets of one pair of addresses, or nothing without the
// privileges. Leaves the calling thread in a new network namespace.
std::optional<std::set<std::size_t>> find_reading_threads() {
  if (!enter_new_network_namespace()) return std::nullopt;
  GatewayCounters counters;
  const std::unique_ptr<InterfaceSet> set = open_tun_interface_set({{"inside"}, {"outside"}});
  std::vector<std::unique_ptr<Interfaces>> threads;
  while (threads.size() < kTunThreadCount) {
    threads.push_back(set->open_queues({threads.size(), kTunThreadCount}, counters));
  }
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  for (std::uint16_t port = 1000; port < 1032; ++port) {
    const PacketBytes whole =
        build_packet({{kSubscriber.address, port}, kServer, kUdp, "0123456789"});
    for (const PacketBytes& bytes : {whole, fragment_packet(whole, 16, port).back()}) {
      send_to_inside_device(sender, bytes);
    }
  }
  std::set<std::size_t> indexes;
  receive_ipv4_packets(threads, [&](std::size_t index, ByteView) { indexes.insert(index); });
  return indexes;
}

// Returns false without the privileges.
bool check_overflow_report() {
  if (!enter_new_network_namespace()) return false;
  GatewayCounters counters;
  const std::unique_ptr<InterfaceSet> set = open_tun_interface_set({{"inside"}, {"outside"}});
  std::vector<std::unique_ptr<Interfaces>> threads;
  threads.push_back(set->open_queues({0, 1}, counters));
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  const PacketBytes bytes = build_packet({kSubscriber, kServer});
  for (const int sent_count : {3000, 3000, 5000}) {
    for (int count = 0; count < sent_count; ++count) send_to_inside_device(sender, bytes);
    int received_count = 0;
    for (int round = 0; round < 20; ++round)
      receive_ipv4_packets(threads, [&](std::size_t, ByteView) { ++received_count; });
    EXPECT_EQ(received_count < sent_count, sent_count == 5000);
    EXPECT_EQ(threads[0]->count_possible_overflows() > 0, received_count < sent_count);
  }
  return true;
}

TEST(TunInterfacesTest, ReportsAnOverflowOfItsQueue) {
  if (!std::async(std::launch::async, check_overflow_report).get())
    GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
}

// Returns false without the privileges.
bool check_arrival_times() {
  if (!enter_new_network_namespace()) return false;
  // A router solicitation from another CPU can have different positions in the log and the queue.
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  GatewayCounters counters;
  const std::unique_ptr<InterfaceSet> set = open_tun_interface_set({{"inside"}, {"outside"}});
  std::vector<std::unique_ptr<Interfaces>> threads;
  while (threads.size() < kTunThreadCount) {
    threads.push_back(set->open_queues({threads.size(), kTunThreadCount}, counters));
  }
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  constexpr Duration kClockError = 50us;
  // The packets of a flow are equal. In the second pause, the queue of the only flow overflows.
  for (const auto& [flow_count, packet_count] : {std::pair(16, 2000), {1, 9000}, {16, 2000}}) {
    std::map<PacketBytes, std::deque<std::pair<MonotonicTime, MonotonicTime>>> send_intervals;
    for (int index = 0; index < packet_count; ++index) {
      const PacketBytes bytes =
          build_packet({{IpAddress::from_ipv4(0x6440'0001 + index % flow_count), 1000}, kServer});
      const MonotonicTime start_time = std::chrono::steady_clock::now();
      send_to_inside_device(sender, bytes);
      send_intervals[bytes].emplace_back(start_time, std::chrono::steady_clock::now());
    }
    int timely_count = 0;
    int received_count = 0;
    for (int round = 0; round < 20; ++round) {
      receive_ipv4_packets(threads, [&](std::size_t index, ByteView packet) {
        auto& intervals = send_intervals.at({packet.begin(), packet.end()});
        const std::optional<MonotonicTime> time = threads[index]->get_arrival_time();
        if (time >= intervals.at(0).first - kClockError &&
            time <= intervals.at(0).second + kClockError)
          ++timely_count;
        ++received_count;
        intervals.pop_front();
      });
    }
    EXPECT_GE(received_count, 2000);
    EXPECT_EQ(timely_count, received_count) << flow_count << " flows";
  }
  return true;
}

// Otherwise the rate limiter polices the backlog of a paused gateway as one burst.
TEST(TunInterfacesTest, PacketHasTheArrivalTimeOfTheKernel) {
  if (!std::async(std::launch::async, check_arrival_times).get())
    GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
}

// Returns the number of packets without an arrival time, or nothing without the privileges. The
// kernel solicits IPv6 routers at the moment when a device comes up.
std::optional<int> count_unlogged_start_packets() {
  if (!enter_new_network_namespace()) return std::nullopt;
  GatewayCounters counters;
  const auto interfaces =
      open_tun_interface_set({{"inside"}, {"outside"}})->open_queues({}, counters);
  send_to_inside_device(FileDescriptor(socket(AF_PACKET, SOCK_DGRAM, 0)),
                        build_packet({kSubscriber, kServer}));
  int received_count = 0;
  int unlogged_count = 0;
  for (const int descriptor : interfaces->get_descriptors()) {
    interfaces->receive_packets(descriptor, [&](Side, ByteView) {
      ++received_count;
      if (!interfaces->get_arrival_time()) ++unlogged_count;
    });
  }
  EXPECT_GT(received_count, 0);
  return unlogged_count;
}

TEST(TunInterfacesTest, FirstPacketOfANewDeviceHasAnArrivalTime) {
  const auto unlogged_count = std::async(std::launch::async, count_unlogged_start_packets).get();
  if (!unlogged_count) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_EQ(*unlogged_count, 0);
}

TEST(TunInterfacesTest, OneThreadReadsTheWholePacketsAndTheFragmentsOfAFlow) {
  const auto indexes = std::async(std::launch::async, find_reading_threads).get();
  if (!indexes) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_EQ(indexes->size(), 1);
}

constexpr std::uint32_t kStartFlowCount = 32;

// Sends one packet of each flow after each thread of `gateway_count` gateways has opened its
// queues. Returns each flow's packet counts by thread, or nothing without the privileges. Leaves
// the calling thread in a new network namespace.
std::optional<std::map<PacketBytes, std::map<std::size_t, std::size_t>>> count_start_packets(
    std::size_t gateway_count) {
  if (!enter_new_network_namespace()) return std::nullopt;
  GatewayCounters counters;
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  std::vector<std::unique_ptr<InterfaceSet>> sets;
  std::vector<std::unique_ptr<Interfaces>> threads;
  while (threads.size() < gateway_count * kTunThreadCount) {
    const std::size_t index = threads.size() % kTunThreadCount;
    if (index == 0) sets.push_back(open_tun_interface_set({{"inside"}, {"outside"}}));
    threads.push_back(sets.back()->open_queues({index, kTunThreadCount}, counters));
    for (std::uint32_t flow = 0; flow < kStartFlowCount; ++flow) {
      send_to_inside_device(
          sender, build_packet({{IpAddress::from_ipv4(0x6440'0001 + flow), 1000}, kServer}));
    }
  }
  std::map<PacketBytes, std::map<std::size_t, std::size_t>> packet_counts;
  receive_ipv4_packets(threads, [&](std::size_t index, ByteView packet) {
    ++packet_counts[{packet.begin(), packet.end()}][index];
  });
  return packet_counts;
}

TEST(TunInterfacesTest, FlowKeepsItsThreadWhileTheOtherThreadsStart) {
  const auto packet_counts = std::async(std::launch::async, count_start_packets, 1).get();
  if (!packet_counts) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_EQ(packet_counts->size(), kStartFlowCount);
  for (const auto& [packet, counts_by_thread] : *packet_counts) {
    ASSERT_EQ(counts_by_thread.size(), 1);
    EXPECT_EQ(counts_by_thread.begin()->second, kTunThreadCount);
  }
}

// Returns null without the privileges.
std::unique_ptr<Interfaces> open_devices_and_change_mtus(int mtu, GatewayCounters& counters) {
  if (!enter_new_network_namespace()) return nullptr;
  auto interfaces =
      open_tun_interface_set({{"inside", "", 1450}, {"outside"}})->open_queues({}, counters);
  for (const char* device : {"inside", "outside"}) {
    ifreq request = make_device_request(device);
    request.ifr_mtu = mtu;
    control_device(SIOCSIFMTU, request, "set the MTU");
  }
  return interfaces;
}

TEST(TunInterfacesTest, FollowsTheMtusInTheNamespaceOfTheDevicesUpToThoseOfTheOptions) {
  for (const int mtu : {1400, 9000}) {
    GatewayCounters counters;
    const std::unique_ptr<Interfaces> interfaces =
        std::async(std::launch::async, open_devices_and_change_mtus, mtu, std::ref(counters)).get();
    if (!interfaces) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
    interfaces->update_mtus();
    EXPECT_EQ(interfaces->get_mtu(Side::kInside), std::min(mtu, 1450));
    EXPECT_EQ(interfaces->get_mtu(Side::kOutside), mtu);
  }
}

// Two processes share no order, so a flow that moves to the second can overtake its queued packets.
TEST(TunInterfacesTest, SecondGatewayMovesAFlowAtMostOnceAndLosesNoPacket) {
  const auto packet_counts = std::async(std::launch::async, count_start_packets, 2).get();
  if (!packet_counts) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
  ASSERT_EQ(packet_counts->size(), kStartFlowCount);
  for (const auto& [packet, counts_by_thread] : *packet_counts) {
    EXPECT_LE(counts_by_thread.size(), 2);
    std::size_t total_count = 0;
    for (const auto& [index, count] : counts_by_thread) {
      EXPECT_EQ(count % kTunThreadCount, 0) << "thread " << index;
      total_count += count;
    }
    EXPECT_EQ(total_count, 2 * kTunThreadCount);
  }
}

}  // namespace
}  // namespace chainkeeper
