// The budgets of alerts, and the end of a subscriber's state.
#include <gtest/gtest.h>

#include <chrono>
#include <string>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

struct AlertTotals {
  AlertCounts alerts;
  AlertCounts suppressed;
};

AlertTotals take_totals(Detector& detector) {
  AlertTotals totals;
  for (const Json& event : detector.take_events()) {
    if (event["event_type"] == "alert") ++totals.alerts[event["alert"]["signature_id"]];
    if (event["event_type"] == "anomaly") ++totals.alerts[0];
    if (event["event_type"] != "suppressed_alerts") continue;
    EXPECT_EQ(event["subscriber_ip"], "100.64.0.7");
    totals.suppressed[event["signature_id"]] += event["count"].get<int>();
  }
  return totals;
}

const ChainOptions kSmallBudgets{.settings = "max_alerts_per_flow = 20\nmax_alerts_per_host = 100"};

TEST(IdsBudgetTest, LimitsAlertsPerFlowAndSubscriberAndCountsTheRest) {
  for (const std::string_view rate :
       {"", "threshold:type limit, track by_rule, count 9999, seconds 9;"}) {
    Detector detector(make_rule("tcp", fmt::format(R"(content:"xy"; {})", rate)), kSmallBudgets);
    const auto send_flood = [&](Endpoint local) {
      std::string flood;
      for (int count = 0; count < 300; ++count) flood += count % 3 == 0 ? "xy." : "xy";
      open_connection(detector, local).write(detector, kOut, flood, 101);
      detector.fail_over();
      return take_totals(detector).alerts[1];
    };
    EXPECT_EQ(send_flood({kClient.address, 1}), 20);
    EXPECT_EQ(send_flood({kClient.address, 2}), 20);
    EXPECT_EQ(send_flood({kClient.address, 3}), 10);
    EXPECT_EQ(send_flood({kClient.address, 4}), 0);
    EXPECT_EQ(detector.sum_counter("matches"), 1200);
    detector.advance_time(std::chrono::seconds(59));
    EXPECT_EQ(send_flood(make_endpoint("100.64.0.8")), 20);
    detector.advance_time(std::chrono::seconds(1));
    EXPECT_EQ(take_totals(detector).suppressed, (AlertCounts{{1, 1150}}));
    EXPECT_EQ(send_flood({kClient.address, 5}), 20);
  }
}

TEST(IdsBudgetTest, AFloodHidesNoOtherSignatureAndLimitsNoDrop) {
  Detector detector(make_rule("udp", R"(content:"x";)", 1) +
                        make_rule("udp", R"(content:"x";)", 2) +
                        R"(drop udp any any -> any any (content:"evil"; sid:3;))",
                    kSmallBudgets);
  for (std::uint16_t port = 1; port <= 200; ++port) detector.send_udp("x", {kClient.address, port});
  for (int count = 0; count < 30; ++count) EXPECT_FALSE(detector.send_udp("evil").is_forwarded);
  detector.finish_capture();
  const AlertTotals totals = take_totals(detector);
  EXPECT_EQ(totals.alerts, (AlertCounts{{1, 50}, {2, 50}, {3, 8}}));
  EXPECT_EQ(totals.suppressed, (AlertCounts{{1, 150}, {2, 150}, {3, 22}}));
  EXPECT_EQ(detector.sum_counter("suppressed_matches"), 322);
}

TEST(IdsBudgetTest, LimitsAnomalies) {
  Detector detector(make_evil_rule(), kSmallBudgets);
  const Connection connection = open_connection(detector);
  for (int number = 100; number <= 150; ++number) {
    detector.send(connection.make_segment(kOut, 0, std::to_string(number)));
  }
  EXPECT_EQ(take_totals(detector).alerts, (AlertCounts{{0, 20}}));
  EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 50);
}

TEST(IdsBudgetTest, BoundsTheOccurrencesThatOnePacketSearches) {
  std::string rules;
  for (int sid = 1; sid <= 16; ++sid) {
    rules += make_rule("tcp", R"(content:"xx"; content:"x"; within:1;)", sid);
  }
  Detector detector(rules + make_rule("tcp", R"(content:"ev"; content:"il"; within:2;)", 17));
  open_connection(detector).write(detector, kOut, std::string(1200, 'x') + "evil");
  EXPECT_EQ(detector.take_alerts().size(), 17);
  EXPECT_LT(detector.sum_counter("matches"), 1200);
  EXPECT_GT(detector.sum_counter("step_limit_hits"), 0);
}

TEST(IdsBudgetTest, BoundsTheSharedOperationsOfASubscriber) {
  constexpr int kOperationLimit = 65'536;
  Detector detector(
      make_rule("udp", "dsize:1; threshold:type threshold, track by_src, count 1024, seconds 9;"));
  detector.send_batch(std::vector(kOperationLimit + 2048, make_datagram("x")));
  detector.finish_capture();
  const AlertTotals totals = take_totals(detector);
  EXPECT_EQ(totals.alerts, (AlertCounts{{1, kOperationLimit / 1024}}));
  EXPECT_EQ(totals.suppressed, (AlertCounts{{1, 2048}}));
}

TEST(IdsReleaseTest, TheNextHolderInheritsNoFlowQuotaOrBudget) {
  Detector detector(R"(drop tcp any any -> any any (content:"evil"; sid:1;))"
                    "\n" +
                        make_rule("udp", R"(pcre:"/a[^!]*!x|evil/";)", 2) +
                        make_rule("tcp", R"(content:".exe"; endswith;)", 3),
                    kSmallBudgets);
  Connection blocked = open_connection(detector);
  blocked.write(detector, kOut, "evil");
  open_connection(detector, {kClient.address, 1}).write(detector, kOut, "a.exe");
  const HarnessInput costly = make_datagram(std::string(600, 'a') + "!evil");
  detector.send_batch(std::vector(30, costly));
  detector.send_packet(kOut, fragment_packet(costly.bytes, 400, 1)[0]);
  detector.take_events();
  ASSERT_EQ(detector.count_rows("ids", "step_budgets"), 1);

  detector.fail_over();
  detector.release_subscriber(kClient.address);
  const AlertTotals totals = take_totals(detector);
  EXPECT_EQ(totals.alerts, (AlertCounts{{3, 1}}));
  EXPECT_EQ(totals.suppressed, (AlertCounts{{2, 10}}));
  EXPECT_EQ(detector.count_expiring_rows() + detector.count_rows("ids", "step_budgets"), 0);
  EXPECT_EQ(trace_packets(detector, {blocked.make_next_segment(kOut, "good"), costly}), ".a");
}

TEST(IdsReleaseTest, TheNextHolderInheritsNoCountOrBitAndOthersKeepTheirs) {
  const Endpoint other = make_endpoint("100.64.0.8", 9);
  for (const std::string_view options :
       {"threshold:type limit, track by_src, count 1, seconds 100;",
        "threshold:type limit, track by_both, count 1, seconds 100;",
        "xbits:isnotset,seen,track ip_src; xbits:set,seen,track ip_src,expire 100;"}) {
    Detector detector(make_rule("udp", fmt::format("dsize:1; {}", options)),
                      {.settings = "shards = 5"});
    const std::vector packets{make_datagram("x"), make_datagram("x", kOut, kClientV6, kServerV6),
                              make_datagram("x", kOut, other)};
    EXPECT_EQ(trace_packets(detector, packets), "aaa");
    for (int release_count = 0; release_count < 2; ++release_count) {
      detector.release_subscriber(kClient.address);
      detector.release_subscriber(make_endpoint("2001:db8:0:1::").address);
      EXPECT_EQ(trace_packets(detector, packets), "aa.") << options;
      EXPECT_EQ(trace_packets(detector, packets), "...") << options;
    }
    detector.advance_time(std::chrono::seconds(200));
    EXPECT_EQ(
        detector.count_rows("ids", "released_hosts") + detector.count_rows("ids", "host_bits"), 0);
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing
