// Packets do not wait for a node that runs only part of the time, or for TCP on a lossy link.
#include <algorithm>
#include <array>
#include <functional>

#include "simulation/scenarios/scenario.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {
namespace {

constexpr Duration kMaxNormalDelay = 5ms;

class DelayTest : public Scenario {
 protected:
  DelayTest() {
    settings.partition_count = 1;
    settings.mean_burst_interval = 3ms;
  }

  static Duration measure_longest_delay(Cluster& cluster, Duration duration) {
    Duration delay{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 500us) {
      cluster.run_for(500us);
      delay = std::max(delay, cluster.get_edge(0).get_longest_wait());
    }
    return delay;
  }

  std::uint64_t count_failovers() const {
    return sum_counter(&NodeCounters::instance_failover_count) +
           sum_counter(&NodeCounters::leader_failover_count);
  }
};

// The parameter is for how many of every 50 ms the node is paused.
class SlowNodeTest : public DelayTest, public testing::WithParamInterface<int> {
 protected:
  static void check_throttling(Cluster& cluster, Process& node) {
    node.throttle(GetParam() * 1ms, 50ms, 60s);
    cluster.run_for(1s);
    EXPECT_LE(measure_longest_delay(cluster, 3s), kMaxNormalDelay);
  }
};

TEST_P(SlowNodeTest, PartitionLeaderLosesItsWorkUntilItIsFastAgain) {
  Cluster& cluster = start_cluster();
  Process& leader = *wait_for_leader(kFirstPartition).process;
  check_throttling(cluster, leader);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, &leader);
  cluster.get_network().heal();
  cluster.run_for(900ms);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, &leader);
  cluster.run_for(2s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).process, &leader);
  cluster.finish();
}

TEST_P(SlowNodeTest, ShardLeaderLosesItsWork) {
  Cluster& cluster = start_cluster();
  check_throttling(cluster, *wait_for_leader(kFirstShard).process);
  cluster.finish();
}

TEST_P(SlowNodeTest, FollowerGetsOnlyCommittedEntries) {
  Cluster& cluster = start_cluster();
  Process& follower =
      *cluster.get_network().find_process(wait_for_leader(kFirstPartition).report.voters[1]);
  int uncommitted_count = 0;
  observe<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope& raft) {
    const auto* request = std::get_if<AppendRequest>(&raft.message);
    if (request != nullptr && envelope.to == &follower && raft.group == kFirstPartition &&
        request->previous_index + request->entries.size() > request->commit_index) {
      ++uncommitted_count;
    }
  });
  cluster.run_for(1s);
  ASSERT_GT(uncommitted_count, 100);
  check_throttling(cluster, follower);
  uncommitted_count = 0;
  cluster.run_for(1s);
  EXPECT_EQ(uncommitted_count, 0);
  cluster.finish();
}

TEST_P(SlowNodeTest, InstanceLosesItsWorkUntilItIsFastAgain) {
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  check_throttling(cluster, instance);
  EXPECT_NE(&get_active_instance(0), &instance);
  cluster.get_network().heal();
  cluster.run_for(900ms);
  EXPECT_NE(&get_active_instance(0), &instance);
  cluster.run_for(2s);
  EXPECT_EQ(&get_active_instance(0), &instance);
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(, SlowNodeTest, testing::Values(25, 45),
                         testing::PrintToStringParamName());

TEST_F(DelayTest, NoWorkMovesIfAllNodesAreSlow) {
  Cluster& cluster = start_cluster();
  for (Process* process : cluster.get_network().get_processes()) process->throttle(5ms, 10ms, 3s);
  cluster.run_for(2s);
  ASSERT_TRUE(get_active_instance(0).get_slowdown().has_penalty);
  cluster.run_for(3s);
  EXPECT_EQ(sum_counter(&NodeCounters::slow_node_switch_count) + count_failovers(), 0);
  cluster.finish();
}

// The parameter is the percentage of the gateway's datagrams that are lost, in each direction.
class LossyGatewayTest : public DelayTest, public testing::WithParamInterface<int> {
 protected:
  // Returns the number of elections in 6 s. `store` is null for the links to all store nodes.
  std::uint64_t count_elections(Cluster& cluster, const Process* store) {
    const Term term = wait_for_leader(kFirstPartition).report.term;
    const Process* edge = cluster.get_edges()[0];
    cluster.get_network().set_filter([=, random = Random(1)](const Envelope& envelope) mutable {
      const bool is_on_link = (envelope.from == edge || envelope.to == edge) &&
                              (store == nullptr || envelope.from == store || envelope.to == store);
      return !is_on_link || !random.draw_chance(GetParam() / 100.0);
    });
    longest_delay = measure_longest_delay(cluster, 6s);
    return wait_for_leader(kFirstPartition).report.term - term;
  }

  Duration longest_delay{};
};

TEST_P(LossyGatewayTest, LossOnTheLeadersLinkIsAvoidedWithOneHandover) {
  Cluster& cluster = start_cluster();
  EXPECT_LE(count_elections(cluster, wait_for_leader(kFirstPartition).process), 1);
  EXPECT_LT(longest_delay, 1s);
  cluster.finish();
}

TEST_P(LossyGatewayTest, LossOnAllLinksMovesLittle) {
  Cluster& cluster = start_cluster();
  EXPECT_LE(count_elections(cluster, nullptr), 2);
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(, LossyGatewayTest, testing::Values(40, 60, 80),
                         testing::PrintToStringParamName());

TEST_F(DelayTest, StandbyCoversShortPausesWithoutAFailover) {
  Cluster& cluster = start_cluster();
  Process& instance = get_active_instance(0);
  instance.throttle(35ms, 400ms, 2s);
  EXPECT_LE(measure_longest_delay(cluster, 2s), 2 * kMaxNormalDelay);
  EXPECT_EQ(sum_counter(&NodeCounters::hedge_count), 5);
  EXPECT_EQ(count_failovers(), 0);

  const Process* receiver = nullptr;
  observe<ProcessBatch>(
      [&](const Envelope& envelope, const ProcessBatch&) { receiver = envelope.to; });
  cluster.run_for(50ms);
  EXPECT_EQ(receiver, &instance);
  cluster.finish();
}

TEST_F(DelayTest, StandbyWithAPenaltyStillHedges) {
  Cluster& cluster = start_cluster();
  Process& standby = get_active_instance(0);
  standby.pause(300ms);
  cluster.run_for(600ms);
  ASSERT_NE(&get_active_instance(0), &standby);
  get_active_instance(0).pause(35ms);
  EXPECT_LE(measure_longest_delay(cluster, 100ms), 2 * kMaxNormalDelay);
  cluster.finish();
}

TEST_F(DelayTest, NeitherABacklogNorAWaitForAShardIsHedged) {
  Cluster& cluster = start_cluster();
  Process& leader = *wait_for_leader(kFirstPartition).process;
  Process& shard_leader = *wait_for_leader(kFirstShard).process;
  ASSERT_NE(&leader, &shard_leader);
  shard_leader.pause(35ms);
  EXPECT_GT(measure_longest_delay(cluster, 100ms), 20ms);
  cluster.get_network().delay_messages(leader, get_active_instance(0), 100ms);
  EXPECT_GT(measure_longest_delay(cluster, 200ms), 80ms);
  EXPECT_EQ(sum_counter(&NodeCounters::hedge_count), 0);
  cluster.finish();
}

TEST_F(DelayTest, EarlierShortPausesDoNotDelayAFailover) {
  Cluster& cluster = start_cluster();
  for (Process* store : cluster.get_stores()) {
    store->pause(38ms);
    cluster.run_for(400ms);
  }
  ASSERT_EQ(count_failovers(), 0);
  wait_for_leader(kFirstPartition).process->pause(500ms);
  EXPECT_LE(measure_longest_delay(cluster, 400ms), 70ms);
  cluster.finish();
}

// Each lost segment stops its connection for the retransmission timeout of Linux.
TEST_F(DelayTest, MessagesAvoidTcpWhileLinksLosePackets) {
  Cluster& cluster = start_cluster();
  Network& network = cluster.get_network();
  Random random(settings.seed);
  network.get_conditions().datagram_loss_probability = 0.05;
  network.set_filter([&](const Envelope& envelope) {
    if (envelope.kind == InputKind::kMessage && random.draw_chance(0.05) &&
        !envelope.to->get_stream_status(envelope.from->get_id()).has_unread_input) {
      network.delay_messages(*envelope.from, *envelope.to, 200ms);
    }
    return true;
  });
  ASSERT_GT(measure_longest_delay(cluster, 3s), 150ms);
  EXPECT_LE(measure_longest_delay(cluster, 3s), 50ms);

  network.heal();
  cluster.run_for(7s);
  int datagram_count = 0;
  observe<TunnelHeader>([&](const Envelope&, const TunnelHeader&) { ++datagram_count; });
  EXPECT_LE(measure_longest_delay(cluster, 500ms), kMaxNormalDelay);
  EXPECT_EQ(datagram_count, 0);
  cluster.finish();
}

// The start of a tunnel can reorder results, and the leader accepts them only in order.
TEST_F(DelayTest, LostResultIsRepeatedAlthoughLaterResultsKeepArriving) {
  settings.partition_count = 1;
  settings.mean_burst_interval = 200us;
  Cluster& cluster = start_cluster();
  cluster.run_for(100ms);
  bool has_dropped = false;
  cluster.get_network().set_filter([&](const Envelope& envelope) {
    return envelope.kind != InputKind::kMessage ||
           envelope.bytes.data()[0] != static_cast<std::uint8_t>(BatchResult::kType) ||
           std::exchange(has_dropped, true);
  });
  EXPECT_LE(measure_longest_delay(cluster, 500ms), 50ms);
  EXPECT_TRUE(has_dropped);
  cluster.finish();
}

// With more busy processes than CPUs, whichever node has the work is descheduled.
int count_moves_under_contention(Cluster& cluster, const std::function<Process*()>& get_worker) {
  const Process* previous = get_worker();
  int move_count = 0;
  for (Duration elapsed{}; elapsed < 40s; elapsed += 10ms) {
    Process* worker = get_worker();
    move_count += std::exchange(previous, worker) != worker ? 1 : 0;
    worker->pause(5ms);
    cluster.run_for(10ms);
  }
  return move_count;
}

TEST_F(DelayTest, WorkStaysIfItMakesEveryInstanceSlow) {
  settings.mean_burst_interval = 20ms;
  EXPECT_LE(count_moves_under_contention(start_cluster(), [&] { return &get_active_instance(0); }),
            2);
}

TEST_F(DelayTest, LeadershipStaysIfItMakesEveryReplicaSlow) {
  settings.mean_burst_interval = 20ms;
  const auto get_leader = [&] { return wait_for_leader(kFirstPartition).process; };
  EXPECT_LE(count_moves_under_contention(start_cluster(), get_leader), 6);
}

TEST_F(DelayTest, OnePauseOfTheStandbyKeepsNoWorkOnASlowInstance) {
  Cluster& cluster = start_cluster();
  Process& slow = get_active_instance(0);
  slow.throttle(25ms, 50ms, 60s);
  cluster.wait_until("the move", [&] { return &get_active_instance(0) != &slow; });
  cluster.run_for(400ms);
  get_active_instance(0).pause(300ms);
  cluster.run_for(3s);
  EXPECT_NE(&get_active_instance(0), &slow);
  cluster.finish();
}

// Six hosts, each with a store node and an instance on a CPU that its hypervisor withholds.
class StolenTimeTest : public DelayTest, public testing::WithParamInterface<int> {
 protected:
  Cluster& start_hosts(Duration duration) {
    settings.seed = GetParam();
    settings.store_count = settings.instance_count = settings.partition_count = 6;
    settings.shares_hosts = true;
    settings.network.latency = 1500us;
    settings.mean_burst_interval = 10ms;
    Cluster& cluster = start_cluster();
    Random random(settings.seed);
    for (int host = 0; host < settings.store_count; ++host)
      schedule_stolen_time(cluster, host, duration, random);
    cluster.run_for(3s);
    return cluster;
  }

  // The share has a mean of 18%, and keeps each value of up to 55% for up to 800 ms.
  static void schedule_stolen_time(Cluster& cluster, int host, Duration duration, Random& random) {
    constexpr std::array kStolenPercents{2, 4, 6, 8, 10, 14, 18, 25, 38, 55};
    for (Duration time{}; time < duration;) {
      const int percent = kStolenPercents[random.draw_between(0, 9)];
      for (const Duration end = time + random.draw_between(100ms, 800ms); time < end;) {
        const Duration period = random.draw_between(10ms, 30ms);
        for (Process* node : {cluster.get_stores()[host], cluster.get_instances()[host]})
          cluster.get_scheduler().schedule_after(time,
                                                 [=] { node->pause(period * percent / 100); });
        time += period;
      }
    }
  }
};

TEST_P(StolenTimeTest, BurstsOnAllHostsMoveNoWork) {
  Cluster& cluster = start_hosts(23s);
  const auto count_moves = [&] {
    return sum_counter(&NodeCounters::slow_node_switch_count) + count_failovers();
  };
  const std::uint64_t move_count = count_moves();
  cluster.run_for(20s);
  EXPECT_EQ(count_moves() - move_count, 0);
  cluster.finish();
}

TEST_P(StolenTimeTest, MuchSlowerHostLosesItsWorkWithinOneSecond) {
  Cluster& cluster = start_hosts(10s);
  cluster.run_for(5s);
  Process& leader = *wait_for_leader(kFirstPartition).process;
  Process& instance = get_active_instance(0);
  for (Process* node : {&leader, &instance}) node->throttle(45ms, 50ms, 60s);
  cluster.run_for(1s);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, &leader);
  EXPECT_NE(&get_active_instance(0), &instance);
  cluster.finish();
}

// The shares are those of real machines, on which they grow with the load.
class SteadyStolenTimeTest : public DelayTest {
 protected:
  // Returns how often the first partition changes its leader or its instance. The host of its first
  // leader loses the given shares, and every other one 17%.
  int count_moves(int leader_percent, int follower_percent, Duration duration) {
    int move_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      const Process* leader = wait_for_leader(kFirstPartition).process;
      const Process* instance = &get_active_instance(0);
      for (std::size_t host = 0; host < cluster->get_stores().size(); ++host) {
        Process* store = cluster->get_stores()[host];
        const int percent =
            store != first_leader ? 17 : (store == leader ? leader_percent : follower_percent);
        for (Process* node : {store, cluster->get_instances()[host]}) node->pause(percent * 200us);
      }
      cluster->run_for(20ms);
      move_count += (wait_for_leader(kFirstPartition).process != leader ? 1 : 0) +
                    (&get_active_instance(0) != instance ? 1 : 0);
    }
    return move_count;
  }

  void SetUp() override {
    settings.instance_count = settings.partition_count = 3;
    settings.shares_hosts = true;
    settings.network.latency = 1500us;
    settings.mean_burst_interval = 10ms;
    cluster = &start_cluster();
    first_leader = wait_for_leader(kFirstPartition).process;
    ASSERT_EQ(count_moves(17, 17, 5s), 0);
  }

  Cluster* cluster = nullptr;
  Process* first_leader = nullptr;
};

TEST_F(SteadyStolenTimeTest, SomewhatSlowerHostGetsItsWorkBackAfterAFailover) {
  EXPECT_EQ(count_moves(35, 30, 3s), 0);
  first_leader->pause(300ms);
  cluster->run_for(300ms);
  ASSERT_NE(wait_for_leader(kFirstPartition).process, first_leader);
  count_moves(35, 30, 5s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).process, first_leader);
  cluster->finish();
}

TEST_F(SteadyStolenTimeTest, MuchSlowerHostLosesItsWorkOnlyOnce) {
  EXPECT_LE(count_moves(70, 30, 30s), 2);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, first_leader);
  EXPECT_EQ(get_active_instance(0).get_id().get_host(),
            wait_for_leader(kFirstPartition).process->get_id().get_host());
  cluster->finish();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StolenTimeTest, testing::Values(1, 2, 3));

// A loaded node needs many of its turns for each exchange, and a verification expires meanwhile.
TEST_F(DelayTest, SlowLeaderHandsOverWithoutVerifyingItsSuccessorsLinks) {
  Cluster& cluster = start_cluster();
  Process& leader = *wait_for_leader(kFirstPartition).process;
  drop_if<LinkAnswer>([](const Envelope&, const LinkAnswer&) { return true; });
  leader.throttle(36ms, 40ms, 60s);
  cluster.run_for(350ms);
  EXPECT_NE(wait_for_leader(kFirstPartition).process, &leader);
  EXPECT_EQ(count_failovers(), 0);
  cluster.finish();
}

TEST_F(DelayTest, SlowLeaderThatAloneReachesTheEdgeHandsOverOnlyOnce) {
  Cluster& cluster = start_cluster();
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  for (const Process* store : cluster.get_stores()) {
    if (store != leader.process) cluster.get_network().cut(*store, *cluster.get_edges()[0], 60s);
  }
  leader.process->throttle(25ms, 50ms, 60s);
  EXPECT_LT(measure_longest_delay(cluster, 8s), 1s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).process, leader.process);
  EXPECT_LE(wait_for_leader(kFirstPartition).report.term, leader.report.term + 2);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
