// The NAT's pool follows the plan that the rate limiter has assigned.
#include <random>

#include <fmt/format.h>

#include "functions/nat/nat.h"
#include "functions/rate_limiter/rate_limiter.h"
#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

// `pool_plan` has the pool of 198.19.0.0.
std::string make_plan_config(std::string_view pool_plan) {
  return make_config({fmt::format(R"([[function.pool]]
name = "business"
public_prefixes = ["198.19.0.0"]
plans = ["{}"]
port_block_size = 64
[[function]]
type = "rate_limiter"
plan = [{{name = "gold"}}, {{name = "silver"}}]
)",
                                  pool_plan)});
}

class PlanPoolTest : public NatTest {
 protected:
  std::string get_limiter_plan() {
    for (const Json& row : harness_->get_state()) {
      if (row.at("table") == "assigned_plans") return row.at("value").at("plan");
    }
    return "";
  }
};

TEST_F(PlanPoolTest, PoolIsThatOfTheLimitersPlanAfterAnyChanges) {
  std::mt19937 random(1);
  const auto draw_name = [&]() -> std::string {
    return std::array{"gold", "silver", "default", "access-list"}[random() % 4];
  };
  std::string pool_plan = "gold";
  harness_.emplace(FunctionRegistry{make_nat_type(), make_rate_limiter_type()},
                   make_plan_config(pool_plan));
  std::uint64_t session_id = 1;
  for (std::uint16_t step = 1; step <= 1000; ++step) {
    const unsigned choice = random() % 8;
    if (choice < 2) {
      harness_->send_command("rate_limiter", {{"action", "set_plan"},
                                              {"address", "100.64.0.1"},
                                              {"plan", draw_name()},
                                              {"function", "rate_limiter"}});
    } else if (choice == 2) {
      harness_->release_subscriber(kClient.address);
    } else if (choice == 3) {
      pool_plan = random() % 2 == 0 ? "gold" : "silver";
      harness_->reload(make_plan_config(pool_plan));
    } else {
      session_id += random() % 2;
      SessionReport report{.subscriber = kClient.address,
                           .status = static_cast<SessionStatus>(random() % 3),
                           .session_id = session_id,
                           .plan = random() % 4 == 0 ? "" : draw_name(),
                           .session_name = std::to_string(session_id),
                           .arrival_time = harness_->get_time()};
      if (!report.plan.empty() && random() % 2 == 0) report.other_plans = {draw_name()};
      harness_->report_session(report);
    }
    if (random() % 50 == 0) harness_->cut_power();
    ASSERT_EQ(to_string(open_flow(kUdp, replace_port(kClient, step)).address),
              get_limiter_plan() == pool_plan ? "198.19.0.0" : "198.18.0.0")
        << "step " << step;
    advance_time(40s);
  }
}

TEST_F(PlanPoolTest, LaterValueSelectsAPoolUnlessTheLimiterHasPassedItOver) {
  const std::string second_limiter =
      "[[function]]\ntype = 'rate_limiter'\nname = 'second'\nplan = [{name = 'business'}]\n";
  for (const std::string& suffix : {std::string(), second_limiter}) {
    harness_.emplace(FunctionRegistry{make_nat_type(), make_rate_limiter_type()},
                     make_plan_config("business") + suffix);
    harness_->report_session({.subscriber = kClient.address,
                              .plan = "silver",
                              .other_plans = {"business"},
                              .session_name = "a"});
    EXPECT_EQ(to_string(open_flow(kUdp).address), "198.19.0.0");
  }
}

TEST_F(PlanPoolTest, PoolIsThatOfEitherLimitersPlanAfterAnyChanges) {
  const std::string second_limiter =
      "[[function]]\ntype = 'rate_limiter'\nname = 'second'\n"
      "plan = [{name = 'business'}, {name = 'home'}]\n";
  std::string pool_plan = "gold";
  harness_.emplace(FunctionRegistry{make_nat_type(), make_rate_limiter_type()},
                   make_plan_config(pool_plan) + second_limiter);
  const std::array<std::string, 2> limiter_names{"rate_limiter", "second"};
  const std::array<std::string, 4> plan_names{"gold", "business", "silver", "home"};
  std::array<std::string, 2> expected_plans{"gold", ""};
  harness_->report_session({.subscriber = kClient.address, .session_name = "a"});
  // Leaves the row that an assignment in a chain with one limiter has.
  harness_->send_command("nat",
                         {{"action", "set_plan"}, {"address", "100.64.0.1"}, {"plan", "gold"}});
  std::mt19937 random(1);
  for (std::uint16_t step = 1; step <= 500; ++step) {
    const unsigned plan_index = step == 1 ? 3 : random() % 4;
    const std::string& limiter_name = limiter_names[plan_index % 2];
    const unsigned choice = step == 1 ? 0 : random() % 8;
    if (choice < 3) {
      harness_->send_command(limiter_name, {{"action", "set_plan"},
                                            {"address", "100.64.0.1"},
                                            {"plan", plan_names[plan_index]},
                                            {"function", limiter_name}});
    } else if (choice < 6) {
      harness_->report_session({.subscriber = kClient.address,
                                .status = SessionStatus::kInterim,
                                .plan = plan_names[plan_index],
                                .session_name = "a",
                                .arrival_time = harness_->get_time()});
    } else if (choice == 6) {
      pool_plan = plan_names[plan_index];
      harness_->reload(make_plan_config(pool_plan) + second_limiter);
    } else {
      harness_->cut_power();
    }
    if (choice < 6) expected_plans[plan_index % 2] = plan_names[plan_index];
    ASSERT_EQ(to_string(open_flow(kUdp, replace_port(kClient, step)).address),
              std::ranges::count(expected_plans, pool_plan) != 0 ? "198.19.0.0" : "198.18.0.0")
        << "step " << step;
    advance_time(40s);
  }
  harness_->release_subscriber(kClient.address);
  EXPECT_EQ(count_rows("limiter_plans"), 0U);
}

class TwoLimiterPoolTest : public NatTest {
 protected:
  // The limiter `second` has the same plan names as `rate_limiter`.
  static std::string make_two_limiter_config() {
    return make_plan_config("gold") +
           "[[function]]\ntype = 'rate_limiter'\nname = 'second'\n"
           "plan = [{name = 'gold'}, {name = 'silver'}]\n";
  }

  void start_limiters(const std::string& config) {
    harness_.emplace(FunctionRegistry{make_nat_type(), make_rate_limiter_type()}, config);
  }

  void set_plan(const std::string& function_name, const std::string& plan_name) {
    Json command{{"action", "set_plan"}, {"address", "100.64.0.1"}, {"plan", plan_name}};
    if (function_name != "nat") command["function"] = function_name;
    harness_->send_command(function_name, command);
  }

  bool has_gold_pool() { return to_string(open_flow(kUdp).address) == "198.19.0.0"; }
};

TEST_F(TwoLimiterPoolTest, AssignmentRecordsItsLimiterBeforeAReloadCanAddAnother) {
  start_limiters(make_plan_config("gold"));
  set_plan("rate_limiter", "gold");
  EXPECT_EQ(count_rows("limiter_plans"), 1U);
}

TEST_F(TwoLimiterPoolTest, AssignmentInAChainWithOnePoolRecordsItsLimiter) {
  start_limiters(make_config({"[[function]]\ntype = 'rate_limiter'\nplan = [{name = 'gold'}]"}));
  set_plan("rate_limiter", "gold");
  EXPECT_EQ(count_rows("limiter_plans"), 1U);
}

TEST_F(TwoLimiterPoolTest, RepeatOfACommandForTheNatKeepsTheLimitersPlans) {
  start_limiters(make_two_limiter_config());
  set_plan("second", "gold");
  set_plan("rate_limiter", "silver");
  set_plan("nat", "silver");
  EXPECT_TRUE(has_gold_pool());
}

// A command to the NAT changes only `subscriber_plans`, as version 0.2.0 does.
TEST_F(TwoLimiterPoolTest, PlanOfAnUnknownLimiterEndsIfTheChangingLimiterHasItsName) {
  start_limiters(make_two_limiter_config());
  set_plan("nat", "gold");
  set_plan("second", "silver");
  EXPECT_FALSE(has_gold_pool());
}

TEST_F(TwoLimiterPoolTest, ChangeOfOnlyTheLatestPlanDiscardsTheLimitersPlans) {
  for (const bool has_later_assignment : {false, true}) {
    start_limiters(make_two_limiter_config());
    set_plan("second", "gold");
    set_plan("nat", "silver");
    if (has_later_assignment) set_plan("rate_limiter", "silver");
    EXPECT_FALSE(has_gold_pool()) << has_later_assignment;
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
