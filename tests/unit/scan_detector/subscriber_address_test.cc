// Subscribers whose address differs from what their packets suggest: behind NAT64, or in a range.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

// The parameter tells whether the IPv4 upstream fails, or else that of IPv6.
class ScanNat64OutageTest : public testing::TestWithParam<bool> {
 protected:
  void send_attempt(int subscriber_index, bool is_ipv4, std::uint16_t port, bool is_answered) {
    ++attempt_count_;
    Endpoint client = make_endpoint("2001:db8::1", 1024 + attempt_count_ % 60'000);
    client.address.bytes[7] = subscriber_index;
    const Endpoint server = offset_endpoint(
        make_endpoint(is_ipv4 ? "64:ff9b::11.0.0.0" : "2600::", port), attempt_count_);
    const HarnessResult request = chain.send(make_segment(client, server, kTcpSyn));
    if (!request.is_forwarded || !is_answered) return;
    chain.send(is_ipv4 ? make_segment({extract_ipv4_address(server.address, 96), port},
                                      get_source_endpoint(request.bytes), kTcpSyn | kTcpAck)
                       : make_segment(server, client, kTcpSyn | kTcpAck));
  }

  ScanChain chain{{.earlier_functions =
                       make_nat_config("198.18.0.0/30") + "nat64_prefixes = ['64:ff9b::/96']\n",
                   .partition_count = 1}};

 private:
  std::uint32_t attempt_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Versions, ScanNat64OutageTest, testing::Bool());

TEST_P(ScanNat64OutageTest, OutageOfOneVersionBlocksOnlyAScannerOfTheOther) {
  const bool fails_ipv4 = GetParam();
  constexpr int kScannerIndex = 99;
  for (int step = 0; step < 1200; ++step) {
    const bool is_outage = step >= 600;
    for (int index = step % 10; index < 60; index += 10) {
      send_attempt(index, fails_ipv4, 443, !is_outage);
      for (int count = 0; count < 2; ++count) send_attempt(index, !fails_ipv4, 443, true);
    }
    if (step % (is_outage ? 3 : 50) == 0) {
      for (int index = 60; index < 70; ++index) send_attempt(index, fails_ipv4, 6881, !is_outage);
    }
    if (step >= 900) send_attempt(kScannerIndex, !fails_ipv4, 23, false);
    chain.advance_time(100ms);
  }
  const std::vector<Json> events = chain.take_scan_events();
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].at("src_ip"), "2001:db8:0:63::/64");
}

TEST(ScanAllowlistTest, EntryWithinASubscriberOfARangeCoversThatSubscriber) {
  for (const char* entry :
       {"2001:db8:100:705::10", "2001:db8:100:705::/64", "2001:db8:100:780::/60"}) {
    ScanChain chain({.detector_keys = std::string("allowlist = ['") + entry + "']",
                     .earlier_functions = "[[network.range]]\nprefixes = ['2001:db8:100::/40']\n"
                                          "subscriber_prefix_length = 56\n"});
    for (const char* host : {"2001:db8:100:705::10", "2001:db8:100:805::10"})
      chain.send_exchanges(make_endpoint(host, 5000), make_endpoint("2600::1", 22), 150, kTcpRst);
    const std::vector<Json> events = chain.take_scan_events();
    ASSERT_EQ(events.size(), 1U) << entry;
    EXPECT_EQ(events[0].at("src_ip"), "2001:db8:100:800::/56");
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
