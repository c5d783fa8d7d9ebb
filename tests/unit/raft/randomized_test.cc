#include <gtest/gtest.h>

#include "unit/raft/raft_cluster.h"

namespace chainkeeper {
namespace {

constexpr int kNodeCount = 6;

std::vector<NodeId> draw_voters(RaftCluster& cluster) {
  std::vector<NodeId> voters;
  for (auto count = 1 + cluster.draw_below(5); count > 0; --count) {
    const NodeId id = RaftCluster::get_id(static_cast<int>(cluster.draw_below(kNodeCount)));
    if (!contains_node(voters, id)) voters.push_back(id);
  }
  return voters;
}

// Removal notices arrive arbitrarily late, also after the node has joined again.
struct Removal {
  int node = 0;
  LogIndex index = 0;
  Term term = 0;
};

void inject_fault(RaftCluster& cluster, std::vector<Removal>& removals) {
  const int node = static_cast<int>(cluster.draw_below(kNodeCount));
  const int other = static_cast<int>(cluster.draw_below(kNodeCount));
  const int leader = cluster.find_leader();
  switch (cluster.draw_below(10)) {
    case 0:
      return cluster.isolate(leader >= 0 ? leader : node);
    case 1:
      cluster.cut_links.insert({node, other});
      return;
    case 2:
      cluster.get_replica(node).is_running = false;
      return;
    case 3:
    case 4:
      for (int index = 0; index < kNodeCount; ++index) cluster.get_replica(index).is_running = true;
      return cluster.cut_links.clear();
    case 5:
      if (leader >= 0) cluster.get_raft(leader).set_target_voters(draw_voters(cluster));
      return;
    case 6:
      if (leader < 0) return;
      return cluster.get_raft(leader).transfer_leadership(RaftCluster::get_id(node), cluster.now);
    case 7: {
      const Raft& raft = cluster.get_raft(leader >= 0 ? leader : other);
      if (raft.is_ready_leader() && raft.is_membership_stable() &&
          !raft.get_membership().is_member(RaftCluster::get_id(node))) {
        removals.push_back({node, raft.get_membership().index, raft.get_term()});
      }
      return;
    }
    default:
      if (removals.empty()) return;
      const Removal& removal = removals[cluster.draw_below(removals.size())];
      cluster.get_raft(removal.node).clear(removal.index, removal.term);
  }
}

void expect_convergence(RaftCluster& cluster) {
  cluster.cut_links.clear();
  cluster.loss_percent = 0;
  for (int index = 0; index < kNodeCount; ++index) cluster.get_replica(index).is_running = true;
  const std::vector<NodeId> target = draw_voters(cluster);
  const std::size_t previous_count = cluster.committed_values.size();
  ASSERT_TRUE(cluster.run_until(
      [&] {
        const int leader = cluster.find_leader();
        if (leader < 0) return false;
        Raft& raft = cluster.get_raft(leader);
        raft.set_target_voters(target);
        if (cluster.committed_values.size() == previous_count) cluster.propose_values(leader, 1);
        return cluster.committed_values.size() > previous_count && raft.is_membership_stable() &&
               std::ranges::is_permutation(raft.get_membership().voters, target) &&
               std::ranges::all_of(target, [&](const NodeId& id) {
                 return cluster.get_replica(RaftCluster::get_index(id)).values ==
                        cluster.committed_values;
               });
      },
      10s));
}

void run_seed(std::uint64_t seed, Duration deferral_interval) {
  const RaftOptions options{.max_log_byte_count = 1000U << (seed % 8),
                            .max_in_flight_byte_count = 200U << (seed % 5),
                            .max_message_byte_count = 50U << (seed % 3),
                            .min_deferral_interval = deferral_interval};
  RaftCluster cluster(kNodeCount, 3, options, seed);
  cluster.step_duration = 1ms;
  cluster.jitter = cluster.draw_below(3) * cluster.draw_below(15) * 1ms;
  cluster.loss_percent = static_cast<int>(cluster.draw_below(2) * cluster.draw_below(20));
  cluster.duplicate_percent = static_cast<int>(cluster.draw_below(10));
  cluster.snapshot_duration = cluster.draw_below(100) * 1ms;
  cluster.has_failure_detector = cluster.draw_below(8) != 0;
  std::vector<Removal> removals;
  for (int round = 0; round < 400; ++round) {
    if (cluster.draw_below(3) == 0) inject_fault(cluster, removals);
    for (int index = 0; index < kNodeCount; ++index) {
      if (!cluster.get_raft(index).can_propose()) continue;
      cluster.propose_values(index, static_cast<int>(cluster.draw_below(3)));
    }
    cluster.run_for(cluster.draw_below(20) * 1ms);
  }
  expect_convergence(cluster);
}

TEST(RaftRandomizedTest, AppliesOneSequenceAndConvergesAfterFaults) {
  for (std::uint64_t seed = 1; seed <= 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    run_seed(seed, /*deferral_interval=*/0ms);
    run_seed(seed, /*deferral_interval=*/4ms);
  }
}

}  // namespace
}  // namespace chainkeeper
