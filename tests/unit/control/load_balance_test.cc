#include "control/load_balance.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "memory_cluster.h"

namespace chainkeeper {
namespace {

using Bins = std::vector<std::uint32_t>;
using Values = std::vector<double>;

// Bins whose utilization is their packet rate times `costs`.
struct Machines {
  Bins bins;
  Values rates;
  Values costs = Values(std::ranges::max(bins) + 1, 0.04);

  LoadWindow measure_window() const {
    LoadWindow window{rates, Values(costs.size())};
    for (std::size_t item = 0; item < bins.size(); ++item) {
      window.utilizations[bins[item]] += rates[item] * costs[bins[item]];
    }
    return window;
  }

  double get_peak() const { return std::ranges::max(measure_window().utilizations); }

  LoadDistribution make_distribution() const {
    return {bins, /*set_size=*/1, std::vector<bool>(costs.size(), true),
            [](std::uint32_t, std::uint32_t) { return MoveKind::kCopy; }};
  }

  Bins rebalance(const LoadDistribution& distribution,
                 const std::vector<LoadWindow>& windows) const {
    Bins next = bins;
    for (const Exchange& exchange : choose_exchanges(distribution, windows))
      exchange.apply_to(next);
    return next;
  }

  Bins rebalance() const { return rebalance(make_distribution(), {measure_window()}); }
};

TEST(ChooseExchangesTest, ExchangesAHeavyItemForALightOne) {
  Machines machines{{0, 0, 1, 1}, {9, 9, 4, 4}};
  EXPECT_EQ(machines.rebalance(), (Bins{1, 0, 0, 1}));
}

TEST(ChooseExchangesTest, MovesADisruptiveItemOnlyOffAnOverloadedBin) {
  const Machines machines{{0, 0, 1, 1}, {9, 9, 4, 4}};
  const auto rebalance = [&](std::uint32_t disruptive_bin) {
    LoadDistribution distribution = machines.make_distribution();
    distribution.classify_move = [&](std::uint32_t item, std::uint32_t) {
      return machines.bins[item] == disruptive_bin ? MoveKind::kDisruptive : MoveKind::kWarm;
    };
    return machines.rebalance(distribution, {machines.measure_window()});
  };
  EXPECT_EQ(rebalance(0), (Bins{1, 0, 0, 1}));
  EXPECT_EQ(rebalance(1), machines.bins);
}

// Items 2 and 3 are shards, whose requests cost far more than their rates suggest.
TEST(ChooseExchangesTest, SeparatesDisruptiveItemsButDoesNotMoveOneThatIsAlone) {
  const auto rebalance = [](const Bins& bins, const Values& utilizations) {
    const Machines machines{bins, {10, 10, 1, 1}, Values(utilizations.size())};
    LoadDistribution distribution = machines.make_distribution();
    distribution.classify_move = [](std::uint32_t item, std::uint32_t bin) {
      return item >= 2 && bin >= 2 ? MoveKind::kDisruptive : MoveKind::kForbidden;
    };
    return machines.rebalance(distribution, {{machines.rates, utilizations}});
  };
  EXPECT_EQ(rebalance({0, 1, 2, 3}, {0.5, 0.5, 0.7, 0.4, 0.1}), (Bins{0, 1, 2, 3}));
  EXPECT_EQ(rebalance({0, 1, 2, 2}, {0.5, 0.5, 0.9, 0.3, 0.1}), (Bins{0, 1, 4, 2}));
}

TEST(ChooseExchangesTest, DoesNotSwapADisruptiveItemThatIsAlone) {
  const Machines machines{{0, 1}, {10, 7}, {0.09, 0.04}};
  LoadDistribution distribution = machines.make_distribution();
  distribution.classify_move = [](std::uint32_t item, std::uint32_t) {
    return item == 0 ? MoveKind::kDisruptive : MoveKind::kWarm;
  };
  EXPECT_EQ(machines.rebalance(distribution, {machines.measure_window()}), machines.bins);
}

TEST(ChooseExchangesTest, DoesNotSwapItemsOfNearlyEqualRates) {
  const Machines machines{{0, 1}, {10.8, 10}, {0.07, 0.05}};
  EXPECT_EQ(machines.rebalance(), machines.bins);
}

TEST(ChooseExchangesTest, MovesAnItemOffASlowMachine) {
  Machines machines{{0, 0, 1, 1}, {5, 5, 5, 5}, {0.09, 0.03}};
  EXPECT_EQ(machines.rebalance(), (Bins{1, 0, 1, 1}));
}

TEST(ChooseExchangesTest, DoublesTheRateOfABinOnlyToRelieveOneThatIsNearlySaturated) {
  const auto rebalance = [](double source_utilization) {
    return Machines{{0, 1, 2}, {1, 1, 1}, {source_utilization, 0.31, 0.4}}.rebalance();
  };
  EXPECT_EQ(rebalance(0.82), (Bins{0, 1, 2}));
  EXPECT_EQ(rebalance(0.95), (Bins{1, 1, 2}));
}

TEST(ChooseExchangesTest, KeepsASmallImbalanceAndOneThatNoExchangeReduces) {
  const Bins bins{0, 0, 1, 1};
  for (const Values& rates : {Values{10.5, 10.5, 9, 9}, Values{24, 0, 2, 3}, Values{0, 0, 0, 0}}) {
    EXPECT_EQ((Machines{bins, rates}.rebalance()), bins);
  }
}

TEST(ChooseExchangesTest, IgnoresABurstInOneWindow) {
  const Machines even{{0, 0, 1, 1}, {5, 5, 5, 5}};
  const Machines burst{even.bins, {9, 8, 1, 2}};
  EXPECT_EQ(
      even.rebalance(even.make_distribution(), {even.measure_window(), burst.measure_window()}),
      even.bins);
}

TEST(ChooseExchangesTest, PrefersBinsThatHaveTheStateAndAvoidsThoseThatAcceptNoLoad) {
  const Machines machines{{0, 0, 1, 1, 2, 2}, {9, 8, 1, 2, 3, 4}};
  LoadDistribution distribution = machines.make_distribution();
  const auto get_target = [&] {
    return choose_exchanges(distribution, std::array{machines.measure_window()}).at(0).target_bin;
  };
  EXPECT_EQ(get_target(), 1);
  distribution.classify_move = [](std::uint32_t, std::uint32_t bin) {
    return bin == 1 ? MoveKind::kCopy : MoveKind::kWarm;
  };
  EXPECT_EQ(get_target(), 2);
  distribution.accepts_load[2] = false;
  EXPECT_EQ(get_target(), 1);
}

TEST(ChooseExchangesTest, AddsNoItemToASetWithAnOverloadedFollower) {
  const Machines machines{{0, 0, 0, 1, 1, 1}, Values(6, 1), Values(4)};
  LoadDistribution distribution = machines.make_distribution();
  distribution.set_size = 2;
  const auto rebalance = [&](double follower_utilization) {
    return machines.rebalance(distribution,
                              {{machines.rates, {0.8, 0.8, 0.01, follower_utilization}}});
  };
  EXPECT_NE(rebalance(0.01), machines.bins);
  EXPECT_EQ(rebalance(0.8), machines.bins);
}

// Every other seed has machines whose speeds differ by up to a factor of 2.
TEST(ChooseExchangesTest, SettlesInSmallStepsThatNeverRaiseThePeak) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed / 2);
    const std::uint32_t bin_count = 2 + random() % 40;
    Machines machines{Bins(bin_count * 4 + random() % bin_count), {}, Values(bin_count, 0.1)};
    for (std::size_t item = 0; item < machines.bins.size(); ++item) {
      machines.bins[item] = item % bin_count;
      machines.rates.push_back(std::lognormal_distribution(0.0, 0.4)(random));
    }
    double total_speed = 0;
    for (double& cost : machines.costs) {
      if (seed % 2 == 1) cost *= std::uniform_real_distribution(1.0, 2.0)(random);
      total_speed += 1 / cost;
    }
    for (int step = 0;; ++step) {
      ASSERT_LT(step, 30);
      const double peak = machines.get_peak();
      const Bins previous = std::exchange(machines.bins, machines.rebalance());
      if (machines.bins == previous) break;
      const int move_count =
          std::inner_product(previous.begin(), previous.end(), machines.bins.begin(), 0,
                             std::plus{}, std::not_equal_to{});
      EXPECT_LE(move_count, 2 * std::max(bin_count / 4, 2U));
      EXPECT_LE(machines.get_peak(), peak);
    }
    const double ideal = std::reduce(machines.rates.begin(), machines.rates.end()) / total_speed;
    EXPECT_LE(machines.get_peak(), 1.25 * ideal);
  }
}

// Six store nodes, and three instances of each function. A step lasts 20 ms.
class BalancedClusterTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPartitionCount = 18;

  struct NodeRates {
    std::map<NodeId, int> leaders;  // Packets per step.
    std::map<NodeId, int> nats;
  };

  BalancedClusterTest() {
    nodes = cluster.add_stores(6);
    std::ranges::copy(cluster.add_instances(6), std::back_inserter(nodes));
    cluster.send_request(
        make_init_request(load_test_chain(kPartitionCount, 3), ClockMode::kCapture, 1, 1));
    initial_status = cluster.wait_until_converged();
    first_leader = initial_status.groups[0].leader;
    first_nat = initial_status.groups[0].partition->segments[0].active_instance;
  }

  // The partitions of the first leader share their instances.
  void start_traffic(int first_leader_packet_count) {
    for (const GroupStatus& group : std::span(initial_status.groups).first(kPartitionCount)) {
      packet_counts.push_back(group.leader == first_leader ? first_leader_packet_count : 1);
    }
    cluster.start_traffic(initial_status, packet_counts);
  }

  void set_packet_costs(Duration cost) {
    for (const NodeId& node : nodes) cluster.set_packet_cost(node, cost);
  }

  void start_slow_machines() {
    start_traffic(1);
    set_packet_costs(1ms);
    cluster.set_packet_cost(first_leader, 6ms);
    cluster.set_packet_cost(first_nat, 3ms);
  }

  NodeRates measure_rates() {
    NodeRates rates;
    const ClusterStatus status = cluster.wait_until_converged();
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const GroupStatus& group = status.groups[partition];
      rates.leaders[group.leader] += packet_counts[partition];
      rates.nats[group.partition->segments[0].active_instance] += packet_counts[partition];
    }
    return rates;
  }

  // Returns the most packets per step of any leader, and of any NAT.
  std::pair<int, int> measure_peaks() {
    const auto get_peak = [](const std::map<NodeId, int>& counts) {
      return std::ranges::max_element(counts, {}, &std::pair<const NodeId, int>::second)->second;
    };
    const NodeRates rates = measure_rates();
    return {get_peak(rates.leaders), get_peak(rates.nats)};
  }

  std::pair<int, int> measure_slow_machines() {
    NodeRates rates = measure_rates();
    return {rates.leaders[first_leader], rates.nats[first_nat]};
  }

  MemoryCluster cluster{20ms};
  std::vector<NodeId> nodes;
  ClusterStatus initial_status;
  NodeId first_leader;
  NodeId first_nat;
  std::vector<int> packet_counts;
};

TEST_F(BalancedClusterTest, SpreadsHotPartitionsAndThenMovesNothingEvenUnderANewController) {
  start_traffic(3);
  ASSERT_EQ(measure_peaks(), std::pair(9, 12));
  set_packet_costs(1650us);
  cluster.run_for(30s);
  EXPECT_THAT(measure_peaks(), testing::Pair(testing::Le(5), 8));
  EXPECT_EQ(cluster.count_moves_of_new_controller(20s), 0);
}

TEST_F(BalancedClusterTest, LeavesNodesAloneThatAreNotBusy) {
  start_traffic(3);
  set_packet_costs(300us);
  cluster.run_for(20s);
  EXPECT_EQ(measure_peaks(), std::pair(9, 12));
}

TEST_F(BalancedClusterTest, RelievesSlowMachinesUntilTheClusterIsIdle) {
  start_slow_machines();
  cluster.run_for(30s);
  EXPECT_EQ(measure_slow_machines(), std::pair(1, 2));
  EXPECT_EQ(cluster.count_moves_of_new_controller(20s), 0);

  set_packet_costs(0ms);
  cluster.run_for(15s);
  EXPECT_THAT(measure_slow_machines(), testing::Pair(testing::Ge(2), 6));
}

TEST_F(BalancedClusterTest, RelievesALeaderWhileAnInstanceKeepsFailing) {
  start_traffic(1);
  set_packet_costs(1ms);
  cluster.set_packet_cost(first_leader, 6ms);
  for (int step = 0; step < 40; ++step) {
    cluster.set_paused(first_nat, step % 2 == 0);
    cluster.run_for(step % 2 == 0 ? 400ms : 100ms);
  }
  const std::vector<GroupStatus> groups = cluster.fetch_status().groups;
  EXPECT_LT(std::ranges::count(std::span(groups).first(kPartitionCount), first_leader,
                               &GroupStatus::leader),
            3);
}

TEST_F(BalancedClusterTest, ANewControllerDoesNotKeepTheCountsOfAFailover) {
  start_traffic(1);
  set_packet_costs(1ms);
  cluster.set_paused(first_leader, true);
  cluster.run_for(400ms);
  ASSERT_NE(cluster.fetch_status().groups[0].leader, first_leader);
  cluster.set_paused(first_leader, false);
  cluster.replace_controller();
  cluster.run_for(3s);
  EXPECT_EQ(measure_rates().leaders[first_leader], 3);
}

TEST_F(BalancedClusterTest, KeepsEvenCountsIfBalancingIsOff) {
  cluster.replace_controller({.balances_load = false});
  start_slow_machines();
  cluster.run_for(15s);
  EXPECT_EQ(measure_slow_machines(), std::pair(3, 6));
}

// Whichever NAT has partition 0 is overloaded, which contradicts every prediction.
TEST(LoadBalancerTest, BacksOffIfTheOverloadFollowsThePartition) {
  MemoryCluster cluster(20ms);
  cluster.add_stores(3);
  cluster.add_instances(4);
  cluster.send_request(make_init_request(load_test_chain(2, 2), ClockMode::kCapture, 1, 1));
  const ClusterStatus status = cluster.wait_until_converged();
  cluster.start_traffic(status, {1, 1});
  std::vector<int> move_seconds;
  NodeId previous = status.segments[0].placement.partitions[0].active;
  for (int second = 0; second < 200; ++second) {
    const NodeId owner = cluster.fetch_status().segments[0].placement.partitions[0].active;
    if (std::exchange(previous, owner) != owner) move_seconds.push_back(second);
    for (const Candidate& nat : status.segments[0].placement.instances) {
      cluster.set_load(nat.id, nat.id == owner ? 0.9 : 0.1);
    }
    cluster.run_for(1s);
  }
  // Without the backoff there would be a move every 7 s.
  EXPECT_THAT(move_seconds, testing::SizeIs(testing::AllOf(testing::Ge(3), testing::Le(6))));
}

}  // namespace
}  // namespace chainkeeper
