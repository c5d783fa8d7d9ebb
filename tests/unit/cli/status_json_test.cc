#include "cli/status_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/status_problems.h"
#include "cli/status_survival.h"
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

TEST(StatusJsonTest, ExportHoleIsTheOnlyCollectorProblemThatAllowsARestart) {
  const auto allows_restart = [](const std::string& problem) {
    const ClusterStatus status{
        .layout = ClusterLayout{.partition_count = 1},
        .config = {.plan = {.partition_count = 1}},
        .groups = {{.group = GroupId::for_partition(0),
                    .health = GroupHealth::kRedundant,
                    .partition = PartitionReport{
                        .collector_problems = {"collector host:/events: " + problem}}}}};
    EXPECT_EQ(get_cluster_health(status), ClusterHealth::kDegraded);
    return is_healthy_for_restart(status);
  };
  const std::string hole = "the export to tcp://siem:514 may lack events: no file has the events";
  EXPECT_TRUE(allows_restart(hole));
  EXPECT_FALSE(allows_restart("its disk has under 512 MiB free; " + hole));
  EXPECT_FALSE(allows_restart("the export to tcp://siem:514 fails: Connection refused"));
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

TEST(StatusJsonTest, GatewayWhosePacketsWaitOrAreShedIsAProblem) {
  const auto list_gateway_problems = [](const std::string& counters) {
    ClusterStatus status{.layout = ClusterLayout{.partition_count = 1}};
    NodeStatus& gateway = status.nodes.emplace_back();
    gateway.role = NodeRole::kGateway;
    gateway.name = "edge";
    gateway.state = NodeState::kInUse;
    gateway.gateway.counters_json = counters;
    std::vector<std::string> problems = list_problems(status);
    std::erase_if(problems, [](const std::string& text) { return !text.starts_with("edge"); });
    return problems;
  };
  using Problems = std::vector<std::string>;
  EXPECT_EQ(list_gateway_problems("{}"), Problems{});  // Of an older release.
  EXPECT_EQ(list_gateway_problems(R"({"queue_wait_ms": 20, "shedding": false})"), Problems{});
  EXPECT_EQ(list_gateway_problems(R"({"flush_wait_ms": 400})"),
            Problems{"edge: packets wait for the store nodes' disks for up to 400 ms"});
  EXPECT_EQ(list_gateway_problems(R"({"queue_wait_ms": 400, "shedding": false})"),
            Problems{"edge: packets wait in its queues for up to 400 ms"});
  EXPECT_EQ(list_gateway_problems(R"({"queue_wait_ms": 20, "shedding": true})"),
            Problems{"edge: packets wait in its queues for up to 20 ms, and it sheds packets"});
}

TEST(StatusJsonTest, SurvivesALossOnlyWithAConnectedMajorityOfWorkingDisks) {
  ClusterStatus intact{.layout = ClusterLayout{.partition_count = 1}, .groups = {{}}};
  for (std::uint32_t host = 1; host <= 3; ++host) {
    intact.nodes.push_back({.id = intact.groups[0].voters.emplace_back(NodeId{host, {host, 1}}),
                            .failure_domain = std::to_string(host),
                            .disk = {.flush_count = 1}});
  }
  EXPECT_EQ(make_survival_json(intact)["obstacles"], Json::object());

  ClusterStatus full = intact;
  full.nodes[0].disk = {.has_failed = true, .alarm = "No space left on device"};
  ClusterStatus hung = intact;
  hung.nodes[0].disk.alarm = "a write has taken over 2 s";
  ClusterStatus cut = intact;
  cut.failed_links = {{intact.nodes[2].id, intact.nodes[0].id}};
  for (const ClusterStatus& status : {full, hung, cut}) {
    const Json survival = make_survival_json(status);
    EXPECT_EQ(survival["any_host"], false);
    EXPECT_EQ(survival["obstacles"].value("any_domain", ""), "partition 0 needs domain 2");
    EXPECT_EQ(survival["power_cut"], true);
  }
  hung.nodes[1].disk = full.nodes[0].disk;
  EXPECT_EQ(make_survival_json(hung)["power_cut"], false);
}

TEST(StatusJsonTest, SurvivesALossOnlyWithALinkToARemainingInstance) {
  ClusterStatus status{.layout = ClusterLayout{.partition_count = 1, .segments = {{"nat"}}},
                       .groups = {{}},
                       .segments = {{}}};
  for (std::uint32_t host = 1; host <= 5; ++host) {
    NodeStatus& node = status.nodes.emplace_back(
        NodeStatus{.id = {host, {host, 1}}, .failure_domain = std::to_string(host)});
    if (host <= 3) {
      status.groups[0].voters.push_back(node.id);
    } else {
      node.role = NodeRole::kInstance;
      node.segment_index = 0;
    }
  }
  for (const NodeId& voter : status.groups[0].voters) {
    EXPECT_EQ(make_survival_json(status)["any_domain"], true);
    status.failed_links.push_back({voter, status.nodes[4].id});
  }
  EXPECT_EQ(make_survival_json(status)["obstacles"].value("any_domain", ""),
            "partition 0 reaches nat only with domain 4");
}

TEST(StatusJsonTest, SurvivesALossOnlyIfNoStandbyNeedsMoreThanItsCpu) {
  // Three hosts in three domains. Instance 0 has two partitions, and is 60% busy like the others.
  const auto get_survival = [](std::uint32_t second_standby_host,
                               const std::map<std::uint16_t, std::uint16_t>& shares = {}) {
    const auto make_id = [](std::uint32_t host, NodeRole role) {
      return NodeId{1 + 2 * host + (role == NodeRole::kStore ? 0U : 1U), {host + 1, 1}};
    };
    ClusterStatus status{.layout = ClusterLayout{.partition_count = 2, .segments = {{"nat"}}},
                         .segments = {{}}};
    std::vector<NodeId> voters;
    for (std::uint32_t host = 0; host < 3; ++host) {
      const std::string domain = std::to_string(host);
      status.nodes.push_back(
          {.id = voters.emplace_back(make_id(host, NodeRole::kStore)), .failure_domain = domain});
      status.nodes.push_back({.id = make_id(host, NodeRole::kInstance),
                              .name = "nat:" + domain,
                              .failure_domain = domain,
                              .role = NodeRole::kInstance,
                              .segment_index = 0,
                              .primary_count = 2,
                              .load_percent = 60});
      status.nodes.back().partition_shares.value = shares;
    }
    const NodeId active = make_id(0, NodeRole::kInstance);
    for (const std::uint32_t host : {1U, second_standby_host}) {
      status.groups.push_back(
          {.group = GroupId::for_partition(status.groups.size()),
           .leader = voters[0],
           .voters = voters,
           .partition = PartitionReport{
               .segments = {{active, {active, make_id(host, NodeRole::kInstance)}}}}});
    }
    return make_survival_json(status);
  };
  const Json spread = get_survival(2);
  EXPECT_EQ(spread["any_host"], true);
  EXPECT_EQ(spread["any_domain"], true);
  EXPECT_EQ(spread["load_percent"]["any_host"], 90);

  const Json uneven = get_survival(2, {{0, 100}, {1, 900}});
  EXPECT_EQ(uneven["any_host"], false);
  EXPECT_EQ(uneven["load_percent"]["any_host"], 114);

  const Json concentrated = get_survival(1);
  EXPECT_EQ(concentrated["any_host"], false);
  EXPECT_EQ(concentrated["obstacles"]["any_domain"],
            "without domain 0, nat:1 would need 120% of a CPU");
}

}  // namespace
}  // namespace chainkeeper
