// Packets that the cluster has delayed, and then stamps together.
#include <gtest/gtest.h>

#include "functions/rate_limiter/aggregate_policer.h"
#include "functions/rate_limiter/rate_limiter.h"
#include "limiter_chain.h"
#include "runtime/operation.h"
#include "runtime/shard_executor.h"

namespace chainkeeper::rate_limiter {
namespace {

// Sends 800 bytes per second for `duration`, and returns the number of drops. With `is_stalled`,
// all are stamped at the end.
int send_below_rate(LimiterChain& chain, Duration duration, bool is_stalled) {
  chain.set_queueing_delay(is_stalled ? duration : 0s);
  if (is_stalled) chain.advance_time(duration);
  int drop_count = 0;
  for (Duration time{}; time < duration; time += 125ms) {
    if (!is_stalled) chain.advance_time(125ms);
    drop_count += chain.send(kSubscriber, 100).drop_reason.empty() ? 0 : 1;
  }
  return drop_count;
}

TEST(LimiterBacklogTest, BacklogsOfASubscriberBelowItsRatePass) {
  for (const std::string& keys :
       {std::string(kSlowLimit),
        std::string(kSlowLimit) + make_plan("100.64.0.0/16", "aggregate_rate = '8kbit/s'")}) {
    LimiterChain chain(keys);
    for (int fault = 0; fault < 4; ++fault) {
      EXPECT_EQ(send_below_rate(chain, 20s, /*is_stalled=*/false), 0) << keys << fault;
      EXPECT_EQ(send_below_rate(chain, 7s, /*is_stalled=*/true), 0) << keys << fault;
    }
  }
}

TEST(LimiterBacklogTest, SenderAboveItsRateGainsTheDelayOnlyOnce) {
  LimiterChain chain(kSlowLimit);
  chain.set_queueing_delay(3s);  // Rounds up to 4 s.
  std::size_t byte_count = chain.drain_tokens(kSubscriber);
  // Pauses that refill the bucket repay nothing.
  for (int round = 0; round < 100; ++round) {
    chain.advance_time(2s);
    byte_count += chain.drain_tokens(kSubscriber);
  }
  EXPECT_EQ(byte_count, 2000 + 1000 * (200 + 4));
}

TEST(LimiterBacklogTest, DelayOfAnotherSubscribersPacketLendsNothing) {
  LimiterChain chain(kSlowLimit);
  chain.set_queueing_delay(17s);
  chain.send("100.64.0.99", 100);
  chain.set_queueing_delay(0s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 2000);
}

TEST(LimiterBacklogTest, PacketsJustAfterASubscribersBacklogCanBorrow) {
  for (const Duration interval : {900ms, 1500ms}) {
    LimiterChain chain(kSlowLimit);
    chain.set_queueing_delay(3s);  // Rounds up to 4 s.
    chain.send(kSubscriber, 100);
    chain.set_queueing_delay(0s);
    chain.advance_time(interval);
    EXPECT_EQ(chain.drain_tokens(kSubscriber), interval < 1s ? 6000 : 2000);
  }
}

// The request is stamped early in a stall, and only other subscribers' stamps show its duration.
TEST(LimiterBacklogTest, RepliesToAStalledRequestCanBorrow) {
  for (const bool has_undelayed_packet : {false, true}) {
    LimiterChain chain(kSlowLimit);
    chain.set_queueing_delay(600ms);
    chain.send(kSubscriber, 100);
    chain.set_queueing_delay(0s);
    if (has_undelayed_packet) chain.send(kSubscriber, 100);
    chain.advance_time(3500ms);
    chain.set_queueing_delay(3s);  // Rounds up to 4 s.
    chain.send("100.64.0.99", 100);
    chain.set_queueing_delay(0s);
    EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound),
              has_undelayed_packet ? 2000 : 6000);
  }
}

TEST(LimiterBacklogTest, EarlyReplyKeepsTheCreditOfLaterReplies) {
  LimiterChain chain(kSlowLimit);
  chain.set_queueing_delay(600ms);
  chain.send(kSubscriber, 100);
  chain.advance_time(900ms);
  chain.set_queueing_delay(1500ms);
  chain.send("100.64.0.99", 100);
  chain.set_queueing_delay(0s);
  chain.send(kSubscriber, 100);
  chain.advance_time(600ms);
  // The first delay rounds up to 1 s.
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound), 2000 + 1000 + 900);
}

class AggregateBacklogTest : public testing::Test {
 protected:
  // Sends 100 bytes from each of 40 subscribers, and returns the bytes that pass.
  int send_from_network(int network) {
    int byte_count = 0;
    for (int host = 1; host <= 40; ++host) {
      const std::string address = "100.64." + std::to_string(network) + "." + std::to_string(host);
      byte_count += chain.send(address, 100).is_forwarded ? 100 : 0;
    }
    return byte_count;
  }

  LimiterChain chain{std::string(kSlowLimit) +
                     make_plan("100.64.0.0/17", "aggregate_rate = '8kbit/s'")};
};

TEST_F(AggregateBacklogTest, DelayedPacketLendsNothingToOthers) {
  chain.set_queueing_delay(9s);
  chain.send("100.64.200.1", 100);
  chain.send("100.64.0.1", 100);
  chain.set_queueing_delay(0s);
  EXPECT_EQ(send_from_network(1), 1900);
}

class UntrackedBacklogTest : public testing::Test {
 protected:
  UntrackedBacklogTest() {
    chain.set_queueing_delay(9s);
    for (int host = 1; host <= 200; ++host) chain.send("100.64.200." + std::to_string(host), 100);
  }

  LimiterChain chain{std::string(kSlowLimit) + "max_buckets = 20\n" +
                     make_plan("100.64.0.0/17", "aggregate_rate = '8kbit/s'")};
};

TEST_F(UntrackedBacklogTest, DelayedPacketLendsNothingToOthers) {
  chain.set_queueing_delay(0s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 2000);
}

TEST_F(UntrackedBacklogTest, RepliesBorrowForTheDelayOfTheirRequests) {
  chain.send(kSubscriber, 100);
  chain.set_queueing_delay(0s);
  // The delay rounds up to 16 s.
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound), 2000 + 16'000);
}

// A backlog leaves its oldest packet first, so its delays fall while the aggregate's debt grows.
TEST_F(AggregateBacklogTest, BacklogWithFallingDelaysPassesAtTheAggregateRate) {
  for (int host = 160; host > 0; --host) {
    chain.set_queueing_delay(host * 100ms - 1ms);
    ASSERT_TRUE(chain.send("100.64.1." + std::to_string(host), 100).is_forwarded) << host;
  }
}

TEST_F(AggregateBacklogTest, LongDelayOfOnePacketLendsNothingToShorterDelays) {
  chain.set_queueing_delay(9s);
  for (int index = 0; index < 2; ++index) chain.send("100.64.0.1", 100);
  chain.set_queueing_delay(400ms);  // Rounds up to 500 ms.
  EXPECT_EQ(send_from_network(1), 1900 + 500);
}

TEST_F(AggregateBacklogTest, BacklogLeavesTheTokensOfOthers) {
  chain.set_queueing_delay(7s);
  EXPECT_EQ(send_from_network(1), 4000);
  chain.set_queueing_delay(0s);
  EXPECT_EQ(send_from_network(2), 1900);
}

TEST(LimiterBacklogTest, AggregatePassesEvenStampsThatReachTheShardTogether) {
  ShardExecutor shard(make_rate_limiter_type());
  const Time start{100s};
  for (Time stamp = start; stamp < start + 20s; stamp += 125ms) {
    const PolicePacket operation{.plan = PlanId{1},
                                 .aggregate_limit = {8000, 2000},
                                 .stamp_time = stamp,
                                 .lower_bound = TokenBucket({8000, 2000}, stamp),
                                 .byte_count = 100};
    ByteWriter operations;
    write_operation(operations, {stamp, PolicePacket::kCode, true, get_bytes(operation)});
    ByteWriter results;
    shard.execute_operations(operations.get_view(), stamp == start ? stamp : start + 20s, results);
    ASSERT_EQ(static_cast<Verdict>(results.get_view().back()), Verdict::kPass)
        << (stamp - start) / 1ms;
  }
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
