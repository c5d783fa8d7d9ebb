#include "launcher/fault_schedule.h"

#include <gmock/gmock.h>

#include <fmt/core.h>

#include "base/monotonic_time.h"

namespace chainkeeper {
namespace {

using Kind = FaultTarget::Kind;

FaultSchedule parse_faults(std::string_view entries) {
  const ChainConfig config{.functions = {{"nat", "nat", 0}, {"scan", "scan_detector", 1}},
                           .segments = {{"nat", 0, 1, 2}, {"scan", 1, 2, 2}}};
  return parse_fault_schedule("faults.toml", fmt::format("fault = [{}]", entries), config);
}

TEST(FaultScheduleTest, OrdersFaultsAndLetsThemNameProcessesThatEarlierOnesStart) {
  const FaultSchedule schedule = parse_faults(R"(
    {at = 0.9, action = "isolate", target = "scan:4", duration = "1s", direction = "outbound"},
    {at = 0.5, action = "scale", target = "scan", instances = 5},
    {at = 0.5, action = "add_store"},
    {at = 1, action = "drain", target = "store:3"},
    {at = 0, action = "move", target = "nat", fraction = 0.2},
    {at = 1, action = "restart", target = "controller:2"})");

  std::vector<std::string> names;
  for (const Fault& fault : schedule) names.push_back(format_fault(fault));
  EXPECT_THAT(names,
              testing::ElementsAre("move nat", "scale scan", "add_store store", "isolate scan:4",
                                   "drain store:3", "restart controller:2"));
  EXPECT_EQ(schedule[0].fraction, 0.2);
  EXPECT_EQ(schedule[1].instance_count, 5);
  EXPECT_EQ(schedule[1].target.index, 1);
  EXPECT_EQ(schedule[3].duration, 1s);
  EXPECT_EQ(schedule[3].direction, IsolationDirection::kOutbound);
  EXPECT_EQ(get_controller_count(schedule), 3);
}

TEST(FaultScheduleTest, ReadsTheTimingOfRepeatedPauses) {
  const FaultSchedule schedule = parse_faults(R"(
    {at = 0, action = "throttle", target = "nat:0", duration = "5s", fraction = 0.1},
    {at = 1, action = "random_pauses", target = "nodes", duration = "9s", pause = "3ms"})");

  EXPECT_EQ(schedule[0].fraction, 0.1);
  EXPECT_EQ(schedule[0].period, 50ms);
  EXPECT_EQ(schedule[1].target.kind, Kind::kAllNodes);
  EXPECT_EQ(schedule[1].period, 1s);
  EXPECT_EQ(schedule[1].pause_duration, 3ms);
}

TEST(FaultScheduleTest, RecognizesEachKindOfTarget) {
  for (const auto& [target, kind] :
       std::map<std::string, Kind>{{"etcd", Kind::kProcess},
                                   {"controller", Kind::kActiveController},
                                   {"host:2", Kind::kHost},
                                   {"store:2", Kind::kProcess},
                                   {"store:leader:15", Kind::kPartitionLeader},
                                   {"store:shared-leader", Kind::kShardLeader}}) {
    const FaultSchedule schedule =
        parse_faults(fmt::format(R"({{at = 0, action = "kill", target = "{}"}})", target));
    EXPECT_EQ(schedule.at(0).target.kind, kind) << target;
    EXPECT_EQ(get_controller_count(schedule), 1);
  }
}

TEST(FaultScheduleTest, NamesTheFileTheKeyAndTheCauseOfAnError) {
  const std::map<std::string, std::string> expected_errors{
      {R"(action = "kill", target = "nat:0")", "at.*required"},
      {R"(at = 25, action = "kill", target = "nat:0")", "at.*25"},
      {R"(at = 0, target = "nat:0")", "action.*required"},
      {R"(at = 0, action = "crash", target = "nat:0")", "action.*crash"},
      {R"(at = 0, action = "kill")", "target.*required"},
      {R"(at = 0, action = "kill", target = "nat:2")", "target.*nat:0 to nat:1"},
      {R"(at = 0, action = "kill", target = "nat:")", "target.*nat:0 to nat:1"},
      {R"(at = 0, action = "kill", target = "ids:0")", "target.*one of nat, scan"},
      {R"(at = 0, action = "kill", target = "store:leader:16")", "target.*store:leader:15"},
      {R"(at = 0, action = "kill", target = "host:-1")", "target.*host:0 to host:2"},
      {R"(at = 0, action = "kill", target = "nat:0", duration = "1s")", "duration"},
      {R"(at = 0, action = "pause", target = "nat:0")", "duration.*required"},
      {R"(at = 0, action = "scale", target = "nat:0", instances = 3)",
       "target.*name of a function"},
      {R"(at = 0, action = "scale", target = "nat", instances = 0)", "instances"},
      {R"(at = 0, action = "move", target = "nat", fraction = 0)", "fraction.*above 0"},
      {R"(at = 0, action = "kill", target = "nodes")", "target.*only throttle"},
      {R"(at = 0, action = "throttle", target = "nodes", duration = "1s")", "fraction.*required"},
      {R"(at = 0, action = "random_pauses", target = "nodes", duration = "1s", period = "0s")",
       "period.*1ms"},
      {R"(at = 0, action = "random_pauses", target = "nodes", duration = "1s", pause = "1s")",
       "pause.*below period"},
      {R"(at = 0, action = "drain", target = "etcd")", "target.*only nodes"},
      {R"(at = 0, action = "withhold_commits", target = "nat:0", duration = "1s")", "target"}};
  for (const auto& [keys, pattern] : expected_errors) {
    const std::string entry = "{" + keys + "}";
    EXPECT_THAT(
        [&] { parse_faults(entry); },
        testing::ThrowsMessage<InputError>(testing::ContainsRegex("faults.toml.*" + pattern)))
        << keys;
  }
}

}  // namespace
}  // namespace chainkeeper
