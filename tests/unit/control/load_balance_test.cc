#include "control/load_balance.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "memory_cluster.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

using Bins = std::vector<std::uint32_t>;
using Values = std::vector<double>;

// Bins whose utilization is `costs` times the sum of their items' `rates` times `item_costs`.
struct Machines {
  Bins bins;
  Values rates;
  Values costs = Values(std::ranges::max(bins) + 1, 0.04);
  Values item_costs = Values(bins.size(), 1);
  MoveCostFunction get_move_cost = [](std::uint32_t, std::uint32_t) {
    return MoveCost::kLoadsCache;
  };
  std::vector<LoadWindow> history;

  LoadWindow measure_window() const {
    LoadWindow window{bins, rates, Values(costs.size())};
    for (std::size_t item = 0; item < bins.size(); ++item) {
      window.utilizations[bins[item]] += rates[item] * item_costs[item] * costs[bins[item]];
    }
    return window;
  }

  double get_peak() const { return std::ranges::max(measure_window().utilizations); }

  Bins rebalance(const std::vector<LoadWindow>& windows) const {
    std::vector<LoadWindow> all_windows = history;
    all_windows.insert(all_windows.end(), windows.begin(), windows.end());
    Bins next = bins;
    for (const Exchange& exchange :
         choose_exchanges(fit_load_model(all_windows), windows, get_move_cost)) {
      exchange.apply([&](std::uint32_t item, std::uint32_t bin) { next[item] = bin; });
    }
    return next;
  }

  Bins rebalance() const { return rebalance({measure_window()}); }

  // Returns the number of items that have moved.
  int run_step() {
    const Bins next = rebalance();
    history.push_back(measure_window());
    const Bins previous = std::exchange(bins, next);
    return std::inner_product(previous.begin(), previous.end(), bins.begin(), 0, std::plus{},
                              std::not_equal_to{});
  }
};

// Both cases have the same utilizations until items 0 and 1 change bins.
TEST(LoadModelTest, TellsACostlyItemFromASlowBinAfterOneExchange) {
  for (const auto& [slowness, item_cost] : {std::pair(3.0, 1.0), std::pair(1.0, 3.0)}) {
    Machines machines{{0, 1, 2, 3}, Values(4, 5)};
    machines.costs[0] *= slowness;
    machines.item_costs[0] = item_cost;
    const LoadWindow before = machines.measure_window();
    std::swap(machines.bins[0], machines.bins[1]);
    machines.rates.assign(4, 8);
    const LoadModel model = fit_load_model(std::array{before, machines.measure_window()});
    EXPECT_NEAR(model.slownesses[0] / model.slownesses[1], slowness, 0.15 * slowness);
    EXPECT_NEAR(model.packet_costs[0] / model.packet_costs[1], item_cost, 0.15 * item_cost);
  }
}

TEST(ChooseExchangesTest, EndsWithACostlyItemAloneInABin) {
  Machines machines{{0, 0, 1, 1, 2, 2, 3, 3}, Values(8, 4)};
  machines.item_costs[0] = 4;
  for (int step = 0; machines.run_step() > 0; ++step) ASSERT_LT(step, 4);
  EXPECT_EQ(std::ranges::count(machines.bins, machines.bins[0]), 1);
}

TEST(ChooseExchangesTest, ExchangesAHeavyItemForALightOne) {
  Machines machines{{0, 0, 1, 1}, {9, 9, 4, 4}};
  EXPECT_EQ(machines.rebalance(), (Bins{1, 0, 0, 1}));
}

TEST(ChooseExchangesTest, DoesNotSwapItemsOfNearlyEqualRates) {
  const Machines machines{{0, 1}, {10.8, 10}, {0.07, 0.05}};
  EXPECT_EQ(machines.rebalance(), machines.bins);
}

TEST(ChooseExchangesTest, MovesAnItemOffASlowMachine) {
  Machines machines{{0, 0, 1, 1}, {5, 5, 5, 5}, {0.09, 0.03}};
  EXPECT_EQ(machines.rebalance(), (Bins{1, 0, 1, 1}));
}

TEST(ChooseExchangesTest, DoublesTheRateOfABinOnlyToRelieveOneThatIsSeveralTimesAsBusy) {
  const auto rebalance = [](double target_utilization) {
    return Machines{{0, 1, 2}, {1, 1, 1}, {0.95, target_utilization, 0.5}}.rebalance();
  };
  EXPECT_EQ(rebalance(0.45), (Bins{0, 1, 2}));
  EXPECT_EQ(rebalance(0.25), (Bins{1, 1, 2}));
}

TEST(ChooseExchangesTest, DoesNotTakeTheRateOfASaturatedBinForTheDemandOfItsItem) {
  const auto rebalance = [](double target_utilization) {
    return Machines{{0, 1, 2}, {0.125, 1, 1}, {8, target_utilization, 0.7}}.rebalance();
  };
  EXPECT_EQ(rebalance(0.6), (Bins{0, 1, 2}));
  EXPECT_EQ(rebalance(0.2), (Bins{1, 1, 2}));
}

TEST(ChooseExchangesTest, GivesABinAThirdItemOnlyForALargeGain) {
  Machines machines{{0, 0, 1, 1, 2, 2}, Values(6, 6)};
  machines.costs[0] *= 1.72;  // 83% against 48%, and 72% after a move.
  EXPECT_EQ(machines.rebalance(), machines.bins);
  machines.costs[0] *= 1.15;
  EXPECT_NE(machines.rebalance(), machines.bins);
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
  EXPECT_EQ(even.rebalance({even.measure_window(), burst.measure_window()}), even.bins);
}

TEST(ChooseExchangesTest, PrefersBinsThatHaveTheStateAndAvoidsThoseThatAcceptNoLoad) {
  const std::array windows{Machines{{0, 0, 1, 1, 2, 2}, {9, 8, 1, 2, 2, 3}}.measure_window()};
  const auto get_target = [&](std::optional<MoveCost> last_bin_cost) {
    const auto get_move_cost = [&](std::uint32_t, std::uint32_t bin) {
      return bin == 2 ? last_bin_cost : MoveCost::kLoadsCache;
    };
    return choose_exchanges(fit_load_model(windows), windows, get_move_cost).at(0).target_bin;
  };
  EXPECT_EQ(get_target(MoveCost::kLoadsCache), 1);
  EXPECT_EQ(get_target(MoveCost::kWarm), 2);
  EXPECT_EQ(get_target(std::nullopt), 1);
}

TEST(ChooseExchangesTest, AddsNoItemToASetWithAnOverloadedFollower) {
  const Machines machines{{0, 0, 0, 1, 1, 1}, Values(6, 1), Values(4)};
  const auto count_exchanges = [&](double follower_utilization) {
    const std::array windows{
        LoadWindow{machines.bins, machines.rates, {0.8, 0.8, 0.01, follower_utilization}}};
    return choose_exchanges(fit_load_model(windows), windows, machines.get_move_cost,
                            /*set_size=*/2)
        .size();
  };
  EXPECT_GT(count_exchanges(0.01), 0);
  EXPECT_EQ(count_exchanges(0.8), 0);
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
      const int move_count = machines.run_step();
      if (move_count == 0) break;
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

TEST_F(BalancedClusterTest, GivesNoPartitionToAnIdleNodeWhoseOnlyCpuIsBusy) {
  start_slow_machines();
  // Each node gets 15% of its host's time, and other processes leave only as much idle.
  cluster.edit_report = [&](const NodeId& node, NodeReport& report) {
    if (report.role != NodeRole::kStore) return;
    report.host_idle_time.value = 1s + (node == first_leader ? 0s : report.busy_time);
  };
  cluster.run_for(30s);
  EXPECT_EQ(measure_slow_machines().first, 3);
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

// Among hundreds of machines, some leader is always changing.
TEST_F(BalancedClusterTest, RelievesOnlyUndisturbedNodesWhileSomePartitionAlwaysLacksALeader) {
  const std::span groups = std::span(initial_status.groups).first(kPartitionCount);
  const NodeId disturbed_leader = std::ranges::find_if(groups, [&](const GroupStatus& group) {
                                    return !contains_node(group.voters, first_leader);
                                  })->leader;
  std::vector<std::uint32_t> partitions;
  for (const GroupStatus& group : groups) {
    if (group.leader == disturbed_leader) partitions.push_back(group.group.index);
  }
  ASSERT_GE(partitions.size(), 2);
  cluster.hide_leaders_in_turn(partitions);
  start_slow_machines();
  cluster.set_packet_cost(disturbed_leader, 6ms);
  cluster.run_for(30s);
  cluster.edit_report = nullptr;
  NodeRates rates = measure_rates();
  EXPECT_LT(rates.leaders[first_leader], 3);
  EXPECT_EQ(rates.leaders[disturbed_leader], partitions.size());
}

TEST_F(BalancedClusterTest, GivesNoPartitionToANodeThatAwaitsItsOwn) {
  start_traffic(1);
  set_packet_costs(3ms);
  for (const GroupStatus& group : std::span(initial_status.groups).first(kPartitionCount)) {
    if (!contains_node(group.voters, first_leader)) cluster.set_packet_cost(group.leader, 6ms);
  }
  cluster.dropped_command = MessageType::kTransferLeadership;
  cluster.set_paused(first_leader, true);
  cluster.run_for(400ms);
  cluster.set_paused(first_leader, false);
  cluster.run_for(20s);
  cluster.dropped_command.reset();
  EXPECT_EQ(measure_rates().leaders[first_leader], 3);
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

TEST_F(BalancedClusterTest, SpreadsTheLoadOfASetWithASubstitute) {
  start_traffic(1);
  set_packet_costs(3ms);
  cluster.kill_node(first_leader);
  cluster.run_for(12s);
  EXPECT_EQ(measure_peaks().first, 4);
}

TEST_F(BalancedClusterTest, KeepsEvenCountsIfBalancingIsOff) {
  cluster.replace_controller({.balances_load = false});
  start_slow_machines();
  cluster.run_for(15s);
  EXPECT_EQ(measure_slow_machines(), std::pair(3, 6));
}

// Whichever NAT has partition 0 is overloaded.
TEST(LoadBalancerTest, LearnsThatTheOverloadFollowsThePartition) {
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
  // The second move follows the expiry of the first one's measurements.
  ASSERT_THAT(move_seconds, testing::SizeIs(testing::AnyOf(2, 3)));
  EXPECT_LT(move_seconds[0], 20);
  EXPECT_GT(move_seconds[1], 120);
}

}  // namespace
}  // namespace chainkeeper
