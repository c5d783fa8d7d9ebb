// Functions that crash, hang or are not deterministic.
#include <gmock/gmock.h>

#include "raft/membership.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

// Ends its process on each packet to port 9, while `crash` has a value.
class CrashingFunction final : public Function {
 public:
  explicit CrashingFunction(const std::optional<ProcessCrash>& crash) : crash_(crash) {}

  void process_packet(const Packet& packet, Context& /*context*/) override {
    if (crash_ && packet.flow.remote_port == 9) throw ProcessCrash(*crash_);
  }

 private:
  const std::optional<ProcessCrash>& crash_;
};

FunctionType make_crashing_type(const std::optional<ProcessCrash>& crash) {
  return {.name = "crashing", .load = [&](ConfigReader&, const AddressPlan&) -> FunctionFactory {
            return [&](TableSetup&, std::uint32_t) {
              return std::make_unique<CrashingFunction>(crash);
            };
          }};
}

struct EchoCallCount {
  static constexpr std::uint8_t kCode = 1;
  using Result = int;
  int call_count = 0;

  std::uint64_t get_shard_key() const { return 0; }
};

// Issues another operation in each execution of a packet to port 13.
class NondeterministicFunction final : public Function {
 public:
  explicit NondeterministicFunction(int& call_count) : call_count_(call_count) {}

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == 13) context.call(EchoCallCount{++call_count_});
  }

  // The first execution crashes before its commit, so another follows.
  void complete_packet(const Packet& /*packet*/, std::span<const OperationResult> /*results*/,
                       Context& /*context*/) override {
    throw ProcessCrash{};
  }

 private:
  int& call_count_;
};

FunctionType make_nondeterministic_type(int& call_count) {
  return {.name = "nondeterministic",
          .load = [&](ConfigReader&, const AddressPlan&) -> FunctionFactory {
            return [&](TableSetup&, std::uint32_t) {
              return std::make_unique<NondeterministicFunction>(call_count);
            };
          },
          .create_shared_state =
              [](SharedSetup& setup) {
                setup.add_operation<EchoCallCount>(
                    [](const EchoCallCount& operation, Time) { return operation.call_count; });
                return std::make_unique<SharedState>();
              }};
}

class DefectiveFunctionTest : public Scenario {
 protected:
  Cluster& start_with_crashing_packet(Duration exit_delay) {
    crash_ = ProcessCrash{exit_delay};
    settings.registry.push_back(make_crashing_type(crash_));
    settings.function_types = {"crashing"};
    settings.save_suspended_batch = [&](std::uint32_t partition, BatchIndex, ByteView) {
      saved_partitions_.insert(partition);
    };
    Cluster& cluster = start_cluster();
    submit_packet(cluster, kUdp, 9);
    return cluster;
  }

  void expect_suspension(Duration exit_delay) {
    Cluster& cluster = start_with_crashing_packet(exit_delay);
    int crash_count = 0;
    for (int step = 0; step < 200; ++step) {
      cluster.run_for(100ms);
      crash_count += std::ranges::count(cluster.get_instances(), false, &Process::is_alive);
      cluster.heal();
    }
    ASSERT_GE(crash_count, 3);
    EXPECT_LE(crash_count, 12) << "the suspension has no backoff";
    EXPECT_TRUE(saved_partitions_.contains(0));
    EXPECT_THAT(get_partition_report(0).alarm, testing::HasSubstr("suspended"));
    wait_for_commits(1);
    EXPECT_EQ(get_partition_report(1).alarm, "");

    crash_.reset();
    cluster.finish();
  }

  void set_crash(const std::optional<ProcessCrash>& crash) { crash_ = crash; }

 private:
  std::optional<ProcessCrash> crash_;
  std::set<std::uint32_t> saved_partitions_;
};

TEST_F(DefectiveFunctionTest, CrashingPacketSuspendsOnlyItsPartition) { expect_suspension(0ms); }

TEST_F(DefectiveFunctionTest, ExitAfterTheFailureTimeoutCountsAsACrash) {
  expect_suspension(100ms);
}

// SIGKILL sends no HangNotice, and the leader reads both disconnects before its next poll.
TEST_F(DefectiveFunctionTest, CrashOfAHedgingStandbyCountsAfterThatOfTheActiveInstance) {
  settings.partition_count = 1;
  settings.function_types = {"nat"};
  Cluster& cluster = start_cluster();
  Process& leader = *wait_for_leader(kFirstPartition).process;
  Process& active = get_active_instance(0);
  Process* standby = nullptr;
  observe<ProcessBatch>([&](const Envelope& envelope, const ProcessBatch&) {
    if (envelope.to == &active || std::exchange(standby, envelope.to) != nullptr) return;
    standby->pause(1s);
  });
  active.pause(1s);
  for (int step = 0; step < 40 && standby == nullptr; ++step) cluster.run_for(1ms);
  ASSERT_EQ(sum_counter(&NodeCounters::hedge_count), 1);

  leader.pause(5ms);
  cluster.get_network().kill(active);
  cluster.run_for(1ms);
  cluster.get_network().kill(*standby);
  cluster.run_for(1s);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended: 2 instances"));
}

TEST_F(DefectiveFunctionTest, HangCountsAsACrash) { expect_suspension(3600s); }

TEST_F(DefectiveFunctionTest, HangCountsAsACrashIfTheStallTimeoutExpiresFirst) {
  settings.timeouts.failure_timeout = 1s;
  start_with_crashing_packet(3600s).run_for(5s);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended: 2 instances"));
}

TEST_F(DefectiveFunctionTest, HangingPacketCostsOnlyTwoInstancesIfNoneRestarts) {
  settings.partition_count = 4;
  settings.spare_count = 4;
  Cluster& cluster = start_with_crashing_packet(3600s);
  cluster.run_for(70s);
  ASSERT_EQ(std::ranges::count(cluster.get_instances(), false, &Process::is_alive), 2);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended: 2 instances"));
  for (std::uint32_t partition = 1; partition < 4; ++partition) {
    wait_for_commits(partition);
    EXPECT_EQ(get_partition_report(partition).alarm, "");
  }
}

TEST_F(DefectiveFunctionTest, NewLeaderGivesTheBatchToNoFurtherInstance) {
  settings.spare_count = 4;
  Cluster& cluster = start_with_crashing_packet(3600s);
  cluster.run_for(5s);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(10s);
  const auto hang_count = std::ranges::count(cluster.get_instances(), false, &Process::is_alive);
  EXPECT_LE(hang_count, 2);
}

TEST_F(DefectiveFunctionTest, LeaderThatJoinedAfterTheHangsKeepsTheSuspension) {
  settings.spare_count = 4;
  settings.store_count = 5;
  Cluster& cluster = start_with_crashing_packet(3600s);
  cluster.run_for(2s);
  const std::vector<NodeId> first_voters = wait_for_leader(kFirstPartition).report.voters;
  for (const NodeId& voter : std::span(first_voters).first(2)) {
    cluster.get_network().kill(*cluster.get_network().find_process(voter));
    cluster.wait_until("the repair", [&] {
      const ReplicaReport report = wait_for_leader(kFirstPartition).report;
      return report.is_membership_stable && !contains_node(report.voters, voter);
    });
  }
  cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  const NodeId target = *std::ranges::find_if(leader.report.voters, [&](const NodeId& id) {
    return !contains_node(first_voters, id) && id != leader.process->get_id();
  });
  cluster.send_command(*leader.process, TransferLeadership{cluster.get_layout().cluster_id,
                                                           kFirstPartition, target});
  cluster.run_for(5s);
  ASSERT_EQ(wait_for_leader(kFirstPartition).process->get_id(), target);
  EXPECT_EQ(std::ranges::count(cluster.get_instances(), false, &Process::is_alive), 2);
  wait_for_commits(1);
}

TEST_F(DefectiveFunctionTest, NewLeaderIgnoresHangsInBatchesThatHaveCommitted) {
  settings.spare_count = 4;
  Cluster& cluster = start_with_crashing_packet(3600s);
  for (const int hang_count : {1, 2}) {
    cluster.wait_until("a hang", [&] {
      return std::ranges::count(cluster.get_instances(), false, &Process::is_alive) == hang_count;
    });
    set_crash(std::nullopt);
    cluster.run_for(5s);
    if (hang_count == 2) break;
    set_crash(ProcessCrash{3600s});
    submit_packet(cluster, kUdp, 9);
  }
  withhold_commits(100ms);
  cluster.run_for(50ms);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(1s);
  EXPECT_EQ(get_partition_report(0).alarm, "");
  wait_for_commits(0);
}

TEST_F(DefectiveFunctionTest, SuspensionOfANewLeaderEndsWithTheHungProcesses) {
  settings.spare_count = 4;
  Cluster& cluster = start_with_crashing_packet(6s);
  cluster.run_for(2s);
  set_crash(std::nullopt);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(3s);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended: 2 instances"));
  cluster.run_for(3s);
  EXPECT_EQ(get_partition_report(0).alarm, "");
  cluster.finish();
}

TEST_F(DefectiveFunctionTest, HangCountsAsACrashIfDatagramsAreBlocked) {
  Cluster& cluster = start_cluster();
  for (const Process* instance : cluster.get_instances()) {
    for (const Process* store : cluster.get_stores()) {
      cluster.get_network().block(*instance, *store, PacketClass::kUdp, 60s);
    }
  }
  cluster.run_for(1s);
  observe<ProcessBatch>([&](const Envelope& envelope, const ProcessBatch& batch) {
    if (batch.header.partition == 0) envelope.to->hang(3600s);
  });
  cluster.run_for(3s);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended"));
}

TEST_F(DefectiveFunctionTest, AlarmOutlivesTheLeaderThatRaisedIt) {
  Cluster& cluster = start_with_crashing_packet(0ms);
  cluster.wait_until("the alarm", [&] { return !get_partition_report(0).alarm.empty(); });
  cluster.run_for(50ms);
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(1s);
  EXPECT_THAT(get_partition_report(0).alarm, testing::StartsWith("suspended: 2 instances"));
}

TEST_F(DefectiveFunctionTest, HangsRaiseAnAlarmDespiteALeaderChangeBeforeTheirNotices) {
  Cluster& cluster = start_with_crashing_packet(3600s);
  cluster.wait_until("two hangs", [&] {
    return std::ranges::count(cluster.get_instances(), false, &Process::is_alive) == 2;
  });
  cluster.get_network().kill(*wait_for_leader(kFirstPartition).process);
  cluster.run_for(10s);
  ASSERT_EQ(std::ranges::count(cluster.get_instances(), true, &Process::is_alive), 0);
  const std::string alarm = get_partition_report(0).alarm;
  EXPECT_THAT(alarm, testing::StartsWith("suspended"));
}

TEST_F(DefectiveFunctionTest, OtherPartitionsResumeAlthoughInstancesRestartSlowly) {
  settings.partition_count = 4;
  Cluster& cluster = start_with_crashing_packet(1s);
  constexpr Duration kStep = 20ms;
  std::map<const Process*, Duration> downtimes;
  std::vector<Duration> alarm_durations(settings.partition_count);
  for (Duration elapsed{}; elapsed < 30s; elapsed += kStep) {
    cluster.run_for(kStep);
    for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
      const Process* instance = cluster.get_instances()[index];
      if (!instance->is_alive()) downtimes[instance] += kStep;
      if (downtimes[instance] >= 2s) cluster.start_instance(index);
    }
    for (int partition = 0; partition < settings.partition_count; ++partition) {
      if (!get_partition_report(partition).alarm.empty()) alarm_durations[partition] += kStep;
    }
  }
  EXPECT_GT(alarm_durations[0] / 1s, 25);
  EXPECT_LT(std::ranges::max(std::span(alarm_durations).subspan(1)) / 1s, 8);
}

TEST_F(DefectiveFunctionTest, HungInstanceThatResumesEndsTheSuspension) {
  settings.spare_count = 4;
  settings.mean_burst_interval = 1ms;
  Cluster& cluster = start_cluster();
  bool is_hanging = true;
  observe<ProcessBatch>([&](const Envelope& envelope, const ProcessBatch& batch) {
    if (is_hanging && batch.header.partition == 0) envelope.to->hang(3600s);
  });
  // This suspension would last at least 800 ms.
  cluster.wait_until("the fifth hang", [&] {
    return get_partition_report(0).alarm.starts_with("suspended: 5 instances");
  });
  is_hanging = false;
  cluster.heal();
  const Duration resume_time = cluster.get_scheduler().get_time();
  wait_for_commits(0);
  EXPECT_LT(cluster.get_scheduler().get_time() - resume_time, 100ms);
  cluster.finish();
  EXPECT_EQ(get_partition_report(0).alarm, "");
}

TEST_F(DefectiveFunctionTest, NewLeaderOfAHaltedPartitionNeverReportsItAsRunning) {
  int call_count = 0;
  settings.registry.push_back(make_nondeterministic_type(call_count));
  settings.function_types = {"nondeterministic"};
  Cluster& cluster = start_cluster();
  submit_packet(cluster, kUdp, 13);
  // By then the instance repeats its request at the longest interval.
  cluster.run_for(5s);
  ASSERT_THAT(get_partition_report(0).alarm, testing::HasSubstr("not deterministic"));

  const HostedReplica old_leader = wait_for_leader(kFirstPartition);
  const NodeId target = *std::ranges::find_if(old_leader.report.voters, [&](const NodeId& id) {
    return id != old_leader.process->get_id();
  });
  cluster.send_command(*old_leader.process, TransferLeadership{cluster.get_layout().cluster_id,
                                                               kFirstPartition, target});
  int running_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    cluster.run_for(100us);
    const PartitionReport report = get_partition_report(0);
    if (report.alarm.empty() && !report.segments[0].active_instance.is_empty()) ++running_count;
  }
  ASSERT_GT(wait_for_leader(kFirstPartition).report.term, old_leader.report.term);
  EXPECT_EQ(running_count, 0);
  EXPECT_THAT(get_partition_report(0).alarm, testing::HasSubstr("not deterministic"));
  wait_for_commits(1);
}

}  // namespace
}  // namespace chainkeeper::simulation
