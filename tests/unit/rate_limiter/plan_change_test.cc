// The packets that an aggregate has dropped cost a subscriber no tokens when its plan changes.
#include <algorithm>
#include <string>
#include <string_view>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::string_view kAmpleAggregate = ", aggregate_rate = '1Gbit/s'";

class LimiterPlanChangeTest : public testing::Test {
 protected:
  // `prefix_plan` has the subscriber's prefix. The other plans differ from "narrow" in their
  // aggregate, and "slow" in its rate too.
  static std::string make_keys(int shard_count, std::string_view prefix_plan = "narrow") {
    std::string keys =
        fmt::format("shards = {}\nrate = '8kbit/s'\nburst = 100000\nplan = [", shard_count);
    const auto add_plan = [&](std::string_view name, std::string_view plan_keys) {
      keys += fmt::format("{{name = '{}'{}{}}},", name, plan_keys,
                          name == prefix_plan ? ", prefixes = ['100.64.0.0/24']" : "");
    };
    add_plan("narrow", ", aggregate_rate = '8kbit/s', aggregate_burst = 2000");
    add_plan("own", "");
    add_plan("slow", ", rate = '8bit/s'");
    add_plan("wide", kAmpleAggregate);
    return keys + "]";
  }

  // The subscriber keeps 98,000 tokens.
  static LimiterChain make_chain_after_drops(int shard_count) {
    LimiterChain chain(make_keys(shard_count));
    for (int index = 0; index < 200; ++index) {
      EXPECT_EQ(chain.send(kSubscriber, 1000).is_forwarded, index < 2);
    }
    return chain;
  }

  static void set_plan(LimiterChain& chain, std::string_view plan) {
    chain.send_command("rate_limiter",
                       {{"action", "set_plan"}, {"address", kSubscriber}, {"plan", plan}},
                       AddressPlan{4}.get_partition(make_endpoint(kSubscriber).address));
  }

  static std::size_t drain_tokens(LimiterChain& chain) {
    return chain.drain_tokens(kSubscriber, Direction::kOutbound, 1000);
  }
};

TEST_F(LimiterPlanChangeTest, AnAssignmentKeepsTheTokens) {
  for (const int shard_count : {1, 2, 64}) {
    for (const std::string_view plan : {"own", "slow", "wide"}) {
      LimiterChain chain = make_chain_after_drops(shard_count);
      set_plan(chain, plan);
      chain.fail_over();
      EXPECT_EQ(drain_tokens(chain), 98'000U) << plan << " with shards = " << shard_count;
    }
  }
}

TEST_F(LimiterPlanChangeTest, AReloadKeepsTheTokens) {
  for (const std::string_view plan : {"own", "slow", "wide"}) {
    LimiterChain chain = make_chain_after_drops(1);
    chain.reload(make_config(make_keys(1, plan)));
    EXPECT_EQ(drain_tokens(chain), 98'000U) << plan;
  }
}

TEST_F(LimiterPlanChangeTest, AnIdleSubscriberKeepsItsTokensAtALowerRate) {
  for (const Duration idle_duration : {200s, 1000s}) {
    LimiterChain chain = make_chain_after_drops(1);
    chain.reload(make_config(make_keys(1, "slow")));
    chain.advance_time(idle_duration);
    EXPECT_EQ(drain_tokens(chain), idle_duration == 200s ? 98'000U : 99'000U);
  }
}

TEST_F(LimiterPlanChangeTest, TheProcessPhaseDecidesAgainOnceTheRowHasExpired) {
  LimiterChain chain = make_chain_after_drops(1);
  set_plan(chain, "own");
  EXPECT_TRUE(chain.send(kSubscriber, 1000).is_forwarded);
  EXPECT_EQ(chain.sum_counter("aggregate_plans", "own outbound", "passed_bytes"), 1000U);
  chain.advance_time(400s);
  EXPECT_EQ(drain_tokens(chain), 100'000U);
  EXPECT_EQ(chain.sum_counter("plans", "own outbound", "passed_bytes"), 100'000U);
}

TEST_F(LimiterPlanChangeTest, AReloadToAnAggregateOfAnotherShardDropsNoPacket) {
  for (const int packet_count : {1, 50, 200}) {
    LimiterChain chain = make_chain_after_drops(64);
    chain.reload(make_config(make_keys(64, "wide")));
    const auto passed_count = std::ranges::count_if(
        chain.send_batch(std::vector(packet_count, make_input(kSubscriber, 1000))),
        &HarnessResult::is_forwarded);
    EXPECT_EQ(passed_count, std::min(packet_count, 98));
    EXPECT_EQ(drain_tokens(chain), 98'000U - 1000U * passed_count);
  }
}

TEST_F(LimiterPlanChangeTest, AMoveCostsTheNewAggregateAtMostOneBurst) {
  LimiterChain chain = make_chain_after_drops(64);
  std::string keys = make_keys(64, "wide");
  keys.insert(keys.find(kAmpleAggregate), ", aggregate_burst = 150000");
  chain.reload(make_config(keys));
  chain.send_batch(std::vector(200, make_input(kSubscriber, 1000)));
  EXPECT_EQ(chain.drain_tokens("100.64.0.99", Direction::kOutbound, 1000), 50'000U);
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
