// A request that waits in a listener has the effect that it would have had when it was sent.
#include <deque>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"
#include "packet/parser.h"
#include "support/seed_count.h"

namespace chainkeeper {
namespace {

class DelayedRequestTest : public testing::Test {
 protected:
  static constexpr std::array kFunctionNames{"first", "second"};
  static constexpr std::array kPlanNames{"gold", "silver", "bronze"};
  static constexpr const char* kPromptAddress = "100.64.0.1";
  static constexpr const char* kDelayedAddress = "100.64.0.2";

  DelayedRequestTest() { start_chain(/*limiter_count=*/1); }

  void start_chain(std::size_t limiter_count) {
    std::string config = R"(
      cluster.partitions = 1
      network.subscriber_prefixes = ["100.64.0.0/24"]
      [[function]]
      type = "nat"
      public_prefixes = ["198.18.0.0/32"]
      udp_timeout = "10s"
      pool = [{name = "gold", public_prefixes = ["198.19.0.0"], plans = ["gold"]},
              {name = "silver", public_prefixes = ["198.19.0.1"], plans = ["silver"]}]
      [[function]]
      type = "scan_detector"
      block_duration = "24h"
    )";
    for (const char* name : std::span(kFunctionNames).first(limiter_count)) {
      config += fmt::format("[[function]]\ntype = 'rate_limiter'\nname = '{}'\n", name) +
                "plan = [{name = 'gold'}, {name = 'silver'}, {name = 'bronze'}]\n";
    }
    harness_.emplace(get_builtin_functions(), config);
    harness_->use_live_clock();
  }

  SessionReport make_report(const char* address, SessionStatus status, std::uint32_t session_id,
                            const std::string& plan = "gold") const {
    return {.subscriber = *parse_address(address),
            .status = status,
            .session_id = session_id,
            .plan = plan,
            .session_name = std::to_string(session_id),
            .arrival_time = harness_->get_time()};
  }

  void set_plan(const char* address, const char* function_name, const char* plan) {
    harness_->send_command(function_name, {{"action", "set_plan"},
                                           {"address", address},
                                           {"plan", plan},
                                           {"function", function_name}});
  }

  void block_address(const char* address, const char* action = "block") {
    harness_->send_command("scan_detector", {{"action", action}, {"address", address}});
  }

  // Returns the plans and the block of `address`.
  std::vector<std::string> list_rows(const char* address) {
    std::vector<std::string> rows;
    for (const Json& row : harness_->get_state()) {
      if (row.at("key") != address) continue;
      if (row.at("table") == "assigned_plans") rows.push_back(row.at("value").at("plan"));
      if (row.at("table") == "blocks" && row.at("function") == "scan_detector")
        rows.emplace_back("blocked");
    }
    return rows;
  }

  // Returns "" if `address` is blocked.
  std::string find_public_address(const char* address) {
    const HarnessResult result = harness_->send_packet(
        Direction::kOutbound,
        build_packet({make_endpoint(address, ++port_), make_endpoint("203.0.113.1", 443), kUdp}));
    Packet packet;
    if (parse_packet(result.bytes, Direction::kOutbound, packet) != ParseError::kNone) return "";
    return to_string(packet.flow.local_address);
  }

  std::optional<Harness> harness_;
  std::uint16_t port_ = 1024;
};

TEST_F(DelayedRequestTest, ResultEqualsThatOfRequestsWithoutAWait) {
  for (int seed = 0; seed < get_seed_count(6); ++seed) {
    const std::size_t limiter_count = seed % 3;
    start_chain(limiter_count);
    std::mt19937 random(seed);
    std::deque<SessionReport> waiting_reports;
    std::uint32_t session_id = 1;
    for (int step = 0; step < 300; ++step) {
      const unsigned choice = random() % 10;
      const char* plan = kPlanNames[random() % kPlanNames.size()];
      const char* function_name =
          limiter_count == 0 ? "nat" : kFunctionNames[random() % limiter_count];
      if (choice < 5) {
        const auto status = static_cast<SessionStatus>(choice < 3 ? choice : 1);
        session_id += status == SessionStatus::kStart || random() % 8 == 0 ? 1 : 0;
        if (random() % 4 == 0) plan = "";
        harness_->report_session(make_report(kPromptAddress, status, session_id, plan));
        waiting_reports.push_back(make_report(kDelayedAddress, status, session_id, plan));
      }
      for (const char* address : {kPromptAddress, kDelayedAddress}) {
        if (choice == 5 || choice == 6) set_plan(address, function_name, plan);
        if (choice == 7) block_address(address, step % 3 == 0 ? "unblock" : "block");
        if (choice == 8) harness_->release_subscriber(*parse_address(address));
      }
      if (choice == 9) step % 2 == 0 ? harness_->cut_power() : harness_->fail_over();
      harness_->advance_time(40s);
      if (random() % 4 != 0) continue;
      for (SessionReport& report : std::exchange(waiting_reports, {})) {
        if (random() % 2 == 0) {  // It has waited in the client instead.
          report.delay_seconds = (harness_->get_time() - report.arrival_time) / 1s;
          report.arrival_time += *report.delay_seconds * 1s;
        }
        harness_->report_session(report);
      }
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      ASSERT_EQ(list_rows(kDelayedAddress), list_rows(kPromptAddress));
      ASSERT_EQ(find_public_address(kDelayedAddress), find_public_address(kPromptAddress));
    }
  }
}

TEST_F(DelayedRequestTest, RequestFromAClockThatIsSlightlyBehindReplacesAConfirmedCommand) {
  set_plan(kPromptAddress, "first", "silver");
  block_address(kPromptAddress);
  SessionReport report = make_report(kPromptAddress, SessionStatus::kStart, 1);
  report.arrival_time -= 200ms;
  harness_->report_session(report);
  EXPECT_THAT(list_rows(kPromptAddress), testing::ElementsAre("gold"));
  EXPECT_EQ(find_public_address(kPromptAddress), "198.19.0.0");
}

TEST_F(DelayedRequestTest, CopyOfAStopHasNoEffectAfterItsSessionsRowHasExpired) {
  for (const bool has_timestamp : {false, true}) {
    start_chain(/*limiter_count=*/1);
    harness_->report_session(make_report(kPromptAddress, SessionStatus::kStart, 1));
    harness_->advance_time(60s);
    SessionReport stop = make_report(kPromptAddress, SessionStatus::kStop, 1);
    if (has_timestamp) stop.event_timestamp = stop.arrival_time.time_since_epoch() / 1s;
    ASSERT_EQ(harness_->report_session(stop), SessionEffect::kHandover);
    stop.arrival_time += has_timestamp ? 60s : 3s;
    harness_->advance_time(1200s);
    ASSERT_EQ(harness_->count_rows("nat", "ended_sessions"), 0U);
    EXPECT_EQ(harness_->report_session(stop), SessionEffect::kNone);
    EXPECT_EQ(harness_->report_session(make_report(kPromptAddress, SessionStatus::kStart, 1)),
              SessionEffect::kHandover);
  }
}

}  // namespace
}  // namespace chainkeeper
