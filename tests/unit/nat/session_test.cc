// Session reports in a chain of a NAT and a rate limiter.
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;
using enum SessionEffect;
using enum SessionStatus;

// The bucket of plan N admits N packets of count_forwarded_packets.
constexpr const char* kSessionChain = R"(
  cluster.partitions = 1
  network.subscriber_prefixes = ["100.64.0.0/10"]
  [[function]]
  type = "nat"
  public_prefixes = ["198.18.0.0/32"]
  max_sessions_per_partition = 1
  [[function]]
  type = "rate_limiter"
  plan = [{name = "2", rate = "8bit/s", burst = 2500}, {name = "3", rate = "8bit/s", burst = 3500}])";

class NatSessionTest : public testing::Test {
 protected:
  // Session N has the plan 2 + N % 2, and starts in second N unless `start_time` is set.
  static SessionReport make_report(SessionStatus status, std::uint64_t id,
                                   std::optional<Time> start_time = {}) {
    return {*parse_address("100.64.0.7"),
            status,
            id,
            start_time.value_or(Time{std::chrono::seconds(id)}),
            status == kStart ? 0U : 1U,
            std::to_string(2 + id % 2),
            fmt::format(R"({{"user_name":"{}"}})", id)};
  }

  SessionEffect send_report(SessionStatus status, std::uint64_t id,
                            std::optional<Time> start_time = {}) {
    return harness.report_session(make_report(status, id, start_time));
  }

  int count_forwarded_packets() {
    const std::string payload(1000, 'x');
    const auto packet = build_packet({.source = make_endpoint("100.64.0.7", 4000),
                                      .destination = make_endpoint("192.0.2.1", 9),
                                      .payload = payload});
    int count = 0;
    while (count < 5 && harness.send_packet(Direction::kOutbound, packet).is_forwarded) ++count;
    return count;
  }

  std::string take_event_summary() {
    std::string summary;
    for (const Json& event : harness.take_events()) {
      summary += fmt::format("{} {};", event.value("action", "error"),
                             event.value("/identity/user_name"_json_pointer, "-"));
    }
    return summary;
  }

  Harness harness{get_builtin_functions(), kSessionChain};
};

TEST_F(NatSessionTest, StartEndsThePreviousHolderAndSetsThePlanAndIdentity) {
  EXPECT_EQ(send_report(kStart, 1), kHandover);
  EXPECT_EQ(count_forwarded_packets(), 3);
  harness.fail_over();
  EXPECT_EQ(send_report(kStart, 2), kHandover);
  EXPECT_EQ(count_forwarded_packets(), 2);
  EXPECT_EQ(send_report(kStop, 2), kHandover);
  EXPECT_EQ(count_forwarded_packets(), 5);
  EXPECT_EQ(take_event_summary(),
            "start 1;allocate 1;release 1;stop 1;start 2;allocate 2;release 2;stop 2;allocate -;");
}

TEST_F(NatSessionTest, RepeatedReportsOfOneSecondChangeNothing) {
  const auto send_in_first_second = [&](SessionStatus status, std::uint64_t id) {
    SessionReport report = make_report(status, id, Time{1s});
    report.revision = 0;
    return harness.report_session(report);
  };
  for (std::uint64_t id = 1; id <= 5; ++id) {
    EXPECT_EQ(send_in_first_second(kStart, id), kHandover);
    EXPECT_EQ(send_in_first_second(kInterim, id), kUpdate);
    if (id < 5) EXPECT_EQ(send_in_first_second(kStop, id), kHandover);
  }
  count_forwarded_packets();
  const std::uint64_t digest = harness.compute_state_digest();
  EXPECT_EQ(send_in_first_second(kStart, 5), kNone);
  for (std::uint64_t id = 1; id < 5; ++id) {
    for (const SessionStatus status : {kStart, kInterim, kStop}) {
      EXPECT_EQ(send_in_first_second(status, id), kNone);
    }
  }
  EXPECT_EQ(harness.compute_state_digest(), digest);
}

TEST_F(NatSessionTest, InterimReportAdoptsFlowsAndRenewsTheirLeases) {
  count_forwarded_packets();
  EXPECT_EQ(send_report(kInterim, 1), kUpdate);
  EXPECT_EQ(send_report(kInterim, 1), kNone);
  EXPECT_EQ(send_report(kStart, 1), kNone);
  EXPECT_EQ(harness.count_rows("nat", "flows"), 1);
  EXPECT_EQ(count_forwarded_packets(), 3);
  EXPECT_EQ(take_event_summary(), "allocate -;release -;start 1;allocate 1;");
  EXPECT_EQ(send_report(kInterim, 2), kHandover);
}

TEST_F(NatSessionTest, InterimReportRestoresTheIdentityThatACommandReleased) {
  const Time start_time = harness.get_time();
  send_report(kStart, 1, start_time);
  harness.release_subscriber(*parse_address("100.64.0.7"));
  EXPECT_EQ(send_report(kStart, 1, start_time), kNone);
  EXPECT_EQ(send_report(kInterim, 1, start_time), kUpdate);
  harness.advance_time(1h);
  EXPECT_EQ(count_forwarded_packets(), 3);
  EXPECT_EQ(take_event_summary(), "start 1;stop 1;start 1;allocate 1;");
}

TEST_F(NatSessionTest, FullTableRefusesAReportInEveryFunctionUntilAnEndedSessionExpires) {
  send_report(kStop, 1);
  SessionReport other = make_report(kStart, 2);
  other.subscriber = *parse_address("100.64.0.8");
  EXPECT_EQ(harness.report_session(other), kNone);
  EXPECT_EQ(take_event_summary(), "error -;");
  EXPECT_EQ(harness.count_rows("rate_limiter", "assigned_plans"), 0);
  harness.advance_time(10min);
  EXPECT_EQ(harness.report_session(other), kHandover);
}

TEST_F(NatSessionTest, NewestSessionKeepsItsStateInAnyOrderOfRepeatedReports) {
  std::mt19937 random(1);
  for (std::uint64_t newest_id = 8; newest_id < 800; newest_id += 8) {
    std::vector<SessionReport> reports;
    for (std::uint64_t id = newest_id - 7; id <= newest_id; ++id) {
      for (const SessionStatus status : {kStart, kStart, kInterim, kStop, kStop}) {
        if (id != newest_id || status != kStop) reports.push_back(make_report(status, id));
      }
    }
    std::ranges::shuffle(reports, random);
    bool has_started = false;
    for (const SessionReport& report : reports) {
      harness.report_session(report);
      if (!has_started && report.session_id != newest_id) continue;
      ASSERT_EQ(count_forwarded_packets(), std::exchange(has_started, true) ? 0 : 2) << newest_id;
    }
    EXPECT_TRUE(take_event_summary().ends_with(fmt::format("allocate {};", newest_id)));
  }
}

}  // namespace
}  // namespace chainkeeper
