// Failures that turn out to be no evidence: late answers, outages and released addresses.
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
      SCOPED_TRACE(reload.old_keys + " to " + reload.new_keys);
      ScanChain chain({.detector_keys = reload.old_keys, .partition_count = 1});
      chain.send_syns(source, target, 120);
      chain.advance_time(3500ms);
      chain.reload(make_config({.detector_keys = reload.new_keys, .partition_count = 1}));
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

TEST(ScanWithdrawalTest, ServerWithManyFlowsOutlastsAnyNumberOfOthersInConstantSpace) {
  ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
  const auto exchange_datagrams = [&](int subscriber_index, const Endpoint& server) {
    const Endpoint mapping = get_source_endpoint(
        chain.send(make_datagram(offset_endpoint(kSubscriber, subscriber_index), server)).bytes);
    chain.send(make_datagram(server, mapping));
    return mapping;
  };
  std::vector<Endpoint> mappings(150);
  for (int index = 0; index < 150; ++index) mappings[index] = exchange_datagrams(index, kServer);
  for (int index = 0; index < 100'000; ++index) {
    exchange_datagrams(index % 1000, offset_endpoint(make_endpoint("48.0.0.0", 443), index));
    if (index % 1000 == 0) chain.advance_time(10s);
  }
  chain.advance_time(1h);
  EXPECT_EQ(chain.count_rows("scan_detector", "udp_server_cache"), 4096U);
  for (const Endpoint& mapping : mappings) chain.send(make_datagram(kServer, mapping));
  EXPECT_EQ(chain.get_counters(kServer), SourceCounters{});
  chain.advance_time(25h);
  EXPECT_EQ(chain.count_rows("scan_detector", "udp_server_cache"), 0U);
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
