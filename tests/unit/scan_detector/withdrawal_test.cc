// Failures that turn out to be no evidence: late answers, queueing, outages and released addresses.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

const Endpoint kUnusedServer = make_endpoint("192.0.2.201", 443);

void send_syn_acks(ScanChain& chain, int first_server_index, int count) {
  for (int index = first_server_index; index < first_server_index + count; ++index) {
    chain.send(make_segment(offset_endpoint(kServer, index), kSubscriber, kTcpSyn | kTcpAck));
  }
}

TEST(ScanWithdrawalTest, LateAnswerWithdrawsItsTargetOnceAndLeavesTheTotals) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 99);
  chain.advance_time(20s);
  send_syn_acks(chain, 0, 1);
  send_syn_acks(chain, 0, 1);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 99), 1, kTcpRst);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 100, .failed = 100}));
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 100), 1, kTcpRst);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
}

TEST(ScanWithdrawalTest, BlockByTimeoutsStartsWithItsEventAfterTheGracePeriod) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    ScanChain chain;
    chain.send_syns(source, target, 100);
    chain.advance_time(kReportDelay - 1ns);
    EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 101), 1), 1);
    EXPECT_THAT(chain.take_scan_events(), IsEmpty());
    EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
    EXPECT_FALSE(chain.get_counters(source).blocked);
    chain.advance_time(1ns);
    EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 100), 1), 0);
    EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
    chain.advance_time(10s);
    EXPECT_THAT(chain.take_events(), IsEmpty());
  }
}

TEST(ScanWithdrawalTest, LateAnswersEndAReportedBlockAtTheFailureRatio) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 120);
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
  EXPECT_EQ(chain.send_syns(kSubscriber, kUnusedServer, 1), 0);
  send_syn_acks(chain, 0, 23);
  EXPECT_TRUE(chain.get_counters(kSubscriber).blocked);
  send_syn_acks(chain, 23, 1);
  const Json event = chain.take_events().at(0);
  EXPECT_EQ(event.at("event_type"), "scan_withdrawn");
  EXPECT_EQ(event.at("reason"), "late_answers");
  EXPECT_EQ(chain.send_syns(kSubscriber, kUnusedServer, 1), 1);
}

TEST(ScanWithdrawalTest, LateAnswersDoNotEndAManualBlock) {
  ScanChain chain;
  chain.send_syns(kSubscriber, kServer, 100);
  chain.advance_time(10s);
  chain.run_command("block", "100.64.0.7");
  send_syn_acks(chain, 0, 100);
  EXPECT_TRUE(chain.get_counters(kSubscriber).blocked);
}

TEST(ScanWithdrawalTest, OutageEndsABlockThatPrecededItsDetection) {
  ScanChain chain;
  const auto run_seconds = [&](int first_second, bool is_outage) {
    for (int second = first_second; second < first_second + 4; ++second) {
      for (int index = 1; index <= 10; ++index) {
        const Endpoint phone = offset_endpoint(kSubscriber, index, second);
        const PacketBytes request = make_datagram(phone, kServer);
        chain.send(request);
        chain.send(is_outage ? make_icmp_message(kUnusedServer, phone, 3, 0, request)
                             : make_datagram(kServer, phone));
      }
      chain.advance_time(1s);
    }
  };
  run_seconds(0, /*is_outage=*/false);
  for (int index = 0; index < 100; ++index) {
    const PacketBytes request = make_datagram(kSubscriber, offset_endpoint(kServer, index));
    chain.send(request);
    chain.send(make_icmp_message(kUnusedServer, kSubscriber, 3, 0, request));
  }
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
  run_seconds(4, /*is_outage=*/true);
  EXPECT_EQ(chain.take_events().at(0).at("reason"), "outage");
  EXPECT_FALSE(chain.get_counters(kSubscriber).blocked);
}

TEST(ScanWithdrawalTest, SteadyQueueingDelayOnlyPostponesTimeouts) {
  ScanChain chain;
  chain.set_queueing_delay(1500ms);  // Rounds up to 2 s each way.
  chain.send_syns(kSubscriber, kServer, 100);
  for (int second = 0; second < 8; ++second) {
    EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 100}));
    chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
    chain.advance_time(1s);
  }
  EXPECT_EQ(chain.get_counters(kSubscriber).failed, 100);
  chain.advance_time(251ms);  // Completes the grace period.
  EXPECT_EQ(chain.send_syns(kSubscriber, kUnusedServer, 1), 0);
}

TEST(ScanWithdrawalTest, StallWithoutStampsBlocksNobody) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    for (const bool loses_answers : {false, true}) {
      ScanChain chain({.partition_count = 1});
      chain.set_queueing_delay(0s);
      chain.send_syns(source, target, 120);
      chain.advance_time(20s);
      chain.set_queueing_delay(19s);
      chain.set_edge_loss(loses_answers);
      EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 120), 1), 1);
      chain.advance_time(2s);
      for (int index = 0; index < 120 && !loses_answers; ++index) {
        chain.send(make_segment(offset_endpoint(target, index), source, kTcpSyn | kTcpAck));
      }
      chain.advance_time(200s);
      EXPECT_THAT(chain.take_events(), IsEmpty());
    }
  }
}

// Without a live clock the attempts leave no `last_packet` row, as in the state of version 2b51db1.
TEST(ScanWithdrawalTest, StateWithoutAPacketTimeAwaitsTheNextPacket) {
  for (const bool has_loss : {false, true}) {
    ScanChain chain({.partition_count = 1});
    chain.send_syns(kSubscriber, kServer, 120);
    chain.set_queueing_delay(0s);
    chain.advance_time(10s);
    EXPECT_THAT(chain.take_scan_events(), IsEmpty());
    chain.set_edge_loss(has_loss);
    chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
    chain.advance_time(2s);
    EXPECT_THAT(chain.take_scan_events(), SizeIs(has_loss ? 0 : 1));
  }
}

TEST(ScanWithdrawalTest, StallOfAnyLengthReportsNobody) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    for (const auto stall : {40s, 59s, 70s, 400s, 10'000s}) {
      ScanChain chain({.partition_count = 1});
      chain.set_queueing_delay(0s);
      chain.send_syns(source, target, 120);
      chain.advance_time(stall);
      chain.set_queueing_delay(stall - 1s);
      for (int index = 0; index < 120; ++index) {
        chain.send(make_segment(offset_endpoint(target, index), source, kTcpSyn | kTcpAck));
      }
      chain.advance_time(1s);
      chain.set_queueing_delay(0s);
      for (int index = 0; index < 4; ++index) {
        EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 120 + index), 1), 1);
        chain.advance_time(2 * stall);
      }
      EXPECT_THAT(chain.take_events(), IsEmpty()) << stall.count();
    }
  }
}

TEST(ScanWithdrawalTest, StallThatOutlastsTheNatsMappingsReportsNobody) {
  // The NAT still translates a reply that has waited, for 30 s after its mapping has expired.
  for (const auto& [stall, delay, is_translated] :
       {std::tuple{20s, 19s, true}, {50s, 49s, false}, {50s, 31s, false}}) {
    ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
    chain.set_queueing_delay(0s);
    std::vector<PacketBytes> answers;
    for (int index = 0; index < 120; ++index) {
      const Endpoint server = offset_endpoint(make_endpoint("203.0.113.1", 53), index);
      const HarnessResult query =
          chain.send(make_datagram(offset_endpoint(kSubscriber, 0, index), server));
      answers.push_back(make_datagram(server, get_source_endpoint(query.bytes)));
    }
    chain.advance_time(stall);
    chain.set_queueing_delay(delay);
    for (const PacketBytes& answer : answers) ASSERT_EQ(chain.is_forwarded(answer), is_translated);
    chain.set_queueing_delay(0s);
    for (int second = 0; second < 80; ++second) {
      chain.advance_time(1s);
      chain.send(make_segment(offset_endpoint(kSubscriber, 1), kUnusedServer, kTcpAck));
    }
    EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  }
}

TEST(ScanWithdrawalTest, ReleaseDiscardsAnEventThatWaitsInAnIdlePartition) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, kServer, 100);
  chain.advance_time(10'000s);
  chain.release_subscriber(kSubscriber.address);
  chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
  chain.advance_time(1s);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
}

// One batch can run all reviews of a planned stop.
TEST(ScanWithdrawalTest, WeekWithoutAPacketHasFewReviews) {
  constexpr int kSourceCount = 200;
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  for (int index = 1; index <= kSourceCount; ++index)
    chain.send_syns(offset_endpoint(kServer, index), kSubscriber, 1);
  chain.send_syns(kServer, kSubscriber, 100);
  int update_count = 0;
  for (Duration time{}; time < 7 * 24h;) {
    const Duration step = time < 1min ? Duration{1s} : 1h;
    const std::size_t byte_count = chain.count_delta_bytes();
    chain.advance_time(step);
    time += step;
    if (chain.count_delta_bytes() >= byte_count + kSourceCount * sizeof(Time)) ++update_count;
  }
  EXPECT_GT(update_count, 0);
  EXPECT_LE(update_count, 12);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
  chain.advance_time(1s);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
}

TEST(ScanWithdrawalTest, IdlePartitionReportsAScanAfterItsNextPacket) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    for (const auto idle_time : {5s, 35s, 10'000s}) {
      ScanChain chain({.partition_count = 1});
      chain.set_queueing_delay(0s);
      chain.send_syns(source, target, 100);
      chain.advance_time(idle_time);
      EXPECT_THAT(chain.take_scan_events(), IsEmpty());
      chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      chain.advance_time(1s);
      EXPECT_THAT(chain.take_scan_events(), SizeIs(1)) << idle_time.count();
      EXPECT_EQ(chain.get_counters(source).blocked, idle_time < 300s);
    }
  }
}

TEST(ScanWithdrawalTest, BlockOfAServerCoversTheNewFlowsThatMatchItsSummary) {
  ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
  const auto open_mapping = [&](int index, const Endpoint& server) {
    return get_source_endpoint(
        chain.send(make_datagram(offset_endpoint(kSubscriber, index), server)).bytes);
  };
  const Endpoint older_mapping = open_mapping(0, kServer);
  for (int index = 0; index < 1000; ++index) {
    chain.send(make_datagram(kServer, open_mapping(index, kServer)));
  }
  chain.run_command("block", to_string(kServer.address));
  std::vector<Endpoint> mappings;
  for (int index = 1000; index < 1040; ++index) {
    mappings.push_back(open_mapping(index, kUnusedServer));
  }
  const auto count_forwarded = [&] {
    return std::ranges::count_if(mappings, [&](const Endpoint& mapping) {
      return chain.is_forwarded(make_datagram(kServer, mapping));
    });
  };
  EXPECT_EQ(count_forwarded(), 0);
  EXPECT_EQ(count_forwarded(), 0);
  EXPECT_TRUE(chain.is_forwarded(make_datagram(kServer, older_mapping)));
  chain.run_command("unblock", to_string(kServer.address));
  chain.advance_time(1s);
  EXPECT_EQ(count_forwarded(), 40);
}

TEST(ScanWithdrawalTest, RepliesAfterHoursAreNoAttemptsButOtherProbesOfTheirServerAre) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  std::vector<Endpoint> mappings;
  for (int index = 0; index < 150; ++index) {
    mappings.push_back(get_source_endpoint(
        chain.send(make_datagram(offset_endpoint(kSubscriber, index), kServer)).bytes));
    chain.send(make_datagram(kServer, mappings.back()));
  }
  chain.advance_time(23h);
  for (const Endpoint& mapping : mappings) chain.send(make_datagram(kServer, mapping));
  EXPECT_EQ(chain.get_counters(kServer), SourceCounters{});
  for (int index = 0; index < 120; ++index) {
    chain.send(make_datagram(kServer, offset_endpoint(kFirstPoolAddress, index)));
  }
  EXPECT_TRUE(chain.get_counters(kServer).blocked);
}

TEST(ScanWithdrawalTest, TimeoutsAreNoEvidenceWhileAnEdgeLosesPackets) {
  ScanChain chain;
  chain.set_edge_loss(false);
  chain.send_syns(kSubscriber, kServer, 100);
  chain.advance_time(1s);
  chain.set_edge_loss(true);
  chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
  chain.set_edge_loss(false);
  chain.advance_time(10s);
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 100, .failed = 100}));

  // Another subscriber of that partition, because the lost answers count for the first one's ratio.
  const AddressPlan plan{.partition_count = 16};
  Endpoint scanner = offset_endpoint(kSubscriber, 1);
  while (plan.get_partition(scanner.address) != plan.get_partition(kSubscriber.address))
    scanner = offset_endpoint(scanner, 1);
  chain.send_syns(scanner, offset_endpoint(kServer, 100), 100);
  chain.advance_time(10s);
  EXPECT_EQ(chain.send_syns(scanner, kUnusedServer, 1), 0);
  EXPECT_TRUE(chain.get_counters(scanner).blocked);
  EXPECT_FALSE(chain.get_counters(kSubscriber).blocked);

  // The lost answers offset the first subscriber's timeouts only below twice the threshold.
  chain.send_syns(kSubscriber, offset_endpoint(kServer, 200), 200);
  chain.advance_time(10s);
  EXPECT_EQ(chain.send_syns(kSubscriber, kUnusedServer, 1), 0);
  EXPECT_TRUE(chain.get_counters(kSubscriber).blocked);
}

TEST(ScanWithdrawalTest, AttemptThatReportsALossDoesNotConfirmItsSourcesBlock) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    ScanChain chain({.partition_count = 1});
    chain.set_queueing_delay(0s);
    chain.send_syns(source, target, 120);
    chain.advance_time(10s);
    chain.set_edge_loss(true);
    EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 120), 1), 1);
    chain.set_edge_loss(false);
    chain.advance_time(10s);
    EXPECT_EQ(chain.send_syns(source, offset_endpoint(target, 121), 1), 1);
    EXPECT_THAT(chain.take_events(), IsEmpty());
  }
}

TEST(ScanWithdrawalTest, TimeoutsBeforeTheFirstPacketAfterALossKeepNoTargets) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    for (const bool has_earlier_packet : {false, true}) {
      ScanChain chain({.partition_count = 1});
      chain.set_queueing_delay(0s);
      chain.send_syns(source, target, 99);
      chain.advance_time(3500ms);
      // Without a loss, this packet proves that the timeouts were real.
      if (has_earlier_packet) chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      chain.advance_time(5s);
      chain.set_edge_loss(true);
      chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      chain.set_edge_loss(false);
      chain.advance_time(10ms);
      chain.send_exchanges(source, offset_endpoint(target, 99), 1, kTcpRst);
      EXPECT_EQ(chain.get_counters(source).blocked, has_earlier_packet);
    }
  }
}

TEST(ScanWithdrawalTest, ShortTimeoutsBeforeTheDetectionOfAFailureKeepNoTargets) {
  for (const Duration loss_delay : {1s, 2s}) {
    ScanChain chain({.detector_keys = "attempt_timeout = '60ms'", .partition_count = 1});
    chain.set_queueing_delay(0s);
    chain.send_syns(kSubscriber, kServer, 99);
    for (Duration time{}; time <= loss_delay; time += 10ms) {
      chain.set_edge_loss(time == loss_delay);
      chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      chain.advance_time(10ms);
    }
    chain.set_edge_loss(false);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 99), 1, kTcpRst);
    EXPECT_EQ(chain.get_counters(kSubscriber).blocked, loss_delay > kMaxEdgeLossReportDelay);
  }
}

TEST(ScanWithdrawalTest, LossExcusesNoAttemptOfItsOwnStamp) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.set_edge_loss(true);
  chain.send_syns(kSubscriber, kServer, 100);
  chain.set_edge_loss(false);
  chain.advance_time(10s);
  EXPECT_EQ(chain.send_syns(kSubscriber, kUnusedServer, 1), 0);
}

TEST(ScanWithdrawalTest, WaitingDetectionFollowsAReloadOfTheAllowlistOrTheMode) {
  struct ReloadCase {
    std::string old_keys;
    std::string new_keys;
    std::vector<std::string> expected_actions;
  };
  const std::vector<ReloadCase> cases{{"", "allowlist = ['100.64.0.7/32', '203.0.113.1/32']", {}},
                                      {"", "mode = 'alert'", {"allowed"}},
                                      {"mode = 'alert'", "", {"blocked"}}};
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    for (const ReloadCase& reload : cases) {
      // A packet of the source confirms by BeginAttempt, and another packet by ReviewBlock.
      for (const std::uint8_t flags : {kTcpSyn, kTcpAck}) {
        SCOPED_TRACE(reload.old_keys + " to " + reload.new_keys);
        ScanChain chain({.detector_keys = reload.old_keys, .partition_count = 1});
        chain.set_queueing_delay(0s);
        chain.send_syns(source, target, 120);
        chain.advance_time(10s);
        chain.reload(make_config({.detector_keys = reload.new_keys, .partition_count = 1}));
        chain.send(make_segment(source, offset_endpoint(target, 120), flags));
        chain.advance_time(1s);
        std::vector<std::string> actions;
        for (const Json& event : chain.take_scan_events()) {
          actions.push_back(event.at("scan").at("action"));
        }
        EXPECT_EQ(actions, reload.expected_actions);
        EXPECT_EQ(chain.get_counters(source).blocked, reload.new_keys.empty());
        EXPECT_EQ(chain.get_rows("blocks").size(), reload.expected_actions.size());
      }
    }
  }
}

TEST(ScanWithdrawalTest, LongerAttemptTimeoutInAnIdlePartitionPostponesNoReview) {
  for (const auto& [source, target] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    // Only after the longer time is the partition idle under the new setting too.
    for (const Duration idle_time : {0s, 5s, 100s}) {
      ScanChain chain({.partition_count = 1});
      chain.set_queueing_delay(0s);
      chain.send_syns(source, target, 100);
      chain.advance_time(10s);
      chain.reload(make_config({.detector_keys = "attempt_timeout = '10s'", .partition_count = 1}));
      chain.advance_time(idle_time);
      chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      chain.advance_time(2500ms);  // The new grace period.
      EXPECT_THAT(chain.take_scan_events(), SizeIs(1)) << idle_time.count();
    }
  }
}

TEST(ScanWithdrawalTest, LossExcusesAnAttemptThatIsPendingWhenItsTimeoutIsShortened) {
  for (const bool has_loss : {false, true}) {
    ScanChain chain({.detector_keys = "attempt_timeout = '30s'", .partition_count = 1});
    chain.set_queueing_delay(0s);
    chain.send_syns(kSubscriber, kServer, 100);
    for (int step = 1; step <= 80; ++step) {
      chain.advance_time(500ms);
      chain.set_edge_loss(has_loss && step == 4);
      chain.send(make_segment(kSubscriber, kUnusedServer, kTcpAck));
      if (step == 10) chain.reload(make_config({.partition_count = 1}));
    }
    EXPECT_THAT(chain.take_scan_events(), SizeIs(has_loss ? 0 : 1));
  }
}

TEST(ScanWithdrawalTest, OnlyTheExactReplyToAnExpiredMappingIsNoAttempt) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  const Endpoint resolver = make_endpoint("192.0.2.53", 53);
  const Endpoint mapping =
      get_source_endpoint(chain.send(make_datagram(kSubscriber, resolver)).bytes);
  chain.advance_time(100s);
  EXPECT_EQ(chain.send(make_datagram(resolver, mapping)).drop_reason, "no_mapping");
  EXPECT_EQ(chain.get_counters(resolver), SourceCounters{});
  for (int index = 1; index <= 100; ++index) {
    chain.send(make_datagram(resolver, offset_endpoint(mapping, 0, index)));
  }
  EXPECT_TRUE(chain.get_counters(resolver).blocked);
}

TEST(ScanWithdrawalTest, NextHolderOfAnAddressInheritsNothing) {
  for (const auto& [client, server] :
       {std::pair{kSubscriber, kServer},
        {make_endpoint("2001:db8::5", 40000), make_endpoint("3fff::1", 443)}}) {
    ScanChain chain;
    chain.send_syns(client, offset_endpoint(server, 0, 1), 150);
    chain.send(make_datagram(client, server));
    chain.send_exchanges(client, offset_endpoint(server, 0, 3), 1, kTcpSyn);
    chain.send_exchanges(client, server, 100, kTcpRst);
    EXPECT_EQ(chain.send_syns(client, offset_endpoint(server, 0, 2), 150), 0);
    chain.release_subscriber(client.address);
    chain.fail_over();
    chain.send(make_datagram(server, client));
    EXPECT_THAT(chain.get_state(), IsEmpty());
    for (const char* table : {"targets", "refused_flows", "refused_attempts", "services"}) {
      EXPECT_EQ(chain.count_rows("scan_detector", table), 0U) << table;
    }

    EXPECT_EQ(chain.send_syns(client, offset_endpoint(server, 0, 2), 99), 99);
    chain.advance_time(10s);
    EXPECT_EQ(chain.get_counters(client), (SourceCounters{.attempts = 99, .failed = 99}));
    chain.send_exchanges(client, server, 1, kTcpRst);
    EXPECT_TRUE(chain.get_counters(client).blocked);
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
