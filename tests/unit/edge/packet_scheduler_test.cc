#include "edge/packet_scheduler.h"

#include <gtest/gtest.h>

#include "overload_model.h"

namespace chainkeeper::overload_model {
namespace {

// Starts at 70% of the capacity. Each of `downloaders` has more load than each of `causers` will.
// Each public address has subscribers of every group.
class PacketSchedulerTest : public testing::Test, public Model {
 protected:
  explicit PacketSchedulerTest(std::size_t edge_count = 1) : Model(edge_count) {
    run_for(2s);
    reset_counters();
  }

  ~PacketSchedulerTest() override {
    for (const auto& [name, group] : {std::pair("browsers", &browsers),
                                      {"downloaders", &downloaders},
                                      {"causers", &causers},
                                      {"receivers", &receivers}}) {
      if (group->counters.served_count == 0) continue;
      RecordProperty(name, fmt::format("{:.4f} served, {} dropped, {:.4f} late, at most {} ms",
                                       group->get_served_share(), group->counters.dropped_count,
                                       group->get_late_share(), group->counters.max_delay / 1ms));
    }
  }

  static void expect_protected(const Group& group, Duration max_delay = 50ms,
                               double max_late_share = 0.03) {
    EXPECT_EQ(group.counters.dropped_count, 0);
    EXPECT_GT(group.get_served_share(), 0.97);
    EXPECT_LT(group.get_late_share(), max_late_share);
    EXPECT_LT(group.counters.max_delay, max_delay);
  }

  void expect_protected_bystanders(Duration max_delay = 50ms, double max_late_share = 0.03) {
    expect_protected(browsers, max_delay, max_late_share);
    expect_protected(downloaders, max_delay, max_late_share);
  }

  void expect_no_loss() {
    EXPECT_EQ(get_queued_count(), 0);
    for (const Group* group : {&browsers, &downloaders, &causers})
      EXPECT_EQ(group->counters.dropped_count, 0);
  }

  void run_stall(Duration duration) {
    speed = 0;
    run_for(duration);
    speed = 1;
  }

  void start_idle_period() {
    browsers.packets_per_second = 3000;
    downloaders.packets_per_second = 0;
    run_for(6s);
    reset_counters();
  }

  // The queue grows slowly enough for a mean of the delay to follow it.
  void run_gradual_flood() {
    causers.packets_per_second = 0.25 * kCapacity;
    for (int step = 0; step < 100; ++step) {
      run_for(100ms);
      causers.packets_per_second *= step < 60 ? 1.01 : 1.04;
    }
  }

  void run_receivers() {
    receivers.packets_per_second = 500;
    run_for(1s);
    receivers.packets_per_second = 0;
    reset_counters();
  }

  // Larger batches and shared CPUs raise the delay by up to five times `delay_step`.
  void run_returns(Duration delay_step) {
    speed = 2;
    add_group({5000, 5000, 2 * kCapacity, /*outbound_share=*/1, {}, Pattern::kReturns});
    for (int index = 0; index < 600; ++index) {
      path_delay = 1ms + index % 6 * delay_step;
      run_for(5ms);
    }
  }

  // `receivers` starts flows to the address that has been swept for 150 ms.
  void run_sweep(Pattern pattern) {
    causers = {causers.first_subscriber, 1, 1.3 * kCapacity};
    causers.pattern = pattern;
    max_byte_count = 1U << 20U;
    run_for(150ms);
    receivers.packets_per_second = 500;
    run_for(1s);
    EXPECT_GT(causers.counters.dropped_count, 0);
  }

  Group& browsers = add_group({0, 5000, 0.5 * kCapacity});
  Group& downloaders = add_group({10'000, 4, 0.2 * kCapacity});
  Group& causers = add_group({10'004, 100});
  Group& receivers = add_group(
      {.first_subscriber = 10'104, .subscriber_count = 1, .outbound_share = 0, .flow_count = 20});
};

TEST_F(PacketSchedulerTest, FloodGetsTheSpareCapacityAndThenEnds) {
  max_byte_count = 4U << 20U;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(4s);

  expect_protected_bystanders();
  EXPECT_NEAR(causers.get_served_share(), 0.3 / 1.3, 0.01);

  causers.packets_per_second = 0.01 * kCapacity;
  run_for(1s);
  reset_counters();
  run_for(500ms);

  expect_no_loss();
  EXPECT_LE(browsers.counters.max_delay, 2ms);
}

TEST_F(PacketSchedulerTest, FloodThatMovesToOtherSubscribersSparesBystanders) {
  run_for(6s);
  reset_counters();
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  causers.first_subscriber += 196;
  run_for(3s);

  expect_protected(browsers, /*max_delay=*/100ms);
  expect_protected(downloaders, /*max_delay=*/200ms);
}

TEST_F(PacketSchedulerTest, FloodThatFillsASmallQueueLosesOnlyItsOwnPackets) {
  max_byte_count = 400'000;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(2s);

  EXPECT_GT(causers.counters.dropped_count, 0);
  expect_protected_bystanders();
}

TEST_F(PacketSchedulerTest, CostlyPayloadIsChargedToItsSubscribers) {
  causers.extra_cost = 9 * kPacketCost;
  causers.packets_per_second = 0.13 * kCapacity;
  run_for(5s);

  expect_protected_bystanders(/*max_delay=*/150ms);
  EXPECT_NEAR(causers.get_served_share(), 0.3 / 1.3, 0.02);
}

TEST_F(PacketSchedulerTest, FewCostlyPacketsOfOneSubscriberWaitAndTimeOut) {
  causers = {causers.first_subscriber, 1, 260, /*outbound_share=*/0, /*extra_cost=*/5ms};
  run_for(15s);

  for (const Group* group : {&browsers, &downloaders}) {
    EXPECT_EQ(group->counters.dropped_count, 0);
    EXPECT_LT(group->counters.max_delay, 100ms);
  }
  EXPECT_GT(causers.counters.dropped_count, 0);
  EXPECT_LT(causers.counters.max_delay, FairQueue::kTimeout + 100ms);
}

// Only its outcome shows a packet's cost, so the first window is charged too little.
TEST_F(PacketSchedulerTest, SuddenCostlyFloodDelaysOthersByOneWindowOfItsPackets) {
  start_idle_period();
  causers = {causers.first_subscriber, 4, 20'000, /*outbound_share=*/1, /*extra_cost=*/1ms};
  run_for(1s);
  EXPECT_LT(browsers.counters.max_delay, 250ms);
  reset_counters();
  run_for(2s);

  expect_protected(browsers);
}

TEST_F(PacketSchedulerTest, CostlyFloodOfManySubscribersDelaysOthersByUnderTwoSeconds) {
  start_idle_period();
  causers = {causers.first_subscriber, 200, 2000, /*outbound_share=*/1, /*extra_cost=*/5ms};
  run_for(5s);
  EXPECT_LT(browsers.counters.max_delay, 2s);
  reset_counters();
  run_for(15s);

  EXPECT_EQ(browsers.counters.dropped_count, 0);
  EXPECT_LT(browsers.counters.max_delay, 100ms);
}

TEST_F(PacketSchedulerTest, CostlyFloodOfNewFlowsHasUnderTwoSecondsOfWorkInFlight) {
  start_idle_period();
  causers = {causers.first_subscriber, 1, 1000, /*outbound_share=*/1, /*extra_cost=*/10ms};
  causers.pattern = Pattern::kNewFlows;
  run_for(10s);

  EXPECT_LT(browsers.counters.max_delay, 2s);
  EXPECT_EQ(browsers.counters.dropped_count, 0);
}

// Nothing tells them from causers that start late, so they get the same share.
TEST_F(PacketSchedulerTest, DownloadsThatStartDuringAFloodGetAFairShare) {
  causers.subscriber_count = 10;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  receivers = {10'200, 2, 0.3 * kCapacity};
  run_for(1s);
  reset_counters();
  run_for(1s);

  EXPECT_NEAR(receivers.counters.served_count / 2.0, causers.counters.served_count / 10.0, 500);
  expect_protected_bystanders();
}

TEST_F(PacketSchedulerTest, SmallDownloadThatStartsDuringAFloodIsKept) {
  causers.subscriber_count = 10;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  receivers.packets_per_second = 0.02 * kCapacity;
  run_for(2s);

  expect_protected(receivers);
}

TEST_F(PacketSchedulerTest, SparseFlowsPassTheFloodOfTheirOwnSubscriber) {
  max_byte_count = 4U << 20U;
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity, /*outbound_share=*/0};
  receivers = {causers.first_subscriber, 1, 200};
  receivers.pattern = Pattern::kNewFlows;
  run_for(2s);

  EXPECT_GT(causers.counters.dropped_count, 0);
  expect_protected(receivers);
}

TEST_F(PacketSchedulerTest, NewFlowsOfASweptAddressAreKept) {
  run_sweep(Pattern::kSweep);

  expect_protected(receivers);
  expect_protected_bystanders();
}

// A sweep from random sources equals a new inbound flow, until the chain has seen the packet.
TEST_F(PacketSchedulerTest, ForgedSweepCompetesOnlyWithUnknownFlowsOfItsAddress) {
  receivers.packets_per_second = 10'000;
  run_for(1s);
  receivers.packets_per_second = 0;
  browsers = {0, 4, 1000};
  reset_counters();
  run_sweep(Pattern::kForgedSweep);

  expect_protected(receivers);
  expect_protected(browsers);
}

TEST_F(PacketSchedulerTest, FailoversLoseNothing) {
  for (const Duration stall : {15ms, 70ms, 300ms, 300ms, 4000ms}) {
    run_stall(stall);
    run_for(100ms);
  }
  run_for(11s);

  expect_no_loss();
  EXPECT_GT(browsers.counters.max_delay, 4s);
}

TEST_F(PacketSchedulerTest, ShortFailoverDrainsInTheOrderOfArrival) {
  run_stall(200ms);
  run_for(1s);

  expect_no_loss();
  EXPECT_LT(std::max(browsers.counters.max_delay, downloaders.counters.max_delay), 210ms);
}

TEST_F(PacketSchedulerTest, StallOfAMinuteLosesNothingThatFitsTheQueue) {
  start_idle_period();
  run_stall(60s);
  run_for(5s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, EdgeThatWasPausedLosesNothing) {
  start_idle_period();
  run_stall(1500ms);
  ASSERT_GT(get_queued_count(), 0);
  pause_for(35s);
  browsers.packets_per_second = 35 * 5000 / to_seconds(100ms);
  run_for(100ms);
  browsers.packets_per_second = 5000;
  run_for(6s);
  expect_no_loss();
  reset_counters();
  run_for(1s);

  EXPECT_LE(browsers.counters.max_delay, 2ms);
}

TEST_F(PacketSchedulerTest, SlowNodeThatIsReplacedLosesNothing) {
  speed = 0.1;
  run_for(2s);
  speed = 1;
  run_for(5s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, WindowOpensForAPathThatBecomesSlow) {
  for (const Duration delay : {15ms, 150ms}) {
    path_delay = delay;
    run_for(8s);
    expect_no_loss();
  }
}

TEST_F(PacketSchedulerTest, JitterThatRisesWithTheLoadLosesNothing) {
  path_delay = 8ms;
  start_idle_period();
  speed = 10;
  for (const double share : {0.3, 0.5, 0.8}) {
    browsers.packets_per_second = share * kCapacity;
    for (int index = 0; index < 24; ++index) {
      path_delay = 20ms + index % 4 * 30ms;
      run_for(90ms);
    }
  }
  path_delay = 20ms;
  run_for(1s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, ReturnsThatSlowThePathSpareBystanders) {
  run_returns(/*delay_step=*/5ms);

  expect_protected_bystanders(/*max_delay=*/100ms, /*max_late_share=*/1);
}

TEST_F(PacketSchedulerTest, ReturnsThatSlowThePathByUpTo61MillisecondsSpareBystanders) {
  run_returns(/*delay_step=*/12ms);

  EXPECT_LT(downloaders.counters.max_delay, 100ms);
}

TEST_F(PacketSchedulerTest, FailoverDuringAFloodCostsBystandersNoPacket) {
  max_byte_count = 4U << 20U;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(1s);
  run_stall(300ms);
  run_for(2s);

  EXPECT_EQ(browsers.counters.dropped_count + downloaders.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, LastingLossOfCapacitySparesLightSubscribers) {
  speed = 0.6;
  run_for(5s);
  EXPECT_EQ(browsers.counters.dropped_count, 0);
  EXPECT_LT(browsers.counters.max_delay, 700ms);
  reset_counters();
  run_for(2s);

  expect_protected(browsers);
  EXPECT_NEAR(downloaders.get_served_share(), 0.5, 0.1);
}

TEST_F(PacketSchedulerTest, FailoverNearTheCapacityLosesNothing) {
  browsers.packets_per_second = 0.75 * kCapacity;
  run_for(3s);
  run_stall(700ms);
  run_for(18s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, BurstWhileARepairSlowsThePartitionLosesNothing) {
  speed = 0.5;
  run_for(300ms);
  causers.packets_per_second = 0.7 * kCapacity;
  run_for(40ms);
  causers.packets_per_second = 0;
  run_for(300ms);
  speed = 1;
  run_for(1s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, RepliesToTheBacklogOfAnotherEdgeAreKept) {
  browsers.packets_per_second = downloaders.packets_per_second = 0;
  run_for(3s);
  browsers.packets_per_second = 2 * kCapacity;
  run_for(1s);
  browsers.packets_per_second = 0.7 * kCapacity;
  run_for(4s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, NewTrafficWhileAnIdlePartitionIsBrieflySlowIsKept) {
  browsers.packets_per_second = downloaders.packets_per_second = 100;
  run_for(10s);
  causers.packets_per_second = 0.7 * kCapacity;
  speed = 0.2;
  run_for(200ms);
  speed = 1;
  run_for(1s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, LoadThatRisesWithinTheCapacityDuringAFailoverIsKept) {
  causers.packets_per_second = 0.7 * kCapacity;
  run_stall(300ms);
  speed = 2;
  run_for(1s);

  expect_no_loss();
}

TEST_F(PacketSchedulerTest, SparseFlowsPassTheCostlyPacketsOfTheirOwnSubscriber) {
  causers = {causers.first_subscriber, 1, 280, /*outbound_share=*/0, /*extra_cost=*/5ms};
  receivers = {causers.first_subscriber, 1, 120, /*outbound_share=*/0};
  receivers.pattern = Pattern::kNewFlows;
  run_for(2s);

  EXPECT_GT(receivers.counters.served_count, 200);
  EXPECT_LT(browsers.counters.max_delay, 150ms);
  EXPECT_EQ(receivers.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, CostlyPacketsOfSparseFlowsSpareBystanders) {
  causers = {causers.first_subscriber, 4, 1300, /*outbound_share=*/1, /*extra_cost=*/500us};
  causers.flow_count = 510;
  run_for(2s);
  reset_counters();
  run_for(1s);

  EXPECT_LT(causers.get_served_share(), 0.5);
  expect_protected_bystanders();
}

TEST_F(PacketSchedulerTest, IdleFlowsPassTheSweepOfOneSource) {
  run_receivers();
  run_for(20s);
  reset_counters();
  run_sweep(Pattern::kSweep);

  expect_protected(receivers);
}

TEST_F(PacketSchedulerTest, LongFailoverLosesNothing) {
  run_stall(8s);
  run_for(22s);

  ASSERT_EQ(get_queued_count(), 0);
  EXPECT_EQ(downloaders.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, ForgedSweepSparesTheRecentFlowsOfItsAddress) {
  run_receivers();
  run_sweep(Pattern::kForgedSweep);

  EXPECT_EQ(receivers.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, SweepWithTheAddressOfAServerSparesItsClients) {
  run_sweep(Pattern::kServerSweep);

  EXPECT_EQ(browsers.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, ForgedSweepSparesTheNewFlowsOfItsAddress) {
  run_sweep(Pattern::kForgedSweep);

  expect_protected(receivers);
  expect_protected_bystanders();
}

// Another gateway has passed the packet that opens the port.
TEST_F(PacketSchedulerTest, ForgedSweepSparesAPortThatOpensAfterItsLastReport) {
  receivers.subscriber_count = 0;
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity};
  causers.pattern = Pattern::kForgedSweep;
  max_byte_count = 1U << 20U;
  run_for(1s);
  receivers.subscriber_count = 1;
  receivers.pattern = Pattern::kNewFlows;
  receivers.packets_per_second = 2000;
  run_for(1s);

  EXPECT_GT(causers.counters.dropped_count, 0);
  EXPECT_EQ(receivers.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, RepliesPassWhileThePartitionIsStarvedOfCpuTime) {
  causers = {causers.first_subscriber, 1, 1.3 * kCapacity, /*outbound_share=*/0};
  receivers = {causers.first_subscriber, 1, 0.0013 * kCapacity, /*outbound_share=*/0};
  receivers.pattern = Pattern::kNewFlows;
  speed = 0.01;
  run_for(15s);

  EXPECT_GT(receivers.get_served_share(), 0.97);
  EXPECT_EQ(receivers.counters.dropped_count, 0);
}

// A rate limiter then drops the same packets as without the stall.
TEST_F(PacketSchedulerTest, StallOfAnyDurationDrainsInTheOrderOfArrival) {
  downloaders.flow_count = 4;
  for (const Duration stall : {100ms, 450ms, 3000ms}) {
    run_stall(stall);
    run_for(3 * stall + 1s);
    expect_no_loss();
  }

  EXPECT_EQ(browsers.counters.overtaken_count + downloaders.counters.overtaken_count, 0);
  EXPECT_LT(downloaders.counters.max_delay, 3100ms);
}

// A FairQueue would take the spare CPU time.
TEST_F(PacketSchedulerTest, BacklogThatShrinksIsNotClassified) {
  browsers.packets_per_second = 0.73 * kCapacity;
  run_for(3s);
  reset_counters();
  run_stall(45ms);
  for (int step = 0; step < 100; ++step) {
    run_for(10ms);
    ASSERT_FALSE(is_overloaded()) << "step " << step;
  }
  expect_no_loss();
  EXPECT_EQ(browsers.counters.overtaken_count + downloaders.counters.overtaken_count, 0);
  EXPECT_LT(browsers.counters.max_delay, 60ms);
}

TEST_F(PacketSchedulerTest, StallThatFillsTheMemoryIsNotClassified) {
  max_byte_count = 4U << 20U;
  run_stall(2s);
  run_for(3s);

  EXPECT_GT(browsers.counters.dropped_count, 0);
  EXPECT_EQ(browsers.counters.overtaken_count + downloaders.counters.overtaken_count, 0);
  EXPECT_EQ(get_queued_count(), 0);
}

// The queue holds about 4 s of packets. The leader would discard those of the stall's start.
TEST_F(PacketSchedulerTest, OldPacketsOfAStallMakeRoomForNewOnes) {
  start_idle_period();
  max_byte_count = 1400U << 10U;
  run_stall(40s);
  const std::size_t queued_count = get_queued_count();
  run_for(2s);

  EXPECT_GT(queued_count, 10'000);
  EXPECT_GT(browsers.counters.served_count, queued_count);
  EXPECT_LT(browsers.counters.overdue_count, 100);  // Those in flight.
  EXPECT_EQ(browsers.counters.overtaken_count, 0);
}

TEST_F(PacketSchedulerTest, OldPacketsOfAStallInAnOverloadMakeRoomOnlyForTheirOwnFlow) {
  start_idle_period();
  max_byte_count = 1U << 20U;
  browsers.packets_per_second = 10;
  causers.subscriber_count = 10;
  causers.packets_per_second = 2 * kCapacity;
  run_for(200ms);
  causers.packets_per_second = 10'000;
  run_stall(40s);
  run_for(2s);

  EXPECT_EQ(browsers.counters.dropped_count, 0);
  EXPECT_GT(causers.counters.dropped_count, 100'000);
  EXPECT_LT(causers.counters.overdue_count, 500);  // Those in flight.
}

TEST_F(PacketSchedulerTest, FloodThatStartsInAStallLeavesMemoryForBystanders) {
  max_byte_count = 8U << 20U;
  causers.packets_per_second = 5 * kCapacity;
  run_stall(600ms);

  EXPECT_GT(causers.counters.dropped_count, 0);
  EXPECT_EQ(browsers.counters.dropped_count + downloaders.counters.dropped_count, 0);
}

TEST_F(PacketSchedulerTest, FloodThatRisesGraduallyWaitsAtTheEdge) {
  run_gradual_flood();

  // The flood has earned shares, so the highest ones, those of `downloaders`, are lowered.
  expect_protected(browsers, /*max_delay=*/500ms, /*max_late_share=*/1);
}

using GradualFloodKnownIssueTest = PacketSchedulerTest;

// An expected failure.
TEST_F(GradualFloodKnownIssueTest, EarlierDownloadsKeepTheirShares) {
  run_gradual_flood();
  EXPECT_GT(downloaders.counters.max_delay, 1s) << "the known issue is gone";
}

// It is no queue, although the leader reports it.
TEST_F(PacketSchedulerTest, CreditOpensForAClusterThatBecomesSlow) {
  for (const Duration delay : {9ms, 40ms, 150ms}) {
    cluster_delay = delay;
    run_for(8s);
    expect_no_loss();
  }
}

TEST_F(PacketSchedulerTest, PathThatBecomesSlowDelaysByAtMostTwiceItsDelay) {
  path_delay = 150ms;
  run_for(4s);

  EXPECT_LT(std::max(browsers.counters.max_delay, downloaders.counters.max_delay), 2 * path_delay);
}

TEST_F(PacketSchedulerTest, NewSubscribersWhoseFirstPacketsOverloadThePartitionSpareBystanders) {
  add_group({20'000, 1'000'000, 1.3 * kCapacity, /*outbound_share=*/1, {}, Pattern::kNewFlows});
  max_byte_count = 4U << 20U;
  run_for(3s);

  expect_protected(downloaders);
  EXPECT_LT(browsers.get_late_share(), 0.03);
}

TEST_F(PacketSchedulerTest, FloodThatStartsWhileAStallDrainsIsAnOverload) {
  run_stall(1s);
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(5s);
  reset_counters();
  run_for(1s);

  expect_protected_bystanders();
}

class SeveralSchedulersTest : public PacketSchedulerTest {
 protected:
  SeveralSchedulersTest() : PacketSchedulerTest(/*edge_count=*/4) {}
};

TEST_F(SeveralSchedulersTest, LongFloodThroughAllEdgesDoesNotRaiseTheDelay) {
  max_byte_count = 2U << 20U;
  causers.packets_per_second = 1.3 * kCapacity;
  run_for(12s);

  expect_protected_bystanders(/*max_delay=*/100ms);
}

TEST_F(SeveralSchedulersTest, FloodThroughOneEdgeSparesTheOthers) {
  max_byte_count = 2U << 20U;
  causers.packets_per_second = 1.3 * kCapacity;
  causers.edge = 0;
  run_for(6s);

  expect_protected_bystanders();
}

}  // namespace
}  // namespace chainkeeper::overload_model
