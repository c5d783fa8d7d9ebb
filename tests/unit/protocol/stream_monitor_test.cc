#include "protocol/stream_monitor.h"

#include <algorithm>
#include <functional>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class StreamRecorder : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer& message) override {
    max_message_byte_count = std::max(max_message_byte_count, message.size());
  }
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  StreamStatus get_stream_status(const NodeId&) const override { return status; }
  void disconnect(const NodeId&) override { ++disconnect_count; }

  StreamStatus status;
  std::size_t max_message_byte_count = 0;
  int disconnect_count = 0;

 private:
  NodeId id_{1};
};

// No probe is answered, and each query is.
class StreamMonitorTest : public testing::Test {
 protected:
  void run_for(
      Duration duration, const std::function<void()>& deliver_bytes = [] {}) {
    for (const MonotonicTime end = now + duration; now < end; now += 10ms) {
      deliver_bytes();
      monitor.poll(++heartbeat, /*is_peer_silent=*/false, now);
      monitor.handle_report({.status = peer_status}, /*has_packet_loss=*/false);
    }
  }

  StreamRecorder transport;
  StreamStatus peer_status;
  StreamMonitor monitor{transport, {2}};
  std::uint64_t heartbeat = 0;
  MonotonicTime now{100s};
};

TEST_F(StreamMonitorTest, ReplacesAConnectionThatDeliversNothingFor300Milliseconds) {
  peer_status.received_byte_count = transport.status.received_byte_count = 1;
  run_for(300ms);
  EXPECT_FALSE(monitor.is_blocked());
  run_for(10ms);
  EXPECT_TRUE(monitor.is_blocked());
  EXPECT_EQ(transport.disconnect_count, 1);
}

TEST_F(StreamMonitorTest, KeepsAConnectionWhoseHandshakeThePeerHasNotRead) {
  peer_status.has_unread_input = true;
  run_for(2s);
  EXPECT_EQ(transport.disconnect_count, 0);
}

TEST_F(StreamMonitorTest, InputDoesNotHideBlockedOutput) {
  run_for(400ms, [&] { ++transport.status.received_byte_count; });
  EXPECT_TRUE(monitor.is_blocked());
}

TEST_F(StreamMonitorTest, OutputDoesNotHideBlockedInput) {
  run_for(400ms, [&] { ++peer_status.received_byte_count; });
  EXPECT_TRUE(monitor.is_blocked());
}

TEST_F(StreamMonitorTest, ASlowLinkIsNotBlocked) {
  run_for(10s, [&] {
    ++peer_status.received_byte_count;
    ++transport.status.received_byte_count;
  });
  EXPECT_EQ(transport.disconnect_count, 0);
}

TEST_F(StreamMonitorTest, AStreamWithBusyReadersIsNotBlocked) {
  peer_status.has_unread_input = transport.status.has_unread_input = true;
  run_for(10s);
  EXPECT_EQ(transport.disconnect_count, 0);
}

TEST_F(StreamMonitorTest, OnlyAFullSizeRoundTripEndsABlock) {
  run_for(400ms);
  EXPECT_GT(transport.max_message_byte_count, 9000);
  monitor.handle_pong({heartbeat}, now);
  EXPECT_TRUE(monitor.is_blocked());
  monitor.handle_pong({heartbeat, get_text_bytes("padding")}, now);
  EXPECT_FALSE(monitor.is_blocked());
}

}  // namespace
}  // namespace chainkeeper
