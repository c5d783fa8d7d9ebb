// No datagram of a flow that has passed the NAT is an attempt, however that flow has ended.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

enum class FlowOrigin : std::uint8_t { kSubscriber, kServer, kServerWithoutAnswer };

ChainOptions make_drain_options(std::string_view drained_prefix) {
  return {.earlier_functions =
              "[[function]]\ntype = 'nat'\n"
              "public_prefixes = ['198.18.0.0/30', '198.19.0.0/30']\n"
              "drained_prefixes = ['" +
              std::string(drained_prefix) + "']\n",
          .partition_count = 4};
}

// The second parameter tells whether a drain moves the flows first.
class ScanEndedFlowTest : public testing::TestWithParam<std::tuple<FlowOrigin, bool>> {
 protected:
  static constexpr int kSubscriberCount = 150;

  // Returns the public end of each flow.
  std::vector<Endpoint> exchange_datagrams() {
    const FlowOrigin origin = std::get<FlowOrigin>(GetParam());
    std::vector<Endpoint> mappings;
    for (int index = 0; index < kSubscriberCount; ++index) {
      const Endpoint client = offset_endpoint(kSubscriber, index);
      const Endpoint peer = origin == FlowOrigin::kSubscriber ? kServer : kRemoteScanner;
      mappings.push_back(get_source_endpoint(chain.send(make_datagram(client, peer)).bytes));
      EXPECT_TRUE(chain.is_forwarded(make_datagram(kServer, mappings.back())));
      if (origin == FlowOrigin::kServer) chain.send(make_datagram(client, kServer));
    }
    return mappings;
  }

  ScanChain chain{make_drain_options("198.19.0.0/30")};
};

INSTANTIATE_TEST_SUITE_P(Flows, ScanEndedFlowTest,
                         testing::Combine(testing::Values(FlowOrigin::kSubscriber,
                                                          FlowOrigin::kServer,
                                                          FlowOrigin::kServerWithoutAnswer),
                                          testing::Bool()));

TEST_P(ScanEndedFlowTest, DatagramsAfterAReleaseAreNoAttempts) {
  std::vector<Endpoint> mappings = exchange_datagrams();
  if (std::get<bool>(GetParam())) {
    chain.reload(make_config(make_drain_options("198.18.0.0/30")));
    const Endpoint first_mapping = mappings.front();
    mappings = exchange_datagrams();
    ASSERT_NE(mappings.front().address, first_mapping.address);
  }
  chain.advance_time(70s);
  for (int index = 0; index < kSubscriberCount; ++index)
    chain.release_subscriber(offset_endpoint(kSubscriber, index).address);
  const SourceCounters counters = chain.get_counters(kServer);
  for (const Endpoint& mapping : mappings)
    EXPECT_EQ(chain.send(make_datagram(kServer, mapping)).drop_reason, "no_mapping");
  EXPECT_EQ(chain.get_counters(kServer), counters);
}

TEST(ScanRecoveryTest, DatagramsAfterARecoveryFromAnOutdatedReplicaMayBeOfLostFlows) {
  ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
  chain.send(make_datagram(kSubscriber, kServer));
  chain.recover_from_survivor();
  chain.send(make_datagram(kSubscriber, kServer));
  for (const int port : {5000, 5001}) {
    chain.advance_time(200s);
    for (int index = 0; index < 150; ++index)
      chain.send(make_datagram(kServer, offset_endpoint(kFirstPoolAddress, index, port)));
    EXPECT_EQ(chain.get_counters(kServer).blocked, port == 5001);
  }
}

TEST(ScanHandoverTest, AttemptsThatArrivedBeforeAReleaseDoNotCountForTheNextHolder) {
  for (const Duration wait : {3s, 1s}) {
    ScanChain chain({.partition_count = 1});
    chain.use_live_clock();
    chain.advance_time(1s);
    chain.hold_progress(chain.get_time());
    chain.advance_time(2s);
    chain.release_subscriber(kSubscriber.address);
    chain.advance_time(2s);
    for (int index = 0; index < 150; ++index) {
      HarnessInput input =
          make_input(make_segment(kSubscriber, offset_endpoint(kServer, index), kTcpSyn));
      input.wait = wait;
      chain.send_batch({input});
    }
    chain.hold_progress(kNever);
    chain.advance_time(5s);
    EXPECT_EQ(chain.get_counters(kSubscriber),
              (wait == 3s ? SourceCounters{}
                          : SourceCounters{.attempts = 150, .failed = 150, .blocked = true}));
    EXPECT_EQ(chain.count_rows("scan_detector", "release_times"), 0U);
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
