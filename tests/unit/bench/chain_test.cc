// Runs the synthetic traffic through the built-in chain.
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/builtin_chain.h"
#include "bench/capture_generator.h"
#include "bench/in_process.h"
#include "chainkeeper/harness.h"
#include "chainkeeper/program.h"
#include "packet/parser.h"

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

LoadedChain load_builtin_chain(const TrafficOptions& traffic) {
  const ChainOptions options = get_default_chain_options(traffic.workload, /*core_count=*/2);
  return load_chain(make_builtin_chain(traffic, options), get_builtin_functions());
}

class BuiltinChainTest : public testing::TestWithParam<Workload> {};

TEST_P(BuiltinChainTest, DropsAndAlertsOnlyAsIntended) {
  const TrafficOptions traffic{GetParam(), 30'000, /*seed=*/3};
  const LoadedChain chain = load_builtin_chain(traffic);
  const TrafficModel model(traffic, chain.config.plan);

  // The shortest duration gives one round, which at this rate is one second of traffic.
  Report report = run_in_process(chain, model, {150'000, 1ns}, /*thread_count=*/2);
  const Json summary = make_report_summary(chain, traffic, report);

  EXPECT_NEAR(summary["packets"]["stamped"], 150'000, 100);
  EXPECT_EQ(summary["whole_run"]["unintended_drops"], 0);
  EXPECT_GT(summary["shared_operations"], 0);
  EXPECT_TRUE(check_expected_counts(chain, report).empty());
  if (!has_data_trains(GetParam())) {
    EXPECT_EQ(report.totals.traffic.dropped_count, 0);
    return;
  }
  EXPECT_GT(summary["whole_run"]["signatures_alerted"], 5);
  EXPECT_EQ(summary["whole_run"]["events"]["alert"], summary["whole_run"]["signatures_planted"]);
  EXPECT_GE(summary["whole_run"]["events"]["scan"], 1);
  EXPECT_EQ(summary["drops"]["rate_limiter"]["over_subscriber_rate"],
            report.measurement.result.sent.over_limit_count);
  EXPECT_GT(report.measurement.result.sent.over_limit_count, 2'000);
  EXPECT_GT(summary["inspected_byte_share"], GetParam() == Workload::kMobile ? 0.25 : 0.99);

  --report.observations.planted_alert_count;
  ++report.totals.sent.over_limit_count;
  EXPECT_EQ(check_expected_counts(chain, report).size(), 2);
  report.totals.sent.over_limit_count -= 2;
  EXPECT_EQ(check_expected_counts(chain, report).size(), 2);
}

INSTANTIATE_TEST_SUITE_P(, BuiltinChainTest,
                         testing::Values(Workload::kOperator, Workload::kSmall,
                                         Workload::kConnections, Workload::kShared,
                                         Workload::kMobile),
                         [](const auto& test) { return std::string(get_name(test.param)); });

TEST(MobileTrafficTest, HalfOfTheIpv4FlowsCanPassNat64) {
  const TrafficOptions traffic{
      .workload = Workload::kMobile, .flow_count = 30'000, .seed = 3, .nat64_percent = 50};
  const LoadedChain chain = load_builtin_chain(traffic);
  const TrafficModel model(traffic, chain.config.plan);
  double nat64_flow_count = 0;
  for (std::uint32_t partition = 0; partition < chain.config.plan.partition_count; ++partition) {
    for (const Subscriber& subscriber : model.population.get_hosts(partition).subscribers) {
      if ((subscriber.index & kNat64IndexFlag) != 0) nat64_flow_count += subscriber.flow_count;
    }
  }
  EXPECT_NEAR(nat64_flow_count, 30'000 * (1 - kIpv6FlowShare) / 2, 100);
  std::size_t max_byte_count = 0;
  generate_capture(model, 1e6, 500'000, [&](Time /*time*/, ByteView packet) {
    max_byte_count = std::max(max_byte_count, packet.size());
  });
  EXPECT_EQ(max_byte_count, kMaxStreamPacketBytes);

  Report report = run_in_process(chain, model, {150'000, 1ns}, /*thread_count=*/2);
  const Json summary = make_report_summary(chain, traffic, report);

  EXPECT_EQ(summary["whole_run"]["unintended_drops"], 0);
  EXPECT_EQ(summary["whole_run"]["events"]["alert"], summary["whole_run"]["signatures_planted"]);
}

TEST(MobileTrafficTest, TheDetectorParsesEveryProtocolAndNormalizesNothing) {
  const TrafficOptions traffic{Workload::kMobile, 1000, /*seed=*/5};
  const std::string config =
      "[network]\nsubscriber_prefixes = ['100.64.0.0/10', '2001:db8::/32']\n"
      "[[function]]\ntype = 'ids'\nrules = ['test.rules']\nnormalize = true\n";
  const std::string rules = R"(
alert tls any any -> any any (tls.sni; content:".com"; endswith; sid:1;)
alert tls any any -> any any (tls.cert_issuer; content:"CN=Issuing CA 1"; sid:2;)
alert quic any any -> any any (quic.sni; content:".com"; endswith; sid:3;)
alert dns any any -> any any (dns.query; content:".com"; endswith; sid:4;)
alert http any any -> any any (http.request_body; content:"{}]}"; endswith; sid:5;)
alert http any any -> any any (http.header; content:"gzip"; file.data; content:"</html>"; sid:6;)
)";
  Harness detector(get_builtin_functions(), config, {{"test.rules", rules}});
  AddressPlan plan = parse_chain_config({"", config}, get_builtin_functions()).plan;
  plan.partition_count = 1;

  generate_capture(
      TrafficModel(traffic, plan), 10'000, 100'000, [&](Time /*time*/, ByteView bytes) {
        Packet packet;
        parse_packet(bytes, Direction::kOutbound, packet);
        const bool is_outbound = plan.is_subscriber(packet.get_source_address());
        const HarnessResult result =
            detector.send_packet(is_outbound ? Direction::kOutbound : Direction::kInbound, bytes);
        ASSERT_TRUE(std::ranges::equal(result.bytes, bytes)) << result.drop_reason;
      });

  // Only the few transfers in progress have unacknowledged or buffered bytes.
  EXPECT_LT(detector.count_rows("ids", "pages"), traffic.flow_count);

  std::map<int, int> alert_counts;
  for (const Json& event : detector.take_events())
    ++alert_counts[event.at("alert")["signature_id"]];
  for (int id = 1; id <= 6; ++id) EXPECT_GT(alert_counts[id], 3) << "sid " << id;
  for (const Json& row : detector.get_state()) {
    if (row["value"].contains("malformed_messages"))
      EXPECT_EQ(row["value"]["malformed_messages"], 0);
  }
}

TEST(CaptureGeneratorTest, WritesTheRequestedPacketsInTimeOrder) {
  const TrafficOptions traffic{Workload::kOperator, 500, /*seed=*/4};
  const AddressPlan plan{.partition_count = 7,
                         .subscriber_prefixes = {*parse_prefix("10.0.0.0/8")}};
  std::vector<Time> times;

  const StreamCounters counters =
      generate_capture(TrafficModel(traffic, plan), 10'000, 21'000,
                       [&](Time time, ByteView) { times.push_back(time); });

  EXPECT_EQ(counters.packet_count, 21'000);
  ASSERT_EQ(times.size(), 21'000);
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_NEAR(std::chrono::duration<double>(times.back() - kOpeningEndTime).count(), 1.97, 0.05);
}

}  // namespace
}  // namespace chainkeeper::bench
