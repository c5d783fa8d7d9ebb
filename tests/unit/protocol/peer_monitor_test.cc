#include "protocol/peer_monitor.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class SilentTransport : public Transport {
 public:
  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override {}
  void send_encoded_datagram(const SocketAddress&, ByteView) override {}
  void disconnect(const NodeId&) override {}

 private:
  NodeId id_{1};
};

class PeerMonitorTest : public testing::Test {
 protected:
  // Returns whether the peer is alive after `duration`.
  bool run(Duration duration, bool does_peer_answer) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      monitor.poll(now);
      monitor.is_alive(peer);
      if (does_peer_answer) monitor.handle_pong({peer.incarnation}, now);
    }
    return monitor.is_alive(peer);
  }

  SilentTransport transport;
  PeerMonitor monitor{transport, {}};
  NodeId peer{2};
  MonotonicTime now{100s};
};

TEST_F(PeerMonitorTest, SuspectsASilentPeerAfterTheFailureTimeout) {
  EXPECT_TRUE(run(100ms, true));
  EXPECT_TRUE(run(40ms, false));
  EXPECT_FALSE(run(21ms, false));
  EXPECT_TRUE(run(1ms, true));
}

TEST_F(PeerMonitorTest, DoesNotBlameAPeerForALocalPause) {
  run(100ms, true);
  now += 10s;
  EXPECT_TRUE(run(20ms, false));
}

TEST_F(PeerMonitorTest, SuspectsADisconnectedPeerAtOnce) {
  run(100ms, true);
  monitor.handle_disconnect(peer);
  EXPECT_FALSE(monitor.is_alive(peer));
}

TEST_F(PeerMonitorTest, RaisesTheTimeoutOnlyWhileSuspicionsProveWrong) {
  for (int count = 0; count < 2; ++count) {
    run(50ms, true);
    EXPECT_FALSE(run(70ms, false));
  }
  run(50ms, true);
  EXPECT_TRUE(run(70ms, false));
  run(3s, true);
  EXPECT_FALSE(run(70ms, false));
}

}  // namespace
}  // namespace chainkeeper
