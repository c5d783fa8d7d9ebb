#include "cli/status_json.h"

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

TEST(StatusJsonTest, SilentGatewayIsAnOutageOnlyOfThePartitionsThatHaveNoOther) {
  ClusterStatus status{.layout = ClusterLayout{.partition_count = 2},
                       .config = {.plan = {.partition_count = 2}}};
  for (const std::uint16_t partition : {0, 1}) {
    status.groups.push_back({.group = GroupId::for_partition(partition),
                             .health = GroupHealth::kRedundant,
                             .partition = PartitionReport{.silent_gateways = {{1, "edge"}}}});
  }
  EXPECT_EQ(make_status_json(status, {})["health"], "degraded");
  const std::vector<std::string> problems = list_problems(status);
  ASSERT_EQ(problems.size(), 1);
  EXPECT_NE(problems[0].find("chainkeeper gateway forget edge"), std::string::npos);

  status.groups[1].partition->lacks_gateway = true;
  EXPECT_EQ(list_stopped_partitions(status), std::vector<std::uint32_t>{1});
  EXPECT_EQ(make_status_json(status, {})["health"], "unavailable");
}

}  // namespace
}  // namespace chainkeeper
