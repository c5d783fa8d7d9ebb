#include "store/partition/batch_pacer.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  // Passes one batch through the chain, and returns the interval that then follows a batch.
  Duration commit_batch(Duration latency) {
    const MonotonicTime start = now_;
    pacer_.record_batch(++sequence_, start, start);
    now_ += latency;
    pacer_.record_checkpoint(sequence_ - 1, now_ - latency / 2, now_ - latency / 2);
    pacer_.record_checkpoint(sequence_, now_, now_);
    return pacer_.get_next_batch_time() - start;
  }

  Duration commit_batches(Duration latency) {
    for (int count = 0; count < 60; ++count) commit_batch(latency);
    return commit_batch(latency);
  }

  BatchPacer pacer_{/*function_count=*/4};

 private:
  MonotonicTime now_;
  std::uint64_t sequence_ = 0;
};

TEST_F(BatchPacerTest, IntervalFollowsAThirdOfTheLatency) {
  EXPECT_NEAR(commit_batches(3ms) / 1us, 1000, 1);
  EXPECT_NEAR(commit_batches(600us) / 1us, 200, 1);
}

TEST_F(BatchPacerTest, ShorterChainHoldsFewerBatches) {
  pacer_ = BatchPacer(/*function_count=*/1);

  EXPECT_NEAR(commit_batches(3ms) / 1us, 2000, 1);
}

TEST_F(BatchPacerTest, OneFailoverBarelyChangesTheInterval) {
  commit_batches(1500us);

  EXPECT_LT(commit_batch(500ms), 750us);
}

TEST_F(BatchPacerTest, IntervalGrowsWithTheRunsOfOtherEdges) {
  const auto get_interval = [&] { return pacer_.get_next_batch_time() - MonotonicTime(); };
  pacer_.record_run(/*edge=*/1);
  pacer_.record_run(/*edge=*/1);
  EXPECT_EQ(get_interval(), 0us);
  pacer_.record_run(/*edge=*/2);
  EXPECT_EQ(get_interval(), 525us);
  for (std::uint64_t edge = 3; edge < 100; ++edge) pacer_.record_run(edge);
  EXPECT_EQ(get_interval(), 1ms);
  pacer_.record_batch(/*end_sequence=*/100, MonotonicTime(), MonotonicTime());
  pacer_.record_run(/*edge=*/99);
  EXPECT_EQ(get_interval(), 0us);
}

TEST_F(BatchPacerTest, SmallBatchesWaitForACommitOnlyAfterASlowOne) {
  const auto commit_in_dilated_time = [&](std::uint64_t sequence, Duration host_latency) {
    pacer_.record_batch(sequence, MonotonicTime(), MonotonicTime());
    const bool has_waited = pacer_.awaits_commit();
    pacer_.record_checkpoint(sequence, MonotonicTime(host_latency / 16),
                             MonotonicTime(host_latency));
    EXPECT_FALSE(pacer_.awaits_commit());
    return has_waited;
  };
  EXPECT_FALSE(commit_in_dilated_time(1, 900ms));
  EXPECT_FALSE(commit_in_dilated_time(2, 2s));
  EXPECT_TRUE(commit_in_dilated_time(3, 2s));
  EXPECT_TRUE(commit_in_dilated_time(4, 1ms));
  EXPECT_FALSE(commit_in_dilated_time(5, 1ms));
}

TEST_F(BatchPacerTest, IntervalIsBounded) { EXPECT_NEAR(commit_batches(2s) / 1us, 10'000, 1); }

TEST(BatchPacerSpacingTest, OnlyBatchesOfSeveralEdgesWaitForTheFrameSpacing) {
  BatchPacer pacer(/*function_count=*/4);
  MonotonicTime now{1s};
  for (int batch = 1; batch <= 1000; ++batch) {
    pacer.record_run(/*edge=*/1);
    pacer.record_batch(batch, now, now);
    now += 1ms;
    pacer.record_checkpoint(batch, now, now);
    pacer.update_frame_spacing(batch * 40us, now);
  }
  ASSERT_GT(pacer.get_frame_spacing(), 10ms);
  pacer.record_run(/*edge=*/1);
  EXPECT_LT(pacer.get_next_batch_time(), now);
  pacer.record_run(/*edge=*/2);
  EXPECT_GT(pacer.get_next_batch_time(), now + 4ms);
}

// A saturated host sends no more than before, so only its latency shows the saturation.
TEST(BatchPacerSpacingTest, FrameSpacingGrowsWithTheLatencyOfASaturatedHost) {
  const auto find_spacing = [](Duration latency) {
    BatchPacer pacer(/*function_count=*/4);
    MonotonicTime now{1s};
    for (int batch = 1; batch <= 100; ++batch) {
      pacer.record_batch(batch, now, now);
      now += latency;
      pacer.record_checkpoint(batch, now, now);
      pacer.update_frame_spacing(batch * latency / 400, now);
    }
    return pacer.get_frame_spacing();
  };
  EXPECT_GT(find_spacing(200ms), 3 * find_spacing(30ms));
}

}  // namespace
}  // namespace chainkeeper
