// Behaviour at the bounds of the tables.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::SizeIs;

// Sends one SYN from each of `count` sources, a multiple of 1,000, spread over 1,000 targets.
void send_forged_syns(ScanChain& chain, const Endpoint& first_target, std::uint32_t first_index,
                      std::uint32_t count) {
  const Endpoint first_source = make_endpoint("10.0.0.0", 1024);
  std::vector<HarnessInput> batch;
  for (std::uint32_t index = first_index; index < first_index + count; ++index) {
    batch.push_back(make_input(make_segment(offset_endpoint(first_source, index),
                                            offset_endpoint(first_target, index % 1000), kTcpSyn)));
    if (batch.size() == 1000) chain.send_batch(std::exchange(batch, {}));
  }
}

TEST(ScanCapacityTest, S8MillionForgedSourcesDisplaceNobody) {
  ScanChain chain({.detector_keys = "max_sources = 10000\nmax_targets = 4000\n"
                                    "max_remote_flows = 1000",
                   .earlier_functions = make_nat_config()});
  chain.send_syns(kRemoteScanner, kFirstPoolAddress, 99);
  send_forged_syns(chain, kFirstPoolAddress, 0, 100'000);
  const std::size_t state_byte_count = chain.count_state_bytes();
  send_forged_syns(chain, kFirstPoolAddress, 100'000, 900'000);
  EXPECT_EQ(chain.count_state_bytes(), state_byte_count);
  EXPECT_EQ(chain.count_rows("scan_detector", "sources"), 10'000U);

  chain.send_syns(kRemoteScanner, offset_endpoint(kFirstPoolAddress, 99), 1);
  EXPECT_EQ(chain.take_scan_events().at(0).at("src_ip"), "192.0.2.66");
  EXPECT_EQ(chain.send_syns(kSubscriber, kServer, 100), 100);
  chain.advance_time(kReportDelay);
  EXPECT_EQ(chain.take_scan_events().at(0).at("src_ip"), "100.64.0.7");
  EXPECT_FALSE(chain.run_command("block", "192.0.2.99").contains("error"));
}

TEST(ScanCapacityTest, ForgetsSimultaneousSourcesAtOnceAndRemovesTheirRowsGradually) {
  ScanChain chain({.detector_keys = "window = '64s'", .earlier_functions = make_nat_config()});
  send_forged_syns(chain, kFirstPoolAddress, 0, 4000);
  chain.advance_time(63s);
  EXPECT_THAT(chain.get_sources(), SizeIs(4000));

  chain.advance_time(1s);
  EXPECT_THAT(chain.get_sources(), SizeIs(0));
  chain.advance_time(1s);
  EXPECT_NEAR(chain.count_rows("scan_detector", "sources"), 3000, 200);

  // A source whose row remains starts from zero, like the others.
  send_forged_syns(chain, kFirstPoolAddress, 0, 1000);
  chain.advance_time(3s);
  EXPECT_EQ(chain.count_rows("scan_detector", "sources"), 1000U);
  for (const auto& [source, counters] : chain.get_sources()) {
    EXPECT_EQ(counters, (SourceCounters{.attempts = 1, .failed = 1})) << source;
  }
}

TEST(ScanCapacityTest, S8FullRemoteFlowTableAffectsNeitherSubscribersNorBlocks) {
  ScanChain chain({.detector_keys = "max_remote_flows = 100", .partition_count = 1});
  chain.run_command("block", "192.0.2.66");
  send_forged_syns(chain, kSubscriber, 0, 1000);
  EXPECT_EQ(chain.count_rows("scan_detector", "remote_flows"), 100U);

  EXPECT_EQ(chain.send_syns(kServer, kSubscriber, 1), 1);
  EXPECT_EQ(chain.send_syns(kRemoteScanner, kSubscriber, 500), 0);
  EXPECT_EQ(chain.count_rows("scan_detector", "refused_flows"), 100U);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 1), 100, kTcpRst);
  EXPECT_THAT(chain.take_scan_events(), SizeIs(1));

  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kRemoteScanner),
            (SourceCounters{.attempts = 500, .refused = 500, .blocked = true}));
  EXPECT_EQ(chain.count_rows("scan_detector", "remote_flows"), 75U);
}

TEST(ScanCapacityTest, RepliesOfUntrackedUdpFlowsAreNoAttempts) {
  for (const auto& [server, client] : {std::pair{kSubscriber, kServer}, {kServer, kSubscriber}}) {
    ScanChain chain(
        {.detector_keys = "max_remote_flows = 8\nmax_subscriber_flows = 8", .partition_count = 1});
    for (int index = 0; index < 200; ++index) {
      chain.send(make_datagram(offset_endpoint(client, 0, index), server));
      chain.send(make_datagram(server, offset_endpoint(client, 0, index)));
    }
    chain.advance_time(3s);
    EXPECT_EQ(chain.get_counters(client), (SourceCounters{.attempts = 8, .answered = 8}));
    EXPECT_EQ(chain.get_counters(server), SourceCounters{});
  }
}

TEST(ScanCapacityTest, AllRowsExpire) {
  ScanChain chain;
  chain.send_exchanges(kSubscriber, kRemoteScanner, 5, kTcpSyn);
  chain.send_exchanges(kSubscriber, kServer, 120, kTcpRst);
  chain.send(make_datagram(kSubscriber, kServer));
  chain.send(make_datagram(kRemoteScanner, kSubscriber));
  chain.advance_time(400s);
  for (const char* table :
       {"subscriber_flows", "remote_flows", "refused_flows", "sources", "targets", "samples",
        "blocks", "refused_attempts", "affected_subscribers", "recent_detections", "reputations",
        "outcome_report", "answers", "failures", "local_senders", "remote_senders",
        "subscriber_reviews", "remote_reviews"}) {
    EXPECT_EQ(chain.count_rows("scan_detector", table), 0U) << table;
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
