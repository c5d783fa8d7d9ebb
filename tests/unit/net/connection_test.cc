#include "net/connection.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <sstream>

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "net/node.h"

namespace chainkeeper {
namespace {

TEST(ConnectionTest, LogsAnOversizedMessageAndCloses) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
  const FileDescriptor peer(sockets[1]);
  Connection connection{FileDescriptor(sockets[0]), /*lends_pages=*/false};
  connection.allow_large_messages();
  const std::array<std::uint32_t, 4> header{kMaxMessageBytes + 1};
  ASSERT_EQ(write(peer.get(), header.data(), sizeof(header)), sizeof(header));

  std::ostringstream log;
  auto& sinks = spdlog::default_logger()->sinks();
  sinks.push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(log));
  EXPECT_FALSE(connection.receive([](ByteView, const SharedBytes*) {}));
  sinks.pop_back();
  EXPECT_THAT(log.str(), testing::HasSubstr("has 268435457 bytes, the limit is 268435456"));
}

}  // namespace
}  // namespace chainkeeper
