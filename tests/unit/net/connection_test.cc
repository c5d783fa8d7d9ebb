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

using HeaderBytes = std::array<std::uint8_t, 8>;

// Returns whether the receiver stays open after a handshake frame and a frame whose header has
// passed `alter_header`.
bool accepts_second_frame(bool sender_has_checks, bool receiver_has_checks,
                          const std::function<void(HeaderBytes&)>& alter_header) {
  std::array<int, 2> output{};
  std::array<int, 2> input{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, output.data()), 0);
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, input.data()), 0);
  const FileDescriptor relay_input(output[1]);
  const FileDescriptor relay_output(input[1]);
  Connection sender{FileDescriptor(output[0]), /*lends_pages=*/false};
  Connection receiver{FileDescriptor(input[0]), /*lends_pages=*/false};
  sender.set_length_checks(sender_has_checks);
  receiver.set_length_checks(receiver_has_checks);
  MessageBuffer message;
  message.write(std::uint64_t{7});
  const auto relay_frame = [&](const std::function<void(HeaderBytes&)>& alter) {
    sender.queue_message(message);
    EXPECT_TRUE(sender.flush());
    std::array<HeaderBytes, 2> frame{};
    EXPECT_EQ(read(relay_input.get(), frame.data(), sizeof(frame)), sizeof(frame));
    alter(frame.front());
    EXPECT_EQ(write(relay_output.get(), frame.data(), sizeof(frame)), sizeof(frame));
    return receiver.receive([](ByteView, const SharedBytes*) {});
  };
  EXPECT_TRUE(relay_frame([](HeaderBytes&) {}));
  receiver.allow_large_messages();
  return relay_frame(alter_header);
}

TEST(ConnectionTest, ClosesAtAnyCorruptedBitOfALength) {
  for (unsigned bit = 0; bit < 31; ++bit) {
    EXPECT_FALSE(accepts_second_frame(
        true, true, [&](HeaderBytes& header) { header.at(bit / 8) ^= 1U << bit % 8; }))
        << "bit " << bit;
  }
}

TEST(ConnectionTest, EitherEndMayLackLengthChecks) {
  for (const bool sender_has_checks : {false, true}) {
    for (const bool receiver_has_checks : {false, true})
      EXPECT_TRUE(
          accepts_second_frame(sender_has_checks, receiver_has_checks, [](HeaderBytes&) {}));
  }
}

}  // namespace
}  // namespace chainkeeper
