// Assigned plans and releases. Each test runs without and with aggregates, which never limit.
#include <string>
#include <string_view>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

class RateLimiterSubscriberTest : public testing::TestWithParam<bool> {
 protected:
  static std::string make_keys(std::string_view gold_rate = "80kbit/s") {
    return fmt::format(R"({0}idle_timeout = '10s'
      plan = [{{name = 'gold', rate = '{1}', burst = 50000{2}}},
              {{name = 'small', burst = 1500{2}}}])",
                       kSlowLimit, gold_rate, GetParam() ? ", aggregate_rate = '1Gbit/s'" : "");
  }

  void set_plan(std::string_view plan, std::string_view address = kSubscriber) {
    chain.send_command("rate_limiter",
                       {{"action", "set_plan"}, {"address", address}, {"plan", plan}},
                       AddressPlan{4}.get_partition(make_endpoint(address).address));
  }

  LimiterChain chain{make_keys()};
};

INSTANTIATE_TEST_SUITE_P(PlanKinds, RateLimiterSubscriberTest, testing::Bool());

TEST_P(RateLimiterSubscriberTest, AssignedPlanOutlivesTheBucketAndCoversOneSubscriber) {
  set_plan("gold");
  set_plan("gold", "2001:db8::1");
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(chain.drain_tokens(kSubscriber), 50'000U);
    EXPECT_EQ(chain.drain_tokens("2001:db8::2", Direction::kInbound), 50'000U);
    EXPECT_EQ(chain.drain_tokens("100.64.0.8"), 2000U);
    chain.advance_time(48h);
    chain.fail_over();
    EXPECT_EQ(chain.count_rows("rate_limiter", "subscribers"), 0U);
  }
}

TEST_P(RateLimiterSubscriberTest, AssignedPlanSurvivesAPowerCut) {
  set_plan("gold");
  chain.drain_tokens(kSubscriber);
  chain.cut_power(10s);
  EXPECT_EQ(chain.count_rows("rate_limiter", "published_plans"), 1U);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 50'000U);
}

TEST_P(RateLimiterSubscriberTest, NewOwnerWithoutAValidPlanInheritsNone) {
  for (const std::string plan : {"", "platinum"}) {
    LimiterChain nat_chain(make_keys(),
                           "[[function]]\ntype = 'nat'\npublic_prefixes = ['198.18.0.0/30']");
    SessionReport report{.subscriber = make_endpoint(kSubscriber).address,
                         .status = SessionStatus::kStart,
                         .session_id = 1,
                         .plan = "gold",
                         .identity = R"({"imsi":"1"})"};
    nat_chain.report_session(report);
    ASSERT_TRUE(nat_chain.send(kSubscriber, 3000).is_forwarded);
    nat_chain.advance_time(100s);
    report.status = SessionStatus::kInterim;
    report.session_id = 2;
    report.plan = plan;
    report.identity = R"({"imsi":"2"})";
    nat_chain.report_session(report);
    EXPECT_EQ(nat_chain.drain_tokens(kSubscriber), 2000U) << plan;
  }
}

TEST_P(RateLimiterSubscriberTest, R5PlanChangeAppliesAtItsStampAndGrantsNoBurst) {
  chain.drain_tokens(kSubscriber);
  chain.advance_time(500ms);
  set_plan("gold");
  chain.advance_time(1s);
  set_plan("gold");
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 500U + 10'000);
  chain.advance_time(1s);
  set_plan("small");
  set_plan("gold");
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1500U);
}

TEST_P(RateLimiterSubscriberTest, R5ReloadsChangeAndRemoveAnAssignedPlanAtTheirStamps) {
  set_plan("gold");
  chain.drain_tokens(kSubscriber);
  chain.reload(make_config(kSlowLimit));
  chain.advance_time(1s);
  chain.reload(make_config(make_keys("160kbit/s")));
  chain.advance_time(1s);
  chain.reload(make_config(make_keys()));
  chain.advance_time(1s);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1000U + 20'000 + 10'000);
}

TEST_P(RateLimiterSubscriberTest, UnknownPlanIsReportedAndChangesNothing) {
  set_plan("gold");
  set_plan("platinum");
  EXPECT_EQ(chain.take_events().at(0).at("message"), "no plan is named \"platinum\"");
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 50'000U);
}

TEST_P(RateLimiterSubscriberTest, ReleaseEndsThePlanTheBucketsAndTheCounters) {
  const IpAddress address = make_endpoint(kSubscriber).address;
  for (int holder = 0; holder < 2; ++holder) {
    set_plan("gold");
    EXPECT_EQ(chain.drain_tokens(kSubscriber), 50'000U);
    EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound), 50'000U);
    chain.release_subscriber(address);
    for (const Json& row : chain.get_state()) {
      EXPECT_EQ(row.dump().find(kSubscriber), std::string::npos) << row;
    }
  }
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 2000U);
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
