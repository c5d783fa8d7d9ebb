// What a block drops, and how it ends.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

const Endpoint kOtherServer = make_endpoint("192.0.2.200", 443);

void run_scan(ScanChain& chain) { chain.send_exchanges(kSubscriber, kServer, 100, kTcpRst); }

TEST(ScanBlockTest, S7BlockSurvivesFailoverAndEndsAfterItsDuration) {
  ScanChain chain;
  run_scan(chain);
  const Json block = chain.get_rows("blocks").at(0);
  EXPECT_EQ(block.at("key"), "100.64.0.7");
  EXPECT_EQ(block.at("value").at("end"), format_time(chain.get_time() + 300s));
  chain.fail_over();
  chain.advance_time(300s - 1ns);
  const HarnessResult result = chain.send(make_segment(kSubscriber, kOtherServer, kTcpSyn));
  EXPECT_EQ(result.drop_function, "scan_detector");
  EXPECT_EQ(result.drop_reason, "source_blocked");
  chain.advance_time(1ns);
  EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 2), 2);
  EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
}

TEST(ScanBlockTest, S7BlockSparesExistingFlows) {
  ScanChain chain;
  const Endpoint silent_server = offset_endpoint(kOtherServer, 1);
  chain.send_exchanges(kSubscriber, kOtherServer, 1, kTcpSyn);
  chain.send_syns(kSubscriber, silent_server, 1);
  chain.send(make_datagram(kSubscriber, silent_server));
  run_scan(chain);
  for (int round = 0; round < 5; ++round) {
    EXPECT_TRUE(chain.is_forwarded(make_segment(kSubscriber, kOtherServer, kTcpAck)));
    EXPECT_TRUE(chain.is_forwarded(make_segment(kOtherServer, kSubscriber, kTcpAck)));
    EXPECT_EQ(chain.send_syns(kSubscriber, silent_server, 1), 1);
    EXPECT_TRUE(chain.is_forwarded(make_datagram(kSubscriber, silent_server)));
    chain.advance_time(50s);
  }
  EXPECT_TRUE(chain.get_counters(kSubscriber).blocked);
}

TEST(ScanBlockTest, BlockDropsEveryFragmentOfARefusedDatagram) {
  ScanChain chain;
  const Endpoint older_client = offset_endpoint(kSubscriber, 0, 1);
  chain.send(make_datagram(older_client, kOtherServer));
  run_scan(chain);
  const std::string payload(100, 'x');
  const PacketBytes datagram = build_packet({kSubscriber, kOtherServer, kUdp, payload});
  for (const std::uint32_t ip_id : {1, 2}) {
    const std::vector<PacketBytes> fragments = fragment_packet(datagram, 64, ip_id);
    EXPECT_EQ(chain.send(fragments.at(0)).drop_reason, "source_blocked");
    chain.fail_over();
    EXPECT_EQ(chain.send(fragments.at(1)).drop_reason, "source_blocked");
  }
  // An older flow reuses the IP ID of a refused datagram.
  for (const PacketBytes& fragment :
       fragment_packet(build_packet({older_client, kOtherServer, kUdp, payload}), 64, 1)) {
    EXPECT_TRUE(chain.is_forwarded(fragment));
  }
}

TEST(ScanBlockTest, RefusedSynSparesAnOlderConnectionOnItsPorts) {
  for (const auto& [source, target] : {std::pair{kServer, kSubscriber}, {kSubscriber, kServer}}) {
    ScanChain chain;
    chain.send_exchanges(kSubscriber, kServer, 1, kTcpSyn);
    chain.advance_time(120s);
    chain.run_command("block", to_string(source.address));
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(chain.send_syns(source, target, 1), 0);
      EXPECT_TRUE(chain.is_forwarded(make_segment(kServer, kSubscriber, kTcpAck)));
      EXPECT_TRUE(chain.is_forwarded(make_segment(kSubscriber, kServer, kTcpAck)));
      chain.advance_time(10s);
    }
  }
}

TEST(ScanBlockTest, EveryPacketOfARefusedFlowIsDroppedAndItCountsOnce) {
  ScanChain chain;
  run_scan(chain);
  const std::vector<HarnessInput> packets = {
      make_input(make_segment(kSubscriber, kOtherServer, kTcpSyn)),
      make_input(make_segment(kOtherServer, kSubscriber, kTcpSyn | kTcpAck)),
      make_input(make_segment(kSubscriber, kOtherServer, kTcpAck)),
      make_input(make_datagram(kSubscriber, kOtherServer)),
      make_input(make_datagram(kSubscriber, kOtherServer)),
      make_input(make_icmp_message(kSubscriber, kOtherServer, 8))};
  for (int round = 0; round < 6; ++round) {
    for (const HarnessResult& result : chain.send_batch(packets)) {
      EXPECT_EQ(result.drop_reason, "source_blocked") << "round " << round;
    }
    chain.fail_over();
    chain.advance_time(45s);
  }
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 103, .failed = 100, .refused = 3, .blocked = true}));
}

TEST(ScanBlockTest, RefusedAttemptsDoNotRenewTheBlock) {
  ScanChain chain;
  run_scan(chain);
  chain.advance_time(299s);
  EXPECT_EQ(chain.send_syns(kSubscriber, offset_endpoint(kServer, 0, 1), 200), 0);
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 300, .failed = 100, .refused = 200}));
  EXPECT_EQ(chain.count_rows("scan_detector", "refused_attempts"), 0U);
}

TEST(ScanBlockTest, S6SubscriberStillReachesABlockedRemoteAddress) {
  ScanChain chain;
  const Endpoint resolver = make_endpoint("192.0.2.53", 53);
  chain.send_syns(resolver, offset_endpoint(kSubscriber, 1), 100);
  chain.advance_time(kReportDelay);
  // The forged datagram has the ports of the subscriber's next query.
  EXPECT_FALSE(chain.is_forwarded(make_datagram(resolver, kSubscriber)));
  for (const Endpoint& client : {kSubscriber, offset_endpoint(kSubscriber, 0, 1)}) {
    EXPECT_TRUE(chain.is_forwarded(make_datagram(client, resolver)));
    EXPECT_TRUE(chain.is_forwarded(make_datagram(resolver, client)));
    EXPECT_EQ(chain.send_syns(client, resolver, 1), 1);
    EXPECT_TRUE(chain.is_forwarded(make_segment(resolver, client, kTcpSyn | kTcpAck)));
  }
}

TEST(ScanBlockTest, S6AllowlistedSourceIsNeverBlocked) {
  ScanChain chain({.detector_keys = "allowlist = ['192.0.2.64/28']"});
  chain.send_exchanges(kRemoteScanner, kSubscriber, 150, kTcpRst);
  EXPECT_EQ(chain.get_counters(kRemoteScanner), (SourceCounters{.attempts = 150, .failed = 150}));
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  EXPECT_EQ(chain.run_command("block", "192.0.2.66").at("error"), "address is on the allowlist");
}

TEST(ScanBlockTest, ReloadToAnAllowlistOrAlertModeStopsEnforcement) {
  for (const char* keys : {"allowlist = ['100.64.0.7']", "mode = 'alert'"}) {
    ScanChain chain;
    run_scan(chain);
    EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 1), 0);
    chain.reload(make_config({.detector_keys = keys}));
    EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 2), 2) << keys;
  }
}

TEST(ScanBlockTest, S7AlertModeReportsOncePerBlockDurationAndDropsNothing) {
  ScanChain chain({.detector_keys = "mode = 'alert'"});
  chain.send_exchanges(kSubscriber, kServer, 250, kTcpRst);
  const std::vector<Json> events = chain.take_scan_events();
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].at("scan").at("action"), "allowed");
  EXPECT_EQ(chain.get_counters(kSubscriber), (SourceCounters{.attempts = 250, .failed = 250}));
  chain.advance_time(300s);
  run_scan(chain);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));

  chain.run_command("block", "100.64.0.7");
  EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 1), 0);
}

TEST(ScanBlockTest, S7UnblockReleasesRefusedFlowsAndDiscardsTheEvidence) {
  ScanChain chain;
  run_scan(chain);
  EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 1), 0);
  EXPECT_FALSE(chain.is_forwarded(make_datagram(kSubscriber, kOtherServer)));
  EXPECT_FALSE(chain.run_command("unblock", "100.64.0.7").contains("error"));
  EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
  EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 1), 1);
  chain.advance_time(1s);
  EXPECT_TRUE(chain.is_forwarded(make_datagram(kSubscriber, kOtherServer)));

  const Endpoint client = offset_endpoint(kSubscriber, 0, 1);
  chain.send_exchanges(client, kServer, 99, kTcpRst);
  chain.advance_time(59s);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  chain.send_exchanges(client, offset_endpoint(kServer, 99), 1, kTcpRst);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));
}

TEST(ScanBlockTest, S7ManualBlockAppliesInEveryPartition) {
  ScanChain chain;
  EXPECT_EQ(chain.run_command("block", "3fff::9").at("src_ip"), "3fff::/64");
  EXPECT_FALSE(chain.run_command("block", "192.0.2.66").contains("error"));
  EXPECT_EQ(chain.send_syns(kRemoteScanner, kSubscriber, 100), 0);
  EXPECT_EQ(chain.get_rows("blocks").at(0).at("value").at("kind"), "manual");
  EXPECT_FALSE(chain.run_command("unblock", "3fff::/64").contains("error"));
}

TEST(ScanBlockTest, OnlyManualBlocksSurviveAPowerCut) {
  ScanChain chain;
  run_scan(chain);
  for (const char* address : {"100.64.0.8", "192.0.2.66", "192.0.2.67"})
    chain.run_command("block", address);
  chain.run_command("unblock", "192.0.2.67");
  std::vector<Json> blocks = chain.get_rows("blocks");
  std::erase_if(blocks, [](const Json& row) { return row.at("value").at("kind") != "manual"; });
  ASSERT_THAT(blocks, SizeIs(2));
  for (int round = 0; round < 2; ++round) {
    chain.cut_power(100s);
    EXPECT_EQ(chain.get_rows("blocks"), blocks);
    EXPECT_EQ(chain.send_syns(offset_endpoint(kSubscriber, 1), kOtherServer, 1), 0);
    EXPECT_EQ(chain.send_syns(kRemoteScanner, kSubscriber, 1), 0);
    EXPECT_EQ(chain.send_syns(kSubscriber, kOtherServer, 1), 1);
  }
  chain.cut_power(100s);
  EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
  EXPECT_EQ(chain.send_syns(kRemoteScanner, kSubscriber, 1), 1);
}

const ChainOptions kWiderPlan{.subscriber_prefixes = "'100.64.0.0/10', '192.0.2.64/28'"};

TEST(ScanBlockTest, BlockFollowsAnAddressThatEntersAndLeavesTheSubscriberPrefixes) {
  ScanChain chain;
  chain.run_command("block", "192.0.2.66");
  const Json block = chain.get_rows("blocks").at(0).at("value");
  for (int round = 0; round < 4; ++round) {
    const bool is_subscriber = round % 2 == 0;
    chain.advance_time(10s);
    chain.reload(make_config(is_subscriber ? kWiderPlan : ChainOptions{}));
    chain.fail_over();
    const PacketBytes syn = make_segment(offset_endpoint(kRemoteScanner, 0, round),
                                         is_subscriber ? kServer : kSubscriber, kTcpSyn);
    EXPECT_EQ(chain.send_packet(is_subscriber ? Direction::kOutbound : Direction::kInbound, syn)
                  .drop_reason,
              "source_blocked")
        << round;
    ASSERT_THAT(chain.get_rows("blocks"), SizeIs(1));
    EXPECT_EQ(chain.get_rows("blocks").at(0).at("value"), block);
  }
}

TEST(ScanBlockTest, BlockOfAFormerRemoteAddressSurvivesAPowerCut) {
  ScanChain chain;
  chain.run_command("block", "192.0.2.66");
  chain.reload(make_config(kWiderPlan));
  chain.cut_power();
  EXPECT_EQ(chain.send_packet(Direction::kOutbound, make_segment(kRemoteScanner, kServer, kTcpSyn))
                .drop_reason,
            "source_blocked");
}

TEST(ScanBlockTest, UnblockAndReleaseLiftTheBlockOfAFormerRemoteAddress) {
  for (const bool is_release : {false, true}) {
    ScanChain chain;
    chain.run_command("block", "192.0.2.66");
    chain.reload(make_config(kWiderPlan));
    if (is_release) {
      chain.release_subscriber(kRemoteScanner.address);
    } else {
      EXPECT_FALSE(chain.run_command("unblock", "192.0.2.66").contains("error"));
    }
    EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
  }
}

TEST(ScanBlockTest, InvalidCommandReportsAnErrorAndChangesNothing) {
  ScanChain chain;
  EXPECT_TRUE(chain.run_command("ban", "192.0.2.66").contains("error"));
  EXPECT_TRUE(chain.run_command("block", "example").contains("error"));
  EXPECT_TRUE(chain.run_command("block", "192.0.2.0/24").contains("error"));
  EXPECT_EQ(chain.run_command("unblock", "192.0.2.66").at("error"), "address is not blocked");
  for (const Json& command : {Json(), Json::array({1}), Json{{"action", 1}}}) {
    chain.send_command("scan_detector", command);
    EXPECT_TRUE(chain.take_events().at(0).contains("error"));
  }
  EXPECT_THAT(chain.get_state(), IsEmpty());
}

}  // namespace
}  // namespace chainkeeper::scan_detector
