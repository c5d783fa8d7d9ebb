// The scan detector after a NAT.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

ScanChain make_single_address_chain(const std::string& nat_keys = "") {
  return ScanChain(
      {.earlier_functions = make_nat_config("198.18.0.1/32") + nat_keys, .partition_count = 1});
}

TEST(ScanBehindNatTest, S1OneScannerAmongHundredSubscribersBlocksOnlyItself) {
  ScanChain chain = make_single_address_chain();
  chain.send_syns(kSubscriber, offset_endpoint(kServer, 1), 100);
  for (int index = 1; index < 100; ++index) {
    chain.send_syns(offset_endpoint(kSubscriber, index), offset_endpoint(kServer, index), 1);
  }
  chain.advance_time(kReportDelay);
  const std::vector<Json> events = chain.take_scan_events();
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].at("src_ip"), "100.64.0.7");
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(chain.send_syns(offset_endpoint(kSubscriber, index), kServer, 1), index == 0 ? 0 : 1);
  }
  EXPECT_THAT(chain.get_sources(), SizeIs(100));
}

TEST(ScanBehindNatTest, Failure13PublicAddressIsNotAScanner) {
  ScanChain chain = make_single_address_chain();
  for (int index = 0; index < 50; ++index) {
    chain.send_syns(offset_endpoint(kSubscriber, index), offset_endpoint(kServer, 10 * index), 10);
  }
  chain.advance_time(3s);
  const auto sources = chain.get_sources();
  EXPECT_THAT(sources, SizeIs(50));
  for (const auto& [address, counters] : sources) {
    EXPECT_EQ(counters, (SourceCounters{.attempts = 10, .failed = 10})) << address;
  }
}

TEST(ScanBehindNatTest, S4Failure12SweepOfThePoolIsOneScan) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  for (int transmission = 0; transmission < 2; ++transmission) {
    EXPECT_EQ(chain.send_syns(kRemoteScanner, kFirstPoolAddress, 99), 0);
  }
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  chain.send_syns(kRemoteScanner, offset_endpoint(kFirstPoolAddress, 99), 1);
  EXPECT_EQ(chain.take_scan_events().at(0).at("src_ip"), "192.0.2.66");

  chain.send(make_datagram(kRemoteScanner, kFirstPoolAddress));
  chain.send(make_icmp_message(kRemoteScanner, kFirstPoolAddress, 8));
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_scan_events(), IsEmpty());
  EXPECT_EQ(chain.get_counters(kRemoteScanner),
            (SourceCounters{.attempts = 102, .failed = 102, .blocked = true}));

  const HarnessResult mapped = chain.send(make_datagram(kSubscriber, kServer));
  EXPECT_EQ(
      chain.send(make_datagram(kRemoteScanner, get_source_endpoint(mapped.bytes))).drop_reason,
      "source_blocked");
}

TEST(ScanBehindNatTest, S5LateSegmentsToExpiredMappingsAreNoAttempts) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  for (int index = 0; index < 200; ++index) {
    for (const int flags : {int{kTcpAck}, kTcpFin | kTcpAck, int{kTcpRst}, kTcpSyn | kTcpAck}) {
      chain.send(make_segment(kServer, offset_endpoint(kFirstPoolAddress, index, 2000),
                              static_cast<std::uint8_t>(flags)));
    }
  }
  chain.advance_time(3s);
  EXPECT_THAT(chain.get_sources(), IsEmpty());
}

TEST(ScanBehindNatTest, S5FlowsOverANatQuotaAreRefused) {
  ScanChain chain =
      make_single_address_chain("port_block_size = 64\nmax_blocks_per_subscriber = 1\n");
  for (int index = 0; index < 300; ++index) {
    chain.send_syns(offset_endpoint(kSubscriber, 0, index), offset_endpoint(kServer, index), 1);
  }
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(kSubscriber),
            (SourceCounters{.attempts = 300, .failed = 64, .refused = 236}));
}

TEST(ScanBehindNatTest, S1HairpinnedAttemptCountsOnceForItsSubscriber) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  const Endpoint peer = offset_endpoint(kSubscriber, 1);
  const Endpoint public_peer = get_source_endpoint(chain.send(make_datagram(peer, kServer)).bytes);
  const HarnessResult request = chain.send_to_subscriber(make_datagram(kSubscriber, public_peer));
  ASSERT_TRUE(request.is_forwarded);
  chain.send_to_subscriber(make_datagram(peer, get_source_endpoint(request.bytes)));
  chain.send_to_subscriber(make_segment(kSubscriber, kFirstPoolAddress, kTcpSyn));
  chain.send_syns(public_peer, kFirstPoolAddress, 1);
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_sources(), (std::map<std::string, SourceCounters>{
                                     {"100.64.0.7", {.attempts = 2, .answered = 1, .failed = 1}},
                                     {"100.64.0.8", {.attempts = 1, .failed = 1}}}));
  EXPECT_EQ(chain.run_command("block", "198.18.0.1").at("error"), "address is in the public pool");
}

}  // namespace
}  // namespace chainkeeper::scan_detector
