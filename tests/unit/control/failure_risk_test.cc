// Placements on hosts with several store nodes.
#include "control/failure_risk.h"

#include <gmock/gmock.h>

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

  ReplicaConstraints constraints{.replica_count = 3};
  ReplicaPlacement placement;

 private:
  std::uint64_t last_incarnation_ = 0;
};

TEST_F(HostPlacementTest, NoHostOrDomainHasAnAvoidableMajorityWhileNodesComeAndGo) {
  for (int seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constraints = {.replica_count = random() % 2 == 0 ? 3U : 5U, .shard_count = 2};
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
  constraints.shard_count = 1;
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
