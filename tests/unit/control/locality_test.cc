// Clusters in which every host runs store nodes and instances.
#include <gmock/gmock.h>

#include <set>

#include "memory_cluster.h"

namespace chainkeeper {
namespace {

HostIp get_successor_host(const GroupStatus& group) {
  return group.voters[group.voters[0] == group.leader ? 1 : 0].get_host();
}

// Counts the pairs of a partition and a segment for which `predicate` holds.
int count_segments(const ClusterStatus& status,
                   const std::function<bool(const GroupStatus&, const SegmentReport&)>& predicate) {
  int count = 0;
  for (const GroupStatus& group : std::span(status.groups).first(status.layout->partition_count)) {
    count +=
        std::ranges::count_if(group.partition.value().segments, std::bind_front(predicate, group));
  }
  return count;
}

int count_remote_actives(const ClusterStatus& status) {
  return count_segments(status, [](const GroupStatus& group, const SegmentReport& segment) {
    return segment.active_instance.get_host() != group.leader.get_host();
  });
}

int count_misplaced_standbys(const ClusterStatus& status) {
  return count_segments(status, [](const GroupStatus& group, const SegmentReport& segment) {
    return segment.warm_instances.at(1).get_host() != get_successor_host(group);
  });
}

// The chain has two segments, and each has a shard.
class LocalityTest : public testing::Test {
 protected:
  void add_hosts(std::uint32_t count, std::size_t store_count = 1) {
    for (; count > 0; --count) {
      const std::uint32_t host = hosts.size();
      std::vector<NodeId>& nodes = hosts.emplace_back(cluster.add_stores(store_count, host));
      std::ranges::copy(cluster.add_instances(2 * store_count, host), std::back_inserter(nodes));
    }
  }

  ClusterStatus start_cluster(std::uint32_t partition_count, std::uint32_t instance_count) {
    cluster.send_request(make_init_request(load_test_chain(partition_count, instance_count),
                                           ClockMode::kCapture, 1, 1));
    return expect_local_layout();
  }

  ClusterStatus expect_local_layout() {
    ClusterStatus status = cluster.wait_until_converged();
    EXPECT_TRUE(status.is_redundant());
    EXPECT_EQ(count_remote_actives(status), 0);
    EXPECT_EQ(count_misplaced_standbys(status), 0);
    return status;
  }

  void kill_host(std::size_t index) {
    for (const NodeId& node : hosts[index]) cluster.kill_node(node);
  }

  MemoryCluster cluster{10ms};
  std::vector<std::vector<NodeId>> hosts;
};

TEST_F(LocalityTest, PlacesInstancesWithLeadersAndSuccessorsAndANewControllerMovesNothing) {
  add_hosts(6, /*store_count=*/2);
  start_cluster(/*partition_count=*/29, /*instance_count=*/12);
  EXPECT_EQ(cluster.count_moves_of_new_controller(3s), 0);
}

TEST_F(LocalityTest, GivesEachShardItsOwnLeaderAndReplicaSet) {
  add_hosts(9);
  const ClusterStatus status = start_cluster(/*partition_count=*/14, /*instance_count=*/7);
  std::set<NodeId> voters;
  for (const GroupStatus& shard : std::span(status.groups).subspan(14)) {
    EXPECT_EQ(status.find_node(shard.leader)->primary_count, 1);
    voters.insert(shard.voters.begin(), shard.voters.end());
  }
  EXPECT_EQ(voters.size(), 6);
}

TEST_F(LocalityTest, InitWithAllInstancesLeavesThoseOfASpareHost) {
  add_hosts(4, /*store_count=*/2);
  InitRequest init = make_init_request(load_test_chain(12, 2), ClockMode::kCapture, 1, 1);
  init.uses_all_instances = true;
  cluster.send_request(init);
  const ClusterStatus status = expect_local_layout();
  for (const SegmentStatus& segment : status.segments)
    EXPECT_EQ(segment.placement.instances.size(), 6);
  for (const NodeId& node : hosts[3]) EXPECT_EQ(status.find_node(node)->state, NodeState::kSpare);
}

TEST_F(LocalityTest, NoGroupHasTwoReplicasInADomainAfterTheDeathOfAHostWithSeveralStoreNodes) {
  add_hosts(6, /*store_count=*/2);
  cluster.replace_controller({.restart_timeout = 1s});
  start_cluster(/*partition_count=*/12, /*instance_count=*/12);
  kill_host(0);
  cluster.run_for(2s);
  for (const GroupStatus& group : expect_local_layout().groups)
    EXPECT_FALSE(group.shares_failure_domain);
}

TEST_F(LocalityTest, ASpareHostTakesBothRolesOfADeadOne) {
  add_hosts(4);
  start_cluster(/*partition_count=*/6, /*instance_count=*/3);
  kill_host(0);
  EXPECT_GE(expect_local_layout().find_node(hosts[3][0])->primary_count, 2);
}

TEST_F(LocalityTest, InstancesFollowAStoreNodeThatIsReplacedOnAnotherHost) {
  add_hosts(4);
  start_cluster(/*partition_count=*/6, /*instance_count=*/3);
  cluster.send_request(DrainRequest{{hosts[0][0]}});
  EXPECT_TRUE(expect_local_layout().are_drained({hosts[0][0]}));
}

TEST_F(LocalityTest, WithoutASpareTheFollowersShareADeadHostsWorkAndASubstituteItsReplicas) {
  add_hosts(6);
  const ClusterStatus before = start_cluster(/*partition_count=*/24, /*instance_count=*/6);
  cluster.command_counts.clear();
  kill_host(0);
  cluster.run_for(3s);
  EXPECT_GT(cluster.command_counts[MessageType::kSetVoters], 0);

  const ClusterStatus after = expect_local_layout();
  std::map<NodeId, int> inherited_counts;
  for (std::size_t index = 0; index < before.groups.size(); ++index) {
    EXPECT_FALSE(after.groups[index].shares_failure_domain);
    const NodeId& leader = after.groups[index].leader;
    if (leader != before.groups[index].leader) ++inherited_counts[leader];
  }
  EXPECT_EQ(inherited_counts, (std::map<NodeId, int>{{hosts[1][0], 2}, {hosts[2][0], 2}}));
  EXPECT_EQ(cluster.count_moves_of_new_controller(3s), 0);

  add_hosts(1);
  EXPECT_EQ(expect_local_layout().find_node(hosts[6][0])->primary_count, 4);
}

TEST_F(LocalityTest, LeadersAndInstancesLeaveAHostWithSlowInstancesTogether) {
  add_hosts(3);
  cluster.start_traffic(start_cluster(/*partition_count=*/9, /*instance_count=*/3),
                        std::vector(9, 1));
  for (const std::vector<NodeId>& nodes : hosts) {
    for (const NodeId& instance : std::span(nodes).subspan(1)) {
      cluster.set_packet_cost(instance, nodes == hosts[0] ? 3000us : 700us);
    }
  }
  cluster.run_for(8s);
  EXPECT_EQ(expect_local_layout().find_node(hosts[0][1])->primary_count, 1);
  EXPECT_EQ(cluster.count_moves_of_new_controller(3s), 0);
}

TEST_F(LocalityTest, MoveAndScaleTakePrecedenceOverLocality) {
  add_hosts(3);
  const ClusterStatus status = start_cluster(/*partition_count=*/12, /*instance_count=*/3);
  cluster.send_request(make_move_request(status, 0, {0, 1}, {}));
  EXPECT_EQ(count_remote_actives(cluster.wait_until_converged()), 2);

  const NodeId added = cluster.add_instances(1).front();
  cluster.send_request(ScaleRequest{"nat", 4});
  const ClusterStatus scaled = cluster.wait_until_converged();
  EXPECT_EQ(scaled.find_node(added)->primary_count, 3);
  EXPECT_EQ(count_remote_actives(scaled), 3);

  cluster.send_request(ScaleRequest{"nat", 3});
  expect_local_layout();
}

}  // namespace
}  // namespace chainkeeper
