// Two Linux hosts talk through the detector with signed segments (RFC 2385).
#include <netinet/tcp.h>

#include <chrono>
#include <functional>

#include "ids_fixture.h"
#include "linux_host.h"

namespace chainkeeper::ids_testing {
namespace {

// The client has the address of kClient, and the server that of kServer.
struct HostPair {
  Detector& detector;
  std::array<LinuxHost*, 2> hosts;  // By the Direction of their packets.
  const Socket& client;
  const Socket& listener;
  std::vector<PacketBytes> forwarded_packets;
  bool loses_inbound_packets = false;  // Behind the detector.

  // Returns whether a TCP packet has passed.
  bool relay_packets(Direction direction) {
    const std::size_t old_count = forwarded_packets.size();
    while (const auto bytes = hosts[static_cast<int>(direction)]->take_sent_packet()) {
      if (bytes->front() >> 4U == 4 && (*bytes)[9] == kTcp) forward_packet(direction, *bytes);
    }
    return forwarded_packets.size() > old_count;
  }

  void forward_packet(Direction direction, const PacketBytes& bytes) {
    const HarnessResult result = detector.send_packet(direction, bytes);
    ASSERT_EQ(result.drop_reason, "");
    forwarded_packets.push_back(result.bytes);
    if (direction == kOut || !loses_inbound_packets)
      hosts[1 - static_cast<int>(direction)]->deliver_packet(result.bytes);
  }

  bool relay_until(const std::function<bool()>& is_done) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!is_done()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      relay_packets(kOut);
      relay_packets(kIn);
    }
    return true;
  }

  Socket accept_client() {
    listen(listener.get_descriptor(), 1);
    client.start_connecting(kServer);
    int descriptor = -1;
    EXPECT_TRUE(relay_until([&] {
      descriptor = accept4(listener.get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK);
      return descriptor >= 0;
    }));
    return Socket(descriptor);
  }

  bool transfer_text(const std::string& text, const Socket& sender, const Socket& receiver) {
    send(sender.get_descriptor(), text.data(), text.size(), MSG_NOSIGNAL);
    std::string received;
    return relay_until([&] { return (received += receiver.receive_bytes()) == text; });
  }
};

// Returns false without the privilege.
bool run_with_host_pair(Detector& detector, const std::function<void(HostPair&)>& test) {
  return LinuxHost::run_test([&](LinuxHost& client_host) {
    const Socket client(kClient, SOCK_STREAM);
    LinuxHost::run_test([&](LinuxHost& server_host) {
      ASSERT_EQ(std::system("ip address add 203.0.113.9/32 dev tun0 &&"
                            "ip address del 100.64.0.7/32 dev tun0"),
                0);
      const Socket listener(kServer, SOCK_STREAM);
      HostPair hosts{detector, {&client_host, &server_host}, client, listener};
      test(hosts);
    });
  });
}

bool set_signature_key(const Socket& socket, const Endpoint& peer) {
  tcp_md5sig key{.tcpm_keylen = 3, .tcpm_key = "key"};
  const sockaddr_in address{AF_INET, 0, {htonl(peer.address.to_ipv4())}};
  std::memcpy(&key.tcpm_addr, &address, sizeof(address));
  return setsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_MD5SIG, &key, sizeof(key)) == 0;
}

TEST(IdsLinuxSignatureTest, ARetransmissionDrawsTheAckThatWasLost) {
  if (!set_signature_key(Socket(socket(AF_INET, SOCK_STREAM, 0)), kServer))
    GTEST_SKIP() << "the kernel has no TCP MD5 signatures";
  Detector detector(make_evil_rule(), kNormalizing);
  const bool is_permitted = run_with_host_pair(detector, [&](HostPair& hosts) {
    ASSERT_TRUE(set_signature_key(hosts.client, kServer));
    ASSERT_TRUE(set_signature_key(hosts.listener, kClient));
    const Socket server = hosts.accept_client();
    hosts.loses_inbound_packets = true;
    ASSERT_TRUE(hosts.transfer_text("evil signature", hosts.client, server));
    const PacketBytes segment = *std::ranges::find_if(hosts.forwarded_packets, [](auto& bytes) {
      return get_text(bytes).ends_with("evil signature");
    });
    ASSERT_TRUE(hosts.relay_until([&] { return hosts.forwarded_packets.back() != segment; }));
    hosts.forward_packet(kOut, segment);
    EXPECT_TRUE(hosts.relay_packets(kIn));
  });
  if (!is_permitted) GTEST_SKIP() << "the test needs a network namespace and /dev/net/tun";
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
