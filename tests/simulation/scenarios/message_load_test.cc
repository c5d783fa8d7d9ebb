// The messages that carry no traffic stay few when the groups, the clients or the round trip grow.
#include <set>

#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class MessageLoadTest : public Scenario {
 protected:
  // Starts a cluster in which one shard has kClientCount clients.
  Cluster& start_cluster_with_many_clients() {
    settings.partition_count = settings.instance_count = kClientCount;
    settings.mean_burst_interval = 1ms;
    Cluster& cluster = start_cluster();
    cluster.run_for(500ms);
    return cluster;
  }

  static constexpr int kClientCount = 48;
};

TEST_F(MessageLoadTest, StalledShardGetsABoundedRateOfQueriesAndHeartbeats) {
  Cluster& cluster = start_cluster_with_many_clients();
  const Process* leader = wait_for_leader(kFirstShard).process;
  std::size_t datagram_count = 0;
  std::set<const Process*> waiting_clients;
  cluster.get_network().add_observer([&](const Envelope& envelope) {
    if (envelope.kind == InputKind::kDatagram && envelope.to == leader) {
      const bool is_client = std::ranges::count(cluster.get_instances(), envelope.from) > 0;
      envelope.visit<Ping>([&](const Ping&) { datagram_count += is_client ? 1 : 0; });
      envelope.visit<LocateGroup>([&](const LocateGroup&) { datagram_count += is_client ? 1 : 0; });
    }
    envelope.visit<ClientWaiting>([&](const ClientWaiting& notice) {
      if (notice.group == kFirstShard) waiting_clients.insert(envelope.from);
    });
  });
  drop_if<ShardReply>([](const Envelope&, const ShardReply&) { return true; });
  cluster.run_for(1s);

  ASSERT_GT(waiting_clients.size(), kClientCount / 2);
  EXPECT_LE(datagram_count, 600);
  cluster.finish();
}

TEST_F(MessageLoadTest, ClientsFindANewShardLeaderWithoutAQuery) {
  Cluster& cluster = start_cluster_with_many_clients();
  std::set<const Process*> old_clients;
  std::set<const Process*> new_clients;
  Process* old_leader = wait_for_leader(kFirstShard).process;
  observe<ShardRequest>([&](const Envelope& envelope, const ShardRequest&) {
    (envelope.to == old_leader ? old_clients : new_clients).insert(envelope.from);
  });
  cluster.run_for(500ms);
  cluster.get_network().set_filter([](const Envelope& envelope) {
    bool is_query = false;
    envelope.visit<LocateGroup>(
        [&](const LocateGroup& query) { is_query = query.group == kFirstShard; });
    envelope.visit<StreamLocateGroup>([&](const StreamLocateGroup&) { is_query = true; });
    return !is_query;
  });
  cluster.get_network().kill(*old_leader, /*is_silent=*/true);
  cluster.run_for(500ms);

  ASSERT_GT(old_clients.size(), kClientCount / 2);
  EXPECT_GT(new_clients.size(), kClientCount / 2);
  cluster.finish();
}

TEST_F(MessageLoadTest, SlowNetworkAddsNoQueriesOrEmptyAppendsToSteadyTraffic) {
  settings.partition_count = 1;
  settings.network.latency = 2ms;
  settings.mean_burst_interval = 15ms;
  Cluster& cluster = start_cluster();
  cluster.run_for(3s);
  std::size_t batch_count = 0;
  std::size_t query_count = 0;
  std::size_t empty_append_count = 0;
  observe<ProcessBatch>([&](const Envelope&, const ProcessBatch&) { ++batch_count; });
  observe<LocateGroup>([&](const Envelope&, const LocateGroup& query) {
    query_count += query.group == kFirstPartition ? 1 : 0;
  });
  observe<RaftEnvelope>([&](const Envelope&, const RaftEnvelope& raft) {
    const auto* request = std::get_if<AppendRequest>(&raft.message);
    if (raft.group == kFirstPartition && request != nullptr && request->entries.empty()) {
      ++empty_append_count;
    }
  });
  cluster.run_for(3s);

  ASSERT_GT(batch_count, 100);
  EXPECT_LT(query_count, batch_count / 10);
  EXPECT_LT(empty_append_count, batch_count / 4);
  cluster.finish();
}

TEST_F(MessageLoadTest, TrafficReplacesHeartbeatsAndStatusRepliesOnASlowNetwork) {
  constexpr int kHostCount = 30;
  constexpr int kGatewayCount = 4;
  constexpr int kSecondCount = 2;
  settings.store_count = settings.instance_count = settings.partition_count = kHostCount;
  settings.shares_hosts = true;
  settings.edge_count = kGatewayCount;
  settings.edge_role = EdgeRole::kGateway;
  settings.network.latency = 1500us;
  settings.mean_burst_interval = 1ms;
  settings.max_burst_packet_count = 1;
  Cluster& cluster = start_cluster();
  cluster.run_for(2s);
  int ping_count = 0;
  int status_count = 0;
  int reply_count = 0;
  int read_count = 0;
  observe<Ping>([&](const Envelope&, const Ping&) { ++ping_count; });
  observe<EdgeStatus>([&](const Envelope&, const EdgeStatus&) { ++status_count; });
  observe<EdgeStatusReply>([&](const Envelope&, const EdgeStatusReply&) { ++reply_count; });
  observe<ReadEvents>([&](const Envelope&, const ReadEvents&) { ++read_count; });
  cluster.run_for(kSecondCount * 1s);

  // Every heartbeat to two store nodes and two instances would be 133 per second.
  EXPECT_LE(ping_count, 80 * kHostCount * kSecondCount);
  EXPECT_LE(status_count, 220 * kGatewayCount * kSecondCount);
  EXPECT_LE(reply_count, status_count / 20);
  EXPECT_LE(read_count, 270 * kSecondCount);

  for (Process* node : {cluster.get_stores()[0], cluster.get_instances()[0]})
    cluster.get_network().kill(*node, /*is_silent=*/true);
  cluster.run_for(170ms);
  EXPECT_EQ(sum_counter(&NodeCounters::leader_failover_count), 1);
}

TEST_F(MessageLoadTest, PipelinedStampsShareTheirAppendsWithCommits) {
  settings.partition_count = 1;
  settings.function_types = {"nat"};
  settings.network.latency = 2ms;
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  std::size_t batch_count = 0;
  std::size_t response_count = 0;
  observe<ProcessBatch>([&](const Envelope&, const ProcessBatch&) { ++batch_count; });
  observe<RaftEnvelope>([&](const Envelope&, const RaftEnvelope& raft) {
    if (raft.group == kFirstPartition && std::holds_alternative<AppendResponse>(raft.message))
      ++response_count;
  });
  cluster.run_for(3s);

  ASSERT_GT(batch_count, 100);
  EXPECT_LT(response_count, batch_count * 7 / 4);  // Separate appends need over two each.
  cluster.finish();
}

TEST_F(MessageLoadTest, StampsDoNotWaitForACommitThatIsWithheld) {
  settings.partition_count = 1;
  settings.network.latency = 2ms;
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  cluster.run_for(1s);
  withhold_commits(300ms);
  cluster.run_for(100ms);
  const PartitionReport before = get_partition_report(0);
  cluster.run_for(100ms);
  const PartitionReport after = get_partition_report(0);

  ASSERT_EQ(after.committed_record_count, before.committed_record_count);
  EXPECT_GT(after.stamped_record_count, before.stamped_record_count);
  cluster.finish();
}

TEST_F(MessageLoadTest, ManyIdlePartitionsAllGetTicksAtABoundedTotalRate) {
  settings.partition_count = 300;
  settings.mean_burst_interval = 500us;
  Cluster& cluster = start_cluster();
  cluster.set_sending(false);
  cluster.run_for(500ms);
  std::vector<int> tick_counts(settings.partition_count);
  observe<ProcessBatch>(
      [&](const Envelope&, const ProcessBatch& batch) { ++tick_counts[batch.header.partition]; });
  cluster.run_for(1200ms);

  EXPECT_GE(std::ranges::min(tick_counts), 3);
  EXPECT_LE(std::ranges::max(tick_counts), 5);
}

}  // namespace
}  // namespace chainkeeper::simulation
