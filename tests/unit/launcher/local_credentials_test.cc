#include "launcher/local_credentials.h"

#include <pthread.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(LocalCredentialsTest, SignalsDuringTheDiscoveryDoNotHideTheDirectory) {
  // The address only names an abstract socket. The process id makes it unique.
  const SocketAddress etcd_address{0x7f00'0000U + static_cast<std::uint32_t>(getpid()), 1};
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "chainkeeper/{}", to_string(etcd_address));
  const FileDescriptor listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);

  const std::string expected_path = "/credentials";
  const auto previous_handler = std::signal(SIGUSR2, [](int) {});
  std::jthread owner([&, client_thread = pthread_self()] {
    const FileDescriptor client(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    for (int index = 0; index < 100; ++index) {
      pthread_kill(client_thread, SIGUSR2);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    send(client.get(), expected_path.data(), expected_path.size(), MSG_NOSIGNAL);
  });
  EXPECT_EQ(find_credentials_directory(etcd_address).value_or("").string(), expected_path);
  owner.join();
  std::signal(SIGUSR2, previous_handler);
}

}  // namespace
}  // namespace chainkeeper
