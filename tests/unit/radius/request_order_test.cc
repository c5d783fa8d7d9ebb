// Which identity and plan an address has after requests in an unusual order.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

class RequestOrderTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;
  using enum SessionEffect;
  static constexpr int kDay = 86'400;

  static RequestFields make_dual_stack(RequestFields fields) {
    fields.has_ipv6_prefix = true;
    return fields;
  }
};

TEST_F(RequestOrderTest, ReusedSessionIdNamesTheNewUser) {
  send_request({kStart, "alice", 0, {}, {}, "1"});
  advance_to(3);
  EXPECT_EQ(send_request({kStart, "bob", 3, {}, {}, "1"}), kHandover);
  EXPECT_EQ(send_request({kStop, "alice", 2, 2, {}, "1"}), kNone);
  EXPECT_EQ(look_up_user(), "bob");
  advance_to(6);
  EXPECT_EQ(send_request({kStart, "alice", 6, {}, {}, "1"}), kHandover);
  EXPECT_EQ(send_request({kStop, "alice", 2, 2, {}, "1"}), kNone);
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, StartThatWaitedInAListenerIsLate) {
  advance_to(3);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(5);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}, /*queued_seconds=*/5), kNone);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, OvertakenStartWithoutTimesMakesTheIdentityUnknownUntilItsStop) {
  send_request({kStart, "bob"});
  advance_to(3);
  send_request({kStart, "alice"});
  EXPECT_EQ(look_up_user(), "");
  send_request({kStop, "alice"});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, StartThatItsStopOvertookEndsThePreviousIdentity) {
  send_request({kStart, "alice", 0});
  advance_to(20);
  send_request({kStop, "bob", 19});
  send_request({kStart, "bob", 18});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, StartThatItsUpdateOvertookAddsItsPlanAndIdentity) {
  send_request({kInterim, "", 0, 2, {}, "1"});
  EXPECT_EQ(send_request({kStart, "alice", -2, {}, {}, "1", {"premium"}}), kUpdate);
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, ClockThatWasSetBackNeverLeavesThePreviousUser) {
  send_request({kStart, "alice", 0});
  advance_to(1);
  EXPECT_EQ(send_request({kStart, "bob", -kDay}), kHandover);
  EXPECT_EQ(look_up_user(), "");
  advance_to(701);
  EXPECT_EQ(send_request({kInterim, "bob", 700 - kDay, 700}), kUpdate);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, DelayRevealsASmallStepOfTheClock) {
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(2);
  send_request({kStart, "bob", -5, {}, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, AddressMovesToAnOlderSession) {
  send_request(make_dual_stack({.user = "bob", .timestamp = -3540, .has_address = false}));
  send_request({kStart, "alice", 0});
  advance_to(60);
  EXPECT_EQ(send_request(make_dual_stack({kInterim, "bob", 60, 3600})), kHandover);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, UpdateOfAnUnknownOlderSessionDisputesTheIdentityAndKeepsTheFlows) {
  send_request({kStart, "bob", 0, {}, 0, "", {"premium"}});
  advance_to(5);
  EXPECT_EQ(send_request({kInterim, "alice", 5, 5000, 0, "", {"basic"}}), kNone);
  EXPECT_EQ(look_up_user(), "");
  advance_to(60);
  EXPECT_EQ(send_request({kStop, "alice", 60, 5055, 0}), kNone);
  advance_to(70);
  EXPECT_EQ(send_request({kInterim, "bob", 70, 70, 0}), kUpdate);
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, StaleUpdateThatTheSuccessorsStopOvertookGivesNoIdentity) {
  for (const bool has_start : {true, false}) {
    const int base = has_start ? 0 : 1000;
    advance_to(base + 10);
    if (has_start) send_request({kStart, "alice", base});
    send_request({kStart, "bob", base + 5});
    send_request({kStop, "bob", base + 9, 4});
    send_request({kInterim, "alice", base + 7, 7});
    EXPECT_EQ(look_up_user(), "") << has_start;
  }
}

TEST_F(RequestOrderTest, StartThatAStaleUpdateOvertookTakesTheAddress) {
  advance_to(5);
  send_request({kInterim, "alice", 5, 5000, {}, "", {"basic"}});
  EXPECT_EQ(send_request({kStart, "bob", 0, {}, {}, "", {"premium"}}), kHandover);
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, SingleStackSessionGetsAMovedAddressWithThePreviousHoldersStop) {
  send_request({kStart, "alice", 0, {}, {}, "", {"basic"}});
  advance_to(60);
  send_request({kInterim, "bob", 60, 3600, {}, "", {"premium"}});
  EXPECT_EQ(send_request({kStop, "alice", 55, 55}), kHandover);
  advance_to(120);
  send_request({kInterim, "bob", 120, 3660});
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, UpdateFromASlowClockNeverLeavesThePreviousUser) {
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(20);
  send_request({kInterim, "bob", -kDay, 10, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, DelayOrdersAStartAndAReleaseDespiteASlowClock) {
  int second = 1000;
  for (const int clock_lag : {1, 3, 100, 400}) {
    for (const int delay : {0, 4}) {
      if (clock_lag == 1 && delay != 0) continue;  // Within the resolution of Acct-Delay-Time.
      SCOPED_TRACE(testing::Message() << "clock_lag " << clock_lag << ", delay " << delay);
      advance_to((second += 1000) + 0.1);
      release_address();
      const std::string user = std::to_string(second);
      advance_to(second + 0.2 + delay);
      send_request({kStart, "earlier" + user, second - 2 - clock_lag, {}, delay + 2});
      EXPECT_EQ(look_up_user(), "");
      EXPECT_EQ(send_request({kStart, user, second - clock_lag, {}, delay, "", {"premium"}}),
                kHandover);
      // Only these equal an unchanged repetition from before the release.
      const bool may_be_repeated = delay == 0 && clock_lag < 30;
      EXPECT_EQ(look_up_user(), may_be_repeated ? "" : user);
      EXPECT_EQ(get_plan(), "premium");
      advance_to(second + 10.2);
      send_request({kInterim, user, second + 10 - clock_lag, 10, 0});
      EXPECT_EQ(look_up_user(), user);
      EXPECT_EQ(get_plan(), "premium");
    }
  }
}

TEST_F(RequestOrderTest, UpdateOfAReplacedSessionDisputesTheIdentityAndKeepsTheFlows) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  send_request({kStart, "bob", 30});
  EXPECT_EQ(send_request({kInterim, "alice", 60, 60}), kNone);
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, StopDecidesATieWithinOneSecond) {
  send_request({kStart, "bob", 0});
  send_request({kStart, "alice", 0});
  EXPECT_EQ(look_up_user(), "");
  harness.fail_over();
  send_request({kStop, "alice", 0});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, RepeatedStartNeverWinsAfterAnyNumberOfSessionsInOneSecond) {
  for (const int session_count : {6, 100}) {
    advance_to(session_count);
    for (int index = 0; index < session_count; ++index) {
      for (const StatusType status : {kStart, kStop}) {
        send_request({status, std::to_string(session_count + index), session_count});
      }
    }
    send_request({kStart, "bob", session_count});
    send_request({kStart, std::to_string(session_count), session_count});
    EXPECT_EQ(look_up_user(), session_count == 6 ? "bob" : "");
  }
}

TEST_F(RequestOrderTest, AccountingOnEndsOnlyTheEarlierSessionsOfItsClient) {
  send_request({kStart, "alice", 0});
  advance_to(5);
  send_request({.status = kAccountingOn, .timestamp = 5, .client = "other"});
  EXPECT_EQ(look_up_user(), "alice");
  send_request({kAccountingOn, "", 5});
  send_request({kStart, "carol", 3});
  EXPECT_EQ(look_up_user(), "");
  send_request({kStart, "bob", 5});
  advance_to(8);
  send_request({kAccountingOn, "", 5});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, StopWithoutAnAddressEndsTheIdentity) {
  send_request({kStart, "alice", 0});
  send_request({.status = kStop, .user = "bob", .timestamp = 0, .has_address = false});
  EXPECT_EQ(look_up_user(), "alice");
  send_request({.status = kStop, .user = "alice", .timestamp = 0, .has_address = false});
  EXPECT_EQ(look_up_user(), "");
  advance_to(601);
  for (const char* table : {"sessions", "session_histories", "session_candidates"}) {
    EXPECT_EQ(harness.count_rows("nat", table), 0) << table;
  }
}

TEST_F(RequestOrderTest, OnlyAnUpdateFromAfterAReleaseRestoresTheIdentity) {
  send_request({kStart, "alice", 0});
  advance_to(65);
  release_address();
  EXPECT_EQ(send_request({kInterim, "alice", 60, 60, 5}), kNone);
  EXPECT_EQ(send_request({kStart, "bob", 62, {}, 3}), kNone);
  EXPECT_EQ(look_up_user(), "");
  advance_to(70);
  EXPECT_EQ(send_request({kInterim, "bob", 70, 8, 0}), kUpdate);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, EachNewerUpdateSetsThePlanAndNoRepetitionDoes) {
  advance_to(200);
  RequestFields previous{kStart, "alice", 0, {}, {}, "", {"basic"}};
  send_request(previous);
  for (const auto& [timestamp, session_time] : std::vector<std::pair<int, std::optional<int>>>{
           {0, 0}, {60, 60}, {60, 60}, {90, {}}, {120, 120}, {180, 40}}) {
    const std::string plan = get_plan() == "basic" ? "premium" : "basic";
    const RequestFields update{kInterim, "alice", timestamp, session_time, {}, "", {plan}};
    send_request(update);
    send_request(std::exchange(previous, update));
    EXPECT_EQ(get_plan(), plan) << timestamp;
  }
}

TEST_F(RequestOrderTest, PlanReturnsWithinOneSecondOnlyByANewRequest) {
  send_request({kStart, "alice", 0});
  const auto send_update = [&](double seconds, const char* plan, std::uint8_t identifier,
                               int delay = 0, double queued_seconds = 0) {
    advance_to(seconds);
    send_request({kInterim, "alice", 2, 2, delay, "", {plan}, "gateway", true, identifier},
                 queued_seconds);
    return get_plan();
  };
  send_update(2.1, "premium", 1);
  send_update(2.2, "basic", 2);
  EXPECT_EQ(send_update(2.3, "premium", 1), "basic");
  EXPECT_EQ(send_update(2.4, "premium", 3), "premium");
  EXPECT_EQ(send_update(4.9, "basic", 4, /*delay=*/2), "premium");
  EXPECT_EQ(send_update(5, "basic", 5, /*delay=*/0, /*queued_seconds=*/2.8), "premium");
}

TEST_F(RequestOrderTest, AnyFilterIdCanNameThePlan) {
  send_request({.user = "alice", .plans = {"access-list", "premium", "basic"}});
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, HolderGetsItsPlanBackAfterATie) {
  send_request({kStart, "bob", 0, {}, {}, "", {"access-list", "premium"}});
  send_request({kStart, "alice", 0, {}, {}, "", {"basic"}});
  harness.fail_over();
  send_request({kStop, "alice", 0});
  EXPECT_EQ(get_plan(), "premium");
  advance_to(5);
  EXPECT_EQ(send_request({kStop, "bob", 5}), kHandover);
  EXPECT_EQ(get_plan(), "");
}

TEST_F(RequestOrderTest, UpdateWithoutAPlanThatDecidesATieRestoresThePlan) {
  send_request({kStart, "bob", 0, {}, {}, "", {"premium"}});
  send_request({kStart, "alice", 0, {}, {}, "", {"basic"}});
  advance_to(60);
  send_request({kInterim, "bob", 60, 60});
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, UpdateAfterAReleaseDoesNotRestoreThePlan) {
  send_request({kStart, "bob", 0, {}, {}, "", {"premium"}});
  advance_to(30);
  release_address();
  advance_to(60);
  send_request({kInterim, "bob", 60, 60});
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "");
}

TEST_F(RequestOrderTest, StopWithoutAnAddressEndsThePlanAndTheFlows) {
  send_request({kStart, "alice", 0, {}, {}, "", {"premium"}});
  look_up_user();
  const RequestFields stop{.status = kStop, .user = "alice", .timestamp = 0, .has_address = false};
  send_request(stop);
  EXPECT_EQ(get_plan(), "");
  EXPECT_EQ(harness.count_rows("nat", "flows"), 0);
  send_request({kStart, "bob", 0, {}, {}, "", {"basic"}});
  send_request(stop);
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "basic");
}

TEST_F(RequestOrderTest, ReconnectWithTheSameIdAndOnlyADelayIsANewSession) {
  RequestFields start{kStart, "alice", {}, {}, 0, "", {"premium"}};
  send_request(start);
  advance_to(3);
  send_request({kStop, "alice", {}, 3, 0});
  advance_to(8);
  EXPECT_EQ(send_request(start), kNone);  // The same datagram.
  EXPECT_EQ(look_up_user(), "");
  start.identifier = 1;
  EXPECT_EQ(send_request(start), kHandover);
  advance_to(9);
  EXPECT_EQ(send_request({kStop, "alice", {}, 3, 6}), kNone);
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, StartThatMayBeARepetitionDisputesTheIdentityAndKeepsTheFlows) {
  RequestFields start{kStart, "alice", {}, {}, 0};
  send_request(start);
  advance_to(3);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(8);
  start.identifier = 1;
  EXPECT_EQ(send_request(start), kNone);
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, RepeatedStopDoesNotEndTheNextSessionWithItsId) {
  for (const bool has_timestamp : {true, false}) {
    const int base = has_timestamp ? 0 : 100;
    const auto send_event = [&](StatusType status, int second, std::optional<int> age, int delay) {
      advance_to(base + second + delay + (status == kStop ? 0.1 : 0.3));
      return send_request({.status = status,
                           .user = "alice",
                           .timestamp = has_timestamp ? std::optional(base + second) : std::nullopt,
                           .session_time = age,
                           .delay = delay,
                           .identifier = static_cast<std::uint8_t>(second + delay)});
    };
    send_event(kStart, 0, {}, 0);
    send_event(kStop, 4, 4, 0);
    EXPECT_EQ(send_event(kStart, 4, {}, 0), kHandover);
    EXPECT_EQ(send_event(kStop, 4, 4, 2), kNone);
    EXPECT_EQ(look_up_user(), "alice");
    EXPECT_EQ(send_event(kStop, 8, 4, 0), kHandover);
  }
}

TEST_F(RequestOrderTest, RepeatedStopWithoutAnAddressSparesTheNextSessionOnAnotherAddress) {
  send_request({kStart, "alice", 0, {}, 0, "", {"premium"}});
  advance_to(2);
  send_request({kStop, "alice", 0, 100, 2, "", {}, "gateway", /*has_address=*/false});
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, StopWithoutAnAddressEndsThePlanAfterAClientReset) {
  send_request({kStart, "alice", 0, {}, 0, "", {"premium"}});
  advance_to(100);
  send_request({kAccountingOn, "", 100});
  send_request({kStop, "alice", 100, 100, 0, "", {}, "gateway", /*has_address=*/false});
  EXPECT_EQ(get_plan(), "");
}

TEST_F(RequestOrderTest, ClientResetLeavesNoRowAfterTheRetention) {
  send_request({kStart, "alice", 0});
  advance_to(5);
  send_request({kAccountingOn, "", 5});
  advance_to(606);
  EXPECT_EQ(harness.count_rows("nat", "session_candidates"), 0);
}

TEST_F(RequestOrderTest, ReconnectWithTheSameIdAfterAReleaseIsANewSession) {
  RequestFields start{kStart, "alice", {}, {}, 0, "", {"premium"}};
  send_request(start);
  advance_to(2);
  release_address();
  advance_to(6);
  EXPECT_EQ(send_request(start), kNone);  // The same datagram.
  start.identifier = 1;
  send_request(start);  // It equals the first Start's repetition to another listener.
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
  advance_to(33);
  send_request({kInterim, "alice", {}, 27, 0});
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, DisplacedSessionGetsItsPlanBackWithItsIdentity) {
  send_request({kStart, "bob", 0, {}, 0, "", {"premium"}});
  send_request({kStart, "alice", 0, {}, 0, "", {"basic"}});
  advance_to(1);
  send_request({kStop, "alice", 1, 1, 0});
  advance_to(3);
  send_request({kInterim, "bob", 3, 3, 0});
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, AccountingOnThatDecidesATieRestoresThePlan) {
  send_request({kStart, "bob", 0, {}, 0, "", {"premium"}});
  send_request({kStart, "alice", 0, {}, 0, "", {"basic"}, "other"});
  advance_to(2);
  send_request({.status = kAccountingOn, .timestamp = 2, .client = "other"});
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, UpdateThatIsRepeatedWithANewIdentifierAndNoDelaySetsNoOlderPlan) {
  send_request({kStart, "alice", 0});
  advance_to(100);
  send_request({kInterim, "alice", 100, 100, 0, "", {"basic"}, "gateway", true, 1});
  send_request({kInterim, "alice", 100, 100, 0, "", {"premium"}, "gateway", true, 2});
  advance_to(103);
  send_request({kInterim, "alice", 100, 100, 0, "", {"basic"}, "gateway", true, 3});
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(RequestOrderTest, UnchangedStopWithoutASessionTimeSparesTheNextSessionWithItsId) {
  for (const bool has_address : {true, false}) {
    const int base = has_address ? 0 : 100;
    advance_to(base);
    send_request({kStart, "alice", base});
    RequestFields stop{
        .status = kStop, .user = "alice", .timestamp = base + 4, .has_address = has_address};
    advance_to(base + 4.1);
    send_request(stop);
    advance_to(base + 4.3);
    send_request({kStart, "alice", base + 4, {}, {}, "", {"premium"}});
    advance_to(base + 6.1);
    send_request(stop);
    EXPECT_EQ(look_up_user(), "alice") << has_address;
    EXPECT_EQ(get_plan(), "premium") << has_address;
    stop.identifier = 1;  // The second session has lasted under one second.
    send_request(stop);
    EXPECT_EQ(look_up_user(), "") << has_address;
  }
}

TEST_F(RequestOrderTest, UnchangedStartWithoutATimestampAfterItsStopGivesNoIdentity) {
  advance_to(4);
  send_request({kStop, "alice", {}, 4, 0});
  advance_to(7);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}), kNone);
  EXPECT_EQ(look_up_user(), "");
  advance_to(9);
  EXPECT_EQ(send_request({.user = "alice", .delay = 0, .identifier = 1}), kHandover);
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, UnchangedStartWithoutATimestampAfterItsStopSparesTheSuccessor) {
  advance_to(4);
  send_request({kStop, "alice", {}, 4, 0});
  advance_to(5);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(9);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}), kNone);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, UnchangedStartOfADisplacedSessionDoesNotHideItsStop) {
  advance_to(5);
  send_request({kInterim, "alice", {}, 5, 0});
  advance_to(8);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(11);
  send_request({kStart, "alice", {}, {}, 0});
  send_request({kStop, "alice", {}, 6, 0});
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, UnchangedStartAfterAStopWithoutASessionTimeSparesTheSuccessor) {
  advance_to(4);
  send_request({kStop, "alice", {}, {}, 0});
  advance_to(4.2);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(6.2);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}), kNone);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, StartOver30SecondsAfterAStopWithoutASessionTimeIsAReconnect) {
  send_request({kStop, "alice", {}, {}, 0});
  advance_to(31);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}), kHandover);
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, UnchangedStartJustUnder30SecondsLateSparesTheSuccessor) {
  advance_to(27);
  send_request({kStop, "alice", {}, 27, 0});
  advance_to(27.2);
  send_request({kStart, "bob", {}, {}, 0});
  advance_to(29.9);
  EXPECT_EQ(send_request({kStart, "alice", {}, {}, 0}), kNone);
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, OlderSessionGetsAnAddressInTheSecondOfItsHoldersStop) {
  int base = 0;
  for (const bool has_timestamp : {true, false}) {
    for (const std::optional<int> delay : {std::optional(0), std::optional<int>()}) {
      base += 1000;
      const auto get_timestamp = [&](int second) {
        return has_timestamp ? std::optional(base + second) : std::nullopt;
      };
      advance_to(base);
      send_request({kStart, "alice", get_timestamp(0), {}, delay, "", {"basic"}});
      advance_to(base + 3.1);
      send_request({kStop, "alice", get_timestamp(3), 3, delay});
      advance_to(base + 3.4);
      send_request({kInterim, "bob", get_timestamp(3), 100, delay, "", {"premium"}});
      EXPECT_EQ(look_up_user(), "bob") << base;
      EXPECT_EQ(get_plan(), "premium") << base;
      advance_to(base + 5.1);
      send_request({kStop, "bob", get_timestamp(5), 102, delay});
    }
  }
}

TEST_F(RequestOrderTest, UnchangedStartWithoutATimestampAfterAStopWithoutAnAddress) {
  advance_to(4);
  send_request({kStop, "alice", {}, 4, 0, "", {}, "gateway", /*has_address=*/false});
  advance_to(7);
  send_request({kStart, "alice", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "");
  advance_to(17);
  send_request({kInterim, "alice", {}, 10, 0});  // So the Start was a reconnect.
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, StartAfterALongSessionsStopWithoutAnAddressIsAReconnect) {
  advance_to(4);
  send_request({kStop, "alice", {}, 28, 0, "", {}, "gateway", /*has_address=*/false});
  advance_to(7);
  send_request({kStart, "alice", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, UnchangedUpdateWithoutATimestampAfterItsStopGivesNoIdentity) {
  advance_to(5);
  send_request({kStop, "alice", {}, 5, 0});
  advance_to(8);
  send_request({kInterim, "alice", {}, 2, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, UnchangedStartFromBeforeAReleaseGivesNoIdentity) {
  advance_to(3);
  release_address();
  for (const int second : {5, 29}) {
    advance_to(second);
    send_request({kStart, "alice", 0, {}, 0});
    EXPECT_EQ(look_up_user(), "") << second;
  }
}

TEST_F(RequestOrderTest, WithheldIdentityKeepsTheAttributesThatAnUpdateOmits) {
  advance_to(3);
  release_address();
  advance_to(4);
  send_request({kStart, "alice", 1, {}, 0, "1"});
  EXPECT_EQ(look_up_user(), "");
  advance_to(14);
  send_request({kInterim, "", 11, 10, 0, "1"});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(RequestOrderTest, OlderSessionDisputesAHolderThatStartedInTheSameSecond) {
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(0.5);
  send_request({kInterim, "bob", 0, 3600, 0});
  EXPECT_EQ(look_up_user(), "");
  advance_to(60);
  send_request({kInterim, "alice", 60, 60, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

// The request equals the punctual Start of the next holder, so it sets the plan.
TEST_F(RequestOrderTest, UndatedStartFromBeforeAReleaseGivesNoIdentity) {
  advance_to(3);
  release_address();
  advance_to(5);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
  advance_to(34);
  send_request({kInterim, "alice", {}, 29, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

// The second Stop is a repetition, or has overtaken the Start of its session.
TEST_F(RequestOrderTest, UndatedStartAfterASecondStopWithItsIdGivesNoIdentity) {
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(60);
  send_request({kStop, "alice", {}, 60, 0});
  advance_to(70);
  send_request({kStop, "alice", {}, 6, 0});
  advance_to(74);
  send_request({.user = "alice", .delay = 0, .plans = {"premium"}, .identifier = 1});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
  advance_to(134);
  send_request({kInterim, "alice", {}, 60, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

// The reconnect's Start is 4 s late.
TEST_F(RequestOrderTest, NewUndatedStopWithALongerSessionTimeEndsTheIdentityOfAReconnect) {
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(4);
  send_request({kStop, "alice", {}, 4, 0});
  advance_to(12);
  send_request({.user = "alice", .delay = 0, .identifier = 1});
  advance_to(13);
  send_request({kStop, "alice", {}, 4, 0});  // The same datagram.
  ASSERT_EQ(look_up_user(), "alice");
  advance_to(20);
  send_request({kStop, "alice", {}, 12, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(RequestOrderTest, StaleUpdateOfAnUnknownDualStackSessionDoesNotNameItsUser) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  send_request(make_dual_stack({kInterim, "bob", 60, 3600}));
  EXPECT_NE(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, UnknownOlderDualStackSessionIsNamedOnlyWithItsNextUpdate) {
  send_request({kStart, "alice", 0});
  for (const int second : {60, 65}) {
    advance_to(second);
    send_request(make_dual_stack({kInterim, "bob", 60, 3600, second - 60, "", {"premium"}}));
    EXPECT_EQ(look_up_user(), "") << second;
    EXPECT_EQ(get_plan(), "premium") << second;
  }
  advance_to(120);
  send_request(make_dual_stack({kInterim, "bob", 120, 3660, 0}));
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(RequestOrderTest, DualStackSessionWhoseStartIsLostReplacesAnOlderHolder) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  send_request(make_dual_stack({kInterim, "bob", 60, 30}));
  EXPECT_EQ(look_up_user(), "bob");
}

using RequestOrderKnownIssueTest = RequestOrderTest;

// The request equals the punctual Start of the next holder, who must get its plan.
TEST_F(RequestOrderKnownIssueTest, UndatedStartFromBeforeAReleaseGivesNoPlan) {
  advance_to(3);
  release_address();
  advance_to(5);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_plan(), ""), "premium");
}

// On arrival the reconnect's Start equals an unchanged repetition of the first Start.
TEST_F(RequestOrderKnownIssueTest, ReconnectWithoutATimestampSurvivesTheFirstStartThatItOvertook) {
  advance_to(4);
  send_request({kStop, "alice", {}, 4, 0});
  advance_to(7);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  advance_to(8);
  send_request({kStart, "alice", {}, {}, 8, "", {"basic"}});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), "alice");
}

// The requests equal a stale update, which must not get the identity.
TEST_F(RequestOrderKnownIssueTest, AddressMovesToAnOlderSingleStackSession) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  send_request({kInterim, "bob", 60, 3600});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "bob"), "bob");
}

// The requests equal those of a reconnect, whose user must be named.
TEST_F(RequestOrderKnownIssueTest, UndatedStartWithANewIdentifierAfterItsStopGivesNoIdentity) {
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(3);
  send_request({kStop, "alice", {}, 3, 0});
  advance_to(8);
  send_request({.user = "alice", .delay = 0, .identifier = 1});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, ""), "alice");
}

// The requests equal those of a session that gets the address, and must not inherit its flows.
TEST_F(RequestOrderKnownIssueTest, StaleUpdateOfAnUnknownDualStackSessionEndsNoFlow) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  const SessionEffect effect = send_request(make_dual_stack({kInterim, "bob", 60, 3600}));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(effect, kHandover), "kHandover");
}

// The Stop equals the session's own after the client's clock was set back.
TEST_F(RequestOrderKnownIssueTest, OvertakenStopOfAnUnknownSessionWithoutADelaySparesAReconnect) {
  advance_to(10);
  send_request({kStart, "alice", 10});
  advance_to(13);
  const SessionEffect effect = send_request({kStop, "alice", 5, 3});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(effect, kHandover), "kHandover");
}

// The requests equal those of a handover whose Stop and Start are lost.
TEST_F(RequestOrderKnownIssueTest, StaleUpdateWithoutASessionTimeDoesNotNameItsUser) {
  send_request({kStart, "alice", 0});
  advance_to(60);
  send_request({kInterim, "bob", 60});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(user, "bob"), "bob");
}

// The requests equal those of a later session from a client whose clock was set back.
TEST_F(RequestOrderKnownIssueTest, UnchangedStartOfAnUnknownEarlierSessionEndsNoFlow) {
  advance_to(2);
  send_request({kStart, "bob", 2, {}, 0});
  advance_to(5);
  const SessionEffect effect = send_request({kStart, "alice", 0, {}, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(effect, kHandover), "kHandover");
}

// The request equals a late one from before the release.
TEST_F(RequestOrderKnownIssueTest, StartFromASlowClockWithoutADelayFollowsARelease) {
  advance_to(10);
  release_address();
  advance_to(11);
  send_request({kStart, "bob", 8});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "bob"), "bob");
}

// On arrival the second Start equals a repetition by a client that does not increase its delay.
TEST_F(RequestOrderKnownIssueTest, StartWithTheSameIdAndOnlyADelaySurvivesTheStopThatItOvertook) {
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(6);
  send_request({.user = "alice", .delay = 0, .identifier = 1});
  advance_to(7);
  send_request({kStop, "alice", {}, 3, 4});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), "alice");
}

TEST_F(RequestOrderKnownIssueTest, PlanReturnsWithinOneSecondWithoutADelayAttribute) {
  send_request({kStart, "alice", 0});
  std::uint8_t identifier = 0;
  for (const char* plan : {"premium", "basic", "premium"}) {
    advance_to(2.1 + 0.1 * identifier);
    send_request({kInterim, "alice", 2, 2, {}, "", {plan}, "gateway", true, ++identifier});
  }
  const std::string plan = get_plan();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(plan, "premium"), "basic");
}

// With a new Identifier, the repetition equals the Stop of a session of under one second.
TEST_F(RequestOrderKnownIssueTest, RepeatedStopWithoutASessionTimeSparesTheNextSessionWithItsId) {
  send_request({kStart, "alice", 0});
  advance_to(4.1);
  send_request({kStop, "alice", 4});
  advance_to(4.3);
  send_request({kStart, "alice", 4});
  advance_to(6.1);
  send_request({.status = kStop, .user = "alice", .timestamp = 4, .identifier = 1});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), "alice");
}

}  // namespace
}  // namespace chainkeeper
