// The memory of one replica changes without a log entry.
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class DivergenceTest : public Scenario {
 protected:
  DivergenceTest() {
    settings.partition_count = 1;
    settings.store_count = 3;
  }

  // Returns the last byte of the replica's first page. It is in a free row, so no result depends on
  // it.
  static std::uint8_t& get_unused_byte(const Process& store, const GroupId& group) {
    StateMachine* state = store.get_node<StoreNode>().find_replica(group)->get_state();
    return const_cast<std::uint8_t&>(
        state->take_snapshot(/*is_for_replica=*/false).at(1).bytes.get_view().back());
  }

  static Process& find_store(Cluster& cluster, const GroupId& group, bool is_leader) {
    const std::vector<HostedReplica> replicas = cluster.list_replicas(group);
    return *std::ranges::find(replicas, is_leader, [](const HostedReplica& replica) {
              return replica.report.is_leader;
            })->process;
  }

  void expect_repair(Cluster& cluster, const GroupId& group, const Process& store) {
    Replica& replica = *store.get_node<StoreNode>().find_replica(group);
    cluster.wait_until(
        "the discarded state", [&] { return replica.get_state() == nullptr; }, 20us);
    cluster.wait_until("the snapshot", [&] { return replica.get_state() != nullptr; });
    cluster.wait_for_convergence();
    const std::uint64_t count = sum_counter(&NodeCounters::divergence_count);
    EXPECT_GT(count, 0);
    for (const Process* process : cluster.get_stores()) {
      EXPECT_EQ(get_unused_byte(*process, group), 0);
    }
    cluster.run_for(6s);
    EXPECT_EQ(sum_counter(&NodeCounters::divergence_count), count);
    cluster.finish();
  }

  void corrupt_and_expect_repair(const GroupId& group, bool is_leader) {
    settings.allows_divergence = true;
    Cluster& cluster = start_cluster();
    cluster.run_for(1s);
    const Process& store = find_store(cluster, group, is_leader);
    get_unused_byte(store, group) = 1;
    expect_repair(cluster, group, store);
  }
};

TEST_F(DivergenceTest, RepairsAShardFollower) { corrupt_and_expect_repair(kFirstShard, false); }
TEST_F(DivergenceTest, RepairsAShardLeader) { corrupt_and_expect_repair(kFirstShard, true); }
TEST_F(DivergenceTest, RepairsAPartitionFollower) {
  corrupt_and_expect_repair(kFirstPartition, false);
}
TEST_F(DivergenceTest, RepairsAPartitionLeader) {
  corrupt_and_expect_repair(kFirstPartition, true);
}

TEST_F(DivergenceTest, ReportsButDiscardsNothingWhileTheThirdDigestIsMissing) {
  settings.allows_divergence = true;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  const Process& leader = find_store(cluster, kFirstShard, true);
  const Process& follower = find_store(cluster, kFirstShard, false);
  drop_if<StateDigest>(
      [&](const Envelope& envelope, const StateDigest&) { return envelope.from == &follower; });
  int offer_count = 0;
  observe<RaftSnapshotOffer>([&](const Envelope&, const RaftSnapshotOffer&) { ++offer_count; });
  get_unused_byte(leader, kFirstShard) = 1;
  cluster.wait_until("the report",
                     [&] { return sum_counter(&NodeCounters::divergence_count) > 0; });
  cluster.run_for(1s);
  EXPECT_EQ(offer_count, 0);
  cluster.get_network().heal();
  expect_repair(cluster, kFirstShard, leader);
}

TEST_F(DivergenceTest, RepairsOneOfFiveReplicasWhileAnotherIsDead) {
  settings.allows_divergence = true;
  settings.replica_count = settings.store_count = 5;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  cluster.get_network().kill(find_store(cluster, kFirstShard, false));
  const Process& store = find_store(cluster, kFirstShard, false);
  get_unused_byte(store, kFirstShard) = 1;
  Replica& replica = *store.get_node<StoreNode>().find_replica(kFirstShard);
  cluster.wait_until("the repair", [&] {
    return replica.get_state() != nullptr && get_unused_byte(store, kFirstShard) == 0;
  });
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
