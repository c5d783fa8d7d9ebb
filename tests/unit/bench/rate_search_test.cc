#include "bench/rate_search.h"

#include <gtest/gtest.h>

namespace chainkeeper::bench {
namespace {

using namespace std::chrono_literals;

struct Search {
  std::optional<double> rate;
  std::vector<TrialPlan> trials;

  auto count_full_trials() const { return std::ranges::count(trials, 20s, &TrialPlan::duration); }
};

// Searches on a system with these capacities for probes and for full trials.
Search run_search(double probe_capacity, double sustained_capacity) {
  Search search;
  std::optional<TrialPlan> last_held;
  search.rate = search_rate(800'000, 20s, [&](const TrialPlan& plan) {
                  search.trials.push_back(plan);
                  const bool holds = plan.packets_per_second <=
                                     (plan.duration == 20s ? sustained_capacity : probe_capacity);
                  if (holds) last_held = plan;
                  return holds ? TrialVerdict::kHolds : TrialVerdict::kFails;
                }).highest_rate;
  if (search.rate) {
    EXPECT_EQ(last_held.value().packets_per_second, search.rate);
    EXPECT_EQ(last_held.value().duration, 20s);
  }
  return search;
}

TEST(RateSearchTest, FindsTheCapacityWithTwoFullTrials) {
  for (const double capacity : {1'500.0, 47'000.0, 800'000.0, 6'250'000.0, 40'000'000.0}) {
    const Search search = run_search(capacity, capacity);

    EXPECT_EQ(search.count_full_trials(), 2);
    EXPECT_LE(search.rate.value(), capacity);
    EXPECT_GT(search.rate.value(), capacity / 1.05);
  }
}

TEST(RateSearchTest, CorrectsProbesThatWereTooHighOrTooLow) {
  for (const double probe_capacity : {0.0, 1'000'000.0, 5'000'000.0, 20'000'000.0}) {
    const Search search = run_search(probe_capacity, 4'500'000);

    EXPECT_LE(search.count_full_trials(), 20);
    EXPECT_LE(search.rate.value(), 4'500'000);
    EXPECT_GT(search.rate.value(), 4'500'000 / 1.05);
  }
}

TEST(RateSearchTest, NeverOffersMoreThanThreeTimesTheCapacity) {
  for (const TrialPlan& plan : run_search(0, 4'500'000).trials) {
    EXPECT_LE(plan.packets_per_second, 3 * 4'500'000);
  }
}

TEST(RateSearchTest, EndsWithACompleteTrialIfNoRateHolds) {
  for (const double probe_capacity : {0.0, 5'000'000.0}) {
    const Search search = run_search(probe_capacity, 0);

    EXPECT_FALSE(search.rate);
    EXPECT_LE(search.count_full_trials(), 13);
    EXPECT_EQ(search.trials.back().packets_per_second, kMinSearchRate);
    EXPECT_FALSE(search.trials.back().stops_on_failure);
  }
}

TEST(RateSearchTest, RepeatsDisturbedTrials) {
  int trial_count = 0;
  const SearchResult result = search_rate(800'000, 20s, [&](const TrialPlan& plan) {
    if (++trial_count % 3 != 0) return TrialVerdict::kDisturbed;
    return plan.packets_per_second <= 4'500'000 ? TrialVerdict::kHolds : TrialVerdict::kFails;
  });
  EXPECT_FALSE(result.is_disturbed);
  EXPECT_EQ(result.highest_rate, run_search(4'500'000, 4'500'000).rate);
}

TEST(RateSearchTest, NeverDescendsOnDisturbedTrialsAndSaysSo) {
  TrialPlan last_plan;
  const SearchResult result = search_rate(800'000, 20s, [&](const TrialPlan& plan) {
    EXPECT_EQ(plan.packets_per_second, 800'000);
    last_plan = plan;
    return TrialVerdict::kDisturbed;
  });
  EXPECT_TRUE(result.is_disturbed);
  EXPECT_FALSE(result.highest_rate);
  EXPECT_FALSE(last_plan.stops_on_failure);
}

}  // namespace
}  // namespace chainkeeper::bench
