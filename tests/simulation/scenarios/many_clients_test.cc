// The clients of a shard share a budget of queries and heartbeats. With hundreds of them, a failed
// link must still be avoided within a second.
#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include <gtest/gtest-spi.h>

#include "chainkeeper/packet_builder.h"
#include "instance/shard_prober.h"
#include "raft/membership.h"
#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

class ManyClientsTest : public Scenario {
 protected:
  using Processes = std::vector<Process*>;

  static constexpr int kMaxWaitMilliseconds = 1000;

  // The regular queries of this many instances are 1 s apart. Most of them are idle.
  Cluster& start_cluster_with_many_clients() {
    settings.instance_count = 210;
    settings.function_types = {"digest", "digest"};
    settings.joined_functions = {1};
    return start_limited_cluster(/*host_count=*/12);
  }

  Cluster& start_limited_cluster(int host_count) {
    settings.store_count = settings.host_count = settings.partition_count = host_count;
    settings.domain_count = 3;
    settings.edge_role = EdgeRole::kGateway;
    settings.sends_commands = false;
    settings.network.latency = 1ms;
    Cluster& cluster = start_cluster();
    cluster.set_sending(false);
    cluster.run_for(1s);
    for (Process* process : cluster.get_network().get_processes()) {
      process->limit_receive_rate(5000);
      process->set_input_cost(30us);
    }
    measure_longest_wait(cluster, 500ms);
    return cluster;
  }

  // Sends 200 packets per second to random partitions, and returns milliseconds.
  std::int64_t measure_longest_wait(Cluster& cluster, Duration duration) {
    Duration longest_wait{};
    for (; duration > 0s; duration -= 5ms) {
      cluster.get_edge(0).submit_record(
          random.draw_below(settings.partition_count), RecordKind::kOutboundPacket,
          build_packet({.source = make_endpoint("100.64.1.1", 5000),
                        .destination = make_endpoint("203.0.113.200", 80)}));
      cluster.get_edges()[0]->wake();
      cluster.run_for(5ms);
      longest_wait = std::max(longest_wait, cluster.get_edge(0).get_longest_wait());
    }
    return longest_wait / 1ms;
  }

  static void cut_links(Cluster& cluster, const Processes& first, const Processes& second,
                        PacketClass packets = PacketClass::kAll) {
    for (const Process* from : first) {
      for (const Process* to : second) {
        cluster.get_network().block(*from, *to, packets, 60s);
        cluster.get_network().block(*to, *from, packets, 60s);
      }
    }
  }

  static Processes find_processes(Cluster& cluster, const std::vector<NodeId>& ids) {
    Processes processes;
    for (const NodeId& id : ids) processes.push_back(cluster.get_network().find_process(id));
    return processes;
  }

  // Returns a partition that shares no store node with kFirstShard.
  std::uint32_t find_distant_partition() {
    const std::vector<NodeId> voters = wait_for_leader(kFirstShard).report.voters;
    const auto is_voter = [&](const NodeId& id) { return contains_node(voters, id); };
    std::uint32_t partition = 0;
    while (std::ranges::any_of(wait_for_leader(GroupId::for_partition(partition)).report.voters,
                               is_voter)) {
      ++partition;
    }
    return partition;
  }

  static void kill_controller(Cluster& cluster) {
    cluster.get_network().kill(*cluster.get_control_plane().find_elected_controller());
  }

  Random random{1};
};

// Each host installs the filter at its own time, the shard's followers first.
TEST_F(ManyClientsTest, GradualCutOfTheDomainOfAShardLeader) {
  Cluster& cluster = start_cluster_with_many_clients();
  const HostedReplica leader = wait_for_leader(kFirstShard);
  const std::size_t cut_domain = settings.get_domain_index(get_store_index(*leader.process));
  Processes inside;
  for (const Processes& role : {cluster.get_stores(), cluster.get_instances()}) {
    for (std::size_t index = 0; index < role.size(); ++index) {
      if (settings.get_domain_index(index) == cut_domain) inside.push_back(role[index]);
    }
  }
  Processes outside;
  std::map<HostIp, Processes> hosts;
  for (Process* process : cluster.get_network().get_processes()) {
    hosts[process->get_id().get_host()].push_back(process);
    if (std::ranges::count(inside, process) == 0) outside.push_back(process);
  }
  const auto install_filter = [&](const Processes& host) {
    cut_links(cluster, host, std::ranges::count(inside, host.front()) > 0 ? outside : inside);
  };

  for (const NodeId& voter : leader.report.voters) {
    if (voter != leader.process->get_id()) install_filter(hosts.extract(voter.get_host()).mapped());
  }
  EXPECT_LT(measure_longest_wait(cluster, 1500ms), kMaxWaitMilliseconds);
  ASSERT_GT(wait_for_leader(kFirstShard).report.term, leader.report.term);
  for (const Processes& host : std::views::values(hosts)) {
    install_filter(host);
    EXPECT_LT(measure_longest_wait(cluster, 300ms), kMaxWaitMilliseconds);
  }
  EXPECT_LT(measure_longest_wait(cluster, 1s), kMaxWaitMilliseconds);
  cluster.finish();
}

// No member reaches all clients, so no handover can help.
TEST_F(ManyClientsTest, FollowerRelaysForInstancesThatCannotReachTheLeader) {
  Cluster& cluster = start_cluster_with_many_clients();
  kill_controller(cluster);
  const Processes voters = find_processes(cluster, wait_for_leader(kFirstShard).report.voters);
  std::map<HostIp, std::size_t> set_indexes;
  for (int partition = 0; partition < settings.partition_count; ++partition) {
    const std::vector<NodeId> members =
        wait_for_leader(GroupId::for_partition(partition)).report.voters;
    const auto is_member = [&](const Process* voter) {
      return contains_node(members, voter->get_id());
    };
    if (std::ranges::any_of(voters, is_member)) continue;
    const std::size_t index =
        set_indexes.try_emplace(std::ranges::min(members).get_host(), set_indexes.size())
            .first->second;
    cut_links(cluster, {voters.at(index)},
              find_processes(cluster, get_partition_report(partition).assignment[0]));
  }
  ASSERT_EQ(set_indexes.size(), voters.size());
  std::size_t relayed_count = 0;
  observe<ShardReply>([&](const Envelope&, const ShardReply& reply) {
    relayed_count += reply.id.relayed_client ? 1 : 0;
  });
  EXPECT_LT(measure_longest_wait(cluster, 2s), kMaxWaitMilliseconds);
  EXPECT_GT(relayed_count, 0);

  cluster.get_network().heal();
  measure_longest_wait(cluster, 2500ms);
  relayed_count = 0;
  measure_longest_wait(cluster, 500ms);
  EXPECT_EQ(relayed_count, 0);
  cluster.finish();
}

TEST_F(ManyClientsTest, ActiveInstanceCutFromAllConnectionsOfTheShard) {
  Cluster& cluster = start_cluster_with_many_clients();
  kill_controller(cluster);
  cut_links(cluster, find_processes(cluster, wait_for_leader(kFirstShard).report.voters),
            {&get_active_instance(find_distant_partition())}, PacketClass::kTcp);
  EXPECT_LT(measure_longest_wait(cluster, 2s), kMaxWaitMilliseconds);
  cluster.finish();
}

TEST_F(ManyClientsTest, LeaderThatReachesOnlyAnInstanceWithoutTheShardHandsOver) {
  Cluster& cluster = start_cluster_with_many_clients();
  kill_controller(cluster);
  const std::uint32_t partition = find_distant_partition();
  Process* active = &get_active_instance(partition);
  Processes standbys = find_processes(cluster, get_partition_report(partition).assignment[0]);
  std::erase(standbys, active);
  cut_links(cluster, {wait_for_leader(GroupId::for_partition(partition)).process}, standbys);
  cut_links(cluster, find_processes(cluster, wait_for_leader(kFirstShard).report.voters), {active});
  EXPECT_LT(measure_longest_wait(cluster, 2s), kMaxWaitMilliseconds);
  cluster.finish();
}

TEST_F(ManyClientsTest, SlowShardLeaderHandsOver) {
  Cluster& cluster = start_cluster_with_many_clients();
  Process* leader = wait_for_leader(kFirstShard).process;
  leader->throttle(40ms, 100ms, 60s);
  EXPECT_LT(measure_longest_wait(cluster, 2s), kMaxWaitMilliseconds);
  EXPECT_NE(wait_for_leader(kFirstShard).process, leader);
  cluster.finish();
}

TEST_F(ManyClientsTest, ProbesOfASilentShardStayWithinTheirBudget) {
  constexpr Duration kDuration = 4s;
  Cluster& cluster = start_cluster_with_many_clients();
  kill_controller(cluster);
  const Process* instance = &get_active_instance(find_distant_partition());
  const HostedReplica leader = wait_for_leader(kFirstShard);
  int query_count = 0;
  // The probes begin only once a packet of that partition has waited, so the period starts there.
  std::optional<Duration> first_time;
  observe<StreamLocateGroup>([&](const Envelope& envelope, const StreamLocateGroup& request) {
    if (envelope.from != instance || envelope.to != leader.process ||
        request.query.group != kFirstShard)
      return;
    const Duration now = cluster.get_scheduler().get_time();
    first_time = first_time.value_or(now);
    query_count += now <= *first_time + kDuration ? 1 : 0;
  });
  constexpr Duration kMaxFirstProbeDelay = 400ms;
  const Duration start_time = cluster.get_scheduler().get_time();
  for (Process* voter : find_processes(cluster, leader.report.voters))
    voter->pause(kDuration + kMaxFirstProbeDelay);
  measure_longest_wait(cluster, kDuration + kMaxFirstProbeDelay);
  ASSERT_LE(first_time.value(), start_time + kMaxFirstProbeDelay);
  EXPECT_GE(query_count, ShardProber::kMaxProbeBurst);
  // A notice, every 4 s, has a query too.
  EXPECT_LE(query_count, ShardProber::kMaxProbeBurst + kDuration / 1s + 1);
  cluster.finish();
}

class ManyLeadersTest : public ManyClientsTest {
 protected:
  // After any wait, the leaders share the gateway's budget of heartbeats for some seconds. Returns
  // milliseconds.
  std::int64_t measure_cut_of_a_hundred_leaders() {
    Cluster& cluster = start_limited_cluster(/*host_count=*/300);
    measure_longest_wait(cluster, 2s);
    drop_if<EgressHeader>([](const Envelope&, const EgressHeader&) { return true; });
    measure_longest_wait(cluster, 2s);
    cluster.get_network().set_filter({});
    cluster.wait_until("the outcomes",
                       [&] { return cluster.get_edge(0).get_longest_wait() == 0s; });
    for (std::size_t index = 0; index < cluster.get_stores().size(); index += 3)
      cut_links(cluster, cluster.get_edges(), {cluster.get_stores()[index]});
    return measure_longest_wait(cluster, 2500ms);
  }

  Term sum_terms() {
    Term sum = 0;
    for (int partition = 0; partition < settings.partition_count; ++partition)
      sum += wait_for_leader(GroupId::for_partition(partition)).report.term;
    return sum;
  }
};

TEST_F(ManyLeadersTest, HundredsOfLeadersAvoidAFailedLinkWithinASecond) {
  settings.instance_count = 12;
  EXPECT_LT(measure_cut_of_a_hundred_leaders(), kMaxWaitMilliseconds);
}

// The gateway answers every node equally late, so no follower is better than its leader.
TEST_F(ManyLeadersTest, SlowGatewayCausesNoHandover) {
  settings.instance_count = 12;
  Cluster& cluster = start_limited_cluster(/*host_count=*/90);
  cluster.wait_for_convergence();
  const Term term_sum = sum_terms();
  cluster.get_edges()[0]->set_receive_delay(400ms);
  EXPECT_GE(measure_longest_wait(cluster, 4s), 400);
  EXPECT_EQ(sum_terms(), term_sum);
}

using GatewayCutKnownIssueTest = ManyLeadersTest;

// Heartbeats take four fifths of each instance's link, and the followers' verifications fill it.
TEST_F(GatewayCutKnownIssueTest, HundredsOfLeadersOfSixInstancesAvoidAFailedLinkWithinASecond) {
  settings.instance_count = 6;
  const std::int64_t wait = measure_cut_of_a_hundred_leaders();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait, kMaxWaitMilliseconds), "kMaxWaitMilliseconds");
}

}  // namespace
}  // namespace chainkeeper::simulation
