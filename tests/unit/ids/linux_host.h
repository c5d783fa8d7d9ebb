// The Linux network stack of a private namespace, behind a TUN device.
#pragma once

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <gtest/gtest.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper::ids_testing {

class Socket {
 public:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}

  // Closing it resets its connection, which frees the port at once.
  Socket(const Endpoint& local, int type)
      : descriptor_(socket(local.address.is_ipv4() ? AF_INET : AF_INET6, type | SOCK_NONBLOCK, 0)) {
    const linger immediate_reset{1, 0};
    const int is_enabled = 1;
    setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &immediate_reset, sizeof(immediate_reset));
    setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    EXPECT_EQ(call_with_address(bind, local), 0) << std::strerror(errno);
  }

  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~Socket() { close_descriptor(); }

  int get_descriptor() const { return descriptor_; }
  void close_descriptor() {
    if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
  }
  void start_connecting(const Endpoint& remote) const { call_with_address(connect, remote); }

  // Returns nothing if no byte or datagram is waiting.
  std::string receive_bytes() const {
    std::array<char, 2048> buffer{};
    const ssize_t byte_count = read(descriptor_, buffer.data(), buffer.size());
    return {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(byte_count, 0))};
  }

 private:
  int call_with_address(int (*function)(int, const sockaddr*, socklen_t),
                        const Endpoint& endpoint) const {
    if (endpoint.address.is_ipv4()) {
      const sockaddr_in address{AF_INET, htons(endpoint.port), {htonl(endpoint.address.to_ipv4())}};
      return function(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
    }
    sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.sin6_addr, &endpoint.address, sizeof(address.sin6_addr));
    return function(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  }

  int descriptor_;
};

// Has the addresses of kClient and kClientV6. Nothing but the TUN device connects its namespace.
class LinuxHost {
 public:
  // Calls `test(LinuxHost&)` in a thread with a new namespace. Returns false without the privilege.
  template <typename Test>
  static bool run_test(Test test) {
    bool is_permitted = false;
    std::jthread([&] {
      if (unshare(CLONE_NEWNET) != 0) return;
      LinuxHost host;
      is_permitted = host.device_.get_descriptor() >= 0;
      if (!is_permitted) return;
      ifreq request{};
      std::strcpy(request.ifr_name, "tun0");
      request.ifr_flags = IFF_TUN | IFF_NO_PI;
      ASSERT_EQ(ioctl(host.device_.get_descriptor(), TUNSETIFF, &request), 0);
      ASSERT_EQ(std::system("ip link set lo up && ip link set tun0 txqueuelen 10000 up &&"
                            "ip address add 100.64.0.7/32 dev tun0 &&"
                            "ip address add 2001:db8:0:1::7/128 dev tun0 nodad &&"
                            "ip route add default dev tun0 && ip -6 route add default dev tun0"),
                0);
      // The kernel adds an IPv6 address's local route in a work queue, even without DAD.
      ASSERT_EQ(std::system("until ip -6 route show table local | grep -q 2001:db8:0:1::7; do"
                            " sleep 0.01; done"),
                0);
      test(host);
    }).join();
    return is_permitted;
  }

  // `name` is a path below /proc/sys/net, which shows the calling thread's namespace.
  static void set_option(const std::string& name, int value) {
    EXPECT_TRUE(std::ofstream("/proc/sys/net/" + name) << value << std::flush) << name;
  }

  // The stack has handled `packet` when this returns.
  void deliver_packet(ByteView packet) const {
    EXPECT_EQ(write(device_.get_descriptor(), packet.data(), packet.size()), packet.size());
  }

  std::optional<PacketBytes> take_sent_packet() const {
    const std::string bytes = device_.receive_bytes();
    if (bytes.empty()) return std::nullopt;
    return PacketBytes(bytes.begin(), bytes.end());
  }

 private:
  Socket device_{open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)};
};

// CHAINKEEPER_TRIAL_COUNT sets the number of seeds for a long run.
inline int get_trial_count(int default_count) {
  const char* text = std::getenv("CHAINKEEPER_TRIAL_COUNT");
  return text == nullptr ? default_count : std::stoi(text);
}

}  // namespace chainkeeper::ids_testing
