// Placements on hosts with several store nodes.
#include "control/failure_risk.h"

#include <gmock/gmock.h>

#include <bit>
#include <map>
#include <random>

#include "control/instance_placement.h"
#include "control/replica_placement.h"

namespace chainkeeper {
namespace {

class HostPlacementTest : public testing::Test {
 protected:
  Candidate make_node(std::uint32_t domain, std::uint32_t host, bool holds_only_shards = false) {
    return {{++last_incarnation_, {100 * domain + host, 1}}, domain, holds_only_shards};
  }

  void place_groups(std::size_t group_count = 12) {
    placement.leader_slots.resize(group_count, kUnplaced);
    placement = place_replicas(placement, constraints);
  }

  void remove_domain(std::uint64_t domain, bool is_drained) {
    std::erase_if(constraints.stores, [&](const Candidate& store) {
      if (is_drained && store.domain == domain) constraints.drained_nodes.push_back(store.id);
      return store.domain == domain;
    });
    place_groups();
  }

  std::vector<Candidate> list_voters(std::size_t set) const {
    std::vector<Candidate> voters = constraints.stores;
    std::erase_if(voters, [&](const Candidate& store) {
      return std::ranges::count(placement.replica_sets[set], store.id) +
                 std::ranges::count(placement.substitutes[set], store.id) ==
             0;
    });
    return voters;
  }

  // Compares with the counts of the store nodes, and not with FailureRisk.
  void expect_no_avoidable_majority(const auto& get_key) const {
    const std::size_t minority_count = (constraints.replica_count - 1) / 2;
    std::map<std::uint64_t, std::size_t> store_counts;
    std::size_t capacity = 0;
    for (const Candidate& store : constraints.stores) {
      capacity += ++store_counts[get_key(store)] <= minority_count ? 1 : 0;
    }
    if (capacity < constraints.replica_count) return;
    for (std::size_t set = 0; set < placement.replica_sets.size(); ++set) {
      std::map<std::uint64_t, std::size_t> counts;
      for (const Candidate& voter : list_voters(set))
        EXPECT_LE(++counts[get_key(voter)], minority_count);
    }
  }

  // Replaces the placement by the one that a new controller infers.
  void restart_controller() {
    std::vector<ObservedGroup> groups;
    for (const std::uint32_t slot : placement.leader_slots) {
      ObservedGroup& group = groups.emplace_back();
      if (slot == kUnplaced) continue;
      group.leader = placement.list_slot_nodes()[slot];
      for (const Candidate& voter : list_voters(slot / constraints.replica_count)) {
        group.voters.push_back(voter.id);
      }
    }
    placement = place_replicas(infer_replica_placement(groups, constraints), constraints);
  }

  std::vector<Candidate> select_stores(std::uint32_t mask) const {
    std::vector<Candidate> stores;
    for (; mask != 0; mask &= mask - 1) {
      stores.push_back(constraints.stores[std::countr_zero(mask)]);
    }
    return stores;
  }

  // Searches all subsets of the stores. Returns the bit masks of those with the least risk.
  std::vector<std::uint32_t> list_optimal_masks() const {
    std::map<FailureRisk, std::vector<std::uint32_t>> masks;
    for (std::uint32_t mask = 0; mask < 1U << constraints.stores.size(); ++mask) {
      if (std::cmp_not_equal(std::popcount(mask), constraints.replica_count)) continue;
      masks[compute_risk(select_stores(mask), constraints.replica_count)].push_back(mask);
    }
    return masks.begin()->second;
  }

  // Returns the highest number of disjoint sets of one kind that have the least risk.
  int count_possible_sets(bool is_for_shards) const {
    std::vector<std::uint32_t> masks = list_optimal_masks();
    std::erase_if(masks, [&](std::uint32_t mask) {
      return std::ranges::count(select_stores(mask), !is_for_shards,
                                &Candidate::holds_only_shards) > 0;
    });
    std::vector<int> counts(1U << constraints.stores.size());  // By the mask of the usable stores.
    for (std::uint32_t usable = 0; usable < counts.size(); ++usable) {
      for (const std::uint32_t mask : masks) {
        if ((usable & mask) != mask) continue;
        counts[usable] = std::max(counts[usable], counts[usable ^ mask] + 1);
      }
    }
    return counts.back();
  }

  // Counts the sets whose members are all alive and of one kind.
  int count_uniform_sets(bool is_for_shards) const {
    return std::ranges::count_if(placement.replica_sets, [&](const std::vector<NodeId>& set) {
      return std::ranges::all_of(set, [&](const NodeId& id) {
        const auto store = std::ranges::find(constraints.stores, id, &Candidate::id);
        return store != constraints.stores.end() && store->holds_only_shards == is_for_shards;
      });
    });
  }

  void expect_drained_members_replaced() const {
    if (constraints.stores.size() < constraints.replica_count) return;
    for (std::size_t set = 0; set < placement.replica_sets.size(); ++set) {
      const std::vector<NodeId>& members = placement.replica_sets[set];
      if (std::ranges::find_first_of(members, constraints.drained_nodes) == members.end()) continue;
      EXPECT_EQ(list_voters(set).size(), constraints.replica_count);
    }
  }

  // Stops, drains and restarts nodes and domains, and the controller. In the end all nodes run.
  void apply_random_faults(std::mt19937& random) {
    std::vector<Candidate> stopped;
    const auto restart_store = [&] {
      std::swap(stopped[random() % stopped.size()], stopped.back());
      stopped.back().id.incarnation = ++last_incarnation_;
      constraints.stores.push_back(stopped.back());
      stopped.pop_back();
    };
    for (int step = 0; step < 12 || !stopped.empty(); ++step) {
      constraints.dissolves_degraded_sets = random() % 2 == 0;
      if (!stopped.empty() && (step >= 12 || constraints.stores.empty() || random() % 2 == 0)) {
        for (std::size_t count = 1 + random() % stopped.size(); count > 0; --count) restart_store();
      } else {
        const Candidate victim = constraints.stores[random() % constraints.stores.size()];
        const bool stops_domain = random() % 3 == 0;
        const bool is_drained = random() % 2 == 0;
        std::erase_if(constraints.stores, [&](const Candidate& store) {
          if (stops_domain ? store.domain != victim.domain : store != victim) return false;
          if (is_drained) constraints.drained_nodes.push_back(store.id);
          stopped.push_back(store);
          return true;
        });
      }
      place_groups();
      expect_drained_members_replaced();
      if (random() % 4 == 0) restart_controller();
      ASSERT_EQ(place_replicas(placement, constraints), placement);
    }
    constraints.dissolves_degraded_sets = true;
    place_groups();
  }

  void expect_least_risk() const {
    const std::uint32_t size = constraints.replica_count;
    const FailureRisk least_risk = compute_risk(select_stores(list_optimal_masks().front()), size);
    EXPECT_FALSE(placement.replica_sets.empty());
    for (std::size_t set = 0; set < placement.replica_sets.size(); ++set) {
      if (list_voters(set).size() < size) continue;
      EXPECT_EQ(compute_risk(list_voters(set), size), least_risk);
    }
  }

  ReplicaConstraints constraints{.replica_count = 3};
  ReplicaPlacement placement;

 private:
  std::uint64_t last_incarnation_ = 0;
};

TEST_F(HostPlacementTest, NoHostOrDomainHasAnAvoidableMajorityWhileNodesComeAndGo) {
  for (int seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constraints = {.replica_count = random() % 2 == 0 ? 3U : 5U, .shard_function_ids = {1, 2}};
    placement = {};
    const std::uint32_t domain_count = 1 + random() % 5;
    const std::uint32_t host_count = 1 + random() % 3;
    const bool has_both_kinds = random() % 3 == 0;
    for (int step = 0; step < 30; ++step) {
      const std::uint32_t domain = random() % domain_count;
      constraints.dissolves_degraded_sets = random() % 2 == 0;
      if (random() % 6 == 0) {
        remove_domain(domain, /*is_drained=*/random() % 2 == 0);
      } else if (random() % 3 == 0 && !constraints.stores.empty()) {
        constraints.stores.erase(constraints.stores.begin() + random() % constraints.stores.size());
      } else {
        const std::uint32_t host = random() % host_count;
        for (std::uint32_t count = 1 + random() % 3; count > 0; --count) {
          constraints.stores.push_back(
              make_node(domain, host, has_both_kinds && random() % 2 == 0));
        }
      }
      place_groups();
      EXPECT_EQ(place_replicas(placement, constraints), placement);
      EXPECT_TRUE(constraints.stores.size() < constraints.replica_count ||
                  !placement.replica_sets.empty());
      expect_no_avoidable_majority([](const Candidate& store) { return store.id.address.ip; });
      expect_no_avoidable_majority([](const Candidate& store) { return store.domain; });
    }
  }
}

// A greedy choice need not be the best then, and depends on the order of the nodes.
TEST_F(HostPlacementTest, FormsASetAlthoughAHostIsInSeveralDomains) {
  for (int seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constraints.stores.clear();
    placement = {};
    for (std::uint32_t count = 3 + random() % 5; count > 0; --count) {
      constraints.stores.push_back(make_node(0, random() % 3));
      constraints.stores.back().domain = random() % 3;
    }
    place_groups();
    EXPECT_FALSE(placement.replica_sets.empty());
    EXPECT_EQ(place_replicas(placement, constraints), placement);
  }
}

TEST_F(HostPlacementTest, EverySetHasTheLeastRiskAlthoughHostsAreInSeveralDomains) {
  for (int seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constraints = {.replica_count = random() % 2 == 0 ? 3U : 5U, .shard_function_ids = {1, 2}};
    placement = {};
    const bool has_both_kinds = random() % 3 == 0;
    for (std::uint32_t count = constraints.replica_count + random() % 6; count > 0; --count) {
      const bool holds_only_shards = has_both_kinds && random() % 2 == 0;
      constraints.stores.push_back(
          make_node(0, random() % (constraints.replica_count + 1), holds_only_shards));
      constraints.stores.back().domain = random() % constraints.replica_count;
      place_groups();
    }
    expect_least_risk();
    apply_random_faults(random);
    expect_least_risk();
  }
}

TEST_F(HostPlacementTest, EachKindOfNodeFormsTheMostSetsPossibleAfterAnyFaults) {
  for (int seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constraints = {.replica_count = random() % 4 == 0 ? 5U : 3U, .shard_function_ids = {1, 2}};
    placement = {};
    const std::uint32_t domain_count = 2 + random() % 4;
    const std::uint32_t shard_node_count = random() % 2 * constraints.replica_count;
    const std::uint32_t node_count = 6 + random() % 6;
    for (std::uint32_t index = 0; index < node_count; ++index) {
      const bool is_for_shards = index < shard_node_count;
      const std::uint32_t domain = (is_for_shards ? index : random()) % domain_count;
      constraints.stores.push_back(make_node(domain, random() % 4, is_for_shards));
    }
    place_groups();
    apply_random_faults(random);
    expect_least_risk();
    for (const bool is_for_shards : {false, true}) {
      EXPECT_EQ(count_uniform_sets(is_for_shards), count_possible_sets(is_for_shards))
          << "is_for_shards: " << is_for_shards;
    }
  }
}

TEST_F(HostPlacementTest, NodesForShardsReturnToASetThatOrdinarySparesHaveRepaired) {
  constraints.shard_function_ids = {1};
  for (std::uint32_t index = 0; index < 8; ++index) {
    constraints.stores.push_back(make_node(index % 3, index, /*holds_only_shards=*/index >= 5));
  }
  place_groups();
  for (const int index : {7, 6}) {
    constraints.stores.erase(constraints.stores.begin() + index);
    place_groups();
  }
  for (const std::uint32_t domain : {0, 1}) {
    constraints.stores.push_back(make_node(domain, 9, /*holds_only_shards=*/true));
  }
  place_groups();
  EXPECT_THAT(list_voters(placement.leader_slots.back() / 3),
              testing::ElementsAreArray(std::span(constraints.stores).last(3)));
}

TEST_F(HostPlacementTest, SetExchangesOneMemberSoThatTheSparesFormAnother) {
  for (const std::uint32_t domain : {1, 2, 3}) constraints.stores.push_back(make_node(domain, 0));
  place_groups();
  const std::vector<NodeId> first_set = placement.replica_sets[0];
  for (const std::uint32_t domain : {0, 0, 1}) {
    constraints.stores.push_back(make_node(domain, constraints.stores.size()));
  }
  place_groups();
  EXPECT_EQ(count_uniform_sets(/*is_for_shards=*/false), 2);
  EXPECT_THAT(placement.replica_sets[0],
              testing::Contains(testing::AnyOfArray(first_set)).Times(2));
}

TEST_F(HostPlacementTest, DrainOfEveryOrdinaryNodeMovesThePartitionsToTheNodesForShards) {
  for (std::uint32_t host = 0; host < 3; ++host) constraints.stores.push_back(make_node(0, host));
  place_groups();
  for (std::uint32_t host = 3; host < 6; ++host) {
    constraints.stores.push_back(make_node(1, host, /*holds_only_shards=*/true));
  }
  remove_domain(0, /*is_drained=*/true);
  EXPECT_EQ(list_voters(placement.leader_slots[0] / 3), constraints.stores);
}

TEST_F(HostPlacementTest, FiveReplicasReturnToTwoTwoOneAfterEachRackRestarts) {
  constraints.replica_count = 5;
  for (std::uint32_t index = 0; index < 9; ++index)
    constraints.stores.push_back(make_node(index % 3, 0));
  place_groups();
  for (std::uint32_t round = 0; round < 6; ++round) {
    remove_domain(round % 3, /*is_drained=*/false);
    for (int count = 0; count < 3; ++count) constraints.stores.push_back(make_node(round % 3, 0));
    place_groups();
    ASSERT_EQ(list_voters(0).size(), 5);
    expect_no_avoidable_majority([](const Candidate& store) { return store.domain; });
  }
}

TEST_F(HostPlacementTest, NodesForShardsFormTheirOwnSetAgainAfterEachRackIsDrained) {
  constraints.shard_function_ids = {1};
  for (std::uint32_t index = 0; index < 6; ++index) {
    constraints.stores.push_back(make_node(index % 3, index / 3, /*holds_only_shards=*/index >= 3));
  }
  place_groups();
  for (std::uint32_t domain = 0; domain < 3; ++domain) {
    remove_domain(domain, /*is_drained=*/true);
    for (const bool holds_only_shards : {false, true}) {
      constraints.stores.push_back(make_node(domain, holds_only_shards ? 1 : 0, holds_only_shards));
      place_groups();
    }
    for (std::size_t group = 0; group < 12; ++group) {
      EXPECT_EQ(std::ranges::count(list_voters(placement.leader_slots[group] / 3), true,
                                   &Candidate::holds_only_shards),
                group == 11 ? 3 : 0);
    }
  }
}

TEST_F(HostPlacementTest, InstancesOfOneHostExchangeOneForASpareOfAnotherHostOrDomain) {
  const StoreTopology topology{std::vector<PartitionSite>(6), {{HostIp{}, 1}}};
  for (const std::uint32_t spare_domain : {1, 2}) {
    std::vector<InstanceCandidate> candidates{
        {make_node(1, 1)}, {make_node(1, 1)}, {make_node(1, 1)}};
    std::vector<SegmentPlacement> segments{{{}, std::vector<InstancePair>(6)}};
    select_instances(segments, {3}, candidates, topology);
    candidates.push_back({make_node(spare_domain, 2)});
    select_instances(segments, {3}, candidates, topology);
    place_partitions(segments[0], topology, /*pins=*/{});
    for (const InstancePair& pair : segments[0].partitions) {
      EXPECT_NE(pair.active.get_host(), pair.standby.get_host());
    }
  }
}

TEST_F(HostPlacementTest, HostsThatJoinInTurnLeaveNoSegmentOnOneHost) {
  const StoreTopology topology{std::vector<PartitionSite>(6), {{HostIp{}, 1}}};
  for (const auto& instance_counts : {std::vector{2U, 2U, 2U}, std::vector{2U, 4U}}) {
    std::vector<InstanceCandidate> candidates;
    std::vector<SegmentPlacement> segments(instance_counts.size());
    for (std::uint32_t host = 1; host <= instance_counts.size(); ++host) {
      while (candidates.size() < 6 * host / instance_counts.size())
        candidates.push_back({make_node(host, 0)});
      select_instances(segments, instance_counts, candidates, topology);
    }
    for (const SegmentPlacement& segment : segments) {
      EXPECT_NE(segment.instances.front().domain, segment.instances.back().domain);
    }
  }
}

TEST_F(HostPlacementTest, SegmentWithoutAnInstanceGetsTheNextSpare) {
  std::vector<InstanceCandidate> candidates{{make_node(1, 0), 0}};
  std::vector<SegmentPlacement> segments(2);
  select_instances(segments, {3, 3}, candidates, {});
  candidates.push_back({make_node(2, 0)});
  select_instances(segments, {3, 3}, candidates, {});
  EXPECT_THAT(segments[1].instances, testing::ElementsAre(candidates[1].node));
}

}  // namespace
}  // namespace chainkeeper
