#include "bench/cpu_plan.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

#include "bench/builtin_chain.h"
#include "chainkeeper/program.h"

namespace chainkeeper::bench {
namespace {

std::optional<CpuPlan> plan_default_cpus(Workload workload, std::uint32_t core_count,
                                         Layout layout = Layout::kSeparate) {
  const LoadedChain chain =
      load_chain(make_builtin_chain({workload, 30'000, /*seed=*/3},
                                    get_default_chain_options(workload, core_count, layout)),
                 get_builtin_functions());
  std::vector<std::uint32_t> cpus(core_count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return plan_dedicated_cpus(chain, choose_thread_count(chain.config, core_count), cpus);
}

CpuPlan plan_combined_cpus(Workload workload, std::uint32_t core_count) {
  return plan_default_cpus(workload, core_count, Layout::kCombined).value_or(CpuPlan{});
}

TEST(CpuPlanTest, LargeMachinesHaveAtMostTwoNodesPerCpu) {
  for (const Workload workload : {Workload::kOperator, Workload::kSmall, Workload::kConnections}) {
    for (const std::uint32_t core_count : {32, 40, 64}) {
      const CpuPlan plan = plan_default_cpus(workload, core_count).value_or(CpuPlan{});

      ASSERT_FALSE(plan.node_cpus.empty()) << get_name(workload) << " on " << core_count;
      for (const std::uint32_t cpu : plan.node_cpus) {
        EXPECT_LE(std::ranges::count(plan.node_cpus, cpu), 2);
        EXPECT_EQ(std::ranges::count(plan.generator_cpus, cpu), 0);
        EXPECT_EQ(std::ranges::count(plan.service_cpus, cpu), 0);
      }
    }
  }
}

TEST(CpuPlanTest, SharedGivesEachReplicaOfAShardItsOwnCpu) {
  for (const auto& [core_count, shard_count] : {std::pair(32, 3), std::pair(64, 6)}) {
    const CpuPlan plan = plan_combined_cpus(Workload::kShared, core_count);

    EXPECT_EQ(plan.shard_store_count, 3 * shard_count);
    ASSERT_EQ(plan.node_cpus.size(), 21 + 3 * shard_count + 20);
    for (int index = 0; index < 21 + 3 * shard_count; ++index) {
      EXPECT_EQ(std::ranges::count(plan.node_cpus, plan.node_cpus[index]), index < 20 ? 2 : 1);
      EXPECT_EQ(std::ranges::count(plan.service_cpus, plan.node_cpus[index]), 0);
    }
  }
}

TEST(CpuPlanTest, CombinedLayoutGivesEachLeaderAndInstanceOneCpu) {
  for (const auto& [workload, leader_count] :
       {std::pair(Workload::kSmall, 15U), std::pair(Workload::kOperator, 18U)}) {
    const CpuPlan plan = plan_combined_cpus(workload, 32);

    EXPECT_TRUE(plan.generator_cpus.empty());
    EXPECT_EQ(plan.shard_store_count, 3);
    ASSERT_EQ(plan.node_cpus.size(), 30 + 3);
    for (std::size_t index = 0; index < plan.node_cpus.size(); ++index) {
      const bool holds_shards = index >= leader_count && index < leader_count + 3;
      EXPECT_EQ(std::ranges::count(plan.node_cpus, plan.node_cpus[index]), holds_shards ? 3 : 1);
      EXPECT_EQ(std::ranges::count(plan.service_cpus, plan.node_cpus[index]), 0);
    }
  }
}

TEST(CpuPlanTest, SmallMachineHasNoPlan) {
  EXPECT_FALSE(plan_default_cpus(Workload::kOperator, 16));
}

}  // namespace
}  // namespace chainkeeper::bench
