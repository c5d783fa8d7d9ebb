#include "gateway/xdp_interfaces.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>

#include <cstdlib>
#include <future>
#include <system_error>

#include <gtest/gtest.h>

#include "net/file_descriptor.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

bool run_shell_command(const char* command) {
  return std::system(command) == 0;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
}

// Returns null without the privileges. Leaves the calling thread in a new network namespace.
std::unique_ptr<InterfaceSet> open_veth_interfaces() {
  if (unshare(CLONE_NEWNET) != 0) return nullptr;
  const bool has_devices = run_shell_command(R"(set -e
    for side in 1 2; do
      ip link add gateway$side up numrxqueues 2 numtxqueues 2 type veth \
        peer name router$side numrxqueues 2 numtxqueues 2
      ip link set router$side up
      ethtool --set-channels router$side tx 1
      ethtool --set-channels gateway$side rx 1
      ip address add 10.$side.0.2/24 dev gateway$side
      ip neighbor add 10.$side.0.1 lladdr 02:00:00:00:00:01 dev gateway$side
    done)");
  if (!has_devices) return nullptr;
  try {
    return open_xdp_ethernet_interfaces({{0x0a01'0001}, {0x0a02'0001}});
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::operation_not_permitted) throw;
    return nullptr;
  }
}

// Returns whether a packet that the inside router sends to `mac` arrives.
bool try_deliver_packet(Interfaces& interfaces, const MacAddress& mac,
                        const std::string& payload = "") {
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  sockaddr_ll device{.sll_family = AF_PACKET,
                     .sll_protocol = htons(ETH_P_IP),
                     .sll_ifindex = static_cast<int>(if_nametoindex("router1")),
                     .sll_halen = ETH_ALEN};
  std::ranges::copy(mac, device.sll_addr);
  const PacketBytes bytes = build_packet({kSubscriber, kServer, kUdp, payload});
  const MonotonicTime send_time = std::chrono::steady_clock::now();
  EXPECT_GT(sendto(sender.get(), bytes.data(), bytes.size(), 0,
                   reinterpret_cast<const sockaddr*>(&device), sizeof(device)),
            0);
  pollfd request{interfaces.get_descriptors().at(0), POLLIN};
  poll(&request, 1, /*timeout=*/10'000);
  bool has_arrived = false;
  const MonotonicTime read_time = std::chrono::steady_clock::now();
  interfaces.receive_packets(request.fd, [&](Side, ByteView) {
    has_arrived = true;
    EXPECT_GE(interfaces.get_arrival_time(), send_time);
    EXPECT_LE(interfaces.get_arrival_time(), read_time);
  });
  return has_arrived;
}

// Returns false without the privileges.
bool check_device_changes() {
  const std::unique_ptr<InterfaceSet> links = open_veth_interfaces();
  if (!links) return false;
  GatewayCounters counters;
  const std::unique_ptr<Interfaces> interfaces = links->open_queues({0, 1}, counters);

  EXPECT_TRUE(run_shell_command(R"(ip link set gateway1 address 02:00:00:00:00:07 &&
    ip neighbor replace 10.1.0.1 lladdr 02:00:00:00:00:01 dev gateway1)"));
  EXPECT_TRUE(links->refresh_links());
  EXPECT_TRUE(try_deliver_packet(*interfaces, {2, 0, 0, 0, 0, 7}));

  EXPECT_TRUE(run_shell_command("ip link set gateway1 mtu 3000 && ip link set router1 mtu 3000"));
  interfaces->update_mtus();
  EXPECT_EQ(interfaces->get_mtu(Side::kInside), 3000);
  EXPECT_TRUE(try_deliver_packet(*interfaces, {2, 0, 0, 0, 0, 7}, std::string(2972, 'x')));
  EXPECT_TRUE(run_shell_command("ip link set gateway1 mtu 9000"));
  interfaces->update_mtus();
  EXPECT_EQ(interfaces->get_mtu(Side::kInside), 3498);
  EXPECT_FALSE(links->refresh_links());
  EXPECT_TRUE(run_shell_command("ip link set gateway1 mtu 3000"));
  EXPECT_TRUE(links->refresh_links());

  EXPECT_TRUE(run_shell_command("ethtool --set-channels gateway1 rx 2"));
  EXPECT_FALSE(links->refresh_links());
  return true;
}

TEST(XdpInterfacesTest, FollowsTheMacAddressAndMtuAndReportsUnreadQueues) {
  if (!std::async(std::launch::async, check_device_changes).get()) {
    GTEST_SKIP() << "it needs root, ip and ethtool";
  }
}

}  // namespace
}  // namespace chainkeeper
