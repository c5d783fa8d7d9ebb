#include "gateway/flush_schedule.h"

#include <array>
#include <deque>
#include <span>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

class FlushScheduleTest : public testing::Test {
 public:
  std::uint64_t get_in_flight_count(std::uint32_t partition) const {
    return in_flight_counts_[partition];
  }
  MonotonicTime get_next_flush_time(std::uint32_t /*partition*/) const { return next_flush_time_; }
  void flush_partitions(std::span<const std::uint32_t> partitions) {
    for (const std::uint32_t partition : partitions) {
      in_flight_counts_[partition] += std::exchange(open_counts_[partition], 0);
      flushed_partitions_.push_back(partition);
    }
  }

 protected:
  void SetUp() override {
    add_records(0, 1);
    ASSERT_THAT(flush_at(0us), ElementsAre(0));
  }

  void add_records(std::uint32_t partition, std::uint32_t count) {
    open_counts_[partition] += count;
    while (count-- > 0) schedule_.add_record(partition);
  }

  void receive_outcome(std::uint32_t partition, Duration offset = {}) {
    --in_flight_counts_[partition];
    if (schedule_.add_outcome(partition)) schedule_.end_sample(partition, kStart + offset);
  }

  // Partition 1 gets a record every `interval` for 1 s. Returns the last spacing of its flushes.
  Duration run_steady_load(Duration round_trip_time, Duration interval = 10us) {
    std::deque<Duration> outcome_times;
    std::vector<Duration> flush_times;
    for (const Duration end = offset_ + 1s; offset_ < end || !outcome_times.empty();
         offset_ += 10us) {
      for (; !outcome_times.empty() && outcome_times.front() <= offset_; outcome_times.pop_front())
        receive_outcome(1, offset_);
      if (offset_ >= end) continue;
      if (offset_ % interval == 0s) add_records(1, 1);
      if (flush_at(offset_).empty()) continue;
      outcome_times.resize(in_flight_counts_[1], offset_ + round_trip_time);
      flush_times.push_back(offset_);
    }
    return flush_times.back() - flush_times[flush_times.size() - 2];
  }

  std::vector<std::uint32_t> flush_at(Duration offset) {
    schedule_.flush_due_partitions(kStart + offset, *this);
    return std::exchange(flushed_partitions_, {});
  }

  Duration get_deadline_offset() const { return schedule_.get_deadline() - kStart; }
  void set_next_flush_offset(Duration offset) { next_flush_time_ = kStart + offset; }

 private:
  static constexpr MonotonicTime kStart{1s};

  FlushSchedule schedule_{/*partition_count=*/2, /*interval=*/500us, /*latency_target=*/5ms};
  std::array<std::uint64_t, 2> open_counts_{};
  std::array<std::uint64_t, 2> in_flight_counts_{};
  Duration offset_{};
  MonotonicTime next_flush_time_;
  std::vector<std::uint32_t> flushed_partitions_;
};

TEST_F(FlushScheduleTest, PartitionFlushesOncePerIntervalAndDelaysNoOther) {
  receive_outcome(0);
  add_records(0, 1);
  add_records(1, 1);
  EXPECT_THAT(flush_at(100us), ElementsAre(1));
  EXPECT_EQ(get_deadline_offset(), 500us);
  EXPECT_THAT(flush_at(500us), ElementsAre(0));
  EXPECT_THAT(flush_at(1s), IsEmpty());
}

TEST_F(FlushScheduleTest, SmallFrameWaitsForThePreviousOutcomes) {
  add_records(0, 3);
  EXPECT_THAT(flush_at(700us), IsEmpty());
  receive_outcome(0);
  EXPECT_THAT(flush_at(700us), ElementsAre(0));
}

TEST_F(FlushScheduleTest, LargeFrameKeepsTheFrameSpacing) {
  set_next_flush_offset(20ms);
  add_records(0, 100);
  EXPECT_THAT(flush_at(19ms), IsEmpty());
  EXPECT_EQ(get_deadline_offset(), 20ms);
  EXPECT_THAT(flush_at(20ms), ElementsAre(0));
}

TEST_F(FlushScheduleTest, SmallFrameWaitsAtMostFourIntervals) {
  add_records(0, 3);
  EXPECT_THAT(flush_at(700us), IsEmpty());
  EXPECT_EQ(get_deadline_offset(), 2ms);
  EXPECT_THAT(flush_at(2ms), ElementsAre(0));
}

TEST_F(FlushScheduleTest, SteadyLoadUsesWhatTheRoundTripLeavesOfTheLatencyTarget) {
  const auto is_near = [](Duration expected) {
    return AllOf(Ge(expected - 20us), Le(expected + 20us));
  };
  EXPECT_THAT(run_steady_load(/*round_trip_time=*/500us), is_near(4ms));
  EXPECT_THAT(run_steady_load(/*round_trip_time=*/2ms), is_near(1ms));
  EXPECT_THAT(run_steady_load(/*round_trip_time=*/20ms), is_near(500us));
  EXPECT_THAT(run_steady_load(/*round_trip_time=*/1ms), is_near(3ms));
}

TEST_F(FlushScheduleTest, PacketsWaitOnlyAtARateThatFillsALargeFrame) {
  EXPECT_EQ(run_steady_load(/*round_trip_time=*/300us, /*interval=*/1ms), 1ms);
  EXPECT_LE(run_steady_load(/*round_trip_time=*/300us, /*interval=*/200us), 600us);
  EXPECT_GE(run_steady_load(/*round_trip_time=*/300us, /*interval=*/100us), 4ms);
}

TEST_F(FlushScheduleTest, ExchangeAfterAPauseIsNotPaced) {
  run_steady_load(/*round_trip_time=*/500us);
  for (int index = 0; index < FlushSchedule::kMaxUnpacedFlushCount; ++index) {
    add_records(1, 1);
    EXPECT_THAT(flush_at(2s + index * 500us), ElementsAre(1));
    while (get_in_flight_count(1) > 0) receive_outcome(1, 2s + (index + 1) * 500us);
  }
}

TEST_F(FlushScheduleTest, LargeFrameWaitsForNoOutcome) {
  add_records(0, FlushSchedule::kMinLargeFrameRecordCount);
  EXPECT_THAT(flush_at(500us), ElementsAre(0));
}

}  // namespace
}  // namespace chainkeeper
