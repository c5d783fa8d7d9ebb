// What a full table cannot track counts in the source's favour.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Opens `count` answered UDP flows from `source` to `first_target` and the addresses after it.
void open_udp_flows(ScanChain& chain, const Endpoint& source, const Endpoint& first_target,
                    int count) {
  for (int index = 0; index < count; ++index) {
    chain.send(make_datagram(source, offset_endpoint(first_target, index)));
    chain.send(make_datagram(offset_endpoint(first_target, index), source));
  }
}

TEST(ScanUntrackedTest, EachAttemptWithoutAFlowRowCountsAsOneAnswer) {
  for (const int untracked_count : {24, 25}) {
    ScanChain chain({.detector_keys = "max_remote_flows = 8",
                     .earlier_functions = make_nat_config("198.18.0.1/32"),
                     .partition_count = 1});
    open_udp_flows(chain, make_endpoint("3fff::1", 5000), make_endpoint("2001:db8::1", 5000), 8);
    for (int index = 0; index < untracked_count; ++index) {
      const Endpoint subscriber = offset_endpoint(kSubscriber, index);
      const Endpoint mapping =
          get_source_endpoint(chain.send(make_datagram(subscriber, kServer)).bytes);
      ASSERT_TRUE(chain.is_forwarded(make_datagram(kRemoteScanner, mapping)));
      chain.send(make_datagram(subscriber, kRemoteScanner));
    }
    for (int port = 100; port < 200; ++port)
      chain.send_syns(kRemoteScanner, make_endpoint("198.18.0.1", port), 1);
    EXPECT_THAT(chain.take_event_types(),
                ElementsAre(untracked_count == 24 ? "scan" : "scan_suspected"));
  }
}

TEST(ScanUntrackedTest, AnswersFromBeforeASourceHadARowPreventItsBlockForOneWindow) {
  ScanChain chain({.detector_keys = "max_sources = 2", .partition_count = 1});
  for (const int index : {1, 2})
    chain.send_exchanges(offset_endpoint(kSubscriber, index), kServer, 1, kTcpSyn);
  chain.advance_time(50s);
  chain.send_exchanges(kSubscriber, kServer, 600, kTcpSyn);
  chain.advance_time(15s);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 0, 1), 120, kTcpRst);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  chain.advance_time(47s);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 0, 2), 1, kTcpRst);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
}

TEST(ScanUntrackedTest, LateAnswersWithdrawTheTargetsOfForgottenAttempts) {
  for (const bool is_udp : {false, true}) {
    for (const bool has_late_answers : {false, true}) {
      ScanChain chain({.detector_keys = "max_subscriber_flows = 400", .partition_count = 1});
      open_udp_flows(chain, offset_endpoint(kSubscriber, 1), kRemoteScanner, 300);
      const auto send_packets = [&](bool is_answer) {
        for (int index = 0; index < 100; ++index) {
          Endpoint source = kSubscriber;
          Endpoint destination = offset_endpoint(kServer, index);
          if (is_answer) std::swap(source, destination);
          chain.send(
              is_udp ? make_datagram(source, destination)
                     : make_segment(source, destination, is_answer ? kTcpSyn | kTcpAck : kTcpSyn));
        }
      };
      send_packets(/*is_answer=*/false);
      chain.advance_time(3100ms);
      ASSERT_EQ(chain.count_rows("scan_detector", "subscriber_flows"), 300U);
      if (has_late_answers) send_packets(/*is_answer=*/true);
      chain.advance_time(5s);
      EXPECT_EQ(chain.take_scan_events().size(), has_late_answers ? 0U : 1U) << is_udp;
    }
  }
}

TEST(ScanUntrackedTest, UsualAnswersThatGotNoRowExcuseTimeouts) {
  ScanChain chain({.detector_keys = "max_targets = 200", .partition_count = 1});
  for (int index = 1; index <= 200; ++index)
    chain.send_exchanges(offset_endpoint(kSubscriber, index), kServer, 1, kTcpSyn);
  chain.send_exchanges(kSubscriber, kServer, 120, kTcpSyn);
  chain.advance_time(200s);
  chain.send_syns(kSubscriber, offset_endpoint(kServer, 1000), 120);
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
}

TEST(ScanUntrackedTest, TimeoutsOfASubscriberWhoseReputationGotNoRowAreUnknown) {
  for (const bool is_full : {false, true}) {
    ScanChain chain({.detector_keys = "max_sources = 2", .partition_count = 1});
    for (int index = 1; index <= (is_full ? 2 : 1); ++index)
      chain.send_exchanges(offset_endpoint(kSubscriber, index), kServer, 1, kTcpSyn);
    chain.advance_time(200s);
    chain.send_exchanges(kSubscriber, kServer, 1, kTcpSyn);
    chain.send_syns(kSubscriber, make_endpoint("11.0.0.0", 23), 120);
    chain.advance_time(5s);
    EXPECT_THAT(chain.take_event_types(), ElementsAre(is_full ? "scan_suspected" : "scan"));
  }
}

TEST(ScanUntrackedTest, ResponsesToSendersThatGotNoRowAreNoScan) {
  ScanChain chain({.detector_keys = "max_subscriber_flows = 8\nshort_flow_timeout = '5s'",
                   .partition_count = 1});
  for (int index = 0; index < 120; ++index)
    chain.send(make_datagram(offset_endpoint(kSubscriber, index), kServer));
  chain.advance_time(10s);
  for (int index = 0; index < 120; ++index)
    chain.send(make_datagram(kRemoteScanner, offset_endpoint(kSubscriber, index)));
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
}

TEST(ScanUntrackedTest, LateRepliesOfAServerThatTheCacheHasEvictedAreNoAttempts) {
  ScanChain chain({.earlier_functions = make_nat_config("198.18.0.0/28"), .partition_count = 1});
  const auto open_flow = [&](const Endpoint& client, const Endpoint& server) {
    const Endpoint mapping = get_source_endpoint(chain.send(make_datagram(client, server)).bytes);
    chain.send(make_datagram(server, mapping));
    return mapping;
  };
  const Endpoint mapping = open_flow(kSubscriber, kServer);
  chain.advance_time(2min);
  for (int index = 0; index < 60'000; ++index)
    open_flow(offset_endpoint(kSubscriber, 1 + index % 100),
              offset_endpoint(make_endpoint("11.0.0.0", 9), index));
  chain.advance_time(2h);
  for (const Endpoint& sender : {kServer, kRemoteScanner})
    chain.send(make_datagram(sender, mapping));
  EXPECT_EQ(chain.get_counters(kServer), SourceCounters{});
  EXPECT_EQ(chain.get_counters(kRemoteScanner), (SourceCounters{.attempts = 1, .failed = 1}));
}

}  // namespace
}  // namespace chainkeeper::scan_detector
