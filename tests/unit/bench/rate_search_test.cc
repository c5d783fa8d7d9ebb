#include "bench/rate_search.h"

#include <gtest/gtest.h>

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

// Returns the trials of a search on a system with these capacities for probes and for full trials.
std::vector<TrialPlan> list_trials(double probe_capacity, double sustained_capacity) {
  std::vector<TrialPlan> trials;
  search_rate(800'000, 20s, [&](const TrialPlan& plan) {
    trials.push_back(plan);
    return plan.packets_per_second <= (plan.duration == 20s ? sustained_capacity : probe_capacity);
  });
  return trials;
}

TEST(RateSearchTest, FindsTheCapacityWithOneFullTrial) {
  for (const double capacity : {1'500.0, 47'000.0, 800'000.0, 6'250'000.0, 40'000'000.0}) {
    const std::vector<TrialPlan> trials = list_trials(capacity, capacity);

    EXPECT_EQ(std::ranges::count(trials, 20s, &TrialPlan::duration), 1);
    EXPECT_EQ(trials.back().duration, 20s);
    EXPECT_LE(trials.back().packets_per_second, capacity);
    EXPECT_GT(trials.back().packets_per_second, capacity / 1.05);
  }
}

TEST(RateSearchTest, LowersARateThatOnlyProbesHold) {
  const std::vector<TrialPlan> trials = list_trials(5'000'000, 4'500'000);

  EXPECT_EQ(trials.back().duration, 20s);
  EXPECT_LE(trials.back().packets_per_second, 4'500'000);
  EXPECT_GT(trials.back().packets_per_second, 4'000'000);
}

TEST(RateSearchTest, EndsWithACompleteTrialIfNoRateHolds) {
  for (const double probe_capacity : {0.0, 5'000'000.0}) {
    const std::vector<TrialPlan> trials = list_trials(probe_capacity, 0);

    EXPECT_LE(std::ranges::count(trials, 20s, &TrialPlan::duration), 13);
    EXPECT_EQ(trials.back().packets_per_second, kMinSearchRate);
    EXPECT_FALSE(trials.back().stops_on_failure);
  }
}

}  // namespace
}  // namespace chainkeeper::bench
