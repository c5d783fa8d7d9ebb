#include "gateway/tun_interfaces.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>

#include <future>
#include <set>

#include <gtest/gtest.h>

#include "net/file_descriptor.h"
#include "unit/packet/test_packets.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kTunThreadCount = 4;

// Returns the threads that read the packets of one pair of addresses, or nothing without the
// privileges. Leaves the calling thread in a new network namespace.
std::optional<std::set<std::size_t>> find_reading_threads() {
  if (unshare(CLONE_NEWNET) != 0 || access("/dev/net/tun", W_OK) != 0) return std::nullopt;
  GatewayCounters counters;
  std::vector<std::unique_ptr<Interfaces>> threads;
  while (threads.size() < kTunThreadCount) {
    threads.push_back(open_tun_interfaces({{"inside"}, {"outside"}},
                                          {threads.size(), kTunThreadCount}, counters));
  }
  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM, 0));
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ETH_P_IP),
                           .sll_ifindex = static_cast<int>(if_nametoindex("inside"))};
  for (std::uint16_t port = 1000; port < 1032; ++port) {
    const PacketBytes whole =
        build_packet({{kSubscriber.address, port}, kServer, kUdp, "0123456789"});
    for (const PacketBytes& bytes : {whole, fragment_packet(whole, 16, port).back()}) {
      EXPECT_GT(sendto(sender.get(), bytes.data(), bytes.size(), 0,
                       reinterpret_cast<const sockaddr*>(&device), sizeof(device)),
                0);
    }
  }
  std::set<std::size_t> indexes;
  for (std::size_t index = 0; index < threads.size(); ++index) {
    for (const int descriptor : threads[index]->get_descriptors()) {
      threads[index]->receive_packets(descriptor, [&](Side, ByteView packet) {
        if (packet[0] >> 4U == 4) indexes.insert(index);  // The kernel solicits IPv6 routers.
      });
    }
  }
  return indexes;
}

TEST(TunInterfacesTest, OneThreadReadsTheWholePacketsAndTheFragmentsOfAFlow) {
  const auto indexes = std::async(std::launch::async, find_reading_threads).get();
  if (!indexes) GTEST_SKIP() << "it needs CAP_SYS_ADMIN and /dev/net/tun";
  EXPECT_EQ(indexes->size(), 1);
}

}  // namespace
}  // namespace chainkeeper
