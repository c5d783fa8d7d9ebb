#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "control/controller_messages.h"
#include "control/instance_placement.h"
#include "control/instance_reconciler.h"
#include "control/replica_placement.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

constexpr std::uint32_t kReplicaCount = 3;
constexpr int kSeedCount = 200;

NodeId make_id(std::uint64_t number) { return {number + 1}; }

std::vector<Candidate> make_candidates(std::size_t count, std::size_t domain_count) {
  std::vector<Candidate> candidates;
  candidates.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    candidates.push_back({make_id(index), index % domain_count});
  }
  return candidates;
}

ReplicaPlacement place_new_groups(std::size_t group_count, const ReplicaConstraints& constraints) {
  return place_replicas({{}, std::vector(group_count, kUnplaced)}, constraints);
}

std::set<NodeId> get_members(const ReplicaPlacement& placement, std::size_t group) {
  const auto& set = placement.replica_sets.at(placement.leader_slots[group] / kReplicaCount);
  return {set.begin(), set.end()};
}

std::size_t count_moved_groups(const ReplicaPlacement& before, const ReplicaPlacement& after) {
  std::size_t count = 0;
  for (std::size_t group = 0; group < before.leader_slots.size(); ++group) {
    count += get_members(before, group) != get_members(after, group);
  }
  return count;
}

int get_spread(const std::vector<int>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

void check_replica_properties(const ReplicaPlacement& placement,
                              const ReplicaConstraints& constraints) {
  EXPECT_EQ(place_replicas(placement, constraints), placement);
  std::set<NodeId> members;
  for (const auto& set : placement.replica_sets) {
    EXPECT_EQ(set.size(), kReplicaCount);
    for (const NodeId& member : set)
      EXPECT_TRUE(member.is_empty() || members.insert(member).second);
  }
  const std::size_t slot_count = placement.replica_sets.size() * kReplicaCount;
  const auto is_member = [&](const Candidate& store) { return members.contains(store.id); };
  const std::size_t live_member_count = std::ranges::count_if(constraints.stores, is_member);
  // No spare is idle while a set lacks a member and a substitute.
  std::size_t replica_count = live_member_count;
  for (const auto& substitutes : placement.substitutes) replica_count += substitutes.size();
  EXPECT_TRUE(replica_count == slot_count || live_member_count == constraints.stores.size());
  std::vector<int> leader_counts(slot_count);
  for (const std::uint32_t slot : placement.leader_slots) ++leader_counts.at(slot);
  EXPECT_LE(get_spread(leader_counts), 1);
}

TEST(ReplicaPlacementTest, FormsDisjointSetsAcrossDomains) {
  const ReplicaConstraints constraints{kReplicaCount, make_candidates(62, 5)};
  const ReplicaPlacement placement = place_new_groups(258, constraints);

  check_replica_properties(placement, constraints);
  EXPECT_EQ(placement.replica_sets.size(), 20);
  for (const auto& set : placement.replica_sets) {
    std::set<std::uint64_t> domains;
    for (const NodeId& member : set) domains.insert((member.incarnation - 1) % 5);
    EXPECT_EQ(domains.size(), kReplicaCount);
  }
}

TEST(ReplicaPlacementTest, ReplacesDeadMemberFromAnUnusedDomainAndMovesNothingElse) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(8, 3)};
  const ReplicaPlacement before = place_new_groups(18, constraints);
  std::erase(constraints.stores, Candidate{make_id(1), 1});

  ReplicaPlacement expected = before;
  std::ranges::replace(expected.replica_sets[0], make_id(1), make_id(7));
  EXPECT_NE(expected, before);
  EXPECT_EQ(place_replicas(before, constraints), expected);
}

TEST(ReplicaPlacementTest, UsesSpareOfTheSameDomainUntilABetterOneAppears) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(4, 3)};
  ReplicaPlacement placement = place_new_groups(4, constraints);
  std::erase(constraints.stores, Candidate{make_id(2), 2});
  placement = place_replicas(placement, constraints);
  EXPECT_THAT(get_members(placement, 0), ElementsAre(make_id(0), make_id(1), make_id(3)));

  constraints.stores.push_back({make_id(9), 2});
  EXPECT_THAT(get_members(place_replicas(placement, constraints), 0),
              testing::IsSupersetOf({make_id(1), make_id(9)}));
}

TEST(ReplicaPlacementTest, AddedSetTakesOnlyItsShare) {
  const ReplicaPlacement before = place_new_groups(72, {kReplicaCount, make_candidates(9, 3)});
  EXPECT_EQ(
      count_moved_groups(before, place_replicas(before, {kReplicaCount, make_candidates(12, 3)})),
      18);
}

TEST(ReplicaPlacementTest, KeepsUnevenWeightsAndGivesAReplacementTheMean) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(4, 3)};
  ReplicaPlacement placement = place_new_groups(12, constraints);
  placement.weights = {{make_id(0), 0}, {make_id(1), 7}, {make_id(2), 5}};
  const auto place_and_count = [&] {
    placement = place_replicas(placement, constraints);
    return count_items(placement.list_slot_nodes(), placement.leader_slots);
  };
  EXPECT_EQ(place_and_count(), placement.weights);

  constraints.stores.erase(constraints.stores.begin());
  EXPECT_EQ(place_and_count(), (NodeWeights{{make_id(1), 5}, {make_id(2), 3}, {make_id(3), 4}}));
}

TEST(ReplicaPlacementTest, PrefersASubstituteToASpareInAMembersDomainAndToDissolving) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(10, 3)};
  const ReplicaPlacement before = place_new_groups(27, constraints);
  std::erase(constraints.stores, Candidate{make_id(8), 2});
  constraints.dissolves_degraded_sets = true;
  ReplicaPlacement expected = before;
  expected.substitutes[2] = {make_id(2)};
  EXPECT_EQ(place_replicas(before, constraints), expected);
}

TEST(ReplicaPlacementTest, DissolvesDegradedSetOnlyWhenAllowed) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(9, 1)};
  const ReplicaPlacement before = place_new_groups(27, constraints);
  constraints.stores.pop_back();
  EXPECT_EQ(place_replicas(before, constraints), before);

  constraints.dissolves_degraded_sets = true;
  EXPECT_EQ(count_moved_groups(before, place_replicas(before, constraints)), 9);
}

TEST(ReplicaPlacementTest, DissolvesNoSetAfterTheLossOfOneOfThreeDomains) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(9, 3)};
  const ReplicaPlacement before = place_new_groups(27, constraints);
  constraints.dissolves_degraded_sets = true;
  std::erase_if(constraints.stores, [](const Candidate& store) { return store.domain == 2; });
  EXPECT_EQ(place_replicas(before, constraints), before);
}

TEST(ReplicaPlacementTest, MergesSetsWithOneMemberWhenEnoughDomainsRemain) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(9, 9)};
  const ReplicaPlacement before = place_new_groups(12, constraints);
  std::erase_if(constraints.stores, [](const Candidate& store) { return store.domain % 3 != 0; });
  constraints.dissolves_degraded_sets = true;
  const ReplicaPlacement after = place_replicas(before, constraints);
  EXPECT_EQ(after.replica_sets.size(), 1);
  check_replica_properties(after, constraints);
}

TEST(ReplicaPlacementTest, InfersThePlacementOfAHalfFinishedRepair) {
  ReplicaConstraints constraints{kReplicaCount, make_candidates(7, 3)};
  const ReplicaPlacement before = place_new_groups(24, constraints);
  constraints.stores.erase(constraints.stores.begin());
  const ReplicaPlacement after = place_replicas(before, constraints);
  std::vector<ObservedGroup> groups;
  for (std::size_t group = 0; group < 24; ++group) {
    const std::set<NodeId> voters = get_members(group == 0 ? after : before, group);
    groups.push_back({{voters.begin(), voters.end()}, *voters.rbegin()});
  }

  const auto inferred = place_replicas(infer_replica_placement(groups, constraints), constraints);
  EXPECT_EQ(count_moved_groups(after, inferred), 0);
}

TEST(ReplicaPlacementTest, NodesForShardsFormASetWithEveryShardAndNoPartition) {
  ReplicaConstraints constraints{.replica_count = kReplicaCount,
                                 .stores = make_candidates(10, 3),
                                 .shard_function_ids = {1, 1, 2, 2}};
  for (const int index : {1, 3, 8}) constraints.stores[index].holds_only_shards = true;
  ReplicaPlacement placement = place_new_groups(24, constraints);
  for (const std::set<NodeId>& expected : {std::set{make_id(1), make_id(3), make_id(8)},
                                           std::set{make_id(1), make_id(9), make_id(8)}}) {
    for (std::size_t group = 0; group < 24; ++group) {
      EXPECT_EQ(get_members(placement, group) == expected, group >= 20) << group;
    }
    constraints.stores.erase(constraints.stores.begin() + 3);
    placement = place_replicas(placement, constraints);
  }
}

TEST(ReplicaPlacementTest, TheShardsOfOneFunctionUseSeparateSetsOfNodesForShards) {
  ReplicaConstraints constraints{.replica_count = kReplicaCount,
                                 .stores = make_candidates(15, 3),
                                 .shard_function_ids = {1, 1, 1}};
  for (int index = 6; index < 15; ++index) constraints.stores[index].holds_only_shards = true;
  const ReplicaPlacement placement = place_new_groups(9, constraints);
  std::set<NodeId> members;
  for (std::size_t shard = 6; shard < 9; ++shard) members.merge(get_members(placement, shard));
  std::set<NodeId> expected;
  for (int index = 6; index < 15; ++index) expected.insert(make_id(index));
  EXPECT_EQ(members, expected);
}

// `bench` assigns CPUs by this layout.
TEST(ReplicaPlacementTest, OnOneHostTheShardsFillTheLastSetAndEachOtherNodeLeadsOnePartition) {
  const ReplicaPlacement placement = place_new_groups(18, {.replica_count = kReplicaCount,
                                                           .stores = make_candidates(18, 3),
                                                           .shard_function_ids = {1, 2, 3}});
  for (std::size_t group = 0; group < 18; ++group) {
    EXPECT_EQ(placement.list_slot_nodes()[placement.leader_slots[group]], make_id(group));
  }
}

TEST(ReplicaPlacementTest, ShardsOfOneFunctionAreOnDifferentSets) {
  const ReplicaConstraints constraints{.replica_count = kReplicaCount,
                                       .stores = make_candidates(24, 3),
                                       .shard_function_ids = {1, 1}};
  const ReplicaPlacement placement = place_new_groups(22, constraints);

  check_replica_properties(placement, constraints);
  EXPECT_NE(get_members(placement, 20), get_members(placement, 21));
}

TEST(ReplicaPlacementTest, EachNodeSucceedsOneLeaderIfEachLeadsOneGroup) {
  const ReplicaPlacement placement = place_new_groups(12, {kReplicaCount, make_candidates(12, 3)});
  EXPECT_THAT(placement.successor_slots,
              testing::UnorderedElementsAreArray(placement.leader_slots));
}

TEST(ReplicaPlacementTest, KeepsItsPropertiesWhileNodesComeAndGo) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::size_t domain_count = 1 + random() % 6;
    ReplicaConstraints constraints{kReplicaCount, make_candidates(3 + random() % 20, domain_count)};
    ReplicaPlacement placement = place_new_groups(1 + random() % 80, constraints);
    for (int step = 0; step < 30; ++step) {
      if (random() % 2 == 0 || constraints.stores.empty()) {
        constraints.stores.push_back({make_id(100 + step), random() % domain_count});
      } else {
        const auto victim = constraints.stores.begin() + random() % constraints.stores.size();
        if (random() % 2 == 0) constraints.drained_nodes.push_back(victim->id);
        constraints.stores.erase(victim);
      }
      constraints.dissolves_degraded_sets = random() % 2 == 0;
      placement = place_replicas(placement, constraints);
      check_replica_properties(placement, constraints);
    }
  }
}

// All nodes are on one host.
StoreTopology make_topology(std::uint32_t partition_count, std::uint32_t leader_count) {
  StoreTopology topology{.store_counts = {{HostIp{}, leader_count}}};
  for (std::uint32_t index = 0; index < partition_count; ++index) {
    topology.partitions.push_back({index % leader_count});
  }
  return topology;
}

class InstancePlacementTest : public testing::Test {
 protected:
  void create_partitions(std::size_t partition_count, std::size_t leader_count) {
    placement = {{}, std::vector<InstancePair>(partition_count)};
    topology = make_topology(partition_count, leader_count);
  }

  // Returns the number of partitions whose active instance changed.
  int place_on(std::vector<Candidate> instances, const std::map<std::uint16_t, NodeId>& pins = {}) {
    const std::vector<InstancePair> before = placement.partitions;
    placement.instances = std::move(instances);
    place_partitions(placement, topology, pins);
    int moved_count = 0;
    for (std::size_t index = 0; index < before.size(); ++index) {
      moved_count += before[index].active != placement.partitions[index].active;
    }
    return moved_count;
  }

  std::vector<int> count_actives(const std::vector<Candidate>& instances) const {
    std::vector<int> counts;
    counts.reserve(instances.size());
    for (const Candidate& instance : instances) {
      counts.push_back(
          std::ranges::count(placement.partitions, instance.id, &InstancePair::active));
    }
    return counts;
  }

  // The partitions that can stay are those within an even split that favors the fullest.
  int compute_fewest_moves(const std::vector<Candidate>& instances) const {
    std::vector<int> counts = count_actives(instances);
    std::ranges::sort(counts, std::greater{});
    const std::size_t total = placement.partitions.size();
    int moved_count = total;
    for (std::size_t rank = 0; rank < counts.size(); ++rank) {
      moved_count -=
          std::min<int>(counts[rank], total / counts.size() + (rank < total % counts.size()));
    }
    return moved_count;
  }

  void check_standbys() const {
    std::map<NodeId, std::uint64_t> domains;
    std::set<std::uint64_t> distinct_domains;
    for (const Candidate& instance : placement.instances)
      distinct_domains.insert(domains[instance.id] = instance.domain);
    for (const auto& [active, standby] : placement.partitions) {
      ASSERT_EQ(domains.contains(standby), domains.size() > 1);
      EXPECT_NE(standby, active);
      EXPECT_TRUE(distinct_domains.size() == 1 || domains.at(active) != domains.at(standby));
    }
  }

  std::size_t get_max_peer_count() const {
    std::map<std::uint32_t, std::set<NodeId>> peers;
    std::size_t max_count = 0;
    for (std::size_t index = 0; index < topology.partitions.size(); ++index) {
      std::set<NodeId>& own = peers[topology.partitions[index].leader_slot];
      own.insert({placement.partitions[index].active, placement.partitions[index].standby});
      max_count = std::max(max_count, own.size());
    }
    return max_count;
  }

  // Returns the most partitions that one instance takes over if those of `failed` end.
  int count_largest_takeover(const std::vector<Candidate>& failed) const {
    std::map<NodeId, int> counts;
    int largest_count = 0;
    for (const auto& [active, standby] : placement.partitions) {
      if (std::ranges::count(failed, active, &Candidate::id) == 0) continue;
      largest_count = std::max(largest_count, ++counts[standby]);
    }
    return largest_count;
  }

  SegmentPlacement placement;
  StoreTopology topology;
};

TEST_F(InstancePlacementTest, BalancesWithTheFewestMovesWhileInstancesComeAndGo) {
  for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    create_partitions(1 + random() % 100, 1 + random() % 12);
    const std::size_t domain_count = 1 + random() % 5;
    std::vector<Candidate> instances = make_candidates(1 + random() % 10, domain_count);
    for (int step = 0; step < 15; ++step) {
      const int fewest_moves = compute_fewest_moves(instances);
      EXPECT_EQ(place_on(instances), fewest_moves);
      EXPECT_LE(get_spread(count_actives(instances)), 1);
      check_standbys();
      const SegmentPlacement first = placement;
      place_on(instances);
      EXPECT_EQ(placement, first);
      if (random() % 2 == 0 || instances.size() == 1) {
        instances.push_back({make_id(100 + step), random() % domain_count});
      } else {
        instances.erase(instances.begin() + random() % instances.size());
      }
    }
  }
}

TEST_F(InstancePlacementTest, KeepsTheWeightOfASlowInstanceWhileOthersComeAndGo) {
  create_partitions(18, 3);
  placement.weights = {{make_id(0), 2}, {make_id(1), 8}, {make_id(2), 8}};
  place_on(make_candidates(3, 3));
  EXPECT_THAT(count_actives(placement.instances), ElementsAre(2, 8, 8));

  place_on(make_candidates(4, 3));
  EXPECT_THAT(count_actives(placement.instances), ElementsAre(2, 6, 6, 4));
  place_on(make_candidates(1, 3));
  EXPECT_THAT(count_actives(placement.instances), ElementsAre(18));
}

TEST_F(InstancePlacementTest, PeersOfALeaderDoNotGrowWithTheCluster) {
  for (const std::size_t scale : {1, 4, 16, 64}) {
    SCOPED_TRACE(scale);
    create_partitions(16 * scale, 3 * scale);
    place_on(make_candidates(3 * scale, 3));
    EXPECT_LE(get_max_peer_count(), 6);
    place_on(make_candidates(4 * scale, 3));
    EXPECT_LE(get_max_peer_count(), 8);
  }
}

TEST_F(InstancePlacementTest, FailureAddsTheLeastPossibleLoadToEachInstanceAlsoAfterRestarts) {
  for (const std::size_t domain_count : {3, 9}) {
    for (const int partitions_per_instance : {2, 3, 4}) {
      SCOPED_TRACE(testing::Message() << domain_count << " domains, " << partitions_per_instance);
      std::vector<Candidate> instances = make_candidates(18, domain_count);
      create_partitions(partitions_per_instance * instances.size(), instances.size());
      for (std::size_t step = 0; step < instances.size(); ++step) {
        place_on(instances);
        for (const Candidate& instance : instances) {
          ASSERT_EQ(count_largest_takeover({instance}), 1);
          std::vector<Candidate> domain = instances;
          std::erase_if(domain, [&](const auto& other) { return other.domain != instance.domain; });
          ASSERT_EQ(count_largest_takeover(domain),
                    divide_rounding_up(partitions_per_instance * domain.size(),
                                       instances.size() - domain.size()));
        }
        const std::uint64_t domain = instances.front().domain;
        instances.erase(instances.begin());
        place_on(instances);
        instances.push_back({make_id(100 + step), domain});
      }
    }
  }
}

TEST_F(InstancePlacementTest, InstancesThatTakeOverLoadNoSnapshotForAStandby) {
  std::vector<Candidate> instances = make_candidates(15, 3);
  create_partitions(30, 15);
  place_on(instances);
  const SegmentPlacement before = placement;
  instances.erase(instances.begin());
  place_on(instances);

  const NodeWeights active_counts = placement.count_active_partitions();
  for (std::size_t index = 0; index < placement.partitions.size(); ++index) {
    const NodeId& standby = placement.partitions[index].standby;
    if (standby != before.partitions[index].standby) EXPECT_EQ(active_counts.at(standby), 2);
  }
}

TEST_F(InstancePlacementTest, PinMovesOnePartitionAndKeepsTheOldInstanceAsStandby) {
  create_partitions(16, 3);
  place_on(make_candidates(4, 4));
  const InstancePair before = placement.partitions[5];

  EXPECT_EQ(place_on(placement.instances, {{5, before.standby}}), 1);
  EXPECT_EQ(placement.partitions[5].active, before.standby);
  EXPECT_EQ(place_on(placement.instances), 1);
}

TEST(StandbyPlacementTest, InstancesBeyondThePartitionCountTakeEveryStandby) {
  SegmentPlacement placement{make_candidates(13, 3), std::vector<InstancePair>(11)};
  const StoreTopology topology = make_topology(11, 11);
  place_partitions(placement, topology, {});
  const SegmentPlacement first = placement;
  for (const InstancePair& pair : placement.partitions) {
    EXPECT_FALSE(pair.standby.is_empty());
    EXPECT_EQ(std::ranges::count(placement.partitions, pair.standby, &InstancePair::active), 0);
  }
  place_partitions(placement, topology, {});
  EXPECT_EQ(placement, first);
}

TEST(InstanceSelectionTest, DealsScarceSparesInTurnAndRespectsRequestedSegments) {
  std::vector<InstanceCandidate> candidates;
  for (const Candidate& node : make_candidates(5, 2)) candidates.push_back({node});
  candidates[4].segment_index = 1;
  std::vector<SegmentPlacement> segments(2);

  select_instances(segments, {4, 2}, candidates, make_topology(4, 3));
  EXPECT_EQ(segments[0].instances.size(), 3);
  EXPECT_THAT(segments[1].instances, ElementsAre(candidates[4].node, candidates[3].node));
}

TEST(InstanceSelectionTest, ScalingInKeepsTwoDomains) {
  std::vector<InstanceCandidate> candidates;
  for (const std::uint64_t domain : {0, 0, 0, 1}) {
    candidates.push_back({{make_id(candidates.size()), domain}, 0});
  }
  std::vector<SegmentPlacement> segments(1);
  select_instances(segments, {4}, candidates, make_topology(4, 3));
  select_instances(segments, {2}, candidates, make_topology(4, 3));
  EXPECT_THAT(segments[0].instances, ElementsAre(candidates[0].node, candidates[3].node));
}

TEST(ChoosePartitionsTest, RepeatedMovesToStandbysKeepTheCountsNearlyEven) {
  const std::uint32_t partition_count = 12;
  const StoreTopology topology = make_topology(partition_count, partition_count);
  for (const std::size_t instance_count : {2, 3, 4, 6}) {
    SegmentPlacement placement{make_candidates(instance_count, 3),
                               std::vector<InstancePair>(partition_count)};
    place_partitions(placement, topology, /*pins=*/{});
    std::map<std::uint16_t, NodeId> pins;
    for (int move = 0; move < 20; ++move) {
      const std::vector<std::uint16_t> partitions = choose_partitions(placement, 0.2, {});
      ASSERT_EQ(std::set(partitions.begin(), partitions.end()).size(), 2);
      for (const std::uint16_t index : partitions)
        pins[index] = placement.partitions[index].standby;
      place_partitions(placement, topology, pins);
      for (const Candidate& instance : placement.instances) {
        ASSERT_LE(std::ranges::count(placement.partitions, instance.id, &InstancePair::active),
                  partition_count / instance_count + 1)
            << instance_count << " instances, move " << move;
      }
    }
  }
}

TEST(AssignmentTest, KeepsOldInstancesUntilThePlannedOnesAreActiveAndWarm) {
  const NodeId old_active = make_id(0);
  const NodeId old_standby = make_id(1);
  const InstancePair plan{make_id(2), make_id(3)};
  const auto get_next = [&](const SegmentReport& segment_report) {
    return get_next_assignment(plan, segment_report, [](const NodeId&) { return true; });
  };

  EXPECT_THAT(get_next({old_active, {old_active, old_standby}}),
              ElementsAre(plan.active, old_active, plan.standby, old_standby));
  EXPECT_THAT(get_next({plan.active, {plan.active, old_active}}),
              ElementsAre(plan.active, plan.standby, old_active));
  EXPECT_THAT(get_next({plan.active, {plan.active, plan.standby, old_active}}),
              ElementsAre(plan.active, plan.standby));
}

}  // namespace
}  // namespace chainkeeper
