#include "bench/cluster_benchmark.h"

#include <gtest/gtest.h>

namespace chainkeeper::bench {
namespace {

TEST(ClimbRateTest, EndsWithinASmallStepOfTheCapacityDespiteOneStall) {
  for (int stalled_trial = 0; stalled_trial < 8; ++stalled_trial) {
    int trial_count = 0;
    double highest_rate = 0;
    climb_rate(1000, [&](double rate) {
      const bool holds = trial_count++ != stalled_trial && rate <= 3000;
      if (holds) highest_rate = rate;
      return holds;
    });
    EXPECT_GT(highest_rate, 3000 / 1.061) << stalled_trial;
  }
}

}  // namespace
}  // namespace chainkeeper::bench
