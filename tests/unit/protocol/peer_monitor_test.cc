#include "protocol/peer_monitor.h"

#include <gtest/gtest.h>

#include "protocol/path_mtu.h"

namespace chainkeeper {
namespace {

class PingRecorder : public Transport {
 public:
  explicit PingRecorder(const NodeId& id = {1}) : id_(id) {}

  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId&, const MessageBuffer&) override {}
  void send_encoded_datagram(const SocketAddress&, ByteView datagram) override {
    dispatch(datagram, [&](const Ping& ping) { last_nonce = ping.nonce; });
    last_datagram = SharedBytes::copy_from(datagram);
  }
  void disconnect(const NodeId&) override {}

  std::uint64_t last_nonce = 0;
  SharedBytes last_datagram;

 private:
  NodeId id_;
};

class PeerMonitorTest : public testing::Test {
 protected:
  // Returns whether the peer is alive after `duration`.
  bool run(Duration duration, bool does_peer_answer) {
    for (const MonotonicTime end = now + duration; now < end; now += 1ms) {
      const std::uint64_t previous_nonce = transport.last_nonce;
      monitor.poll(now);
      monitor.is_alive(peer);
      if (transport.last_nonce != previous_nonce) {
        pong_time = now + (std::exchange(is_next_pong_immediate, false) ? 0s : round_trip_time);
      }
      if (does_peer_answer && now >= pong_time) {
        monitor.handle_pong({peer.incarnation, transport.last_nonce}, now);
      }
    }
    return monitor.is_alive(peer);
  }

  PingRecorder transport;
  PeerMonitor monitor{transport, {}};
  NodeId peer{2};
  MonotonicTime now{100s};
  MonotonicTime pong_time;
  Duration round_trip_time{};
  bool is_next_pong_immediate = true;  // So the peer is not distant.
};

TEST_F(PeerMonitorTest, KeepsTheIntervalThatAClientNamesAndScalesItsTimeout) {
  int ping_count = 0;
  for (const MonotonicTime end = now + 2s; now < end; now += 1ms) {
    const std::uint64_t previous_nonce = transport.last_nonce;
    monitor.poll(now);
    ASSERT_TRUE(monitor.is_alive(peer));
    if (transport.last_nonce == previous_nonce) continue;
    ++ping_count;
    monitor.handle_pong({peer.incarnation, transport.last_nonce, {}, /*min_ping_interval=*/200ms},
                        now);
  }
  EXPECT_EQ(ping_count, 10);
  EXPECT_TRUE(run(700ms, false));
  EXPECT_FALSE(run(300ms, false));
}

TEST_F(PeerMonitorTest, SuspectsASilentPeerAfterTheFailureTimeout) {
  EXPECT_TRUE(run(100ms, true));
  EXPECT_TRUE(run(40ms, false));
  EXPECT_FALSE(run(21ms, false));
  EXPECT_TRUE(run(1ms, true));
}

TEST_F(PeerMonitorTest, TimeoutEndsBetweenTwoHeartbeats) {
  round_trip_time = 1ms;
  run(102ms, true);
  EXPECT_TRUE(run(49ms, false));
  EXPECT_FALSE(run(1ms, false));
}

TEST_F(PeerMonitorTest, DoesNotBlameAPeerForALocalPause) {
  run(100ms, true);
  now += 10s;
  EXPECT_TRUE(run(20ms, false));
}

TEST_F(PeerMonitorTest, HeartbeatOfAnEdgeAndItsAnswerFitTheMinimumMtu) {
  monitor.is_usable({peer, Channel::kDatagrams});
  monitor.poll(now);
  EXPECT_LE(transport.last_datagram.size(), PathMtu::kBaseBytes);
  PingRecorder edge(peer);
  ASSERT_TRUE(answer_probe_datagram(edge, {}, transport.last_datagram.get_view()));
  EXPECT_EQ(edge.last_datagram.size(), PathMtu::kBaseBytes);
}

TEST_F(PeerMonitorTest, IgnoresAReplayedPong) {
  run(100ms, true);
  const Pong recorded{peer.incarnation, transport.last_nonce};
  EXPECT_FALSE(run(100ms, false));
  monitor.handle_pong(recorded, now);
  EXPECT_FALSE(monitor.is_alive(peer));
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

TEST_F(PeerMonitorTest, KeepsTheTimeoutAfterANearMissOnAFastNetwork) {
  round_trip_time = 1ms;
  run(1s, true);
  EXPECT_TRUE(run(30ms, false));
  run(1s, true);
  EXPECT_FALSE(run(55ms, false));
}

TEST_F(PeerMonitorTest, RaisesTheTimeoutForAWhileAfterANearMiss) {
  round_trip_time = 4ms;
  run(100ms, true);
  EXPECT_TRUE(run(30ms, false));
  run(1s, true);
  EXPECT_TRUE(run(65ms, false));
  EXPECT_FALSE(run(30ms, false));
  run(11s, true);
  EXPECT_FALSE(run(65ms, false));
}

TEST_F(PeerMonitorTest, SendsAThirdOfTheHeartbeatsToADistantPeerAndDoublesItsTimeout) {
  round_trip_time = 2ms;
  is_next_pong_immediate = false;
  run(1s, true);
  const std::uint64_t first_nonce = transport.last_nonce;
  run(3s, true);
  EXPECT_EQ(transport.last_nonce - first_nonce, 100);
  EXPECT_TRUE(run(70ms, false));
  EXPECT_FALSE(run(60ms, false));
}

TEST_F(PeerMonitorTest, SendsFewerHeartbeatsWhileJitterRaisesTheTimeout) {
  const auto count_heartbeats_per_second = [&] {
    const std::uint64_t first_nonce = transport.last_nonce;
    run(1s, true);
    return transport.last_nonce - first_nonce;
  };
  round_trip_time = 4ms;
  run(100ms, true);
  EXPECT_EQ(count_heartbeats_per_second(), 100);
  run(35ms + round_trip_time, false);
  EXPECT_NEAR(count_heartbeats_per_second(), 55, 2);
  run(11s, true);
  EXPECT_EQ(count_heartbeats_per_second(), 100);
}

TEST_F(PeerMonitorTest, ConsecutiveCutsAreNoQueueingDelay) {
  run(100ms, true);
  for (int count = 0; count < 3; ++count) {
    run(400ms, false);
    run(1ms, true);
  }
  run(20ms, true);
  EXPECT_EQ(monitor.get_stride(peer), 1);
}

TEST_F(PeerMonitorTest, WrongSuspicionsAndLocalStallsTogetherKeepTheTimeoutWithinItsLimit) {
  constexpr Duration kMaxTimeout = PeerMonitor::kMaxTimeoutFactor * Timeouts{}.failure_timeout;
  constexpr Duration kLocalStall = 30ms;
  for (const Duration silence : {70ms, 70ms, 120ms, 220ms, 420ms}) {
    run(50ms, true);
    ASSERT_FALSE(run(silence, false));
  }
  ASSERT_TRUE(run(50ms, true));
  for (const MonotonicTime end = now + kMaxTimeout; now < end; now += kLocalStall) run(1ms, false);
  EXPECT_FALSE(run(1ms, false));
}

// The peer reads its input once per `period`.
TEST_F(PeerMonitorTest, OverloadedPeerGetsFewerHeartbeatsAndIsNoLongerSuspected) {
  int ping_count = 0;
  std::vector<std::uint64_t> unread_nonces;
  const auto run_overloaded = [&](Duration period) {
    bool was_alive = true;
    ping_count = 0;
    for (Duration elapsed{}; elapsed < 6s; elapsed += 1ms) {
      const std::uint64_t previous_nonce = transport.last_nonce;
      was_alive &= run(1ms, false);
      if (transport.last_nonce != previous_nonce) unread_nonces.push_back(transport.last_nonce);
      if (elapsed % period != 0s) continue;
      for (const std::uint64_t nonce : std::exchange(unread_nonces, {})) {
        monitor.handle_pong({peer.incarnation, nonce}, now);
        ++ping_count;
      }
    }
    return was_alive;
  };
  run(1s, true);
  run_overloaded(200ms);
  EXPECT_TRUE(run_overloaded(200ms));
  EXPECT_LE(ping_count, 100);
  run(6s, true);
  EXPECT_FALSE(run(61ms, false));
}

}  // namespace
}  // namespace chainkeeper
