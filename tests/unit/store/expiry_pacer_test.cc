#include "store/partition/expiry_pacer.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Row n is in the slot n * `slot_interval`, and expires at microsecond n.
RowStore make_expiring_rows(std::uint32_t row_count, std::uint32_t slot_interval) {
  RowStore rows(detail::kWordBytes);
  for (std::uint32_t index = 1; index <= row_count; ++index) {
    store_unaligned(rows.get_mutable_row(index * slot_interval),
                    detail::kUsedFlag | Duration(index * 1us).count());
  }
  return rows;
}

Time find_step_end(const RowStore& rows, Time stamp_time) {
  ExpiryPacer pacer(stamp_time);
  pacer.sample_rows(rows);
  return pacer.find_step_end();
}

TEST(ExpiryPacerTest, FewTimersInALargeTableShareOneStep) {
  EXPECT_GT(find_step_end(make_expiring_rows(10'000, 50), {}), Time{ExpiryPacer::kMinPeriod});
  EXPECT_EQ(find_step_end(make_expiring_rows(0, 50), {}), kNever);
}

TEST(ExpiryPacerTest, OneTimerBoundsAStepBecauseItCanRepeat) {
  EXPECT_NEAR((find_step_end(make_expiring_rows(1, 3), {}) - Time{}) / ExpiryPacer::kMinPeriod,
              ExpiryPacer::kTimersPerStep, 1);
}

TEST(ExpiryPacerTest, StepsHaveSimilarNumbersOfTimers) {
  constexpr std::uint32_t kRowCount = 500'000;
  constexpr double kExpectedCount = ExpiryPacer::kTimersPerStep;
  for (const std::uint32_t slot_interval : {1, 2, 7}) {
    RowStore rows = make_expiring_rows(kRowCount, slot_interval);
    Time time;
    for (Time end = find_step_end(rows, time); end < Time{kRowCount * 1us};
         end = find_step_end(rows, time)) {
      ASSERT_NEAR((end - time) / 1us, kExpectedCount, kExpectedCount / 2);
      for (auto index = (time - Time{}) / 1us; index <= (end - Time{}) / 1us; ++index)
        store_unaligned(rows.get_mutable_row(index * slot_interval), std::uint64_t{0});
      time = end;
    }
    EXPECT_LT((Time(kRowCount * 1us) - time) / 1us, 1.5 * kExpectedCount);
  }
}

}  // namespace
}  // namespace chainkeeper
