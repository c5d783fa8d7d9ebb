// The answers that the cluster may have lost or made late count for `failure_ratio`.
#include <tuple>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

enum class AnswerFault : std::uint8_t {
  kLossBeforeTimeout,
  kLossAfterTimeout,  // The partition has no packet that could report it earlier.
  kShortStall,
  kLongStall,
};

// The first parameter tells whether the source is a subscriber.
class ScanAnswerFaultTest : public testing::TestWithParam<std::tuple<bool, AnswerFault>> {
 protected:
  static bool is_stall() { return std::get<AnswerFault>(GetParam()) >= AnswerFault::kShortStall; }

  void fail_attempts(int count) {
    const AnswerFault fault = std::get<AnswerFault>(GetParam());
    chain_.set_queueing_delay(0s);
    chain_.send_syns(source_, target_, count);
    chain_.advance_time(fault == AnswerFault::kLossBeforeTimeout ? 1s : 3500ms);
    if (is_stall()) {
      chain_.set_queueing_delay(fault == AnswerFault::kShortStall ? 900ms : 3400ms);
      for (int index = 0; index < count; ++index)
        chain_.send(make_segment(offset_endpoint(target_, index), source_, kTcpSyn | kTcpAck));
    } else {
      chain_.set_edge_loss(true);
      chain_.send(make_segment(source_, target_, kTcpAck));
      chain_.set_edge_loss(false);
    }
    chain_.set_queueing_delay(0s);
    target_count_ = count;
  }

  void send_traffic(Duration duration) {
    for (Duration time{}; time < duration; time += 500ms) {
      chain_.advance_time(500ms);
      chain_.send(make_segment(source_, target_, kTcpAck));
    }
  }

  bool is_blocked_after_rejections(int count) {
    chain_.send_exchanges(source_, offset_endpoint(target_, target_count_), count, kTcpRst);
    target_count_ += count;
    return chain_.get_counters(source_).blocked;
  }

 private:
  ScanChain chain_{{.partition_count = 1}};
  Endpoint source_ = std::get<bool>(GetParam()) ? kSubscriber : kServer;
  Endpoint target_ = std::get<bool>(GetParam()) ? kServer : kSubscriber;
  int target_count_ = 0;
};

TEST_P(ScanAnswerFaultTest, EachAnswerCountsOnce) {
  fail_attempts(40);
  send_traffic(5s);
  EXPECT_FALSE(is_blocked_after_rejections(160));
  EXPECT_TRUE(is_blocked_after_rejections(1));
}

TEST_P(ScanAnswerFaultTest, AnswersOfACancelledDetectionCount) {
  fail_attempts(120);
  send_traffic(5s);
  // Answers that have arrived offset any number of targets, and presumed ones only 199.
  EXPECT_FALSE(is_blocked_after_rejections(is_stall() ? 480 : 199));
  EXPECT_TRUE(is_blocked_after_rejections(1));
}

TEST_P(ScanAnswerFaultTest, AnswersCountForOneWindow) {
  fail_attempts(40);
  send_traffic(64s);
  EXPECT_TRUE(is_blocked_after_rejections(100));
}

INSTANTIATE_TEST_SUITE_P(Faults, ScanAnswerFaultTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values(AnswerFault::kLossBeforeTimeout,
                                                          AnswerFault::kLossAfterTimeout,
                                                          AnswerFault::kShortStall,
                                                          AnswerFault::kLongStall)));

TEST(ScanLateAnswerTest, StalledAnswersOfAnotherPartitionsSubscribersCount) {
  const Endpoint target = make_endpoint("100.64.9.1", 443);
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, target, 120);
  chain.advance_time(3500ms);
  chain.set_queueing_delay(3400ms);
  for (int index = 0; index < 120; ++index) {
    // This partition sees only the second pass.
    chain.send_batch(
        {{.direction = Direction::kInbound,
          .bytes = make_segment(offset_endpoint(target, index), kSubscriber, kTcpSyn | kTcpAck),
          .is_hairpin = true}});
  }
  chain.set_queueing_delay(0s);
  for (Duration time{}; time < 5s; time += 500ms) {
    chain.advance_time(500ms);
    chain.send(make_segment(kSubscriber, kServer, kTcpAck));
  }
  chain.send_exchanges(kSubscriber, kServer, 480, kTcpRst);
  EXPECT_FALSE(chain.get_counters(kSubscriber).blocked);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 480), 1, kTcpRst);
  EXPECT_TRUE(chain.get_counters(kSubscriber).blocked);
}

// The subscriber makes 100 attempts per second, and a loss is reported after 2.5 s.
bool is_blocked_after_momentary_loss(int attempt_count) {
  ScanChain chain({.partition_count = 1});
  for (int index = 0; index < attempt_count + 500; ++index) {
    chain.set_edge_loss(index == 250);
    chain.send(make_segment(kSubscriber, offset_endpoint(kServer, index),
                            index < attempt_count ? kTcpSyn : kTcpAck));
    chain.advance_time(10ms);
  }
  return chain.get_counters(kSubscriber).blocked;
}

TEST(ScanPresumedAnswerTest, MomentaryLossDoesNotHideALongScan) {
  EXPECT_TRUE(is_blocked_after_momentary_loss(1000));
  EXPECT_FALSE(is_blocked_after_momentary_loss(440));
}

// The 250 lost answers would have offset the other 750 attempts. A scanner has the same packets.
TEST(ScanLostAnswerKnownIssueTest, LostAnswersCountForTwiceTheThresholdOfTargets) {
  const bool has_block = is_blocked_after_momentary_loss(1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_block), "has_block");
}

TEST(ScanLostAnswerKnownIssueTest, LostAnswersCountBeforeTheirTimeouts) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, kServer, 40);
  chain.advance_time(100ms);  // Too short to detect that a gateway has failed.
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 40), 110, kTcpRst);
  chain.advance_time(1s);
  chain.set_edge_loss(true);
  chain.send(make_segment(kSubscriber, kServer, kTcpAck));
  chain.advance_time(5s);
  const bool has_block = chain.get_counters(kSubscriber).blocked;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_block), "has_block");
}

}  // namespace
}  // namespace chainkeeper::scan_detector
