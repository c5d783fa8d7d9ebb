// What the `session` events say about a report that packets may have overtaken.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

class LateReportTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;

  LateReportTest() {
    send_request({kStart, "alice", 0, {}, 0});
    advance_to(100);
  }

  // Returns the user and `late_since` of each event that has that field.
  std::vector<std::pair<std::string, std::string>> take_late_ends() {
    std::vector<std::pair<std::string, std::string>> ends;
    for (const Json& event : harness.take_events()) {
      if (event.contains("late_since"))
        ends.emplace_back(event["identity"]["user_name"], event["late_since"]);
    }
    return ends;
  }

  // The session has lasted from 96 to 100.
  void send_stop_without_address(const std::string& user) {
    send_request({.status = kStop,
                  .user = user,
                  .timestamp = 100,
                  .session_time = 4,
                  .delay = 0,
                  .has_address = false});
  }

  void expect_late_end(Duration age) {
    EXPECT_THAT(take_late_ends(),
                ElementsAre(testing::Pair("alice", format_time(harness.get_time() - age))));
  }
};

TEST_F(LateReportTest, PunctualReportsAreNotLate) {
  send_request({kStop, "alice", 99, 99, 0});
  send_request({kStart, "bob", 100, {}, 0});
  send_request({kStart, "carol"});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, RepeatedStopHasItsDelay) {
  send_request({kStop, "alice", 96, 96, 4});
  expect_late_end(std::chrono::milliseconds(5100));
}

TEST_F(LateReportTest, StartWithoutADelayHasItsTimestamp) {
  send_request({kStart, "bob", 96});
  expect_late_end(std::chrono::seconds(4));
}

TEST_F(LateReportTest, StopThatWaitedInAListenerHasItsArrivalTime) {
  send_request({kStop, "alice", {}, {}, 0}, /*queued_seconds=*/70);
  expect_late_end(std::chrono::milliseconds(71'100));
}

TEST_F(LateReportTest, InterimUpdateOfAnotherSessionHasItsStartTime) {
  send_request({kInterim, "bob", 99, 59, 0});
  expect_late_end(std::chrono::seconds(60));
}

TEST_F(LateReportTest, StopThatAStartOvertookIsReportedOnce) {
  send_request({kStart, "carol", 100, {}, 0});
  EXPECT_THAT(take_late_ends(), ElementsAre());
  send_request({kStop, "alice", 90, 90});
  expect_late_end(std::chrono::seconds(10));
  send_request({kStop, "alice", 90, 90});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, StopWithoutAnyTimeThatAStartOvertookIsReported) {
  send_request({kStart, "carol"});
  advance_to(103);
  harness.take_events();
  send_request({kStop, "alice"});
  expect_late_end(std::chrono::seconds(30));
}

TEST_F(LateReportTest, UnchangedRepetitionHasItsTimestamp) {
  send_request({kStop, "alice", 90, 90, 1});
  expect_late_end(std::chrono::seconds(10));
}

TEST_F(LateReportTest, UnchangedRepetitionWithAZeroDelayHasItsTimestamp) {
  send_request({kStop, "alice", 40, 40, 0});
  expect_late_end(std::chrono::seconds(60));
}

TEST_F(LateReportTest, StopAfterAReleaseIsReported) {
  release_address();
  send_request({kStop, "alice", 90, 90});
  expect_late_end(std::chrono::seconds(10));
}

TEST_F(LateReportTest, StopAfterAnAccountingOnIsReported) {
  send_request({.status = kAccountingOn, .timestamp = 100, .delay = 0, .has_address = false});
  send_request({kStop, "alice", 90, 90});
  expect_late_end(std::chrono::seconds(10));
}

TEST_F(LateReportTest, StartBetweenTwoKnownSessionsIsReportedOnce) {
  send_request({kStart, "carol", 100, {}, 0});
  const Time successor_time = harness.get_time();
  advance_to(105);
  harness.take_events();
  send_request({kStart, "bob", 90});
  const auto events = harness.take_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["action"], "late_start");
  EXPECT_EQ(events[0]["late_since"], format_time(successor_time - std::chrono::seconds(10)));
  EXPECT_EQ(events[0]["late_until"], format_time(successor_time));
  send_request({kStart, "bob", 90});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

// The session time shows that the Stop is late. The Start may have been late too.
TEST_F(LateReportTest, UnchangedStopWithoutATimestampHasItsSessionTime) {
  for (const bool has_address : {true, false}) {
    const int start_second = has_address ? 100 : 200;
    advance_to(start_second);
    const char* user = has_address ? "bob" : "carol";
    send_request({.status = kStart, .user = user, .delay = 0});
    advance_to(start_second + 9);
    harness.take_events();
    send_request(
        {.status = kStop, .user = user, .session_time = 3, .delay = 0, .has_address = has_address});
    EXPECT_THAT(take_late_ends(),
                ElementsAre(testing::Pair(
                    user, format_time(harness.get_time() - std::chrono::seconds(30)))));
  }
}

// Beyond the 30 s of a repeated Start, only Acct-Session-Time gives `late_since`.
TEST_F(LateReportTest, UnchangedStopWithoutATimestampAfter30SecondsHasItsSessionTime) {
  for (const bool has_address : {true, false}) {
    const int start_second = has_address ? 100 : 200;
    advance_to(start_second);
    const char* user = has_address ? "bob" : "carol";
    send_request({.status = kStart, .user = user, .delay = 0});
    advance_to(start_second + 49);
    harness.take_events();
    send_request(
        {.status = kStop, .user = user, .session_time = 3, .delay = 0, .has_address = has_address});
    EXPECT_THAT(take_late_ends(),
                ElementsAre(testing::Pair(
                    user, format_time(harness.get_time() - std::chrono::milliseconds(47'100)))));
  }
}

TEST_F(LateReportTest, PunctualStopWithoutATimestampIsNotLate) {
  send_request({.status = kStart, .user = "bob", .delay = 0});
  advance_to(109);
  harness.take_events();
  send_request({.status = kStop, .user = "bob", .session_time = 8, .delay = 0});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, PunctualStopIsNotLateIfEarlierRequestsHadNoDelay) {
  send_request({.status = kStart, .user = "bob"});
  advance_to(105);
  send_request({.status = kInterim, .user = "bob", .session_time = 5});
  advance_to(109);
  harness.take_events();
  send_request({.status = kStop, .user = "bob", .session_time = 8, .delay = 0});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, PunctualInterimUpdateWithoutADelayShowsNoLateStart) {
  send_request({.status = kStart, .user = "bob", .delay = 0});
  advance_to(105);
  harness.take_events();
  send_request({.status = kInterim, .user = "bob", .session_time = 5});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, InterimUpdateShowsOnceThatItsStartWasLate) {
  send_request({.status = kStart, .user = "bob", .delay = 0});
  advance_to(101);
  harness.take_events();
  send_request({.status = kInterim, .user = "bob", .session_time = 5, .delay = 0});
  EXPECT_THAT(take_late_ends(),
              ElementsAre(testing::Pair(
                  "bob", format_time(harness.get_time() - std::chrono::milliseconds(6100)))));
  advance_to(111);
  send_request({.status = kInterim, .user = "bob", .session_time = 15, .delay = 0});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

TEST_F(LateReportTest, StartAfterAnInterimUpdateWithoutASessionTimeIsReported) {
  send_request({kInterim, "bob", 100, {}, 0});
  harness.take_events();
  send_request({kStart, "bob", 96});
  EXPECT_THAT(
      take_late_ends(),
      ElementsAre(testing::Pair("bob", format_time(harness.get_time() - std::chrono::seconds(4)))));
}

TEST_F(LateReportTest, StartAfterThePreviousStopIsNotReported) {
  send_request({kStop, "alice", 100, 100, 0});
  advance_to(110);
  send_request({kStart, "bob", 105});
  EXPECT_THAT(take_late_ends(), ElementsAre());
}

// Bob's packets may have preceded the Stop, which was too prompt for an event.
TEST_F(LateReportTest, LateStartInTheSecondOfAPromptStopIsReported) {
  advance_to(100.5);
  send_request({kStop, "alice", 100, 100, 0});
  advance_to(102);
  harness.take_events();
  send_request({kStart, "bob", 100, {}, 1});
  EXPECT_THAT(take_late_ends(),
              ElementsAre(testing::Pair(
                  "bob", format_time(harness.get_time() - std::chrono::milliseconds(2100)))));
}

// The request equals a punctual one from a client whose clock is 400 s slow.
TEST_F(LateReportTest, UnchangedRepetitionAfterFiveMinutesHasItsTimestamp) {
  advance_to(500);
  send_request({kStop, "alice", 100, 100, 0});
  expect_late_end(std::chrono::seconds(400));
}

class EarlyStopTest : public LateReportTest {
 protected:
  // Bob's Start has not arrived.
  EarlyStopTest() {
    send_request({kStop, "alice", 90, 90, 10});
    send_stop_without_address("bob");
  }
};

TEST_F(EarlyStopTest, OvertakenStartGivesNoIdentityOrPlan) {
  send_request({kStart, "bob", 96, {}, 4, "bob", {"premium"}});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "");
}

TEST_F(EarlyStopTest, NextSessionWithTheSameIdStarts) {
  send_request({kStart, "bob", 100, {}, 0});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(EarlyStopTest, OtherUserWithTheSameIdStarts) {
  send_request({kStart, "carol", 96, {}, 4, "bob"});
  EXPECT_EQ(look_up_user(), "carol");
}

TEST_F(EarlyStopTest, OtherClientWithTheSameIdStarts) {
  send_request({kStart, "bob", 96, {}, 4, "bob", {}, "other"});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(EarlyStopTest, StopThatOvertakesItsStartByMinutesEndsTheSession) {
  advance_to(690);
  send_request({kStart, "bob", 96, {}, 594});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(EarlyStopTest, FullTableKeepsTheNewestStops) {
  for (int index = 0; index < 9000; ++index) {
    advance_to(100 + index * 0.0001);
    send_stop_without_address(std::to_string(index));
  }
  EXPECT_LE(harness.count_rows("nat", "session_early_stops"), 4096);
  harness.fail_over();
  for (const int index : {8999, 9000 - 3840}) {
    send_request({kStart, std::to_string(index), 96, {}, 4, "", {"premium"}});
    EXPECT_EQ(get_plan(), "") << index;
    EXPECT_EQ(look_up_user(), "") << index;
  }
}

TEST_F(EarlyStopTest, StopExpires) {
  EXPECT_EQ(harness.count_rows("nat", "session_early_stops"), 1);
  advance_to(701);
  EXPECT_EQ(harness.count_rows("nat", "session_early_stops"), 0);
}

TEST_F(EarlyStopTest, StopOutlastsThousandsOfLaterOnes) {
  advance_to(101);
  for (int index = 0; index < 4096; ++index) send_stop_without_address(std::to_string(index));
  harness.fail_over();
  send_request({kStart, "bob", 96, {}, 5});
  EXPECT_EQ(look_up_user(), "");
  send_request({kStart, "carol", 101, {}, 0});
  EXPECT_EQ(look_up_user(), "carol");
}

TEST_F(EarlyStopTest, StartFromBeforeAnExpiredStopGetsItsIdentityWithALaterUpdate) {
  advance_to(800);
  send_request({kStart, "carol", 96, {}, 704, "", {"premium"}});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
  send_request({kInterim, "carol", 800, 704, 0});
  EXPECT_EQ(look_up_user(), "carol");
}

TEST_F(EarlyStopTest, ExpiredStopSparesAnotherClient) {
  advance_to(800);
  send_request({kStart, "carol", 96, {}, 704, "", {}, "other"});
  EXPECT_EQ(look_up_user(), "carol");
}

TEST_F(EarlyStopTest, ExpiredStopSparesAStartFromAClockThatWasSetBack) {
  advance_to(800);
  send_request({kStart, "carol", -3600, {}, 0});
  EXPECT_EQ(look_up_user(), "carol");
}

// The Start is an unchanged repetition, 4 s after its event.
TEST_F(LateReportTest, StopAfterARepeatedStartEndsTheSession) {
  send_request({.status = kStart, .user = "bob", .delay = 0});
  advance_to(102);
  send_request(
      {.status = kStop, .user = "bob", .session_time = 6, .delay = 0, .has_address = false});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(LateReportTest, StopWithoutAnAddressThatAStartOvertookIsReported) {
  send_request({kStart, "carol", 100, {}, 0});
  send_request({kStop, "alice", 90, 90, {}, "", {}, "gateway", /*has_address=*/false});
  expect_late_end(std::chrono::seconds(10));
}

TEST_F(LateReportTest, StopOfADisputedSessionIsReported) {
  send_request({kStart, "bob", 100});
  advance_to(110);
  send_request({kStart, "carol"});
  harness.take_events();
  send_request({kStop, "bob", 103, 3});
  EXPECT_THAT(
      take_late_ends(),
      ElementsAre(testing::Pair("bob", format_time(harness.get_time() - std::chrono::seconds(7)))));
}

// Carol's undated Stop has been evicted before her Start arrives.
class EvictedStopTest : public EarlyStopTest {
 protected:
  EvictedStopTest() {
    send_request({kStop, "carol", {}, 4, 0, "", {}, "gateway", /*has_address=*/false});
    advance_to(101);
    for (int index = 0; index < 4096; ++index) send_stop_without_address(std::to_string(index));
  }
};

TEST_F(EvictedStopTest, UndatedStartGetsNoIdentity) {
  send_request({kStart, "carol", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "");
  advance_to(162);
  EXPECT_EQ(harness.count_rows("nat", "session_unmatched_stop_times"), 0);
  send_request({kInterim, "carol", {}, 61, 0});  // So the Start was a reconnect.
  EXPECT_EQ(look_up_user(), "carol");
}

TEST_F(EvictedStopTest, UndatedStartOfAnotherSessionGetsItsIdentity) {
  send_request({kStart, "dave", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "dave");
}

class StopWithoutAddressKnownIssueTest : public EvictedStopTest {};

TEST_F(StopWithoutAddressKnownIssueTest, EvictedStopEndsThePlanOfAnUndatedStart) {
  send_request({kStart, "carol", {}, {}, 0, "", {"premium"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_plan(), ""), "premium");
}

class LateReportKnownIssueTest : public LateReportTest {};

// The session has lasted from 96 to 101. Its requests equal those of one from 100 to 105.
TEST_F(LateReportKnownIssueTest, EquallyLateStartAndStopAreReported) {
  send_request({.status = kStart, .user = "bob", .delay = 0});
  advance_to(105);
  harness.take_events();
  send_request({.status = kStop, .user = "bob", .session_time = 5, .delay = 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(take_late_ends().empty()), "take_late_ends");
}

// The address has passed to Bob at 90, and both requests are still on their way. The cluster has
// had the same input as if Alice's session continued.
TEST_F(LateReportKnownIssueTest, LookUpBeforeADelayedRequestDoesNotNameThePreviousHolder) {
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(user, "alice"), "alice");
  send_request({kStop, "alice", 90, 90, 10});
  expect_late_end(std::chrono::milliseconds(11'100));
}

// The address has passed to Bob at 150, but no request has reached a listener since 140. Alice's
// overdue Interim-Updates distinguish that from a session that continues.
TEST_F(LateReportKnownIssueTest, PacketDuringAnAccountingOutageDoesNotNameThePreviousHolder) {
  for (int second = 100; second <= 140; second += 10) {
    advance_to(second);
    send_request({kInterim, "alice", second, second, 0});
    ASSERT_EQ(look_up_user(), "alice");
  }
  advance_to(240);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), ""), "alice");
}

}  // namespace
}  // namespace chainkeeper
