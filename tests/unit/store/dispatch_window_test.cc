#include "store/dispatch/dispatch_window.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class DispatchWindowTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordBytes = 64;
  static constexpr std::size_t kBatchRecordCount = DispatchWindow::kMaxUnprocessedRecordCount / 8;

  // Returns the number of batches that it has added.
  int fill_window() {
    int batch_count = 0;
    for (; window.has_capacity_for(window.get_dispatched_batch() + 1); ++batch_count) {
      window.add_batch(window.get_dispatched_batch() + 1, kRecordBytes * kBatchRecordCount,
                       kBatchRecordCount, /*finished_batch=*/0, MonotonicTime{});
    }
    return batch_count;
  }

  DispatchWindow window;
};

TEST_F(DispatchWindowTest, BoundsTheRecordsThatABusyInstanceHasNotProcessed) {
  window.record_result_times(/*process_time=*/2ms, /*shard_time=*/0s);
  EXPECT_EQ(fill_window(), 8);
  window.record_finished(3);
  EXPECT_EQ(fill_window(), 3);
  window.record_processed(11);
  EXPECT_EQ(fill_window(), 8);
}

TEST_F(DispatchWindowTest, BoundsOnlyTheBytesWhileTheInstanceWaitsForShards) {
  window.record_result_times(/*process_time=*/2ms, /*shard_time=*/30ms);
  EXPECT_EQ(fill_window() * kBatchRecordCount * kRecordBytes, 4U << 20U);
}

TEST_F(DispatchWindowTest, FullWindowAdmitsItsOwnBatchesAfterARewind) {
  window.record_result_times(/*process_time=*/2ms, /*shard_time=*/0s);
  ASSERT_EQ(fill_window(), 8);
  window.rewind(/*finished_batch=*/0, /*accepted_batch=*/0);
  EXPECT_EQ(fill_window(), 8);
}

}  // namespace
}  // namespace chainkeeper
