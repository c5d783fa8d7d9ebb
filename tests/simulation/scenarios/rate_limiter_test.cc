// A subscriber's tokens across plan changes and pauses of the store nodes.
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "runtime/record.h"
#include "simulation/scenarios/scenario.h"
#include "store/host_clocks.h"

namespace chainkeeper::simulation {
namespace {

class LimiterScenarioTest : public Scenario {
 protected:
  Cluster& start_idle_cluster(std::string_view rate_limiter_keys) {
    settings.function_types = {"rate_limiter"};
    settings.rate_limiter_keys = rate_limiter_keys;
    settings.partition_count = 1;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(1s);
    return cluster;
  }

  // Each packet has 1,000 IP bytes.
  static void send_packets(Cluster& cluster, int packet_count, Duration interval,
                           int edge_index = 0) {
    const std::string payload(972, 'x');
    for (int index = 0; index < packet_count; ++index) {
      cluster.get_edge(edge_index)
          .submit_record(0, RecordKind::kOutboundPacket,
                         build_packet({.source = make_endpoint(kSubscriber, 5000),
                                       .destination = make_endpoint("203.0.113.200", 9),
                                       .payload = payload}));
      cluster.get_edges()[edge_index]->wake();
      cluster.run_for(interval);
    }
  }

  // An aggregate passes 1 of 100 packets, so 99 kB of the subscriber's tokens remain. Returns the
  // drops among 99 packets after two plan changes that are `change_interval` apart.
  std::uint64_t count_drops_after_plan_changes(Duration change_interval,
                                               std::string_view intermediate_plan = "p0") {
    settings.shard_count = 16;
    Cluster& cluster = start_idle_cluster(R"(rate = "80bit/s"
burst = "100kB"
plan = [{name = "narrow", aggregate_rate = "80bit/s", aggregate_burst = 1500},
        {name = "small", burst = "50kB", aggregate_rate = "100Mbit/s"},
        {name = "p0", aggregate_rate = "100Mbit/s"}, {name = "p1", aggregate_rate = "100Mbit/s"}]
)");
    const auto set_plan = [&](std::string_view plan) {
      const Json command{{"action", "set_plan"}, {"address", kSubscriber}, {"plan", plan}};
      cluster.get_edge(0).submit_record(0, RecordKind::kCommand,
                                        make_command_body(0, command.dump()));
      cluster.get_edges()[0]->wake();
    };
    set_plan("narrow");
    send_packets(cluster, 100, 1ms);
    cluster.run_for(500ms);
    EXPECT_EQ(count_drops("over_aggregate_rate"), 99U);
    set_plan(intermediate_plan);
    cluster.run_for(change_interval);
    set_plan("p1");
    cluster.run_for(500ms);
    send_packets(cluster, 99, 1ms);
    return count_drops_and_finish(cluster);
  }

  // Sends at 70% of the subscriber's rate before, during and after a pause of all store nodes.
  std::uint64_t count_drops_after_pause(Duration pause_duration) {
    Cluster& cluster = start_idle_cluster("rate = '200kbit/s'\nburst = '6kB'\n");
    send_packets(cluster, 20, 57ms);
    EXPECT_EQ(count_drops("over_subscriber_rate"), 0U);
    for (Process* store : cluster.get_stores()) store->pause(pause_duration);
    send_packets(cluster, 60, 57ms);
    return count_drops_and_finish(cluster);
  }

 private:
  static constexpr std::string_view kSubscriber = "100.64.1.1";

  std::uint64_t count_drops_and_finish(Cluster& cluster) {
    cluster.run_for(500ms);
    const std::uint64_t drop_count = count_drops("over_subscriber_rate");
    cluster.finish();
    return drop_count;
  }
};

TEST_F(LimiterScenarioTest, ReturnOfStampTimeDropsNoPacketBelowTheRate) {
  Cluster& cluster = start_idle_cluster("rate = '200kbit/s'\nburst = '6kB'\n");
  cluster.step_wall_clock(-10s);
  cluster.run_for(HostClocks::kStepDelay + 1s);
  send_packets(cluster, 400, 42ms);  // 95% of the rate.
  EXPECT_EQ(count_drops("over_subscriber_rate"), 0U);
  cluster.finish();
}

// The buckets hold 100 s of their rate, and the step is in the middle of a flood.
class LimiterClockStepTest : public LimiterScenarioTest,
                             public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Buckets, LimiterClockStepTest,
    testing::Values("rate = '8kbit/s'\nburst = '100kB'\n",
                    "plan = [{prefixes = ['100.64.1.0/24'], aggregate_rate = '8kbit/s', "
                    "aggregate_burst = '100kB'}]\n"));

TEST_P(LimiterClockStepTest, ForwardStepOfStampTimeRefillsNoBucket) {
  Cluster& cluster = start_idle_cluster(GetParam());
  cluster.step_wall_clock(std::chrono::days{40});
  cluster.run_for(HostClocks::kStepDelay - 5s);
  send_packets(cluster, 400, 25ms);
  const std::uint64_t passed_count =
      400 - count_drops("over_subscriber_rate") - count_drops("over_aggregate_rate");
  EXPECT_LE(passed_count, 100U + 10U);
  EXPECT_GE(passed_count, 100U + 9U);
  cluster.finish();
}

// No host can measure a one-way delay, so a new leader assumes the least elapsed time.
class LimiterFailoverTest : public LimiterScenarioTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kTripMilliseconds = 5;
  static constexpr int kBurstPacketCount = 50;

  // Returns the drops of a sender that starts with its burst and `extra_count` more packets, and
  // then sends at exactly its rate of one packet per millisecond, while the leader fails.
  // From the failure on it uses the edge `next_edge_index` instead of edge 0.
  std::uint64_t count_failover_drops(int extra_count, int next_edge_index) {
    settings.edge_count = 2;
    settings.network.latency = kTripMilliseconds * 1ms;
    Cluster& cluster = start_idle_cluster("rate = '8Mbit/s'\nburst = '50kB'\n");
    send_packets(cluster, kBurstPacketCount + extra_count, 0ms);
    send_packets(cluster, 100, 1ms);
    cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
    send_packets(cluster, 500, 1ms, next_edge_index);
    cluster.run_for(2s);
    const std::uint64_t drop_count = count_drops("over_subscriber_rate");
    cluster.finish();
    return drop_count;
  }
};

TEST_P(LimiterFailoverTest, NewLeaderAddsNoTokenAndCostsAtMostOneRoundTrip) {
  const std::uint64_t drop_count = count_failover_drops(/*extra_count=*/10, GetParam());
  EXPECT_GE(drop_count, 10U);
  EXPECT_LE(drop_count, 10U + 2 * kTripMilliseconds);
}

TEST_P(LimiterFailoverTest, SenderThatKeepsTheTokensOfOneRoundTripLosesNothing) {
  EXPECT_EQ(count_failover_drops(/*extra_count=*/-2 * kTripMilliseconds, GetParam()), 0U);
}

INSTANTIATE_TEST_SUITE_P(NextEdge, LimiterFailoverTest, testing::Values(0, 1));

// The clock of a single edge has the exact intervals. The first packet at the rate arrives with the
// burst, and two more allow for the rounding and the drift of dates, with or without a failure.
TEST_F(LimiterFailoverTest, ConformingSenderAtOneEdgeLosesNothing) {
  EXPECT_EQ(count_failover_drops(/*extra_count=*/-3, /*next_edge_index=*/0), 0U);
}

TEST_F(LimiterScenarioTest, TwoSeparatePlanChangesKeepTheTokens) {
  EXPECT_EQ(count_drops_after_plan_changes(500ms), 0U);
}

TEST_F(LimiterScenarioTest, ShortPauseOfAllStoreNodesDropsNoPacketBelowTheRate) {
  EXPECT_EQ(count_drops_after_pause(100ms), 0U);
}

TEST_F(LimiterScenarioTest, LongPauseOfAllStoreNodesDropsNoPacketBelowTheRate) {
  EXPECT_EQ(count_drops_after_pause(2s), 0U);
}

TEST_F(LimiterScenarioTest, TwoPlanChangesWithinOneRoundTripKeepTheTokens) {
  EXPECT_EQ(count_drops_after_plan_changes(0ms), 0U);
}

TEST_F(LimiterScenarioTest, PlanChangesWithinOneRoundTripApplyEachBurst) {
  EXPECT_EQ(count_drops_after_plan_changes(0ms, "small"), 99U - 50U);
}

}  // namespace
}  // namespace chainkeeper::simulation
