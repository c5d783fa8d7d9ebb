// A home router with a delegated /56 is one subscriber in all four functions.
#include <map>

#include <gmock/gmock.h>

#include <fmt/format.h>

#include "functions/ids/ids.h"
#include "functions/nat/nat.h"
#include "functions/rate_limiter/rate_limiter.h"
#include "functions/scan_detector/scan_detector.h"
#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

constexpr std::string_view kRange = R"([[network.range]]
prefixes = ["2001:db8:100::/40"]
subscriber_prefix_length = 56
)";

constexpr std::string_view kRangeFunctions = R"(nat64_prefixes = ["64:ff9b::/96"]
[[function]]
type = "scan_detector"
threshold = 20
[[function]]
type = "rate_limiter"
rate = "8kbit/s"
burst = 10000
[[function.plan]]
name = "gold"
rate = "1Gbit/s"
burst = "125MB"
[[function]]
type = "ids"
rules = ["test.rules"]
)";

class SubscriberRangeTest : public NatTest {
 protected:
  SubscriberRangeTest() { start_with_network(std::string(kRange)); }

  static std::string make_range_config(const std::string& ranges) {
    return make_config({std::string(kRangeFunctions) + ranges, R"("198.18.0.0/28")", 16});
  }

  void start_with_network(const std::string& ranges) {
    harness_.emplace(FunctionRegistry{make_nat_type(), make_scan_detector_type(),
                                      make_rate_limiter_type(), make_ids_type()},
                     make_range_config(ranges), files_);
  }

  // Returns a host in the /64 number `index` of the home router.
  static Endpoint make_host(int index) {
    return make_endpoint(fmt::format("2001:db8:100:7{:02x}::1", index), 40000);
  }

  // Sends 1,000 bytes from each of 30 networks.
  int count_passing_packets() {
    int count = 0;
    for (int index = 0; index < 30; ++index) {
      count += static_cast<int>(
          send_outbound(build_packet({make_host(index), remote_, kUdp, std::string(952, 'x')}))
              .is_forwarded);
    }
    return count;
  }

  const Harness::Files files_{
      {"test.rules", R"(alert udp any any -> any 443 (content:"absent"; sid:1;))"}};
  const Endpoint remote_ = make_endpoint("2001:db9::1", 443);
  const IpAddress subscriber_ = *parse_address("2001:db8:100:700::");
};

TEST_F(SubscriberRangeTest, NetworksShareOneBucketAndOnePlan) {
  EXPECT_EQ(count_passing_packets(), 10);
  EXPECT_EQ(send_outbound(kUdp, make_endpoint("2001:db8:100:800::1", 1), remote_), kForwarded);
  EXPECT_THAT(Json(harness_->get_state()).dump(),
              testing::HasSubstr(R"("key":"2001:db8:100:700::/56 outbound")"));
  harness_->report_session({.subscriber = subscriber_, .plan = "gold", .session_name = "a"});
  EXPECT_EQ(count_passing_packets(), 30);

  start_with_network("");
  EXPECT_EQ(count_passing_packets(), 30);
}

TEST_F(SubscriberRangeTest, NetworksShareOneLeaseWithTheReportedIdentity) {
  harness_->report_session(
      {.subscriber = subscriber_, .identity = R"({"imsi":"1"})", .session_name = "a"});
  for (int index = 0; index < 30; ++index) {
    open_flow(kUdp, make_host(index), make_endpoint("64:ff9b::203.0.113.1", 443));
  }
  const std::vector<Json> events = harness_->take_events();
  ASSERT_THAT(events, testing::SizeIs(3));
  for (const Json& event : events) EXPECT_EQ(event.at("subscriber_ip"), "2001:db8:100:700::/56");
  EXPECT_EQ(events[2].at("reported_identity").at("imsi"), "1");
}

TEST_F(SubscriberRangeTest, ScanFromManyNetworksIsBlockedUntilTheRelease) {
  for (int index = 0; index < 25; ++index) {
    const Endpoint target = replace_port(remote_, 1 + index);
    send_outbound(build_packet({make_host(index), target, kTcp, "", kTcpSyn}));
    send_inbound(build_packet({target, make_host(index), kTcp, "", kTcpRst | kTcpAck, 0, 1}));
  }
  advance_time(2s);
  EXPECT_EQ(send_outbound(kUdp, make_host(200), remote_), "source_blocked");
  EXPECT_EQ(take_events("scan").at(0).at("src_ip"), "2001:db8:100:700::/56");

  harness_->release_subscriber(make_host(99).address);

  EXPECT_EQ(send_outbound(kUdp, make_host(200), remote_), kForwarded);
}

TEST_F(SubscriberRangeTest, ReleaseEndsTheFlowsOfEveryNetwork) {
  const Endpoint server = make_endpoint("64:ff9b::203.0.113.1", 443);
  for (const int index : {0, 1, 255}) open_flow(kUdp, make_host(index), server);
  open_flow(kUdp, make_endpoint("2001:db8:100:800::1", 1), server);
  ASSERT_EQ(harness_->count_rows("ids", "flows"), 4U);

  harness_->release_subscriber(subscriber_);

  EXPECT_EQ(count_rows("flows"), 1U);
  EXPECT_EQ(harness_->count_rows("ids", "flows"), 1U);
}

TEST_F(SubscriberRangeTest, RefusesARequestOfAListenerThatLacksTheRange) {
  harness_->report_session({.subscriber = get_host_key(make_host(1).address), .session_name = "a"});
  EXPECT_EQ(count_rows("sessions"), 0U);
  EXPECT_THAT(take_events("accounting"), testing::IsEmpty());
}

TEST_F(SubscriberRangeTest, RangeChangesOnlyTogetherWithItsSubscriberPrefix) {
  EXPECT_THAT([&] { harness_->reload(make_range_config(""), files_); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("cannot change")));
  std::string config = make_range_config(std::string(kRange) + R"([[network.range]]
prefixes = ["3fff::/32"]
subscriber_prefix_length = 48
)");
  EXPECT_THAT([&] { harness_->reload(config, files_); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("is not within one prefix")));
  config.insert(config.find("\"100.64.0.0/10\""), "\"3fff::/20\", ");
  harness_->reload(config, files_);
  const Endpoint host = make_endpoint("3fff:0:1:ffff::1", 1);
  const Endpoint public_end = open_flow(kUdp, host, make_endpoint("64:ff9b::203.0.113.1", 443));
  EXPECT_EQ(take_events("nat_block").at(0).at("subscriber_ip"), "3fff:0:1::/48");
  harness_->release_subscriber(host.address);
  EXPECT_EQ(send_inbound(kUdp, public_end), "no_mapping");
}

TEST_F(SubscriberRangeTest, ReleaseEndsTheCountsOfEveryNetworkWithOneSharedRow) {
  harness_.emplace(FunctionRegistry{make_nat_type(), make_scan_detector_type(),
                                    make_rate_limiter_type(), make_ids_type()},
                   make_range_config(std::string(kRange)),
                   Harness::Files{{"test.rules",
                                   "alert udp any any -> any 443 (dsize:1; threshold:type limit, "
                                   "track by_src, count 1, seconds 100; sid:1;)"}});
  const Endpoint neighbor = make_endpoint("2001:db8:100:800::1", 1);
  const auto count_alerts = [&] {
    for (const Endpoint& host : {make_host(0), make_host(255), neighbor})
      send_outbound(build_packet({host, remote_, kUdp, "x"}));
    return take_events("alert").size();
  };
  EXPECT_EQ(count_alerts(), 3U);
  for (int release_count = 0; release_count < 2; ++release_count) {
    harness_->release_subscriber(subscriber_);
    EXPECT_EQ(count_alerts(), 2U);
    EXPECT_EQ(count_alerts(), 0U);
  }
  EXPECT_EQ(harness_->count_rows("ids", "released_hosts"), 0U);
  EXPECT_EQ(harness_->count_rows("ids", "released_ranges"), 1U);
}

TEST_F(SubscriberRangeTest, PrefixThatReturnsWithARangeLosesTheRowsOfItsFormerSubscribers) {
  const auto add_prefix = [](std::string config) {
    return config.insert(config.find("\"100.64.0.0/10\""), "\"3fff::/20\", ");
  };
  start_with_network("");
  harness_->reload(add_prefix(make_range_config("")), files_);
  // Only the second one becomes a part of a larger subscriber.
  for (const std::string address : {"100.64.0.1", "3fff:0:0:705::1", "3fff:1:0:705::1"}) {
    harness_->report_session({.subscriber = get_host_key(*parse_address(address)),
                              .plan = "gold",
                              .identity = R"({"imsi":"1"})",
                              .session_name = address});
    harness_->send_command("scan_detector", {{"action", "block"}, {"address", address}},
                           AddressPlan{16}.get_partition(*parse_address(address)));
  }
  harness_->reload(make_range_config(""), files_);
  harness_->reload(
      add_prefix(make_range_config(
          "[[network.range]]\nprefixes = ['3fff::/32']\nsubscriber_prefix_length = 56\n")),
      files_);
  std::map<std::string, int> row_counts;
  for (const Json& row : harness_->get_state()) ++row_counts[row.at("table")];
  for (const char* table : {"sessions", "assigned_plans", "blocks"})
    EXPECT_EQ(row_counts[table], 2) << table;
  EXPECT_EQ(count_rows("subscriber_plans"), 2U);
}

}  // namespace
}  // namespace chainkeeper::nat_test
