// What counts as an attempt, and as its outcome.
#include <gtest/gtest.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

const Endpoint kRouter = make_endpoint("192.0.2.1");
const Endpoint kIpv6Subscriber = make_endpoint("2001:db8:0:1::5", 40000);
const Endpoint kIpv6Server = make_endpoint("3fff::1", 443);

TEST(ScanOutcomeTest, ListsTheCountersOfASource) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kServer, 2, kTcpSyn);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 2), 1, kTcpRst);
  EXPECT_EQ(chain.get_state(), std::vector{Json::parse(R"({
      "function": "scan_detector", "table": "sources", "key": "100.64.0.7",
      "value": {"attempts": 3, "answered": 2, "failed": 1, "refused": 0, "blocked": false}})")});
}

TEST(ScanOutcomeTest, S2AttemptFailsAtTheTimeoutAndALateAnswerDoesNotCount) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 1);
  chain.advance_time(3s - 1ns);
  chain.send_syns(kSubscriber, kServer, 1);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1}));
  chain.advance_time(1ns);
  EXPECT_TRUE(chain.is_forwarded(make_segment(kServer, kSubscriber, kTcpSyn | kTcpAck)));
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1, .failed = 1}));
}

TEST(ScanOutcomeTest, RetransmissionsAreNotAttemptsAfterAnyOutcome) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kServer, 1, kTcpSyn);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 1), 1, kTcpRst);
  for (Duration delay = 1s; delay <= 32s; delay *= 2) {
    chain.send_syns(kSubscriber, kServer, 3);
    EXPECT_EQ(chain.get_counters(kSubscriber).attempts, 3);
    chain.advance_time(delay / 2);
  }
}

TEST(ScanOutcomeTest, NewConnectionOnTheSamePortsIsAnAttempt) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kServer, 1, kTcpSyn);
  chain.send(make_segment(kSubscriber, kServer, kTcpFin | kTcpAck));
  EXPECT_EQ(chain.count_rows("scan_detector", "subscriber_flows"), 0U);
  chain.send_exchanges(kSubscriber, kServer, 1, kTcpRst);
  chain.send(make_segment(kSubscriber, kServer, kTcpSyn, 2000));
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 3, .answered = 1, .failed = 1}));
}

TEST(ScanOutcomeTest, SourceCannotDecideItsOwnAttempt) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 1);
  for (const int flags : {kTcpSyn | kTcpAck, kTcpFin | kTcpAck, int{kTcpRst}}) {
    chain.send(make_segment(kSubscriber, kServer, static_cast<std::uint8_t>(flags)));
  }
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1}));
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber).failed, 1);
}

TEST(ScanOutcomeTest, SimultaneousOpenIsOneAnsweredAttempt) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 1);
  chain.send_syns(kServer, kSubscriber, 1);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1, .answered = 1}));
  EXPECT_EQ(chain.get_sources().size(), 1U);
}

TEST(ScanOutcomeTest, UdpFlowIsOneAttemptUntilItIsIdle) {
  ScanChain chain({.detector_keys = "window = '2h'"});
  chain.send(make_datagram(kSubscriber, kServer));
  for (int round = 0; round < 10; ++round) {
    chain.send(make_datagram(kServer, kSubscriber));
    chain.advance_time(round % 2 == 0 ? 70s : 299s);
  }
  EXPECT_EQ(chain.get_sources().size(), 1U);
  chain.advance_time(80s);
  chain.send(make_datagram(kSubscriber, kServer));
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 2, .answered = 1}));
}

TEST(ScanOutcomeTest, EchoReplyAnswersInBothIpVersions) {
  ScanChain chain;
  chain.send(make_icmp_message(kSubscriber, kServer, 8));
  chain.send(make_icmp_message(kServer, kSubscriber, 0));
  chain.send(make_icmp_message(kIpv6Server, kIpv6Subscriber, 128));
  chain.send(make_icmp_message(kIpv6Subscriber, kIpv6Server, 129));
  const SourceCounters answered{.attempts = 1, .answered = 1};
  EXPECT_EQ(chain.get_sources(), (std::map<std::string, SourceCounters>{{"100.64.0.7", answered},
                                                                        {"3fff::/64", answered}}));
}

TEST(ScanOutcomeTest, IcmpUnreachableFailsAnAttemptButPathMtuDiscoveryDoesNot) {
  ScanChain chain;
  const PacketBytes datagram = make_datagram(kSubscriber, kServer);
  const PacketBytes syn = make_segment(kIpv6Server, kIpv6Subscriber, kTcpSyn);
  chain.send(datagram);
  chain.send(syn);
  chain.send(make_icmp_message(kRouter, kSubscriber, 3, 4, datagram));
  chain.send(make_icmp_message(kIpv6Subscriber, kIpv6Server, 2, 0, syn));
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1}));
  EXPECT_EQ(chain.get_counters(kIpv6Server), (SourceCounters{.attempts = 1}));

  chain.send(make_icmp_message(kRouter, kSubscriber, 3, 1, datagram));
  chain.send(make_icmp_message(kIpv6Subscriber, kIpv6Server, 1, 4, syn));
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1, .failed = 1}));
  EXPECT_EQ(chain.get_counters(kIpv6Server), (SourceCounters{.attempts = 1, .failed = 1}));
}

TEST(ScanOutcomeTest, FragmentedDatagramIsOneAttempt) {
  ScanChain chain;
  const std::string payload(100, 'x');
  const PacketBytes datagram = build_packet({kSubscriber, kServer, kUdp, payload});
  for (const PacketBytes& fragment : fragment_packet(datagram, 40, 1)) chain.send(fragment);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1}));
}

TEST(ScanOutcomeTest, S1Ipv6SourceIsTheNetwork) {
  ScanChain chain;
  for (int index = 0; index < 100; ++index) {
    chain.send_exchanges(offset_endpoint(kIpv6Subscriber, index),
                         offset_endpoint(kIpv6Server, index), 1, kTcpRst);
  }
  EXPECT_EQ(chain.take_scan_events().at(0).at("src_ip"), "2001:db8:0:1::/64");
  EXPECT_EQ(chain.send_syns(offset_endpoint(kIpv6Subscriber, 500), kIpv6Server, 1), 0);
  EXPECT_EQ(chain.send_syns(make_endpoint("2001:db8:0:2::5", 1), kIpv6Server, 1), 1);
}

TEST(ScanOutcomeTest, AddressFromTheWrongSideIsNotASource) {
  ScanChain chain;
  chain.send_packet(Direction::kInbound,
                    make_segment(kSubscriber, offset_endpoint(kSubscriber, 1), kTcpSyn));
  chain.send_packet(Direction::kOutbound, make_datagram(kRemoteScanner, kServer));
  chain.advance_time(3s);
  EXPECT_TRUE(chain.get_sources().empty());
}

TEST(ScanOutcomeTest, AttemptBetweenSubscribersCountsOnce) {
  ScanChain chain;
  const Endpoint peer = offset_endpoint(kSubscriber, 1);
  chain.send_to_subscriber(make_segment(kSubscriber, peer, kTcpSyn));
  chain.send_to_subscriber(make_segment(peer, kSubscriber, kTcpSyn | kTcpAck));
  chain.send_to_subscriber(make_datagram(kSubscriber, peer));
  chain.send_to_subscriber(make_datagram(peer, kSubscriber));
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_sources().size(), 1U);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 2, .answered = 2}));
}

TEST(ScanOutcomeTest, SourceExpiresAfterAnIdleWindowButNotWithAPendingAttempt) {
  ScanChain chain({.detector_keys = "window = '1s'\nattempt_timeout = '10s'"});
  chain.send_syns(kSubscriber, kServer, 1);
  chain.advance_time(9s);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1}));
  chain.advance_time(2s - 1ns);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 1, .failed = 1}));
  chain.advance_time(1ns);
  EXPECT_TRUE(chain.get_sources().empty());
}

TEST(ScanOutcomeTest, SteadyTrafficReplicatesNothing) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kServer, 1, kTcpSyn);
  chain.send(make_datagram(kSubscriber, kServer));
  chain.send(make_datagram(kServer, kSubscriber));
  chain.advance_time(1s);  // The partition reports the answers.
  const auto count_delta_bytes = [&](const PacketBytes& packet) {
    const std::size_t previous_count = chain.count_delta_bytes();
    chain.advance_time(1s);
    chain.send(packet);
    return chain.count_delta_bytes() - previous_count;
  };
  const std::size_t empty_delta = count_delta_bytes(build_packet({kSubscriber, kServer, 47}));
  EXPECT_EQ(count_delta_bytes(make_segment(kServer, kSubscriber, kTcpAck)), empty_delta);
  EXPECT_EQ(count_delta_bytes(make_datagram(kSubscriber, kServer)), empty_delta);
}

}  // namespace
}  // namespace chainkeeper::scan_detector
