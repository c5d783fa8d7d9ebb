// No failover, reload or expiry grants a burst. Each test runs with each kind of plan.
#include <gtest/gtest.h>

#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

// The parameter tells whether the first and the second plan have an aggregate, which never limits.
class RateLimiterReloadTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static std::string make_keys(bool has_aggregate, std::string_view limit) {
    return "idle_timeout = '10s'\n" +
           make_plan("100.64.0.0/16",
                     std::string(limit) + (has_aggregate ? "\naggregate_rate = '1Gbit/s'" : ""));
  }

  void load_first_plan(std::string_view limit) {
    chain.reload(make_config(make_keys(std::get<0>(GetParam()), limit)));
  }
  void load_second_plan(std::string_view limit) {
    chain.reload(make_config(make_keys(std::get<1>(GetParam()), limit)));
  }

  LimiterChain chain{make_keys(std::get<0>(GetParam()), kSlowLimit)};
};

INSTANTIATE_TEST_SUITE_P(PlanKinds, RateLimiterReloadTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(RateLimiterReloadTest, R5FailoverAndReloadKeepTheTokens) {
  EXPECT_TRUE(chain.send(kSubscriber, 700).is_forwarded);
  chain.fail_over();
  load_second_plan(kSlowLimit);
  EXPECT_TRUE(chain.send(kSubscriber, 800).is_forwarded);
  load_first_plan(kSlowLimit);
  chain.fail_over();
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 500U);
}

TEST_P(RateLimiterReloadTest, R5SmallerBurstCapsTheTokens) {
  chain.send(kSubscriber, 100);
  load_second_plan("rate = '8kbit/s'\nburst = 1500");
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1500U);
}

TEST_P(RateLimiterReloadTest, R5LargerBurstAddsNoTokens) {
  chain.send(kSubscriber, 100);
  chain.advance_time(5s);
  load_second_plan("rate = '8kbit/s'\nburst = '1MB'");
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 2000U);
}

TEST_P(RateLimiterReloadTest, R5EachRateAppliesFromItsReloadEvenWithoutPackets) {
  chain.drain_tokens(kSubscriber);
  chain.advance_time(500ms);
  load_second_plan("rate = '80kbit/s'\nburst = '1MB'");
  chain.advance_time(1s);
  load_first_plan("rate = '16kbit/s'\nburst = '1MB'");
  chain.advance_time(1s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 500U + 10'000 + 2000);
}

TEST_P(RateLimiterReloadTest, R5RowDoesNotExpireUntilItsBucketIsFull) {
  chain.drain_tokens(kSubscriber);
  load_second_plan("rate = '8bit/s'\nburst = '20kB'");
  chain.advance_time(10'000s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 10'000U);
  chain.advance_time(20'001s);
  EXPECT_EQ(chain.count_rows("rate_limiter", "subscribers"), 0U);
  EXPECT_EQ(chain.count_rows("rate_limiter", "segments"), 0U);
}

TEST(RateLimiterAggregateReloadTest, R5AggregateKeepsItsTokensAndChangesRateAtTheReload) {
  LimiterChain chain(
      make_plan("100.64.0.0/16", "aggregate_rate = '80kbit/s'\naggregate_burst = 9000"));
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 9000U);
  chain.advance_time(100ms);
  chain.reload(make_config(
      make_plan("100.65.0.0/16", "") +
      make_plan("100.64.0.0/16", "aggregate_rate = '8kbit/s'\naggregate_burst = '100kB'")));
  chain.advance_time(2s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1000U + 2000);
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
