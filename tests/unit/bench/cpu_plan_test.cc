#include "bench/cpu_plan.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

#include "bench/builtin_chain.h"
#include "chainkeeper/program.h"

namespace chainkeeper::bench {
namespace {

std::optional<CpuPlan> plan_default_cpus(Workload workload, std::uint32_t core_count) {
  const LoadedChain chain =
      load_chain(make_builtin_chain({workload, 30'000, /*seed=*/3},
                                    get_default_chain_options(workload, core_count)),
                 get_builtin_functions());
  std::vector<std::uint32_t> cpus(core_count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return plan_dedicated_cpus(chain, /*thread_count=*/core_count / 8, cpus);
}

TEST(CpuPlanTest, LargeMachinesHaveAtMostTwoNodesPerCpu) {
  for (const Workload workload :
       {Workload::kOperator, Workload::kSmall, Workload::kConnections, Workload::kShared}) {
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

TEST(CpuPlanTest, StoreNodesWithShardsKeepDedicatedCpus) {
  const CpuPlan plan = plan_default_cpus(Workload::kShared, 32).value_or(CpuPlan{});

  ASSERT_EQ(plan.node_cpus.size(), 24 + 20);
  // The two shards follow 20 partitions, so they are in the last two replica sets.
  for (std::size_t index = 18; index < 24; ++index) {
    EXPECT_EQ(std::ranges::count(plan.node_cpus, plan.node_cpus[index]), 1);
  }
}

TEST(CpuPlanTest, CombinedLayoutGivesEachLeaderAndInstanceOneCpu) {
  const ChainOptions options =
      get_default_chain_options(Workload::kOperator, 32, Layout::kCombined);
  const LoadedChain chain =
      load_chain(make_builtin_chain({Workload::kOperator, 30'000, /*seed=*/3}, options),
                 get_builtin_functions());
  std::vector<std::uint32_t> cpus(32);
  std::iota(cpus.begin(), cpus.end(), 0);
  const CpuPlan plan =
      plan_dedicated_cpus(chain, choose_thread_count(chain.config, 32), cpus).value_or(CpuPlan{});

  EXPECT_TRUE(plan.generator_cpus.empty());
  EXPECT_EQ(plan.shard_store_count, 3);
  ASSERT_EQ(plan.node_cpus.size(), 18 + 15);
  for (std::size_t index = 0; index < plan.node_cpus.size(); ++index) {
    const bool holds_shards = index >= 15 && index < 18;
    EXPECT_EQ(std::ranges::count(plan.node_cpus, plan.node_cpus[index]), holds_shards ? 3 : 1);
    EXPECT_EQ(std::ranges::count(plan.service_cpus, plan.node_cpus[index]), 0);
  }
}

TEST(CpuPlanTest, SmallMachineHasNoPlan) {
  EXPECT_FALSE(plan_default_cpus(Workload::kOperator, 16));
}

}  // namespace
}  // namespace chainkeeper::bench
