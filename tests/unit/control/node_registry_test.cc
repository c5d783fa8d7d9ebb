#include "control/node_registry.h"

#include <gtest/gtest.h>

#include "control/status_builder.h"

namespace chainkeeper {
namespace {

TEST(NodeRegistryTest, ANodeThatReportsRarelyGetsNoExtraTimeIfItIsAlsoSilentToAPeer) {
  const NodeId silent{1, {1, 1}};
  const NodeId unreported{2, {2, 1}};
  const NodeId witness{3, {3, 1}};
  const MonotonicTime start{100s};
  NodeRegistry registry(/*node_timeout=*/2s);
  NodeReport report{.min_report_interval = 1s};
  registry.record_report(silent, report, start);
  registry.record_report(unreported, report, start);
  report.failed_links = {{silent, LinkFault::kSilent}};
  registry.record_report(witness, report, start + 500ms);
  registry.record_report(witness, report, start + 1500ms);

  const auto is_alive_at = [&](const NodeId& node, Duration elapsed) {
    registry.expire_nodes(start + elapsed);
    return registry.find_live_node(node) != nullptr;
  };
  EXPECT_TRUE(is_alive_at(silent, 1900ms));
  EXPECT_FALSE(is_alive_at(silent, 2s));
  EXPECT_TRUE(is_alive_at(unreported, 3900ms));
  EXPECT_FALSE(is_alive_at(unreported, 4s));
}

TEST(NodeRegistryTest, GatewayThatResetsItsConnectionIsSilentWhileItsHeartbeatsArrive) {
  const NodeId gateway{1, {1, 1}};
  const MonotonicTime start{100s};
  NodeRegistry registry(/*node_timeout=*/2s);
  registry.record_report(gateway, {.role = NodeRole::kGateway}, start);
  registry.record_disconnect(gateway, start + 1s);
  registry.record_heartbeat(gateway, "", start + 3s);
  registry.expire_nodes(start + 3050ms);
  EXPECT_TRUE(build_status(registry).nodes.at(0).is_silent);
  registry.expire_nodes(start + 4s);
  EXPECT_FALSE(build_status(registry).nodes.at(0).is_silent);
}

TEST(NodeRegistryTest, GatewayThatSendsOnlyHeartbeatsIsSilentAfterTheNodeTimeout) {
  const NodeId gateway{1, {1, 1}};
  const MonotonicTime start{100s};
  NodeRegistry registry(/*node_timeout=*/2s);
  for (MonotonicTime now = start; now <= start + 2s; now += 100ms) {
    ASSERT_TRUE(registry.get_nodes().empty());
    registry.record_heartbeat(gateway, "edge", now);
    registry.expire_nodes(now);
  }
  const NodeStatus node = build_status(registry).nodes.at(0);
  EXPECT_EQ(node.name, "edge");
  EXPECT_EQ(node.role, NodeRole::kGateway);
  EXPECT_TRUE(node.is_silent);
  registry.record_report(gateway, {.role = NodeRole::kGateway, .name = "edge"}, start + 3s);
  EXPECT_NE(registry.find_live_node(gateway), nullptr);
}

TEST(NodeRegistryTest, KeepsASilentGatewayBeyondFiveMinutesUntilAnotherRuns) {
  const NodeId silent{1, {1, 1}};
  const MonotonicTime start{100s};
  NodeRegistry registry(/*node_timeout=*/2s);
  registry.record_report(silent, {.role = NodeRole::kGateway, .name = "a"}, start);
  registry.expire_nodes(start + 600s);
  EXPECT_TRUE(registry.get_nodes().contains(silent));

  registry.record_report({2, {2, 1}}, {.role = NodeRole::kGateway, .name = "b"}, start + 600s);
  registry.expire_nodes(start + 600s);
  EXPECT_FALSE(registry.get_nodes().contains(silent));
}

TEST(NodeRegistryLoadTest, DividesANodesLoadByTheRecentCostOfItsPartitions) {
  NodeRegistry registry(2s);
  const NodeId instance{1, {1, 1}};
  MonotonicTime now{100s};
  for (const auto& [first, second] : {std::pair(0ms, 0ms), {900ms, 0ms}, {1000ms, 300ms}}) {
    NodeReport report{.role = NodeRole::kInstance};
    report.partition_busy_times.value = {{0, first}, {5, second}};
    registry.record_report(instance, report, now += 1s);
  }
  EXPECT_EQ(registry.find_live_node(instance)->partition_shares,
            (std::map<std::uint16_t, double>{{0, 0.25}, {5, 0.75}}));
}

}  // namespace
}  // namespace chainkeeper
