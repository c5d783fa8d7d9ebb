#include "cli/status_json.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/status_problems.h"
#include "runtime/action.h"

#include "control/status_builder.h"

namespace chainkeeper {
namespace {

// The instances can run a program from the SDK, with types that the operator's program lacks.
TEST(StatusJsonTest, NamesTheDropReasonsOfAnUnknownFunctionTypeByNumber) {
  const FunctionRegistry registry{{.name = "known", .drop_reasons = {"malformed", "denied"}}};
  const PartitionReport report{
      .drop_counts = {{.stage = kParserStage, .reason = 2, .packet_count = 3},
                      {.stage = 1, .reason = 1, .packet_count = 5},
                      {.stage = 2, .reason = 1, .packet_count = 7}}};
  const ClusterStatus status{
      .layout = ClusterLayout{.partition_count = 1,
                              .functions = {{.name = "first", .type = "known"},
                                            {.name = "second", .type = "unknown", .id = 1}}},
      .groups = {{.group = GroupId::for_partition(0),
                  .health = GroupHealth::kRedundant,
                  .leader = NodeId{1},
                  .partition = report}}};

  EXPECT_EQ(make_status_json(status, registry)["drops"], Json::parse(R"([
    {"function": "parser", "reason": "bad_ip_version", "packets": 3},
    {"function": "first", "reason": "denied", "packets": 5},
    {"function": "second", "reason": "1", "packets": 7}])"));
}

TEST(StatusJsonTest, PartitionWithoutAReportedLeaderIsUnavailableOnlyAfterASecond) {
  const auto get_health = [](Duration outage_duration) {
    const ClusterStatus status{.layout = ClusterLayout{.partition_count = 1},
                               .config = {.plan = {.partition_count = 1}},
                               .groups = {{.group = GroupId::for_partition(0),
                                           .health = GroupHealth::kLeaderless,
                                           .outage_duration = outage_duration}}};
    return make_status_json(status, {})["health"];
  };
  EXPECT_EQ(get_health(30ms), "degraded");
  EXPECT_EQ(get_health(1s), "unavailable");
}

TEST(StatusJsonTest, SilentGatewaysAreAnOutageOnlyIfNoneRunsAndNoPacketsArrive) {
  const NodeStatus silent{.role = NodeRole::kGateway, .state = NodeState::kDead, .is_silent = true};
  const NodeStatus stopped{.role = NodeRole::kGateway, .state = NodeState::kDead};
  const NodeStatus running{.role = NodeRole::kGateway, .state = NodeState::kInUse};
  const auto count_affected = [](std::vector<NodeStatus> gateways,
                                 std::optional<PartitionReport> report) {
    const ClusterStatus status{.nodes = std::move(gateways),
                               .layout = ClusterLayout{.partition_count = 1},
                               .config = {.plan = {.partition_count = 1}},
                               .groups = {{.group = GroupId::for_partition(0),
                                           .health = GroupHealth::kRedundant,
                                           .partition = std::move(report)}}};
    return list_stopped_partitions(status).size();
  };
  const PartitionReport idle{.edge_silence = 2s};
  EXPECT_EQ(count_affected({silent}, idle), 1);
  EXPECT_EQ(count_affected({silent, stopped}, idle), 1);
  EXPECT_EQ(count_affected({silent, running}, idle), 0);
  EXPECT_EQ(count_affected({stopped}, idle), 0);
  EXPECT_EQ(count_affected({}, idle), 0);
  EXPECT_EQ(count_affected({silent}, PartitionReport{.edge_silence = 10ms}), 0);
  EXPECT_EQ(count_affected({silent}, std::nullopt), 0);
  const PartitionReport partly_cut{.edge_silence = 2s, .has_edge_contact = true};
  EXPECT_EQ(count_affected({stopped}, partly_cut), 1);
  EXPECT_EQ(count_affected({stopped, running}, partly_cut), 0);
}

// Partition 0 is idle, and gets the gateway's small answers to its probes.
TEST(StatusJsonTest, IdlePartitionDoesNotHideTheGatewayCutOfAnother) {
  ClusterStatus status{
      .nodes = {{.role = NodeRole::kGateway, .state = NodeState::kDead, .is_silent = true}},
      .layout = ClusterLayout{.partition_count = 2},
      .config = {.plan = {.partition_count = 2}}};
  for (const Duration silence : {10ms, 2000ms}) {
    status.groups.push_back({.group = GroupId::for_partition(status.groups.size()),
                             .health = GroupHealth::kRedundant,
                             .partition = PartitionReport{.edge_silence = silence}});
  }
  EXPECT_EQ(list_stopped_partitions(status), std::vector<std::uint32_t>{1});
  EXPECT_EQ(make_status_json(status, {})["health"], "unavailable");

  // The gateway has exited, and another edge sends only to partition 0.
  status.nodes[0].is_silent = false;
  status.groups[0].partition = PartitionReport{.has_edge_contact = true};
  EXPECT_TRUE(list_stopped_partitions(status).empty());
}

// A gateway that is cut from etcd too does not learn a new controller's address.
TEST(StatusJsonTest, PartialCutOfAGatewayWithoutHeartbeatsIsAnOutage) {
  const ClusterStatus status{
      .layout = ClusterLayout{.partition_count = 1},
      .config = {.plan = {.partition_count = 1}},
      .groups = {{.group = GroupId::for_partition(0),
                  .health = GroupHealth::kRedundant,
                  .partition = PartitionReport{.edge_silence = 2s, .has_edge_contact = true}}}};
  EXPECT_EQ(list_stopped_partitions(status).size(), 1);
}

// A controller that starts during the cut gets only the gateway's heartbeats.
TEST(StatusJsonTest, PartialCutOfAnUnreportedGatewayIsAnOutage) {
  NodeRegistry registry(/*node_timeout=*/2s);
  for (const Duration time : {1s, 2s, 3s})
    registry.record_heartbeat({1}, "edge", MonotonicTime(time));
  ClusterStatus status{
      .nodes = build_status(registry).nodes,
      .layout = ClusterLayout{.partition_count = 1},
      .config = {.plan = {.partition_count = 1}},
      .groups = {{.group = GroupId::for_partition(0),
                  .health = GroupHealth::kRedundant,
                  .partition = PartitionReport{.edge_silence = 2s, .has_edge_contact = true}}}};
  EXPECT_EQ(list_stopped_partitions(status).size(), 1);

  // The heartbeats suffice.
  status.groups[0].partition = PartitionReport{.edge_silence = 2s};
  EXPECT_EQ(list_stopped_partitions(status).size(), 1);
}

// Neither the controller nor the leader receives anything from the gateway, which has not exited.
TEST(StatusKnownIssueTest, GatewayCutThatPrecedesTheControllersStartIsAnOutage) {
  const auto get_health = [](const NodeRegistry& registry) {
    const ClusterStatus status{.nodes = build_status(registry).nodes,
                               .layout = ClusterLayout{.partition_count = 1},
                               .config = {.plan = {.partition_count = 1}},
                               .groups = {{.group = GroupId::for_partition(0),
                                           .health = GroupHealth::kRedundant,
                                           .partition = PartitionReport{.edge_silence = 10s}}}};
    return make_status_json(status, {})["health"].get<std::string>();
  };
  NodeRegistry old_registry(/*node_timeout=*/2s);
  old_registry.record_report({1}, {.role = NodeRole::kGateway}, MonotonicTime(1s));
  old_registry.expire_nodes(MonotonicTime(11s));
  ASSERT_EQ(get_health(old_registry), "unavailable");

  const NodeRegistry new_registry(/*node_timeout=*/2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_health(new_registry), "unavailable"),
                          "Which is: \"healthy\"");
}

}  // namespace
}  // namespace chainkeeper
