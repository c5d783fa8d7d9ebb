#include "control/load_balance.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "memory_cluster.h"

namespace chainkeeper {
namespace {

using Bins = std::vector<std::uint32_t>;
using Loads = std::vector<double>;

LoadDistribution make_distribution(const Bins& bins) {
  return {bins, std::vector<bool>(std::ranges::max(bins) + 1, true),
          [](std::uint32_t, std::uint32_t) { return false; }};
}

Bins rebalance_steady_items(const Bins& bins, const Loads& loads) {
  return rebalance_items(make_distribution(bins), {loads, loads});
}

Loads sum_by_bin(const Bins& bins, const Loads& loads) {
  Loads sums(std::ranges::max(bins) + 1);
  for (std::size_t item = 0; item < bins.size(); ++item) sums[bins[item]] += loads[item];
  return sums;
}

TEST(RebalanceItemsTest, ExchangesAHeavyItemForALightOne) {
  EXPECT_EQ(rebalance_steady_items({0, 0, 1, 1}, {9, 8, 1, 2}), (Bins{1, 0, 1, 0}));
}

TEST(RebalanceItemsTest, MovesOneItemToABinWithFewer) {
  EXPECT_EQ(rebalance_steady_items({0, 0, 1}, {5, 4, 1}), (Bins{0, 1, 1}));
}

TEST(RebalanceItemsTest, KeepsASmallImbalanceAndOneThatNoExchangeReduces) {
  const Bins bins{0, 0, 1, 1};
  EXPECT_EQ(rebalance_steady_items(bins, {11, 11, 9, 9}), bins);
  EXPECT_EQ(rebalance_steady_items(bins, {90, 1, 2, 3}), bins);
  EXPECT_EQ(rebalance_steady_items(bins, {0, 0, 0, 0}), bins);
}

TEST(RebalanceItemsTest, IgnoresABurstInOneWindow) {
  const Bins bins{0, 0, 1, 1};
  EXPECT_EQ(rebalance_items(make_distribution(bins), {Loads{5, 5, 5, 5}, Loads{9, 8, 1, 2}}), bins);
}

TEST(RebalanceItemsTest, PrefersBinsThatHaveTheState) {
  const Loads loads{9, 8, 1, 2, 3, 4};
  LoadDistribution distribution = make_distribution({0, 0, 1, 1, 2, 2});
  distribution.is_warm = [](std::uint32_t, std::uint32_t bin) { return bin != 1; };
  const Bins bins = rebalance_items(distribution, {loads, loads});
  EXPECT_EQ(bins[2], 1);
  EXPECT_EQ(bins[3], 1);
  EXPECT_NE(bins, distribution.bins);
}

TEST(RebalanceItemsTest, SettlesInSmallStepsThatNeverRaiseThePeak) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    const std::uint32_t bin_count = 2 + random() % 40;
    Bins bins(bin_count * 4 + random() % bin_count);
    Loads loads(bins.size());
    for (std::size_t item = 0; item < bins.size(); ++item) {
      bins[item] = item % bin_count;
      loads[item] = std::lognormal_distribution(0.0, 0.4)(random);
    }
    for (int step = 0;; ++step) {
      ASSERT_LT(step, 30) << seed;
      const Bins next = rebalance_steady_items(bins, loads);
      if (next == bins) break;
      const int move_count = std::inner_product(bins.begin(), bins.end(), next.begin(), 0,
                                                std::plus{}, std::not_equal_to{});
      EXPECT_LE(move_count, 2 * std::max(bin_count / 8, 1U)) << seed;
      EXPECT_LE(std::ranges::max(sum_by_bin(next, loads)),
                std::ranges::max(sum_by_bin(bins, loads)));
      bins = next;
    }
    const auto [min_count, max_count] =
        std::ranges::minmax(sum_by_bin(bins, Loads(bins.size(), 1)));
    EXPECT_LE(max_count - min_count, 1) << seed;
    const double mean = std::reduce(loads.begin(), loads.end()) / bin_count;
    EXPECT_LE(std::ranges::max(sum_by_bin(bins, loads)), 1.25 * mean) << seed;
  }
}

// The partitions of the first leader, which share their instances, get three times the traffic.
class UnevenTrafficTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPartitionCount = 18;

  UnevenTrafficTest() {
    nodes = cluster.add_stores(6);
    std::ranges::copy(cluster.add_instances(6), std::back_inserter(nodes));
    cluster.send_request(
        make_init_request(load_test_chain(kPartitionCount, 3), ClockMode::kCapture, 1, 1));
    const ClusterStatus status = cluster.wait_until_converged();
    for (const GroupStatus& group : std::span(status.groups).first(kPartitionCount)) {
      const bool is_hot = group.leader == status.groups[0].leader;
      packet_counts.push_back(is_hot ? 3 : 1);
    }
    cluster.start_traffic(status, packet_counts);
  }

  void set_loads(double load) {
    for (const NodeId& node : nodes) cluster.set_load(node, load);
  }

  // Returns the most packets per step of any leader, and of any NAT.
  std::pair<int, int> measure_peaks() {
    std::map<NodeId, int> leader_counts;
    std::map<NodeId, int> nat_counts;
    const ClusterStatus status = cluster.wait_until_converged();
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const GroupStatus& group = status.groups[partition];
      leader_counts[group.leader] += packet_counts[partition];
      nat_counts[group.partition->stages[0].active_instance] += packet_counts[partition];
    }
    const auto get_peak = [](const std::map<NodeId, int>& counts) {
      return std::ranges::max_element(counts, {}, &std::pair<const NodeId, int>::second)->second;
    };
    return {get_peak(leader_counts), get_peak(nat_counts)};
  }

  MemoryCluster cluster{20ms};
  std::vector<NodeId> nodes;
  std::vector<int> packet_counts;
};

TEST_F(UnevenTrafficTest, SpreadsHotPartitionsAndThenMovesNothingEvenUnderANewController) {
  ASSERT_EQ(measure_peaks(), std::pair(9, 12));
  set_loads(0.5);
  cluster.run_for(50s);
  EXPECT_EQ(measure_peaks(), std::pair(5, 8));

  cluster.command_counts.clear();
  cluster.replace_controller();
  cluster.run_for(20s);
  for (const MessageType type :
       {MessageType::kTransferLeadership, MessageType::kSetVoters, MessageType::kAssignInstances}) {
    EXPECT_EQ(cluster.command_counts[type], 0);
  }
}

TEST_F(UnevenTrafficTest, LeavesNodesAloneThatAreNotBusy) {
  set_loads(0.1);
  cluster.run_for(20s);
  EXPECT_EQ(measure_peaks(), std::pair(9, 12));
}

}  // namespace
}  // namespace chainkeeper
