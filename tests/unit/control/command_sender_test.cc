#include "control/command_sender.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class CommandCounter final : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {
    ++message_count;
  }
  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView /*datagram*/) override {}
  StreamStatus get_stream_status(const NodeId& /*peer*/) const override { return status; }
  void disconnect(const NodeId& /*peer*/) override {}

  StreamStatus status;
  int message_count = 0;

 private:
  NodeId id_{1};
};

TEST(CommandSenderTest, RepeatsALargeCommandOnlyWhenNoCopyIsInTransit) {
  CommandCounter transport;
  CommandSender sender(transport);
  const SharedBytes bundle = SharedBytes::allocate(1'000'000);
  MonotonicTime now;
  const auto count_copies = [&](const StreamStatus& status, Duration duration) {
    transport.status = status;
    for (const MonotonicTime end = now + duration; now < end; now += 50ms) {
      sender.start_round(now);
      sender.send_encoded_command(NodeId{2}, /*key=*/1, bundle);
    }
    return std::exchange(transport.message_count, 0);
  };

  EXPECT_EQ(count_copies({.received_byte_count = 1, .is_acknowledged = false}, 30s), 1);
  EXPECT_EQ(count_copies({.received_byte_count = 1, .is_acknowledged = true}, 750ms), 1);
  EXPECT_EQ(count_copies(/*status=*/{}, 750ms), 1);  // The connection has closed.
}

}  // namespace
}  // namespace chainkeeper
