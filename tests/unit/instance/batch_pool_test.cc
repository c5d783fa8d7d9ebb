#include <gtest/gtest.h>

#include "instance/instance_context.h"

namespace chainkeeper {
namespace {

// Returns how many of 100 batches of `record_count` records the pool keeps.
std::size_t count_kept_batches(std::size_t record_count) {
  ByteWriter records;
  for (std::size_t index = 0; index < record_count; ++index) {
    append_record(records, RecordKind::kTick, Time{}, 0);
  }
  BatchPool pool;
  for (int index = 0; index < 100; ++index) {
    auto batch = std::make_unique<OpenBatch>();
    batch->parsed.parse_records(records.get_view(), 0, Time{});
    pool.return_batch(std::move(batch));
  }
  std::size_t kept_count = 0;
  while (pool.take_batch()->peak_record_count != 0) ++kept_count;
  return kept_count;
}

TEST(BatchPoolTest, KeepsManySmallBatchesButFewOfABacklog) {
  EXPECT_EQ(count_kept_batches(200), 100);
  EXPECT_EQ(count_kept_batches(kMaxBatchRecordCount), 4);
}

}  // namespace
}  // namespace chainkeeper
