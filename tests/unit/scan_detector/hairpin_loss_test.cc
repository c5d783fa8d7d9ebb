// A loss in another partition explains only the timeouts of attempts between subscribers.
#include <gtest/gtest.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

// The parameter tells whether the targets are subscribers.
class ScanHairpinLossTest : public testing::TestWithParam<bool> {
 protected:
  static Endpoint get_target(int index = 0) {
    return offset_endpoint(GetParam() ? make_endpoint("100.64.9.1", 443) : kServer, index);
  }

  static void send_traffic(ScanChain& chain, Duration duration, bool has_loss) {
    chain.set_edge_loss(has_loss, EdgeLoss::kHairpinPackets);
    for (Duration time{}; time < duration; time += 10ms) {
      chain.send(make_segment(kSubscriber, kServer, kTcpAck));
      chain.advance_time(10ms);
    }
  }

  // With the answers of the 40 subscribers, the 110 timeouts would be no scan. `offset` is the time
  // from the attempts to subscribers to the others.
  static bool is_blocked_after_lost_answers(Duration offset, bool does_loss_continue) {
    ScanChain chain({.partition_count = 1});
    chain.set_queueing_delay(0s);
    if (offset < 0s) chain.send_syns(kSubscriber, kServer, 110);
    send_traffic(chain, -offset, /*has_loss=*/false);
    chain.send_syns(kSubscriber, make_endpoint("100.64.9.1", 443), 40);
    send_traffic(chain, offset, /*has_loss=*/true);
    chain.set_edge_loss(does_loss_continue, EdgeLoss::kHairpinPackets);
    if (offset >= 0s) chain.send_syns(kSubscriber, kServer, 110);
    send_traffic(chain, 5s, does_loss_continue);
    return is_blocked(chain);
  }

  static bool is_blocked(ScanChain& chain) { return chain.get_counters(kSubscriber).blocked; }
};

TEST_P(ScanHairpinLossTest, ReportBeforeOrJustAfterTheTimeouts) {
  for (const auto& [keys, report_delay] :
       {std::pair{"", 750ms}, {"", 3200ms}, {"attempt_timeout = '60ms'", 750ms}}) {
    ScanChain chain({.detector_keys = keys, .partition_count = 1});
    chain.set_queueing_delay(0s);
    chain.send_syns(kSubscriber, get_target(), 100);
    send_traffic(chain, report_delay, /*has_loss=*/false);
    send_traffic(chain, 5s, /*has_loss=*/true);
    EXPECT_EQ(is_blocked(chain), !GetParam()) << keys << " " << report_delay.count();
  }
}

TEST_P(ScanHairpinLossTest, ReportWithTheFirstAttemptAfterAnIdleTime) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, get_target(), 100);
  chain.advance_time(50s);
  chain.set_edge_loss(true, EdgeLoss::kHairpinPackets);
  chain.send_syns(kSubscriber, get_target(100), 1);
  send_traffic(chain, 5s, /*has_loss=*/false);
  EXPECT_EQ(is_blocked(chain), !GetParam());
}

TEST_P(ScanHairpinLossTest, LateReportDiscardsTargetsBelowTheThreshold) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, get_target(), 99);
  chain.advance_time(10s);
  send_traffic(chain, 10ms, /*has_loss=*/true);
  chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 100), 1, kTcpRst);
  EXPECT_EQ(is_blocked(chain), !GetParam());
}

TEST_P(ScanHairpinLossTest, EarlierTimeoutOfAHairpinAttemptExcusesNoOtherTargets) {
  ScanChain chain({.partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, make_endpoint("100.64.8.1", 443), 1);
  send_traffic(chain, 5s, /*has_loss=*/false);
  chain.send_syns(kSubscriber, get_target(), 100);
  send_traffic(chain, 5s, /*has_loss=*/true);
  EXPECT_EQ(is_blocked(chain), !GetParam());
}

TEST_P(ScanHairpinLossTest, PublicAddressesAreSubscribers) {
  ScanChain chain({.earlier_functions = make_nat_config(), .partition_count = 1});
  chain.set_queueing_delay(0s);
  chain.send_syns(kSubscriber, GetParam() ? kFirstPoolAddress : kServer, 100);
  send_traffic(chain, 5s, /*has_loss=*/true);
  EXPECT_EQ(is_blocked(chain), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Targets, ScanHairpinLossTest, testing::Bool());

class ScanLostAnswerTest : public ScanHairpinLossTest {};

TEST_F(ScanLostAnswerTest, LossOfAnswersFromSubscribersExcusesTheSourcesOtherTimeouts) {
  for (const Duration offset : {-2s, 0s, 2s, 10s})
    EXPECT_FALSE(is_blocked_after_lost_answers(offset, /*does_loss_continue=*/true))
        << offset.count();
}

TEST_F(ScanLostAnswerTest, LostAnswersCountForTheFailureRatioAfterTheLoss) {
  const bool has_block = is_blocked_after_lost_answers(2s, /*does_loss_continue=*/false);
  EXPECT_FALSE(has_block);
}

}  // namespace
}  // namespace chainkeeper::scan_detector
