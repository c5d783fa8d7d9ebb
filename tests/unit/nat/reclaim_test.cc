// Which flows give way when their subscriber is at a limit, and when.
#include <random>
#include <string>

#include <fmt/format.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

class NatReclaimTest : public NatTest {
 protected:
  static constexpr const char* kOnePortKeys =
      "port_block_size = 1\nmax_blocks_per_subscriber = 1\n";

  NatReclaimTest() { start_chain({kOnePortKeys}); }

  void send_segment(Direction direction, std::uint32_t sequence, std::uint32_t acknowledgement,
                    std::size_t byte_count, std::uint8_t flags = kTcpAck) {
    const bool is_outbound = direction == Direction::kOutbound;
    const std::string payload(byte_count, 'x');
    const PacketBytes packet = build_packet({.source = is_outbound ? kClient : kServer,
                                             .destination = is_outbound ? kServer : public_end_,
                                             .protocol = kTcp,
                                             .payload = payload,
                                             .tcp_flags = flags,
                                             .tcp_sequence = sequence,
                                             .tcp_acknowledgement = acknowledgement});
    ASSERT_TRUE(harness_->send_packet(direction, packet).is_forwarded);
  }

  std::string send_new_syn() {
    return send_outbound(kTcp, replace_port(kClient, 50000), kOtherServer, kTcpSyn);
  }

  void expect_port_after(Duration idle_time) {
    advance_time(idle_time - 1s);
    harness_->fail_over();
    EXPECT_EQ(send_new_syn(), "port_quota");
    advance_time(1s);
    EXPECT_EQ(send_new_syn(), kForwarded);
  }

  void expect_live_connection() {
    advance_time(1h);
    EXPECT_EQ(send_new_syn(), "port_quota");
  }

  Endpoint public_end_;
};

TEST_F(NatReclaimTest, ReclaimsAConnectionWhoseRequestWasRejected) {
  public_end_ = open_connection();
  advance_time(14s);
  send_segment(Direction::kOutbound, 0, 0, 100);
  expect_port_after(31s);
}

TEST_F(NatReclaimTest, ReclaimsARejectedDownloadDespiteLaterSegmentsOfTheClient) {
  public_end_ = open_connection();
  send_segment(Direction::kInbound, 0, 0, 100);
  send_segment(Direction::kInbound, 100, 0, 100);
  send_segment(Direction::kOutbound, 0, 100, 0);
  send_segment(Direction::kOutbound, 0, 100, 0, kTcpFin | kTcpAck);
  send_segment(Direction::kOutbound, 0, 100, 0, kTcpFin | kTcpAck);
  expect_port_after(31s);
}

TEST_F(NatReclaimTest, KeepsABlockedConnectionUntilItsRetransmissionsEnd) {
  public_end_ = open_connection();
  send_segment(Direction::kOutbound, 0, 0, 100);
  for (const Duration interval : {1s, 120s, 240s}) {
    advance_time(interval);
    EXPECT_EQ(send_new_syn(), "port_quota");
    send_segment(Direction::kOutbound, 0, 0, 100);
  }
  expect_port_after(271s);
}

TEST_F(NatReclaimTest, KeepsAnIdleConnectionWhoseDataIsAcknowledged) {
  public_end_ = open_connection();
  send_segment(Direction::kOutbound, 0, 0, 100);
  send_segment(Direction::kInbound, 100, 100, 100);
  send_segment(Direction::kInbound, 0, 100, 100);
  send_segment(Direction::kOutbound, 100, 200, 0);
  expect_live_connection();
  // An overtaken ACK, a spurious retransmission, and a keep-alive with one byte.
  send_segment(Direction::kOutbound, 100, 0, 0);
  send_segment(Direction::kInbound, 100, 100, 100);
  send_segment(Direction::kOutbound, 99, 200, 1);
  expect_live_connection();
  // A forged segment, a real one, and a half-close.
  send_segment(Direction::kInbound, 1'000'000'000, 100, 100);
  send_segment(Direction::kInbound, 200, 100, 100);
  send_segment(Direction::kOutbound, 100, 300, 0, kTcpFin | kTcpAck);
  send_segment(Direction::kInbound, 300, 101, 0);
  expect_live_connection();
}

TEST_F(NatReclaimTest, KeepsANewConnectionOnThePortsOfARejectedOne) {
  public_end_ = open_connection();
  send_segment(Direction::kOutbound, 5000, 0, 100);
  open_connection();
  expect_live_connection();
}

TEST_F(NatReclaimTest, MeasuresIdleTimeAcrossReloadsOfTheTimeout) {
  for (const int timeout_seconds : {300, 60}) {
    start_chain({kOnePortKeys});
    open_flow(kTcp);
    for (const int seconds : {1000, timeout_seconds}) {
      harness_->reload(
          make_config({fmt::format("{}tcp_transitory_timeout = '{}s'", kOnePortKeys, seconds)}));
    }
    expect_port_after(30s);
    advance_time(29s);
    EXPECT_EQ(send_outbound(kTcp, kClient), "port_quota");
    advance_time(1s);
    EXPECT_EQ(send_outbound(kTcp, kClient), kForwarded);
  }
}

TEST_F(NatReclaimTest, ReclaimsAClosedConnectionAfterAUdpRefusal) {
  open_connection();
  send_outbound(kTcp, kClient, kServer, kTcpRst);
  open_flow(kUdp);
  EXPECT_EQ(send_outbound(kUdp, replace_port(kClient, 1)), "port_quota");
  EXPECT_EQ(send_new_syn(), kForwarded);
}

TEST_F(NatReclaimTest, ReclaimsAConnectionThatClosesRightAfterARefusal) {
  open_connection();
  EXPECT_EQ(send_new_syn(), "port_quota");
  send_outbound(kTcp, kClient, kServer, kTcpRst);
  open_connection();
  EXPECT_EQ(send_new_syn(), "port_quota");
  send_outbound(kTcp, kClient, kServer, kTcpRst);
  EXPECT_EQ(send_new_syn(), kForwarded);
}

TEST_F(NatReclaimTest, ReclaimsAnAttemptThatTimesOutRightAfterARefusal) {
  open_flow(kTcp);
  advance_time(30s - 10us);
  EXPECT_EQ(send_new_syn(), "port_quota");
  advance_time(10us);
  EXPECT_EQ(send_new_syn(), kForwarded);
}

TEST_F(NatReclaimTest, ReclaimsAllFinishedFlowsThatShareThePort) {
  for (std::uint32_t index = 0; index < 100; ++index) {
    const Endpoint server{IpAddress::from_ipv4(0x30000000 + index), 53};
    send_inbound(kUdp, open_flow(kUdp, kClient, server), server);
  }
  EXPECT_EQ(send_outbound(kUdp, replace_port(kClient, 1)), kForwarded);
}

TEST_F(NatReclaimTest, KeepsALookupSocketUntilItsLastAnswer) {
  const Endpoint resolver = replace_port(kServer, 53);
  for (const int query_count : {8, 100}) {
    start_chain({kOnePortKeys});
    for (int index = 0; index < query_count; ++index)
      public_end_ = open_flow(kUdp, kClient, resolver);
    for (int index = 1; index < query_count; ++index) send_inbound(kUdp, public_end_, resolver);
    EXPECT_EQ(send_outbound(kUdp, replace_port(kClient, 1)), "port_quota") << query_count;
  }
}

// The model has the time at which each connection gives way. A SYN must pass exactly if fewer
// connections than ports are still live.
TEST_F(NatReclaimTest, RefusesASynOnlyIfEveryPortHasALiveConnection) {
  constexpr std::size_t kPortCount = 64;
  start_chain({"port_block_size = 16"});
  std::mt19937 random(1);
  std::vector<Time> end_times;
  std::size_t refusal_count = 0;
  for (std::uint16_t port = 1; port <= 20'000; ++port) {
    advance_time(random() % 20 == 0 ? 2s : random() % 3 * 1ms);
    if (port % 1000 == 0) harness_->fail_over();
    const Time now = harness_->get_time();
    std::erase_if(end_times, [&](Time time) { return time <= now; });
    const Endpoint inside = replace_port(kClient, port);
    const bool is_full = end_times.size() == kPortCount;
    ASSERT_EQ(send_outbound(kTcp, inside, kServer, kTcpSyn), is_full ? "port_quota" : kForwarded);
    if (is_full) {
      ++refusal_count;
    } else if (const auto kind = random() % 4; kind == 0) {
      end_times.push_back(now + 30s);
    } else if (const Endpoint public_end = open_connection(inside); kind == 1) {
      send_outbound(kTcp, inside, kServer, kTcpRst);
    } else if (kind == 2) {
      send_inbound(kTcp, public_end, kServer, kTcpRst);
      end_times.push_back(now + 2s);
    } else {
      send_outbound(build_packet({inside, kServer, kTcp, "rejected"}));
      end_times.push_back(std::chrono::floor<std::chrono::seconds>(now) + 31s);
    }
  }
  EXPECT_GT(refusal_count, 0U);
  advance_time(3h);
  expect_empty_tables();
}

TEST_F(NatReclaimTest, KeepsAClosedDownloadUntilItsEndIsAcknowledged) {
  for (const bool is_acknowledged : {false, true}) {
    start_chain({kOnePortKeys});
    public_end_ = open_connection();
    send_segment(Direction::kOutbound, 0, 0, 10, kTcpAck | kTcpFin);
    send_segment(Direction::kInbound, 0, 11, 1000, kTcpAck | kTcpFin);
    if (is_acknowledged) {
      send_segment(Direction::kOutbound, 11, 1001, 0);
      EXPECT_EQ(send_new_syn(), kForwarded);
    } else {
      advance_time(1s);
      expect_port_after(30s);
    }
  }
}

TEST_F(NatReclaimTest, IgnoresAResetFarFromTheUnacknowledgedBytes) {
  constexpr std::uint32_t kLastSequence = 1000 + (1U << 20U);
  for (const std::uint32_t sequence : {999U, 1000U, kLastSequence, kLastSequence + 1, 1U << 30U}) {
    for (const bool has_blind_syn : {false, true}) {
      start_chain({kOnePortKeys});
      public_end_ = open_connection();
      send_segment(Direction::kInbound, 0, 0, 1500);
      send_segment(Direction::kOutbound, 0, 1000, 0);
      if (has_blind_syn) send_segment(Direction::kInbound, sequence - 1, 0, 0, kTcpSyn);
      send_segment(Direction::kInbound, sequence, 0, 0, kTcpRst);
      advance_time(600s);
      EXPECT_EQ(count_rows("flows"), sequence >= 1000 && sequence <= kLastSequence ? 0U : 1U)
          << sequence;
    }
  }
}

TEST_F(NatReclaimTest, ForgedDataMakesNoBlindResetAcceptable) {
  public_end_ = open_connection();
  send_segment(Direction::kInbound, 1U << 30U, 0, 1);
  send_segment(Direction::kInbound, (1U << 30U) + 1, 0, 0, kTcpRst);
  expect_expiry_after(7440s, kTcp, public_end_);
}

TEST_F(NatReclaimTest, AcceptsAResetAfterReorderedSegments) {
  public_end_ = open_connection();
  send_segment(Direction::kInbound, 2000, 0, 1000);
  send_segment(Direction::kInbound, 0, 0, 1000);
  send_segment(Direction::kOutbound, 0, 1000, 0);
  send_segment(Direction::kInbound, 1000, 0, 1000);
  send_segment(Direction::kInbound, 3000, 0, 0, kTcpRst);
  advance_time(600s);
  EXPECT_EQ(count_rows("flows"), 0U);
}

TEST_F(NatReclaimTest, AcceptsOnlyTheNextSequenceNumberOrTheFinsOnceAllIsAcknowledged) {
  for (const std::uint32_t sequence : {998U, 999U, 1000U, 1001U}) {
    for (const bool has_fin : {false, true}) {
      start_chain({kOnePortKeys});
      public_end_ = open_connection();
      send_segment(Direction::kInbound, 0, 0, 999);
      send_segment(Direction::kInbound, 999, 0, has_fin ? 0 : 1,
                   has_fin ? kTcpAck | kTcpFin : kTcpAck);
      send_segment(Direction::kOutbound, 0, 1000, 0);
      send_segment(Direction::kInbound, sequence, 0, 0, kTcpRst);
      advance_time(600s);
      EXPECT_EQ(count_rows("flows"), sequence == 1000 || (has_fin && sequence == 999) ? 0U : 1U)
          << sequence;
    }
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
