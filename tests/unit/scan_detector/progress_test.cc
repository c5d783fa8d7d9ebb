// With a live clock, an attempt times out by the progress records, and a loss makes it unknown.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kLiveReportDelay = kReportDelay + 3 * kProgressInterval;

// The parameter tells whether the source is a subscriber.
class ScanProgressTest : public testing::TestWithParam<bool> {
 protected:
  ScanProgressTest() {
    chain.use_live_clock();
    chain.advance_time(1s);
  }

  // Returns the index of the first of `count` new targets.
  int send_attempts(int count) {
    chain.send_syns(source, offset_endpoint(target_, target_count_), count);
    return std::exchange(target_count_, target_count_ + count);
  }

  void send_answers(int first_index, int count, Duration wait = {}) {
    for (int index = first_index; index < first_index + count; ++index) {
      HarnessInput input =
          make_input(make_segment(offset_endpoint(target_, index), source, kTcpSyn | kTcpAck));
      input.wait = wait;
      chain.send_batch({input});
    }
  }

  bool is_blocked_after_rejections(int count) {
    chain.send_exchanges(source, offset_endpoint(target_, target_count_), count, kTcpRst);
    target_count_ += count;
    return is_blocked();
  }

  bool is_blocked() { return chain.get_counters(source).blocked; }
  void start_stall() { chain.hold_progress(chain.get_time()); }
  void end_stall() { chain.hold_progress(kNever); }

  // The attempts that arrive afterwards are unaffected.
  void report_loss() {
    chain.report_loss();
    chain.advance_time(2ms);
  }

  // Makes 100 attempts per second.
  void send_scan(int attempt_count, int loss_index) {
    for (int index = 0; index < attempt_count; ++index) {
      if (index == loss_index) chain.report_loss();
      send_attempts(1);
      chain.advance_time(10ms);
    }
    chain.advance_time(5s);
  }

  ScanChain chain{{.partition_count = 1}};
  Endpoint source = GetParam() ? kSubscriber : kServer;

 private:
  Endpoint target_ = GetParam() ? kServer : kSubscriber;
  int target_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Sources, ScanProgressTest, testing::Bool());

TEST_P(ScanProgressTest, ScanIsBlockedWithoutALaterPacket) {
  send_attempts(100);
  chain.advance_time(kReportDelay - 1ms);
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
  chain.advance_time(kLiveReportDelay - kReportDelay);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanProgressTest, AnswersThatWaitForAnyTimeAreAnswers) {
  for (const auto stall : {4s, 20s, 59s, 400s, 10'000s}) {
    const int first_index = send_attempts(120);
    chain.advance_time(100ms);
    start_stall();
    chain.advance_time(stall);
    send_answers(first_index, 120, stall);
    end_stall();
    chain.advance_time(10s);
    EXPECT_EQ(chain.get_counters(source), (SourceCounters{.attempts = 120, .answered = 120}));
    chain.advance_time(200s);
  }
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
}

TEST_P(ScanProgressTest, TimeoutStartsWhenTheAttemptHasLeft) {
  start_stall();
  send_attempts(100);
  chain.advance_time(20s);
  end_stall();
  chain.advance_time(3s);
  EXPECT_EQ(chain.get_counters(source), (SourceCounters{.attempts = 100}));
  chain.advance_time(kLiveReportDelay - 3s);
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanProgressTest, StallPostponesNoLaterScan) {
  start_stall();
  chain.advance_time(23s);
  end_stall();
  send_attempts(100);
  chain.advance_time(kLiveReportDelay);
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanProgressTest, StallThatReleasesFailuresTogetherMakesNoScan) {
  for (int index = 0; index < 300; ++index) {
    if (index == 120) start_stall();
    if (index == 165) end_stall();
    send_attempts(1);
    chain.advance_time(625ms);  // 96 targets per window.
  }
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
}

TEST_P(ScanProgressTest, StallHidesNoScanThatHasLeftTheWindow) {
  send_attempts(60);
  chain.advance_time(55s);
  start_stall();
  send_attempts(40);
  chain.advance_time(29s);
  end_stall();
  chain.advance_time(kLiveReportDelay);
  EXPECT_TRUE(is_blocked());
}

TEST_P(ScanProgressTest, AnswersThatAnotherGatewayHoldsWithdrawABlockByRejections) {
  start_stall();
  const int first_index = send_attempts(40);
  chain.advance_time(100ms);
  EXPECT_TRUE(is_blocked_after_rejections(110));
  send_answers(first_index, 24, 50ms);
  EXPECT_TRUE(is_blocked());
  send_answers(first_index + 24, 1, 50ms);
  EXPECT_FALSE(is_blocked());
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan", "scan_withdrawn"));
}

TEST_P(ScanProgressTest, BlockThatPendingAttemptsCouldDisproveWaitsForTheEndOfAStall) {
  for (const bool has_answers : {false, true}) {
    const int first_index = send_attempts(40);
    chain.advance_time(100ms);
    start_stall();
    chain.advance_time(2s);
    EXPECT_FALSE(is_blocked_after_rejections(110));
    chain.advance_time(20s);
    if (has_answers) send_answers(first_index, 40, 22s);
    end_stall();
    chain.advance_time(kProgressInterval);
    EXPECT_EQ(is_blocked(), !has_answers);
    EXPECT_EQ(chain.take_event_types().size(), has_answers ? 0U : 1U);
    chain.advance_time(400s);
  }
}

TEST_P(ScanProgressTest, RejectionsBlockAtOnceInAStall) {
  start_stall();
  send_attempts(24);
  chain.advance_time(2s);
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

TEST_P(ScanProgressTest, UnknownAttemptsAlertOnceAndDoNotBlock) {
  send_attempts(250);
  chain.advance_time(2900ms);
  report_loss();
  chain.advance_time(10s);
  EXPECT_EQ(chain.get_counters(source), (SourceCounters{.attempts = 250, .failed = 250}));
  const std::vector<Json> events = chain.take_events();
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].at("event_type"), "scan_suspected");
  EXPECT_EQ(events[0].at("scan").at("action"), "allowed");
  EXPECT_EQ(events[0].at("scan").at("unknown_in_window"), 100);
  EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
}

TEST_P(ScanProgressTest, UnknownAttemptsToOneTargetAreNoAlert) {
  for (int index = 0; index < 200; ++index)
    chain.send_syns(offset_endpoint(source, 0, index), GetParam() ? kServer : kSubscriber, 1);
  report_loss();
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
}

TEST_P(ScanProgressTest, ScannerWithLateAnswersToUnknownAttemptsIsSuspected) {
  const int first_index = send_attempts(120);
  report_loss();
  chain.advance_time(5s);
  send_answers(first_index, 60);  // After a retransmission.
  EXPECT_FALSE(is_blocked_after_rejections(481));
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
}

TEST_P(ScanProgressTest, UnknownAttemptsCountForOneWindow) {
  send_attempts(40);
  report_loss();
  chain.advance_time(62s);
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

TEST_P(ScanProgressTest, LossAffectsNoLaterWindow) {
  report_loss();
  chain.advance_time(57s);
  send_attempts(100);
  chain.advance_time(kLiveReportDelay);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
}

TEST_P(ScanProgressTest, LossOfTheLateAnswersThatADetectionAwaitsCancelsIt) {
  send_attempts(120);
  chain.advance_time(3400ms);
  report_loss();
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  EXPECT_FALSE(is_blocked_after_rejections(480));
}

TEST_P(ScanProgressTest, AttemptThatCancelsADetectionEmitsItsAlert) {
  send_attempts(120);
  chain.advance_time(3400ms);
  report_loss();
  send_attempts(1);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
}

TEST_P(ScanProgressTest, LossWithdrawsABlockByRejections) {
  send_attempts(40);
  chain.advance_time(100ms);
  EXPECT_TRUE(is_blocked_after_rejections(110));
  chain.advance_time(1s);
  report_loss();
  chain.advance_time(2200ms);
  EXPECT_FALSE(is_blocked());
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan", "scan_withdrawn", "scan_suspected"));
}

// The 251 lost answers would have offset the other 749 attempts. A scanner has the same packets.
TEST_P(ScanProgressTest, ScanThatLostAnswersCouldExplainIsOnlySuspected) {
  send_scan(1000, /*loss_index=*/250);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
}

TEST_P(ScanProgressTest, MomentaryLossDoesNotHideALongScan) {
  send_scan(1300, /*loss_index=*/250);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  chain.advance_time(35s);
  send_scan(1300, /*loss_index=*/-1);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
}

TEST_P(ScanProgressTest, LossAffectsAnAttemptThatIsPendingWhenItsTimeoutIsShortened) {
  chain.reload(make_config({.detector_keys = "attempt_timeout = '30s'", .partition_count = 1}));
  send_attempts(100);
  chain.advance_time(2s);
  report_loss();
  chain.reload(make_config({.partition_count = 1}));
  chain.advance_time(40s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
}

TEST_P(ScanProgressTest, AttemptsThatArePendingInAStopOfAWeekBlockNobody) {
  send_attempts(100);
  start_stall();
  chain.advance_time(7 * 24h);
  report_loss();
  end_stall();
  chain.advance_time(10s);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
}

// The loss may have taken any number of attempts that would have been answered.
TEST_P(ScanProgressTest, SourceWithAnAnswerIsOnlySuspectedUntilALossHasLeftTheWindow) {
  send_answers(send_attempts(1), 1);
  chain.advance_time(1s);
  report_loss();
  chain.advance_time(50s);
  EXPECT_FALSE(is_blocked_after_rejections(200));
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  chain.advance_time(11s);
  EXPECT_TRUE(is_blocked_after_rejections(1));
}

// A client whose first 40 attempts were lost sends the same packets.
TEST_P(ScanProgressTest, NewSourceIsOnlySuspectedUntilALossHasLeftTheWindow) {
  report_loss();
  chain.advance_time(kProgressInterval);
  EXPECT_FALSE(is_blocked_after_rejections(100));
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan_suspected"));
  chain.advance_time(61s);
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

TEST_P(ScanProgressTest, CrashThatIsReportedAfterABlockEndsIt) {
  start_stall();
  chain.advance_time(500ms);
  ASSERT_TRUE(is_blocked_after_rejections(100));
  chain.advance_time(20s);
  report_loss();
  end_stall();
  chain.advance_time(1s);
  EXPECT_FALSE(is_blocked());
  EXPECT_THAT(chain.get_rows("blocks"), IsEmpty());
  send_attempts(1);
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan", "scan_withdrawn", "scan_suspected"));
}

TEST_P(ScanProgressTest, LossesOutsideTheWindowsAroundABlockDoNotEndIt) {
  report_loss();
  chain.advance_time(61s);
  ASSERT_TRUE(is_blocked_after_rejections(100));
  chain.advance_time(60s);
  for (int count = 0; count < 40; ++count) {
    chain.advance_time(1s);
    report_loss();
  }
  send_attempts(1);
  EXPECT_TRUE(is_blocked());
  EXPECT_THAT(chain.take_event_types(), ElementsAre("scan"));
}

TEST_P(ScanProgressTest, NextAttemptEndsABlockWhoseLateAnswersMayBeLost) {
  for (const Duration silence : {1s, 200s}) {
    const int first_index = send_attempts(120);
    chain.advance_time(kLiveReportDelay);
    send_answers(first_index, 1);
    ASSERT_TRUE(is_blocked());
    report_loss();
    chain.advance_time(silence);
    send_attempts(1);
    EXPECT_FALSE(is_blocked());
    EXPECT_THAT(chain.take_event_types(), ElementsAre("scan", "scan_withdrawn", "scan_suspected"));
    chain.advance_time(25h);
  }
}

TEST_P(ScanProgressTest, LossAfterTheTimeForLateAnswersEndsNoBlock) {
  send_answers(send_attempts(1), 1);
  ASSERT_TRUE(is_blocked_after_rejections(100));
  chain.advance_time(61s);
  send_attempts(1);
  report_loss();
  chain.advance_time(1s);
  send_attempts(1);
  EXPECT_TRUE(is_blocked());
}

TEST(ScanOverdueRowTest, RefusedFlowPassesWhenItsBlockEndsInAStall) {
  ScanChain chain({.detector_keys = "block_duration = '10s'", .partition_count = 1});
  chain.use_live_clock();
  chain.send_exchanges(kSubscriber, kServer, 100, kTcpRst);
  const auto is_forwarded = [&](std::uint8_t flags) {
    const PacketBytes segment = make_segment(offset_endpoint(kSubscriber, 0, 500), kServer, flags);
    return chain.send_batch({make_input(segment)}).front().is_forwarded;
  };
  ASSERT_FALSE(is_forwarded(kTcpSyn));
  ASSERT_FALSE(is_forwarded(kTcpAck));
  chain.hold_progress(chain.get_time());
  chain.advance_time(11s);
  ASSERT_EQ(chain.count_rows("scan_detector", "refused_flows"), 1U);
  EXPECT_TRUE(is_forwarded(kTcpAck));
}

TEST_P(ScanProgressTest, LossOfLateAnswersLeavesNoLastingBlock) {
  const auto is_blocked_after_late_answers = [&](bool are_lost) {
    const int first_index = send_attempts(120);
    chain.advance_time(kLiveReportDelay);
    EXPECT_TRUE(is_blocked());
    if (are_lost) {
      report_loss();
    } else {
      send_answers(first_index, 120);
    }
    chain.advance_time(70s);
    return is_blocked();
  };
  ASSERT_FALSE(is_blocked_after_late_answers(/*are_lost=*/false));
  chain.advance_time(25h);  // The source then has no usual answers.
  const bool has_block = is_blocked_after_late_answers(/*are_lost=*/true);
  EXPECT_FALSE(has_block);
}

TEST_P(ScanProgressTest, LossOfTheFirstAttemptsOfASourceStartsNoBlock) {
  const auto is_blocked_after_first_attempts = [&](bool are_lost) {
    if (are_lost) {
      report_loss();
    } else {
      send_answers(send_attempts(40), 40);
    }
    return is_blocked_after_rejections(110);
  };
  ASSERT_FALSE(is_blocked_after_first_attempts(/*are_lost=*/false));
  chain.advance_time(25h);
  const bool has_block = is_blocked_after_first_attempts(/*are_lost=*/true);
  EXPECT_FALSE(has_block);
}

// The targets first reject the attempts, and then answer their retransmissions.
TEST_P(ScanProgressTest, LossOfAnswersAfterRejectionsLeavesNoLastingBlock) {
  const auto is_blocked_after_answers = [&](int first_index, bool are_lost) {
    EXPECT_TRUE(is_blocked_after_rejections(100));
    chain.advance_time(1s);
    are_lost ? report_loss() : send_answers(first_index, 40);
    chain.advance_time(70s);
    return is_blocked();
  };
  ASSERT_FALSE(is_blocked_after_answers(/*first_index=*/0, /*are_lost=*/false));
  chain.advance_time(25h);
  EXPECT_FALSE(is_blocked_after_answers(/*first_index=*/100, /*are_lost=*/true));
}

TEST(ScanHairpinLossTest, OnlyAttemptsToSubscribersBecomeUnknown) {
  for (const auto& [target, expected_event] :
       {std::pair{kServer, "scan"},
        {kFirstPoolAddress, "scan_suspected"},
        {make_endpoint("100.64.9.1", 443), "scan_suspected"}}) {
    ScanChain chain({.earlier_functions = target == kFirstPoolAddress ? make_nat_config() : ""});
    chain.use_live_clock();
    chain.send_syns(kSubscriber, target, 100);
    chain.advance_time(1s);
    chain.report_loss(/*is_hairpin=*/true);
    chain.advance_time(5s);
    EXPECT_THAT(chain.take_event_types(), ElementsAre(expected_event));
  }
}

TEST(ScanHairpinLossTest, LossOfLateAnswersEndsOnlyABlockByAttemptsToSubscribers) {
  for (const Endpoint& target : {kServer, make_endpoint("100.64.9.1", 443)}) {
    ScanChain chain;
    chain.use_live_clock();
    chain.send_syns(kSubscriber, target, 100);
    chain.advance_time(5s);
    ASSERT_TRUE(chain.get_counters(kSubscriber).blocked);
    chain.report_loss(/*is_hairpin=*/true);
    chain.advance_time(1s);
    EXPECT_EQ(chain.get_counters(kSubscriber).blocked, target == kServer);
  }
}

TEST(ScanHairpinLossTest, UnknownAttemptsToSubscribersOffsetOtherTimeouts) {
  for (const Duration offset : {-2s, 0s, 2s, 10s}) {
    ScanChain chain;
    chain.use_live_clock();
    if (offset < 0s) chain.send_syns(kSubscriber, kServer, 110);
    chain.advance_time(-offset);
    chain.send_syns(kSubscriber, make_endpoint("100.64.9.1", 443), 40);
    chain.report_loss(/*is_hairpin=*/true);
    chain.advance_time(offset);
    if (offset >= 0s) chain.send_syns(kSubscriber, kServer, 110);
    chain.advance_time(6s);
    EXPECT_FALSE(chain.get_counters(kSubscriber).blocked) << offset.count();
  }
}

// A loss between subscribers ends no block by itself, so the default `failure_ratio` of 4 decides.
TEST(ScanHairpinLossTest, EachUnknownAttemptCountsAsOneAnswer) {
  for (const bool is_loss_before_rejections : {false, true}) {
    for (const int unknown_count : {24, 25}) {
      ScanChain chain({.partition_count = 1});
      chain.use_live_clock();
      chain.advance_time(1s);  // Without a progress record, the detector assumes a stall.
      const auto lose_answers = [&] {
        chain.advance_time(1s);
        chain.report_loss(/*is_hairpin=*/true);
        chain.advance_time(5s);
      };
      chain.send_syns(kSubscriber, make_endpoint("100.64.9.1", 443), unknown_count);
      if (is_loss_before_rejections) lose_answers();
      chain.send_exchanges(kSubscriber, kServer, 100, kTcpRst);
      if (!is_loss_before_rejections) {
        ASSERT_TRUE(chain.get_counters(kSubscriber).blocked);
        lose_answers();
      }
      EXPECT_EQ(chain.get_counters(kSubscriber).blocked, unknown_count == 24)
          << "unknown_count " << unknown_count << ", is_loss_before_rejections "
          << is_loss_before_rejections;
    }
  }
}

TEST(ScanStallTest, StallThatOutlastsTheNatsTimeoutReportsNobody) {
  ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
  chain.use_live_clock();
  std::vector<HarnessInput> answers;
  for (int index = 0; index < 120; ++index) {
    const Endpoint server = offset_endpoint(make_endpoint("203.0.113.1", 53), index);
    const HarnessResult query =
        chain.send(make_datagram(offset_endpoint(kSubscriber, 0, index), server));
    answers.push_back(make_input(make_datagram(server, get_source_endpoint(query.bytes))));
    answers.back().wait = 29s;
  }
  chain.hold_progress(chain.get_time());
  chain.advance_time(29s);
  chain.send_batch(answers);
  chain.hold_progress(kNever);
  chain.advance_time(80s);
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
}

TEST(ScanStallTest, ReleaseDiscardsADetectionThatWaits) {
  ScanChain chain;
  chain.use_live_clock();
  chain.send_syns(kSubscriber, kServer, 100);
  chain.advance_time(3400ms);
  chain.release_subscriber(kSubscriber.address);
  chain.advance_time(5s);
  EXPECT_THAT(chain.take_event_types(), IsEmpty());
}

}  // namespace
}  // namespace chainkeeper::scan_detector
