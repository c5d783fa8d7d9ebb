// A shard executes the operations of a partition's backlog long after their stamps.
#include <gtest/gtest.h>

#include "functions/scan_detector/operations.h"
#include "functions/scan_detector/scan_detector.h"
#include "runtime/shard_executor.h"
#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

class ScanBacklogTest : public testing::Test {
 protected:
  void record_answer(Duration stamp_time) {
    begin_attempt(stamp_time);
    execute_operation(RecordAnswer{{source}, {}, kStart + stamp_time}, stamp_time);
  }

  // Returns whether the failure of a new target is a scan.
  bool record_failure(Duration stamp_time, Duration shard_time, bool is_timeout = false) {
    begin_attempt(shard_time);
    RecordFailure failure;
    failure.source = source;
    failure.time = failure.end_time = kStart + stamp_time;
    if (is_timeout) failure.span = {failure.time - 5s, failure.time - 5s};
    failure.parameters = kParameters;
    failure.rule = {300s, 4000, threshold, BlockKind::kAutomatic};
    failure.max_target_row_count = 200'000;
    failure.target = {kSubscriber.address, ++target_port_};
    return execute_operation(failure, shard_time);
  }

  // Returns whether the answer ends a block.
  bool record_late_answer(std::uint16_t port, Duration stamp_time, Duration shard_time) {
    return execute_operation(
        WithdrawTarget{{source}, {kSubscriber.address, port}, {}, kStart + stamp_time}, shard_time);
  }

  void repeat_targets() { target_port_ = 0; }

  int suspicion_count = 0;
  std::uint16_t threshold = 100;
  HostId source = get_host_id(kServer.address);

 private:
  static constexpr Time kStart{1000h};
  static constexpr SourceParameters kParameters{60s, 100'000};

  void begin_attempt(Duration shard_time) {
    execute_operation(BeginAttempt{{source}, kParameters, 0, 0, Enforcement::kAllBlocks, 1},
                      shard_time);
  }

  // Returns whether `operation` starts or ends a block.
  template <typename Operation>
  bool execute_operation(const Operation& operation, Duration shard_time) {
    ByteWriter operations;
    write_operation(operations, {kStart, Operation::kCode, true, get_bytes(operation)});
    ByteWriter results;
    shard_.execute_operations(operations.get_view(), kStart + shard_time, results);
    if (results.size() != 1 + sizeof(Detection)) return false;
    const auto detection = load_unaligned<Detection>(results.get_view().data() + 1);
    if (detection.event_kind == EventKind::kSuspicion) ++suspicion_count;
    return detection.event_kind == EventKind::kScan || detection.withdrawal != Withdrawal::kNone;
  }

  std::uint16_t target_port_ = 0;
  ShardExecutor shard_{make_scan_detector_type()};
};

TEST_F(ScanBacklogTest, NinetyFailuresPerWindowAreNoScan) {
  for (Duration time{}; time < 150s; time += 667ms) {
    ASSERT_FALSE(record_failure(time, std::max<Duration>(time, 30s)));
  }
}

TEST_F(ScanBacklogTest, AnswersCountForTheFailuresInTheirWindow) {
  for (int index = 0; index < 50; ++index) record_answer(0s);
  for (int index = 0; index < 200; ++index) ASSERT_FALSE(record_failure(50s, 100s));
  EXPECT_TRUE(record_failure(50s, 100s));
}

TEST_F(ScanBacklogTest, NinetyFailuresPerWindowAreNoScanAfterALongBacklog) {
  for (Duration time{}; time < 150s; time += 667ms) ASSERT_FALSE(record_failure(time, 300s));
}

TEST_F(ScanBacklogTest, FailuresThatOutlastTheirAnswersAreNoScan) {
  for (int index = 0; index < 1000; ++index) record_answer(0s);
  for (int index = 0; index < 200; ++index) ASSERT_FALSE(record_failure(0s, 130s));
}

TEST_F(ScanBacklogTest, ScanThatWaitsForAWindowIsDetected) {
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(0s, 61s));
  EXPECT_TRUE(record_failure(0s, 61s));
}

TEST_F(ScanBacklogTest, ScanInTheBacklogsOfTwoPartitionsIsDetected) {
  record_answer(0s);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(index % 50 * 1s, 110s));
  EXPECT_TRUE(record_failure(20s, 110s));
}

TEST_F(ScanBacklogTest, FailuresThatOutlastEveryRecordOfTheirAnswersAreNoScan) {
  for (int index = 0; index < 1000; ++index) record_answer(0s);
  for (int index = 0; index < 200; ++index) ASSERT_FALSE(record_failure(0s, 2h));
}

TEST_F(ScanBacklogTest, ScanWhoseTimeoutsWaitForUnderAWindowIsDetected) {
  for (int index = 0; index < 99; ++index)
    ASSERT_FALSE(record_failure(0s, 59s, /*is_timeout=*/true));
  EXPECT_TRUE(record_failure(0s, 59s, /*is_timeout=*/true));
}

TEST_F(ScanBacklogTest, ScanWhoseTimeoutsWaitForAWindowIsDetected) {
  for (int index = 0; index < 99; ++index)
    ASSERT_FALSE(record_failure(0s, 61s, /*is_timeout=*/true));
  EXPECT_TRUE(record_failure(0s, 61s, /*is_timeout=*/true));
}

TEST_F(ScanBacklogTest, LateAnswersInABacklogWithdrawTargetsAndEndTheBlock) {
  for (int index = 0; index < 99; ++index)
    ASSERT_FALSE(record_failure(0s, 70s, /*is_timeout=*/true));
  ASSERT_FALSE(record_late_answer(99, 1s, 70s));
  ASSERT_FALSE(record_failure(1s, 70s));
  ASSERT_TRUE(record_failure(1s, 70s));
  for (std::uint16_t port = 1; port < 20; ++port) ASSERT_FALSE(record_late_answer(port, 2s, 70s));
  EXPECT_TRUE(record_late_answer(20, 2s, 70s));
}

TEST_F(ScanBacklogTest, ScanThatStraddlesTheStartOfABacklogIsDetected) {
  for (int index = 0; index < 75; ++index) ASSERT_FALSE(record_failure(0s, 0s));
  for (int index = 0; index < 24; ++index) ASSERT_FALSE(record_failure(55s, 115s));
  EXPECT_TRUE(record_failure(55s, 115s));
}

TEST_F(ScanBacklogTest, ScanOfAStalledAndARunningPartitionIsDetected) {
  for (int index = 0; index < 75; ++index) ASSERT_FALSE(record_failure(40s, 40s));
  for (int index = 0; index < 24; ++index) ASSERT_FALSE(record_failure(0s, 70s));
  EXPECT_TRUE(record_failure(0s, 70s));
}

TEST_F(ScanBacklogTest, TargetsThatABacklogRepeatsCountOnce) {
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(0s, 0s));
  repeat_targets();
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(30s, 100s));
}

// A busy server and a scanner have the same state once their answers are forgotten.
TEST_F(ScanBacklogTest, ScanThatOutlastsItsAnswersIsOnlySuspected) {
  record_answer(0s);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(0s, 2h));
  EXPECT_EQ(suspicion_count, 0);
  EXPECT_FALSE(record_failure(0s, 2h));
  EXPECT_EQ(suspicion_count, 1);
}

TEST_F(ScanBacklogTest, AnswersOfEarlierHoursExcuseNoScanInABacklog) {
  for (int index = 0; index < 1000; ++index) record_answer(0s);
  record_answer(3h);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(3h, 3h + 100s));
  EXPECT_TRUE(record_failure(3h, 3h + 100s));
}

TEST_F(ScanBacklogTest, FailuresThatOutlastTheirAnswersByDaysAreNoScan) {
  for (int index = 0; index < 1000; ++index) record_answer(0s);
  for (int index = 0; index < 200; ++index) ASSERT_FALSE(record_failure(0s, 48h));
}

TEST_F(ScanBacklogTest, ScanWithoutAnswersThatWaitsForOverADayIsDetected) {
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(0s, 48h));
  EXPECT_TRUE(record_failure(0s, 48h));
}

TEST_F(ScanBacklogTest, ScanInTheTenMinuteBacklogsOfTwoPartitionsIsReported) {
  record_answer(0s);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(index % 50 * 1s, 600s));
  EXPECT_TRUE(record_failure(20s, 600s) || suspicion_count == 1);
}

TEST_F(ScanBacklogTest, AnswersOfEarlierHoursHideNoScanInATenMinuteBacklog) {
  for (int index = 0; index < 1000; ++index) record_answer(0s);
  record_answer(3h);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(3h, 3h + 600s));
  EXPECT_TRUE(record_failure(3h, 3h + 600s) || suspicion_count == 1);
}

TEST_F(ScanBacklogTest, ScanWithAnAnswerThatWaitsForOverADayIsReported) {
  record_answer(0s);
  for (int index = 0; index < 99; ++index) ASSERT_FALSE(record_failure(0s, 48h));
  EXPECT_TRUE(record_failure(0s, 48h) || suspicion_count == 1);
}

// The shard forgets the first targets 60 s after their window.
TEST_F(ScanBacklogTest, ScanThatStraddlesTheStartOfATenMinuteBacklogIsReported) {
  Duration start{};
  for (const int early_count : {1, 25, 49, 50, 75, 99}) {
    start += 48h;
    suspicion_count = 0;
    for (int index = 0; index < early_count; ++index) ASSERT_FALSE(record_failure(start, start));
    for (int index = early_count; index < 100; ++index)
      ASSERT_FALSE(record_failure(start + 55s, start + 600s));
    EXPECT_EQ(suspicion_count, 1) << early_count;
  }
}

TEST_F(ScanBacklogTest, ScanInABacklogIsReportedAfterLaterFailuresOfAnotherPartition) {
  ASSERT_FALSE(record_failure(600s, 600s));
  for (int index = 0; index < 100; ++index) ASSERT_FALSE(record_failure(0s, 600s));
  EXPECT_EQ(suspicion_count, 1);
}

// The shard no longer knows the answers of that window, so a block could be wrong.
TEST_F(ScanBacklogTest, ScanThatStraddlesTheStartOfATwoDayBacklogIsNotBlocked) {
  for (int index = 0; index < 75; ++index) ASSERT_FALSE(record_failure(0s, 0s));
  for (int index = 0; index < 25; ++index) EXPECT_FALSE(record_failure(55s, 48h));
}

TEST_F(ScanBacklogTest, ScanThatStraddlesTheStartOfATwoDayBacklogIsReported) {
  for (int index = 0; index < 75; ++index) record_failure(0s, 0s);
  for (int index = 0; index < 25; ++index) record_failure(55s, 48h);
  EXPECT_EQ(suspicion_count, 1);
}

TEST_F(ScanBacklogTest, ScanThatStraddlesABacklogIsReportedAlthoughOthersFillTheTable) {
  threshold = 2;
  for (std::uint32_t index = 0; index < 70'000; ++index) {
    source = get_host_id(IpAddress::from_ipv4(0x30000000 + index));
    record_failure(0s, 0s);
  }
  EXPECT_FALSE(record_failure(55s, 600s));
  EXPECT_EQ(suspicion_count, 1);
}

TEST_F(ScanBacklogTest, FewFailuresAroundTheStartOfABacklogAreNoAlert) {
  for (int index = 0; index < 49; ++index) ASSERT_FALSE(record_failure(0s, 0s));
  for (int index = 0; index < 49; ++index) ASSERT_FALSE(record_failure(55s, 600s));
  EXPECT_EQ(suspicion_count, 0);
}

}  // namespace
}  // namespace chainkeeper::scan_detector
