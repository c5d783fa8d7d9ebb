#include "cli/status_json.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/status_problems.h"
#include "runtime/action.h"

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

// Takes what the controller knows of an only gateway that has sent no packet for 2 s.
std::size_t count_stopped_partitions(bool is_gateway_silent) {
  const ClusterStatus status{.nodes = {{.role = NodeRole::kGateway,
                                        .state = NodeState::kDead,
                                        .is_silent = is_gateway_silent}},
                             .layout = ClusterLayout{.partition_count = 1},
                             .config = {.plan = {.partition_count = 1}},
                             .groups = {{.group = GroupId::for_partition(0),
                                         .health = GroupHealth::kRedundant,
                                         .partition = PartitionReport{.edge_silence = 2s}}}};
  return list_stopped_partitions(status).size();
}

// It resets its stalled connection, and so looks like a gateway that has exited.
TEST(StatusKnownIssueTest, GatewayThatLosesItsLargePacketsIsAnOutage) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_stopped_partitions(false), 1), "Which is: 0");
}

// It reaches the leaders, but sends them nothing.
TEST(StatusKnownIssueTest, IdleGatewayThatIsCutOffOnlyFromTheControllerIsNoOutage) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_stopped_partitions(true), 0), "Which is: 1");
}

}  // namespace
}  // namespace chainkeeper
