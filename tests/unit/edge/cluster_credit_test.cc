// The oracles are the same run without any credit, and the fluid formula for a backlog.
#include <gtest/gtest.h>

#include "shared_host_model.h"

namespace chainkeeper::shared_host_model {
namespace {

Duration get_p99(const std::vector<Duration>& sorted_delays) {
  return sorted_delays.at(sorted_delays.size() * 99 / 100);
}

// The parameters are the number of edges, and the round trip in milliseconds.
class SharedHostTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // Runs both models, and returns the delays with and without credit.
  auto run_both(Duration duration, double load) {
    return std::pair(model.run_for(duration, load), oracle.run_for(duration, load));
  }

  Settings settings{.edge_count = static_cast<std::size_t>(std::get<0>(GetParam())),
                    .round_trip = std::get<1>(GetParam()) * 1ms,
                    .batch_interval = 15ms,
                    .mean_steal_duration = 12ms};
  Model model{settings};
  Model oracle{settings, /*has_credit_limit=*/false};
};

TEST_P(SharedHostTest, JitterThrottlesNoLoadBelowTheCapacity) {
  run_both(2s, 0.5);
  for (const double load : {0.5, 0.7, 0.9}) {
    const auto [delays, expected] = run_both(4s, load);
    EXPECT_LE(get_p99(delays), get_p99(expected) + settings.frame_spacing) << "load " << load;
  }
}

// A descheduled leader reports a wait like that of a full uplink.
TEST_P(SharedHostTest, SevenfoldRiseOfTheLoadWaitsOnlyBriefly) {
  for (int count = 0; count < 4; ++count) {
    run_both(2s, 0.1);
    const auto [delays, expected] = run_both(1s, 0.7);
    EXPECT_LE(delays.back(), expected.back() + 100ms);
  }
}

TEST_P(SharedHostTest, FailoverAtSeventyPercentDelaysNoPacketByOneSecond) {
  run_both(3s, 0.7);
  model.stall_leader(400ms);
  EXPECT_LT(model.run_for(4s, 0.7).back(), 1s);
}

// The backlog is 1.8 s of the capacity, which needs 3 s at the spare capacity.
TEST_P(SharedHostTest, OverloadEndsOnceItsBacklogHasDrained) {
  run_both(2s, 0.7);
  run_both(3s, 1.2);
  run_both(3s, 1.4);
  run_both(4s, 0.4);
  const auto [delays, expected] = run_both(2s, 0.4);
  EXPECT_LE(get_p99(delays), get_p99(expected) + settings.frame_spacing);
}

INSTANTIATE_TEST_SUITE_P(, SharedHostTest,
                         testing::Combine(testing::Values(1, 3, 14), testing::Values(2, 10, 30)));

// An expected failure. Each edge scales its own rate, so nothing makes the rates equal.
TEST(SharedHostKnownIssueTest, EdgesWaitAlikeNearFullLoad) {
  const auto measure_max_delay = [](bool has_credit_limit) {
    Model model({.edge_count = 3,
                 .round_trip = 2ms,
                 .batch_interval = 15ms,
                 .mean_steal_duration = 12ms,
                 .seed = 3},
                has_credit_limit);
    model.run_for(3s, 0.7);
    model.stall_leader(400ms);
    return model.run_for(10s, 0.98).back();
  };
  EXPECT_GT(measure_max_delay(true), measure_max_delay(false) + 250ms) << "the known issue is gone";
}

TEST(CostlyBatchTest, BacklogLeavesInLargeBatches) {
  Model model({.edge_count = 1,
               .frame_spacing = 0ms,
               .batch_interval = 0ms,
               .batch_duration = 100us,
               .steal_share = 0});
  model.run_for(2s, 0.4);
  model.run_for(2s, 1.4);
  EXPECT_GT(model.run_for(1s, 1.4).size(), 0.9 * model.get_capacity());
}

// Returns the packets that a backlog sends in 0.9 s with a round trip of 20 ms, once its uplink
// has a wait of 12 ms. That overflows once, or all the time.
std::uint64_t count_sent_packets(bool repeats_overflow) {
  ClusterCredit credit(kDefaultTargetDelay);
  MonotonicTime now{1000s};
  std::deque<std::pair<MonotonicTime, ClusterCredit::Mark>> frames;
  std::uint64_t first_count = 0;
  for (int tick = 0; tick < 1100; ++tick, now += 1ms) {
    FrameDelays delays{.uplink = tick < 200 ? 0ms : 12ms};
    delays.batch.add_delay(BatchStep::kCommit, 5ms);
    for (; !frames.empty() && frames.front().first + 20ms <= now; frames.pop_front())
      credit.retire_frame(frames.front().second, frames.front().first, delays);
    credit.poll(/*has_waiting_packets=*/true, now);
    if (tick == 200) first_count = credit.get_mark().record_count;
    if (tick == 200 || (tick > 200 && repeats_overflow)) credit.record_lost_segments();
    int count = 0;
    for (; count < 100 && credit.has_credit(); ++count) credit.record_sent_packet(1000);
    if (count > 0) frames.emplace_back(now, credit.get_mark());
  }
  return credit.get_mark().record_count - first_count;
}

TEST(ShortBufferTest, RepeatedOverflowLowersTheRateFurtherThanItsDelay) {
  EXPECT_LT(count_sent_packets(/*repeats_overflow=*/true),
            0.9 * static_cast<double>(count_sent_packets(/*repeats_overflow=*/false)));
}

}  // namespace
}  // namespace chainkeeper::shared_host_model
