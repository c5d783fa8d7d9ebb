#include "store/partition/expiry_pacer.h"

#include <gtest/gtest.h>

#include "base/monotonic_time.h"

namespace chainkeeper {
namespace {

// Row n is in the slot n * `slot_interval`, and expires at second n.
RowStore make_expiring_rows(std::uint32_t row_count, std::uint32_t slot_interval) {
  RowStore rows(detail::kWordBytes);
  for (std::uint32_t index = 1; index <= row_count; ++index) {
    store_unaligned(rows.get_mutable_row(index * slot_interval),
                    detail::kUsedFlag | Duration(index * 1s).count());
  }
  return rows;
}

Time find_step_end(const RowStore& rows, Time stamp_time) {
  ExpiryPacer pacer(stamp_time);
  pacer.sample_rows(rows);
  return pacer.find_step_end();
}

TEST(ExpiryPacerTest, FewTimersInALargeTableNeedNoStep) {
  EXPECT_EQ(find_step_end(make_expiring_rows(20'000, 50), {}), kNever);
}

TEST(ExpiryPacerTest, StepsHaveSimilarNumbersOfTimers) {
  constexpr std::uint32_t kRowCount = 500'000;
  constexpr double kExpectedCount = ExpiryPacer::kRowsPerStep;
  for (const std::uint32_t slot_interval : {1, 2, 7}) {
    const RowStore rows = make_expiring_rows(kRowCount, slot_interval);
    Time time;
    for (Time end = find_step_end(rows, time); end != kNever; end = find_step_end(rows, time)) {
      ASSERT_NEAR(to_seconds(end - time), kExpectedCount, kExpectedCount / 2);
      time = end;
    }
    EXPECT_LT(to_seconds(Time(kRowCount * 1s) - time), 1.5 * kExpectedCount);
  }
}

}  // namespace
}  // namespace chainkeeper
