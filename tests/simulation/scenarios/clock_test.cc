// Stamp time against the hosts' wall clocks.
#include "simulation/planned_stop.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class ClockTest : public Scenario {
 protected:
  ClockTest() {
    settings.partition_count = 1;
    settings.mean_burst_interval = 100ms;
  }

  // Returns the stamp time of a new record minus the true time of its submission.
  static Duration measure_offset(Cluster& cluster) {
    cluster.set_sending(false);
    cluster.run_for(500ms);
    const Time submit_time = cluster.get_wall_time();
    std::optional<Time> stamp_time;
    cluster.get_edge(0).set_outcome_observer(
        [&](std::uint32_t, const Outcome& outcome) { stamp_time = outcome.time; });
    submit_packet(cluster, kUdp, 53);
    cluster.wait_until("the outcome", [&] { return stamp_time.has_value(); });
    cluster.get_edge(0).set_outcome_observer({});
    return *stamp_time - submit_time;
  }

  // Returns the index of the new leader.
  std::size_t restart_leader(Cluster& cluster) {
    cluster.start_store(get_store_index(*wait_for_leader(kFirstPartition).process));
    cluster.run_for(100ms);
    cluster.wait_until("full redundancy", [&] { return cluster.is_fully_redundant(); });
    return get_store_index(*wait_for_leader(kFirstPartition).process);
  }

  static Duration get_reported_offset(Cluster& cluster, std::size_t index) {
    return cluster.get_stores()[index]->get_node<StoreNode>().make_report().clock_offset;
  }
};

TEST_F(ClockTest, RestartsDuringAPauseLoseNoTime) {
  Cluster& cluster = start_cluster();
  PlannedStop stop(cluster);
  ASSERT_TRUE(stop.finish_save());
  cluster.run_for(6s);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.start_store(index);
    cluster.run_for(100ms);
    cluster.wait_until("full redundancy", [&] { return cluster.is_fully_redundant(); });
  }
  stop.resume();
  EXPECT_LT(abs(measure_offset(cluster)), 10ms);
  cluster.finish();
}

TEST_F(ClockTest, RollingRestartsAccumulateNoOffset) {
  Cluster& cluster = start_cluster();
  for (int count = 0; count < 100; ++count) restart_leader(cluster);
  EXPECT_LT(abs(measure_offset(cluster)), 2ms);
  cluster.finish();
}

TEST_F(ClockTest, OneWrongClockHasNoEffectAndIsReported) {
  Cluster& cluster = start_cluster();
  for (const Duration step : {Duration(3600s), Duration(-3600s)}) {
    const std::size_t index = get_store_index(*wait_for_leader(kFirstPartition).process);
    cluster.step_host_clock(index, step);
    // The new process knows only the wrong time.
    Process& store = cluster.start_store(index);
    cluster.run_for(100ms);
    cluster.wait_for_convergence();
    cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
    cluster.send_command(
        *wait_for_leader(kFirstPartition).process,
        TransferLeadership{cluster.get_layout().cluster_id, kFirstPartition, store.get_id()});
    EXPECT_LT(abs(measure_offset(cluster)), 10ms);
    ASSERT_EQ(wait_for_leader(kFirstPartition).process, &store);
    EXPECT_LT(abs(get_reported_offset(cluster, index) + step), 10ms);
    EXPECT_LT(abs(get_reported_offset(cluster, (index + 1) % 3)), 10ms);
    cluster.step_host_clock(index, -step);
    cluster.heal();
    restart_leader(cluster);
  }
  cluster.finish();
}

TEST_F(ClockTest, FollowsAForwardStepOfAllHostsOnlyIfItLasts) {
  Cluster& cluster = start_cluster();
  cluster.step_wall_clock(3600s);
  cluster.run_for(HostClocks::kStepDelay - 2s);
  EXPECT_LT(abs(measure_offset(cluster) + 3600s), 10ms);
  cluster.run_for(3s);
  EXPECT_LT(abs(measure_offset(cluster)), 10ms);
  cluster.finish();
}

// A look-up's margin after a lease is all needed for an unreported delay.
TEST_F(ClockTest, ReportsASmallForwardStepOfAllHosts) {
  Cluster& cluster = start_cluster();
  std::ptrdiff_t report_count = 0;
  observe<RaftEnvelope>([&](const Envelope&, const RaftEnvelope& raft) {
    const auto* append = std::get_if<AppendRequest>(&raft.message);
    if (append == nullptr || !raft.group.is_partition()) return;
    report_count += std::ranges::count_if(append->entries, [](const RaftEntry& entry) {
      return entry.kind == RaftEntryKind::kCommand &&
             std::holds_alternative<ClockOffsetEntry>(
                 decode_from_bytes<PartitionEntry>(entry.data));
    });
  });
  cluster.run_for(2s);
  EXPECT_EQ(report_count, 0);
  cluster.step_wall_clock(20ms);
  cluster.run_for(3s);
  EXPECT_GT(report_count, 0);
  cluster.finish();
}

TEST_F(ClockTest, SlewsAfterABackwardStepOfAllHosts) {
  Cluster& cluster = start_cluster();
  cluster.step_wall_clock(-100ms);
  cluster.run_for(HostClocks::kStepDelay + 5s);
  EXPECT_LT(abs(measure_offset(cluster) - 50ms), 10ms);
  cluster.run_for(6s);
  EXPECT_LT(abs(measure_offset(cluster)), 2ms);
  cluster.finish();
}

TEST_F(ClockTest, TwoReplicasOnAHostWithAWrongClockHaveOneVote) {
  settings.shares_hosts = true;
  Cluster& cluster = start_cluster();
  cluster.step_host_clock(0, 3600s);
  cluster.start_store(0);
  cluster.run_for(100ms);
  cluster.wait_for_convergence();
  // The store node at index 3 is on the host of the one at index 0.
  cluster.step_host_clock(3, 3600s);
  const NodeId spare = cluster.start_store(3).get_id();
  cluster.get_network().kill(*cluster.get_stores()[1]);
  cluster.wait_until("the repair", [&] {
    return contains_node(wait_for_leader(kFirstPartition).report.voters, spare);
  });
  cluster.run_for(1s);
  EXPECT_LT(abs(measure_offset(cluster)), 10ms);
  cluster.finish();
}

// A new group whose first voters are measured before the others.
class FirstTimeTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(FirstTimeTest, OneWrongClockHasNoEffectWhileAnotherIsUnmeasured) {
  const auto [wrong_index, step_seconds] = GetParam();
  spdlog::set_level(spdlog::level::off);
  Cluster cluster({.partition_count = 3, .shard_count = 1});
  cluster.step_host_clock(wrong_index, step_seconds * 1s);
  const Process* unmeasured = cluster.get_stores()[2];
  cluster.get_network().set_filter([&](const Envelope& envelope) {
    bool is_dropped = false;
    envelope.visit<ClockReply>([&](const ClockReply&) {
      is_dropped = envelope.from == unmeasured || envelope.to == unmeasured;
    });
    return !is_dropped || envelope.from->get_name().starts_with("controller");
  });
  cluster.start();
  cluster.run_for(1s);
  for (int partition = 0; partition < 3; ++partition) {
    const Time time =
        cluster.find_leader(GroupId::for_partition(partition))->report.partition->time;
    EXPECT_LT(abs(time - cluster.get_wall_time()), 200ms) << "partition " << partition;
  }
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Clocks, FirstTimeTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(-3600, 3600)));

// Functions need a time that never goes back and runs at the true rate, so this is a limit.
TEST_F(ClockTest, StampTimeReturnsAtOnePercentAfterAllClocksWereAhead) {
  Cluster& cluster = start_cluster();
  cluster.step_wall_clock(10s);
  cluster.run_for(HostClocks::kStepDelay + 2s);
  cluster.step_wall_clock(-10s);
  cluster.run_for(2 * HostClocks::kStepDelay);
  const Duration offset = measure_offset(cluster);
  EXPECT_LE(offset / 1ms, 10'000);
  cluster.run_for(50s);
  EXPECT_NEAR((offset - measure_offset(cluster)) / 1ms, 500, 50);
}

}  // namespace
}  // namespace chainkeeper::simulation
