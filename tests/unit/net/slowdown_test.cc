#include "net/slowdown.h"

#include <unistd.h>

#include <fstream>
#include <thread>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "net/descheduling_meter.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

class SlowdownTest : public testing::Test {
 protected:
  Slowdown run_for(Duration duration, int descheduled_percent) {
    for (const MonotonicTime end = now + duration; now < end;) {
      now += 10ms;
      tracker.record_interval(10ms, descheduled_percent * 100us, now);
    }
    return tracker.get_slowdown();
  }

  SlowdownTracker tracker;
  MonotonicTime now{100s};
  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / fmt::format("stat-{}", getpid());
};

TEST_F(SlowdownTest, WorkLeavesOnlyForAMuchFasterNode) {
  EXPECT_FALSE(run_for(10s, 20).should_yield_to({}, /*usual_percent=*/0));
  const Slowdown slowdown = run_for(2s, 50);
  EXPECT_TRUE(slowdown.should_yield_to({5}, /*usual_percent=*/0));
  EXPECT_FALSE(slowdown.should_yield_to({20}, /*usual_percent=*/0));
  EXPECT_FALSE(slowdown.should_yield_to({}, /*usual_percent=*/18));
  EXPECT_FALSE(slowdown.should_yield_to({0, /*has_penalty=*/true}, /*usual_percent=*/0));
  const Slowdown severe_slowdown = run_for(2s, 90);
  EXPECT_TRUE(severe_slowdown.should_yield_to({50, /*has_penalty=*/true}, kSlowPercent));
  EXPECT_FALSE(severe_slowdown.should_yield_to({70}, /*usual_percent=*/0));
}

TEST_F(SlowdownTest, OnePauseOnlyKeepsWorkFromReturning) {
  tracker.record_interval(5s + 10ms, 5s, now += 5s);
  EXPECT_FALSE(tracker.get_slowdown().should_yield_to({}, /*usual_percent=*/0));
  EXPECT_FALSE(Slowdown{}.may_return_work_to(tracker.get_slowdown()));
  tracker.record_interval(210ms, 200ms, now += 210ms);
  EXPECT_TRUE(tracker.get_slowdown().should_yield_to({}, /*usual_percent=*/0));
}

// A node with a CPU quota is slow only while it has work.
TEST_F(SlowdownTest, PenaltyDoublesWhileTheSlownessReturns) {
  for (const Duration expected_penalty : {1s, 2s, 4s, 8s, 16s, 16s}) {
    EXPECT_TRUE(run_for(300ms, 50).has_penalty);
    EXPECT_FALSE(Slowdown{}.may_return_work_to(run_for(expected_penalty - 100ms, 0)));
    EXPECT_TRUE(Slowdown{}.may_return_work_to(run_for(300ms, 0)));
  }
  run_for(17s, 0);
  run_for(300ms, 50);
  EXPECT_FALSE(run_for(1200ms, 0).has_penalty);
}

TEST_F(SlowdownTest, MeterCountsASleepOnlyIfTheLoopDidNotAskForIt) {
  DeschedulingMeter meter(StealMeter("/dev/null"), /*has_one_cpu=*/false);
  const MonotonicTime start_time = get_monotonic_time();
  meter.record_iteration({}, start_time, tracker);
  std::this_thread::sleep_for(20ms);
  const MonotonicTime wake_time = get_monotonic_time();
  meter.record_iteration(wake_time - start_time, wake_time, tracker);
  EXPECT_EQ(tracker.get_descheduled_time(), 0s);
  std::this_thread::sleep_for(100ms);
  meter.record_iteration({}, get_monotonic_time(), tracker);
  EXPECT_GT(tracker.get_descheduled_time(), 50ms);
}

TEST_F(SlowdownTest, MeterOfOneCpuCountsAStopButNoWaitInTheRunQueue) {
  std::ofstream(path) << "1 0 1\n";
  DeschedulingMeter meter(StealMeter("/dev/null"), /*has_one_cpu=*/true, path);
  meter.record_iteration({}, now, tracker);
  std::ofstream(path) << "1 100000000000 1\n";
  meter.record_iteration({}, now + 100s, tracker);
  EXPECT_EQ(tracker.get_descheduled_time(), 0s);
  std::ofstream(path) << "1 110000000000 1\n";
  meter.record_iteration({}, now + 200s, tracker);
  std::filesystem::remove(path);
  EXPECT_NEAR(tracker.get_descheduled_time() / 1.0s, 90, 1);
}

TEST_F(SlowdownTest, MeterOfOneCpuWithoutSchedulerStatisticsCountsOnlyStolenTime) {
  std::ofstream(path) << "cpu  100 2 30 800 4 5 6 53 70 1\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
  DeschedulingMeter meter(StealMeter(path), /*has_one_cpu=*/true, "/dev/null");
  meter.record_iteration({}, now, tracker);
  std::ofstream(path) << "cpu  160 2 70 800 4 5 6 53 70 1\n";
  meter.record_iteration({}, now + 1s, tracker);
  EXPECT_EQ(tracker.get_descheduled_time(), 0s);
  EXPECT_FALSE(tracker.get_slowdown().has_penalty);
  // The guest time in the ninth column is a part of the first.
  std::ofstream(path) << "cpu  190 2 70 820 4 5 6 103 90 1\n";
  meter.record_iteration({}, now + 2s, tracker);
  std::filesystem::remove(path);
  EXPECT_EQ(tracker.get_descheduled_time(), 500ms);
  EXPECT_TRUE(tracker.get_slowdown().has_penalty);
}

TEST_F(SlowdownTest, IdleTimeIncludesWaitsForInputAndOutputButNoStolenTime) {
  std::ofstream(path) << "cpu  100 2 30 800 4 5 6 53 70 1\n";
  EXPECT_EQ(read_idle_time(path), 8040ms);
  std::filesystem::remove(path);
  EXPECT_EQ(read_idle_time(path), 0s);
}

TEST_F(SlowdownTest, MeterOfManyCpusCountsTheStolenShareOfAWait) {
  std::ofstream(path) << "cpu  100 0 0 800 0 0 0 0\n";
  DeschedulingMeter meter(StealMeter(path), /*has_one_cpu=*/false);
  meter.record_iteration({}, now, tracker);
  meter.record_iteration(100s, now + 100s, tracker);
  EXPECT_EQ(tracker.get_descheduled_time(), 0s);
  std::ofstream(path) << "cpu  100 0 0 1200 0 0 0 400\n";
  meter.record_iteration(100s, now + 200s, tracker);
  std::filesystem::remove(path);
  // The CPU time of this thread explains a part.
  EXPECT_NEAR(tracker.get_descheduled_time() / 1.0s, 50, 1);
  EXPECT_TRUE(tracker.get_slowdown().should_yield_to({}, /*usual_percent=*/0));
}

}  // namespace
}  // namespace chainkeeper
