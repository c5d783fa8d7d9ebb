#include "bench/phase_profile.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "bench/trial.h"

namespace chainkeeper::bench {
namespace {

TEST(PhaseProfileTest, AttributesLateBatchesToTheirSlowPhase) {
  BatchDelays delays;
  delays.add_delay(BatchStep::kProcess, 500us);
  PhaseProfile profile;
  for (int count = 0; count < 98; ++count) profile.add_batch(2ms, 1ms, delays, /*is_late=*/false);
  PhaseProfile other;
  delays.add_delay(BatchStep::kCommit, 20ms);
  for (int count = 0; count < 2; ++count) other.add_batch(22ms, 1ms, delays, /*is_late=*/true);
  profile.merge(other);

  const Json phases = profile.describe_phases();
  EXPECT_EQ(phases["batches"], 100);
  EXPECT_EQ(phases["late_batches"], 2);
  EXPECT_EQ(phases["commit"], (Json{{"mean_us", 400},
                                    {"p50_us", 0},
                                    {"p90_us", 0},
                                    {"p99_us", 20'000},
                                    {"max_us", 20'000},
                                    {"late_mean_us", 20'000}}));
  EXPECT_EQ(phases["edge"]["mean_us"], 1000);
  EXPECT_EQ(phases["process"]["late_mean_us"], 500);
  EXPECT_EQ(phases["edge_link"]["max_us"], 500);
  EXPECT_EQ(phases["total"]["mean_us"], 2400);
}

// The wait at the edge is the longest phase of the late batches too, but does not make them late.
TEST(PhaseProfileTest, FailedTrialNamesThePhaseAndPartitionOfItsLatePackets) {
  TrialResult result;
  EXPECT_EQ(describe_late_packets(result), "no packet late");
  BatchDelays delays;
  result.phases.add_batch(4ms, 4ms, delays, /*is_late=*/false);
  delays.add_delay(BatchStep::kDispatch, 2ms);
  result.phases.add_batch(6ms, 4ms, delays, /*is_late=*/true);
  for (const Duration offset : {0s, 1s, 2s}) result.add_late_packet(/*partition=*/7, offset, 6ms);
  for (int count = 0; count < 2; ++count) result.add_late_packet(/*partition=*/3, 0s, 6ms);
  EXPECT_EQ(describe_late_packets(result), "late in dispatch, 60% in partition 7");
}

}  // namespace
}  // namespace chainkeeper::bench
