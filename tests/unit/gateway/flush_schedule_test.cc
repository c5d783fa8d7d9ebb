#include "gateway/flush_schedule.h"

#include <array>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FlushScheduleTest : public testing::Test {
 public:
  std::uint64_t get_pending_count(std::uint32_t partition) const {
    return pending_counts_[partition];
  }
  void flush_partition(std::uint32_t partition) { flushed_partitions_.push_back(partition); }

 protected:
  void SetUp() override {
    add_records(0, 1);
    ASSERT_THAT(flush_at(0us), ElementsAre(0));
  }

  void add_records(std::uint32_t partition, std::uint32_t count) {
    pending_counts_[partition] += count;
    while (count-- > 0) schedule_.add_record(partition);
  }

  void receive_outcome(std::uint32_t partition) { --pending_counts_[partition]; }

  std::vector<std::uint32_t> flush_at(Duration offset) {
    schedule_.flush_due_partitions(kStart + offset, *this);
    return std::exchange(flushed_partitions_, {});
  }

  Duration get_deadline_offset() const { return schedule_.get_deadline() - kStart; }

 private:
  static constexpr MonotonicTime kStart{1s};

  FlushSchedule schedule_{/*partition_count=*/2, /*interval=*/500us};
  std::array<std::uint64_t, 2> pending_counts_{};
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

TEST_F(FlushScheduleTest, SmallFrameWaitsAtMostFourIntervals) {
  add_records(0, 3);
  EXPECT_THAT(flush_at(700us), IsEmpty());
  EXPECT_EQ(get_deadline_offset(), 2ms);
  EXPECT_THAT(flush_at(2ms), ElementsAre(0));
}

TEST_F(FlushScheduleTest, LargeFrameWaitsForNoOutcome) {
  add_records(0, FlushSchedule::kMinLargeFrameRecordCount);
  EXPECT_THAT(flush_at(500us), ElementsAre(0));
}

}  // namespace
}  // namespace chainkeeper
