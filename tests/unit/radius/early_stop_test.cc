// A Stop without an address that has overtaken the other requests of its session.
#include <algorithm>
#include <map>
#include <random>

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

RequestFields remove_address(RequestFields fields) {
  fields.has_address = false;
  return fields;
}

// Alice's session lasts from 96 to 100, unless a test says otherwise.
class OvertakingStopTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;

  OvertakingStopTest() { advance_to(100.3); }

  void send_stop() { send_request(remove_address({kStop, "alice", 100, 4, 0})); }

  void expect_holder(const std::string& user, const std::string& plan) {
    EXPECT_EQ(look_up_user(), user);
    EXPECT_EQ(get_plan(), plan);
  }
};

TEST_F(OvertakingStopTest, LateStartReleasesTheFlowsOnce) {
  look_up_user();
  send_stop();
  send_request({kStart, "alice", 96, {}, 4, "", {"premium"}});
  EXPECT_EQ(harness.count_rows("nat", "flows"), 0);
  expect_holder("", "");
  advance_to(102.3);
  EXPECT_EQ(send_request({kStart, "alice", 96, {}, 6, "", {"premium"}}), SessionEffect::kNone);
  EXPECT_EQ(harness.count_rows("nat", "flows"), 1);
}

TEST_F(OvertakingStopTest, LateStartEndsThePreviousHoldersPlan) {
  send_request({kStart, "bob", 0, {}, 100, "", {"premium"}});
  send_stop();
  send_request({kStart, "alice", 96, {}, 4});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, UnchangedStartGivesNoIdentity) {
  send_stop();
  advance_to(102.3);
  send_request({kStart, "alice", 96, {}, 0, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, UnchangedStartSparesTheSuccessor) {
  send_stop();
  advance_to(101.3);
  send_request({kStart, "bob", 101, {}, 0, "", {"premium"}});
  advance_to(103.3);
  EXPECT_EQ(send_request({kStart, "alice", 96, {}, 0}), SessionEffect::kNone);
  expect_holder("bob", "premium");
}

TEST_F(OvertakingStopTest, SessionOfUnderOneSecondEnds) {
  send_request(remove_address({kStop, "alice", 100, 0, 0}));
  advance_to(103.4);
  send_request({kStart, "alice", 100, {}, 3, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, PunctualStartAfterASessionOfUnderOneSecondIsAReconnect) {
  send_request(remove_address({kStop, "alice", 100, 0, 0}));
  advance_to(100.4);
  send_request({kStart, "alice", 100, {}, 0, "", {"premium"}});
  expect_holder("alice", "premium");
}

TEST_F(OvertakingStopTest, SessionOfAnotherClientWithTheIdDoesNotHideTheStop) {
  send_request({kStart, "bob", 0, {}, 100, "alice", {"premium"}, "other"});
  send_stop();
  send_request({kStart, "alice", 96, {}, 4, "", {"basic"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, StopOfAnotherClientWithTheIdDoesNotReplaceTheStop) {
  send_stop();
  send_request(remove_address({kStop, "bob", 100, 4, 0, "alice", {}, "other"}));
  send_request({kStart, "alice", 96, {}, 4, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, LateUpdateFromAFastClockGivesNoIdentity) {
  send_request(remove_address({kStop, "alice", 110, 4}));
  send_request({kStart, "alice", 106, {}, {}, "", {"premium"}});
  advance_to(100.4);
  send_request({kInterim, "alice", 108, 2, {}, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, StopOfADisplacedSessionIsReportedAsLate) {
  send_request({kStart, "alice", 90, {}, 10});
  send_request({kStart, "carol", 100, {}, 0});
  send_request(remove_address({kStop, "alice", 96, 6, 4}));
  send_request({kInterim, "alice", 93, 3, 7});
  EXPECT_TRUE(std::ranges::any_of(harness.take_events(), [](const Json& event) {
    return event.value("action", "") == "late_stop";
  }));
}

TEST_F(OvertakingStopTest, ReconnectAfterTheClockWasSetBackKeepsItsIdentity) {
  send_request(remove_address({kStop, "alice", 100, 3600, 0}));
  advance_to(103.3);
  send_request({kStart, "alice", 43, {}, 0, "", {"premium"}});
  expect_holder("alice", "premium");
  advance_to(106.3);
  send_request({kInterim, "alice", 46, 3, 0, "", {"basic"}});
  expect_holder("alice", "basic");
}

TEST_F(OvertakingStopTest, ShortSessionWithoutATimestampEnds) {
  send_request(remove_address({kStop, "alice", {}, 1, 0}));
  advance_to(104.5);
  send_request({kStart, "alice", {}, {}, 5, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, LateReconnectWithoutATimestampAfterAShortSessionKeepsItsIdentity) {
  send_request(remove_address({kStop, "alice", {}, 1, 0}));
  advance_to(105.4);
  send_request({kStart, "alice", {}, {}, 5, "", {"premium"}});
  expect_holder("alice", "premium");
}

TEST_F(OvertakingStopTest, SecondSessionWithTheIdAndNoTimestampEnds) {
  send_request({kStart, "alice", {}, {}, 0, "", {"basic"}});
  advance_to(104.3);
  send_request(remove_address({kStop, "alice", {}, 4, 0}));
  advance_to(109.8);
  send_request(remove_address({kStop, "alice", {}, 5, 0}));
  for (const int delay : {7, 9}) {
    advance_to(104.9 + delay);
    send_request({kStart, "alice", {}, {}, delay, "", {"premium"}});
    expect_holder("", "");
  }
}

TEST_F(OvertakingStopTest, SecondSessionWithTheIdEndsIfTheFirstOnesStopIsLost) {
  send_stop();
  send_request({kStart, "alice", 85, {}, 15, "", {"basic"}});
  send_request({kStart, "alice", 96, {}, 4, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, LateReconnectInTheSecondOfAnAppliedStopKeepsItsIdentity) {
  send_request({kStart, "alice", 99, {}, 1, "", {"basic"}});
  send_request(remove_address({kStop, "alice", 100, 1, 0}));
  advance_to(103.5);
  send_request({kStart, "alice", 100, {}, 3, "", {"premium"}});
  expect_holder("alice", "premium");
}

// The session starts at 100, but Acct-Delay-Time has whole seconds.
TEST_F(OvertakingStopTest, SessionOfUnderOneSecondWithoutATimestampEnds) {
  send_request(remove_address({kStop, "alice", {}, 0, 0}));
  advance_to(105.7);
  send_request({kStart, "alice", {}, {}, 5, "", {"premium"}});
  expect_holder("", "");
}

TEST_F(OvertakingStopTest, AppliedStopSparesAnUndatedReconnectOnAnotherAddress) {
  send_request({.user = "alice", .delay = 0, .address_offset = 1});
  advance_to(104.3);
  send_request(remove_address({kStop, "alice", {}, 4, 0}));
  advance_to(104.5);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  expect_holder("alice", "premium");
}

TEST_F(OvertakingStopTest, RepetitionsOfAnAppliedStopSpareAnUndatedReconnect) {
  const RequestFields stop = remove_address({kStop, "alice", {}, 5, 0});
  send_request({.user = "alice", .delay = 0, .address_offset = 1});
  for (const double second : {105.1, 107.1}) {
    advance_to(second);
    send_request(stop);
  }
  advance_to(108.4);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  expect_holder("alice", "premium");
  advance_to(109.4);
  send_request(stop);
  expect_holder("alice", "premium");
}

TEST_F(OvertakingStopTest, LateStopThatMatchesAnotherAddressSparesAnUndatedReconnect) {
  send_request({.user = "alice", .delay = 0, .address_offset = 1});
  advance_to(106.3);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  advance_to(107.3);
  send_request(remove_address({kStop, "alice", {}, 4, 0}));
  expect_holder("alice", "premium");
}

TEST_F(OvertakingStopTest, SessionOfUnderOneSecondWithoutASessionTimeEnds) {
  send_request(remove_address({kStop, "alice", 100}));
  advance_to(103.4);
  send_request({kStart, "alice", 100, {}, {}, "", {"premium"}});
  expect_holder("", "");
}

using OvertakingStopKnownIssueTest = OvertakingStopTest;

// The Start equals an unchanged repetition from a session of 57 s.
TEST_F(OvertakingStopKnownIssueTest, StopWithoutASessionTimeSparesAReconnectAfterAClockStep) {
  send_request(remove_address({kStop, "alice", 100, {}, 0}));
  advance_to(103.3);
  send_request({kStart, "alice", 43, {}, 0});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), "alice");
}

// Every request arrives, up to three times and up to 60 s late. Each seed selects the attributes.
TEST(OvertakingStopPropertyTest, FinalStateIsTheLastHoldersInAnyOrder) {
  using enum StatusType;
  constexpr int kSeedCount = 600;
  constexpr int kHolderCount = 4;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    std::multimap<double, RequestFields> deliveries;
    std::uint8_t identifier = 0;
    int second = 0;
    const auto add_request = [&](RequestFields fields) {
      if (seed % 3 != 0) fields.timestamp = second;
      for (auto count = 1 + random() % 3; count > 0; --count) {
        const int delay = random() % 3 == 0 ? 0 : static_cast<int>(random() % 60);
        if (seed % 3 != 1) fields.delay = delay;
        fields.identifier = ++identifier;
        deliveries.emplace(second + delay + 0.1, fields);
      }
      second += 5 + static_cast<int>(random() % 10);
    };
    const bool has_final_holder = seed % 2 == 0;
    std::string user;
    for (int index = 0; index < kHolderCount; ++index) {
      user = fmt::format("user{}", index);
      const std::string id = seed % 5 == 0 ? "reused" : user;
      const bool is_final_holder = has_final_holder && index == kHolderCount - 1;
      const int start_second = second;
      add_request({kStart, user, {}, {}, {}, id, {is_final_holder ? "premium" : "basic"}});
      if (random() % 2 == 0) add_request({kInterim, user, {}, second - start_second, {}, id});
      if (!is_final_holder)
        add_request(remove_address({kStop, user, {}, second - start_second, {}, id}));
    }
    AccountingChain chain;
    std::string trace = fmt::format("seed {}\n", seed);
    for (const auto& [time, fields] : deliveries) {
      chain.advance_to(time);
      chain.send_request(fields);
      trace +=
          fmt::format("{}: status {} of {}, timestamp {}, delay {} gives \"{}\" and \"{}\"\n", time,
                      static_cast<int>(fields.status), fields.user, fields.timestamp.value_or(-1),
                      fields.delay.value_or(-1), chain.look_up_user(), chain.get_plan());
    }
    ASSERT_EQ(chain.look_up_user(), has_final_holder ? user : "") << trace;
    ASSERT_EQ(chain.get_plan(), has_final_holder ? "premium" : "") << trace;
  }
}

}  // namespace
}  // namespace chainkeeper
