// Session records through four segments, while their batches are replayed.
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

using SessionRecordTest = Scenario;

TEST_F(SessionRecordTest, EachReportHasItsEffectOnceAcrossReplaysAndALeaderChange) {
  settings.partition_count = 1;
  settings.function_types = {"nat", "scan_detector", "rate_limiter", "ids"};
  Cluster& cluster = start_cluster();
  std::vector<SessionEffect> effects;
  std::vector<SessionEffect> expected_effects;
  cluster.get_edge(0).set_outcome_observer([&](std::uint32_t, const Outcome& outcome) {
    if (outcome.kind == RecordKind::kSession) effects.push_back(outcome.session_effect);
  });
  const auto submit_report = [&](SessionStatus status, std::uint64_t id, SessionEffect expected) {
    const SessionReport report{.subscriber = IpAddress::from_ipv4(0x64400001 + id % 2),
                               .status = status,
                               .session_id = id,
                               .identity = R"({"imsi":")" + std::to_string(id) + "\"}",
                               .event_timestamp = id};
    cluster.get_edge(0).submit_record(0, RecordKind::kSession, encode_to_bytes(report).get_view());
    expected_effects.push_back(expected);
    cluster.run_for(3ms);
  };
  for (std::uint64_t id = 3; id < 80; ++id) {
    if (id == 10) withhold_commits(150ms);
    if (id == 15) cluster.get_network().kill(get_active_instance(0, /*segment_index=*/0));
    if (id == 17) cluster.get_network().kill(get_active_instance(0, /*segment_index=*/2));
    if (id == 39) ASSERT_GT(sum_counter(&NodeCounters::replayed_record_count), 0);
    if (id == 40) cluster.get_network().kill(*wait_for_leader(GroupId::for_partition(0)).process);
    submit_report(SessionStatus::kStart, id, SessionEffect::kHandover);
    submit_report(SessionStatus::kInterim, id, SessionEffect::kUpdate);
    submit_report(SessionStatus::kStart, id, SessionEffect::kNone);
    submit_report(SessionStatus::kStop, id - 2, SessionEffect::kNone);
  }
  EXPECT_GT(sum_counter(&NodeCounters::leader_failover_count), 0);
  cluster.finish();
  EXPECT_EQ(effects, expected_effects);
  EXPECT_EQ(count_events(R"("action":"start")"), 77);
  EXPECT_EQ(count_events(R"("event_type":"accounting")"), effects.size());
}

}  // namespace
}  // namespace chainkeeper::simulation
