// A session that moves to another address, without a Stop for the first.
#include <map>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "runtime/record.h"
#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

std::vector<std::string> list_keys(AccountingChain& chain, std::string_view table) {
  std::vector<std::string> keys;
  for (const Json& row : chain.harness.get_state()) {
    if (row["table"] == table) keys.push_back(row["key"]);
  }
  return keys;
}

class AddressChangeTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;

  void report_other_address(RequestFields fields) {
    fields.address_offset = 1;
    send_request(fields);
  }

  void report_prefixes(RequestFields fields, std::vector<char> prefix_indexes) {
    fields.has_address = false;
    report_dual_stack(std::move(fields), std::move(prefix_indexes));
  }

  void report_dual_stack(RequestFields fields, std::vector<char> prefix_indexes) {
    fields.prefix_indexes = std::move(prefix_indexes);
    fields.plans = {"premium"};
    for (const SessionReport& report : make_reports(fields)) harness.report_session(report);
  }

  void report_foreign_prefix(RequestFields fields) {
    fields.has_address = false;
    fields.has_ipv6_prefix = true;
    SessionReport report = make_report(fields);
    report.subscriber = parse_address("fd01::").value();
    report.is_foreign = true;
    harness.report_session(report);
  }
};

TEST_F(AddressChangeTest, StopWithAnotherAddressEndsTheIdentityOfTheFirst) {
  send_request({kStart, "alice", 0});
  advance_to(4);
  report_other_address({kStop, "alice", 4});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, UpdateReleasesThePreviousAddressUntilTheSessionReturns) {
  send_request({kStart, "alice", 0, {}, 0, "", {"premium"}});
  advance_to(2);
  report_other_address({kInterim, "alice", 2, 2, 0});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "");
  advance_to(6);
  send_request({kInterim, "alice", 6, 6, 0, "", {"premium"}});
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(AddressChangeTest, ReturnToTheFirstAddressReleasesTheSecond) {
  report_other_address({kStart, "alice", 0});
  advance_to(2);
  send_request({kInterim, "alice", 2, 2});
  EXPECT_EQ(look_up_user(), "alice");
  advance_to(6);
  report_other_address({kInterim, "alice", 6, 6});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, UpdateWithoutTimesReleasesThePreviousAddress) {
  send_request({kStart, "alice"});
  advance_to(60);
  report_other_address({kInterim, "alice"});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, LateUpdateOfThePreviousAddressSparesTheCurrentOne) {
  advance_to(10);
  send_request({kInterim, "alice", 10, 10});
  report_other_address({kInterim, "alice", 8, 8});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, AnotherSessionWithTheSameIdReleasesNothing) {
  send_request({kStart, "alice", 0, {}, {}, "1"});
  advance_to(10);
  report_other_address({kInterim, "bob", 10, 10, {}, "1"});
  report_other_address({kInterim, "alice", 10, 10, {}, "1", {}, "other"});
  report_other_address({kStop, "alice", 10, 500, {}, "1"});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, StartThatTheChangeOvertookGivesNoIdentity) {
  advance_to(4);
  report_other_address({kStop, "alice", 4, 4});
  send_request({kStart, "alice", 0});
  EXPECT_NE(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, StopOfAnOlderSessionWithTheSameIdSparesTheCurrentAddress) {
  report_other_address({kInterim, "alice", 0, {}, 0});
  advance_to(4);
  send_request({kStart, "alice", 4, {}, 0});
  advance_to(8);
  ASSERT_EQ(look_up_user(), "alice");
  report_other_address({kStop, "alice", 8, {}, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

// The harness runs a request's records consecutively, so the test submits the follow-up itself.
TEST_F(AddressChangeTest, FollowUpOfALateUpdateSparesTheCurrentAddress) {
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(6);
  RequestFields late_fields{kInterim, "alice", 3, 3, 3};
  late_fields.address_offset = 1;
  const SessionReport late_update = make_report(late_fields);
  advance_to(6.002);
  const SessionReport current_update = make_report({kInterim, "alice", 6, 6, 0});
  harness.report_session(current_update);
  ASSERT_EQ(look_up_user(), "alice");
  const auto follow_up = encode_to_bytes(SessionFollowUp{
      .subscriber = current_update.subscriber,
      .step = AddressChange{
          .event = late_update.get_event(), .is_exclusive = true, .is_certain = true}});
  harness.report_session(make_follow_up_report(late_update, follow_up.get_view()).value());
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, UpdateThatOmitsAnAttributeReleasesThePreviousAddress) {
  send_request({.user = "alice", .timestamp = 0, .delay = 0, .calling_station_id = "555"});
  advance_to(4);
  report_other_address({kInterim, "alice", 4, 4, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, StopWithTheFirstAddressReleasesTheSecond) {
  report_other_address({kStart, "alice", 0, {}, 0});
  advance_to(4);
  send_request({kInterim, "alice", 4, 4, 0});
  advance_to(8);
  report_other_address({kStop, "alice", 8, 8, 0});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, LateUpdateOfAnIntermediateAddressLeavesItNothing) {
  report_other_address({kStart, "alice", 0, {}, 0});
  advance_to(8);
  report_other_address({kStop, "alice", 8, 8, 0});
  send_request({kInterim, "alice", 4, 4, 4, "", {"premium"}});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "");
}

TEST_F(AddressChangeTest, ForeignAddressReleasesThePreviousOne) {
  send_request({kStart, "alice", 0});
  advance_to(4);
  send_request(
      {.status = kInterim, .user = "alice", .timestamp = 4, .address_offset = kForeignOffset});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, PlaceholderAddressReleasesNothing) {
  send_request({kStart, "alice", 0});
  advance_to(4);
  const std::uint32_t own_address = make_report({kStart, "alice"}).subscriber.to_ipv4();
  for (const std::uint32_t address : {0U, 0xfffffffeU, 0xffffffffU}) {
    send_request({.status = kInterim,
                  .user = "alice",
                  .timestamp = 4,
                  .has_ipv6_prefix = true,
                  .address_offset = address - own_address});
    EXPECT_EQ(look_up_user(), "alice") << "Framed-IP-Address " << address;
  }
}

TEST_F(AddressChangeTest, UndatedReturnThatItsStopOvertookGivesNoIdentity) {
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(3);
  report_other_address({kInterim, "alice", {}, 3, 0});
  advance_to(9);
  send_request({kStop, "alice", {}, 9, 0});
  advance_to(12);
  send_request({kInterim, "alice", {}, 6, 6});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, OnlyAnOvertakenMoveDatesTheEndOfThePreviousAddressAgain) {
  const Time move_time = harness.get_time() + std::chrono::seconds(3);
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(10);
  report_other_address({kInterim, "alice", 10, 10, 0});
  harness.take_events();
  advance_to(11);
  report_other_address({kInterim, "alice", 10, 10, 1});
  report_other_address({kInterim, "alice", 11, 11, 0});
  EXPECT_THAT(harness.take_events(), ElementsAre());
  report_other_address({kInterim, "alice", 3, 3, 8});
  const std::vector<Json> events = harness.take_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].at("action"), "late_stop");
  EXPECT_EQ(events[0].at("subscriber_ip"), "100.64.0.7");
  EXPECT_LE(events[0].at("late_since").get<std::string>(), format_time(move_time));
}

TEST_F(AddressChangeTest, SessionTimeOrdersUndatedRequests) {
  send_request({kStart, "alice", {}, {}, {}, "", {"premium"}});
  advance_to(5);
  report_other_address({kInterim, "alice", {}, 5});
  advance_to(7);
  send_request({kStart, "alice", {}, {}, {}, "", {"premium"}});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.8"));
  EXPECT_EQ(get_plan(), "");
}

TEST_F(AddressChangeTest, TieWithholdsBothIdentitiesAndEndsNoFlow) {
  report_other_address({kInterim, "alice", 0, 100, 0});
  look_up_user();
  advance_to(0.5);
  send_request({kInterim, "alice", 0, 100, 0, "", {"premium"}});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre());
  EXPECT_EQ(harness.count_rows("nat", "flows"), 1);
  advance_to(4);
  send_request({kInterim, "alice", 4, 104, 0});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.7"));
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(AddressChangeTest, SessionsWithOneIdAndTheirOwnStartsKeepBothAddresses) {
  send_request({kStart, "alice", 0});
  report_other_address({kStart, "alice", 0});
  advance_to(4);
  report_other_address({kInterim, "alice", 4, 4});
  EXPECT_EQ(list_keys(*this, "sessions").size(), 2);
}

TEST_F(AddressChangeTest, LateStartOfThePreviousSessionRestoresAReconnectsIdentity) {
  advance_to(4);
  report_other_address({kStop, "alice", {}, 4, 0});
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  EXPECT_EQ(look_up_user(), "");
  advance_to(8);
  report_other_address({kStart, "alice", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(get_plan(), "premium");
}

TEST_F(AddressChangeTest, LateStartRestoresAReconnectsIdentityAfterAStopWithoutAnAddress) {
  advance_to(2);
  report_other_address({kInterim, "alice", {}, 2, 0});
  advance_to(4);
  send_request({kStart, "alice", {}, {}, 0});
  send_request(
      {.status = kStop, .user = "alice", .session_time = 4, .delay = 0, .has_address = false});
  ASSERT_EQ(look_up_user(), "");
  advance_to(8);
  report_other_address({kStart, "alice", {}, {}, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

// The second update is late, or that of a reconnect whose Start is missing.
TEST_F(AddressChangeTest, UndatedUpdateWithAShorterSessionTimeReleasesNothing) {
  report_other_address({kInterim, "alice", {}, 8, 0, "", {"premium"}});
  advance_to(5);
  send_request({kInterim, "alice", {}, 2, 0, "", {"premium"}});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre());
  EXPECT_EQ(list_keys(*this, "assigned_plans").size(), 2);
}

TEST_F(AddressChangeTest, UpdateWithoutAnIdentityEndsOnlyTheIdentity) {
  send_request({kStart, "alice", 0, {}, 0, "1", {"premium"}});
  advance_to(4);
  report_other_address({kInterim, "", 4, 4, 0, "1"});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
}

// Restored state of an older program has no rows in the directory either.
TEST_F(AddressChangeTest, SearchFindsASessionThatTheDirectoryHasForgotten) {
  send_request({kStart, "alice", 0, {}, 0, "", {"premium"}});
  advance_to(90'000);
  ASSERT_EQ(harness.count_rows("nat", "session_directory"), 0);
  report_other_address({kInterim, "alice", 90'000, 90'000, 0});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.8"));
  EXPECT_EQ(get_plan(), "");
}

TEST_F(AddressChangeTest, StopWithoutAnAddressLeavesNoRowAfterTheRetention) {
  send_request({kStart, "alice", 0});
  advance_to(4);
  report_other_address({kInterim, "alice", 4, 4});
  advance_to(8);
  send_request({.status = kStop, .user = "alice", .timestamp = 8, .has_address = false});
  advance_to(609);
  EXPECT_EQ(harness.count_rows("nat", "session_directory"), 0);
}

TEST_F(AddressChangeTest, UsersWithOneSessionIdKeepTheirAddressesAndBoundedRows) {
  for (const int second : {0, 60}) {
    advance_to(second);
    for (std::uint32_t offset = 0; offset < 100; ++offset) {
      send_request({.status = kInterim,
                    .user = std::to_string(offset),
                    .timestamp = second,
                    .session_id = "1",
                    .address_offset = offset});
    }
  }
  EXPECT_EQ(list_keys(*this, "sessions").size(), 100);
  EXPECT_EQ(harness.count_rows("nat", "session_directory"), 64);
}

TEST_F(AddressChangeTest, SessionWithManyChangesKeepsOnlyItsLastAddress) {
  for (int second = 0; second < 100; ++second) {
    advance_to(second);
    send_request({.status = kInterim,
                  .user = "alice",
                  .timestamp = second,
                  .address_offset = static_cast<std::uint32_t>(99 - second)});
  }
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.7"));
}

TEST_F(AddressChangeTest, OmittedPrefixLosesItsIdentityAndEndsWithTheStop) {
  report_prefixes({kStart, "alice", 0}, {1, 2});
  advance_to(4);
  report_prefixes({kInterim, "alice", 4, 4}, {2, 3});
  EXPECT_THAT(list_keys(*this, "sessions"),
              UnorderedElementsAre("fd00:0:0:2::/64", "fd00:0:0:3::/64"));
  EXPECT_EQ(list_keys(*this, "assigned_plans").size(), 3);
  advance_to(8);
  report_prefixes({kStop, "alice", 8, 8}, {2, 3});
  EXPECT_THAT(list_keys(*this, "assigned_plans"), ElementsAre());
}

TEST_F(AddressChangeTest, SearchFindsAForgottenSessionThatMovesToAForeignPrefix) {
  report_prefixes({kStart, "alice", 0}, {1});
  advance_to(90'000);
  ASSERT_EQ(harness.count_rows("nat", "session_directory"), 0);
  report_foreign_prefix({kInterim, "alice", 90'000, 90'000});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre());
  advance_to(90'004);
  report_foreign_prefix({kStop, "alice", 90'004, 90'004});
  EXPECT_THAT(list_keys(*this, "assigned_plans"), ElementsAre());
}

TEST_F(AddressChangeTest, SearchForAForeignPrefixSparesAnotherPrefixOfTheSameRequest) {
  report_prefixes({kStart, "alice", 0}, {1});
  advance_to(90'000);
  report_foreign_prefix({kInterim, "alice", 90'000, 90'000});
  report_prefixes({kInterim, "alice", 90'000, 90'000}, {1});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("fd00:0:0:1::/64"));
  advance_to(180'000);
  report_prefixes({kInterim, "alice", 180'000, 180'000}, {1});
  report_foreign_prefix({kInterim, "alice", 180'000, 180'000});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("fd00:0:0:1::/64"));
}

TEST_F(AddressChangeTest, StopWithAPlaceholderAndAPrefixEndsTheIpv4Identity) {
  send_request({.status = kStart, .user = "alice", .timestamp = 0, .has_ipv6_prefix = true});
  ASSERT_EQ(look_up_user(), "alice");
  advance_to(4);
  const std::uint32_t own_address = make_report({kStart, "alice"}).subscriber.to_ipv4();
  for (const SessionReport& report : make_reports({.status = kStop,
                                     .user = "alice",
                                     .timestamp = 4,
                                     .has_ipv6_prefix = true,
                                     .address_offset = 0U - own_address})) {
    harness.report_session(report);
  }
  const std::string user = look_up_user();
  EXPECT_EQ(user, "");
}

TEST_F(AddressChangeTest, StopWithOneAddressEndsAllAddressesOfItsStart) {
  for (const bool has_ipv4_address : {true, false}) {
    const int base = has_ipv4_address ? 0 : 100;
    advance_to(base);
    report_dual_stack({kStart, "alice", base}, {1, 2});
    ASSERT_EQ(list_keys(*this, "assigned_plans").size(), 3);
    advance_to(base + 4);
    const RequestFields stop{kStop, "alice", base + 4, 4};
    if (has_ipv4_address) {
      send_request(stop);
    } else {
      report_prefixes(stop, {1});
    }
    EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre()) << has_ipv4_address;
    EXPECT_THAT(list_keys(*this, "assigned_plans"), ElementsAre()) << has_ipv4_address;
  }
}

TEST_F(AddressChangeTest, StopWithOnlyAPrefixEndsTheIdentityOfAStartThatItOvertook) {
  advance_to(4);
  report_prefixes({kStop, "alice", 4, 4}, {1});
  report_dual_stack({kStart, "alice", 0}, {1});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "");
}

TEST_F(AddressChangeTest, StopWithOnlyAPrefixInTheSecondOfAnUpdateEndsTheIpv4Identity) {
  report_dual_stack({kInterim, "alice", 0, 100}, {1});
  report_prefixes({kStop, "alice", 0, 100}, {1});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, StopWithOnlyAPrefixFindsASessionThatTheDirectoryHasForgotten) {
  report_dual_stack({kStart, "alice", 0}, {1});
  advance_to(90'000);
  ASSERT_EQ(harness.count_rows("nat", "session_directory"), 0);
  report_prefixes({kStop, "alice", 90'000, 90'000}, {1});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, StopWithOnlyAPrefixEndsAnIpv4AddressThatUpdatesOmittedForADay) {
  report_dual_stack({kStart, "alice", 0}, {1});
  advance_to(50'000);
  report_prefixes({kInterim, "alice", 50'000, 50'000}, {1});
  ASSERT_THAT(list_keys(*this, "sessions"), testing::Contains("100.64.0.7"));
  advance_to(100'000);
  report_prefixes({kStop, "alice", 100'000, 100'000}, {1});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, StopWithOnlyAForeignPrefixEndsTheIpv4Identity) {
  send_request({kStart, "alice", 0});
  advance_to(4);
  report_foreign_prefix({kStop, "alice", 4, 4});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, LateStopWithOnlyAPrefixDatesTheEndOfADisplacedIpv4Identity) {
  report_dual_stack({kStart, "alice", 0}, {1});
  advance_to(10);
  send_request({kStart, "bob", 10});
  harness.take_events();
  report_prefixes({kStop, "alice", 4, 4}, {1});
  EXPECT_THAT(harness.take_events(), testing::Contains(testing::Truly([](const Json& event) {
                return event.value("action", "") == "late_stop" &&
                       event["subscriber_ip"] == "100.64.0.7";
              })));
  EXPECT_EQ(look_up_user(), "bob");
}

TEST_F(AddressChangeTest, StopOfAnIpv6SessionSparesAnIpv4SessionWithItsIdAndAnotherStart) {
  send_request({kStart, "alice", 0});
  report_prefixes({kStart, "alice", 0}, {1});
  advance_to(4);
  report_prefixes({kStop, "alice", 4, 4}, {1});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, RepeatedStopWithOnlyAPrefixSparesAnUndatedReconnect) {
  report_dual_stack({.user = "alice", .address_offset = 1}, {1});
  advance_to(4);
  report_prefixes({kStop, "alice", {}, 4}, {1});
  report_dual_stack({kStart, "alice"}, {2});
  advance_to(8);
  report_prefixes({kStop, "alice", {}, 4}, {1});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, UndatedReconnectWithBothAddressesKeepsItsIdentities) {
  for (const bool has_address : {true, false}) {
    const int base = has_address ? 0 : 100;
    const char* user = has_address ? "alice" : "bob";
    advance_to(base);
    report_dual_stack({kStart, user, {}, {}, 0}, {1});
    advance_to(base + 4);
    report_dual_stack({kStop, user, {}, 4, 0, "", {}, "gateway", has_address},
                      has_address ? std::vector<char>{1} : std::vector<char>{});
    advance_to(base + 8);
    report_dual_stack({.user = user, .delay = 0, .identifier = 1}, {1});
    EXPECT_EQ(list_keys(*this, "sessions").size(), 2) << has_address;
    advance_to(base + 12);
    report_prefixes({kStop, user, {}, 4, 0}, {1});
    EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre()) << has_address;
  }
}

TEST_F(AddressChangeTest, UndatedUpdateThatAStopWithoutAnAddressOvertookGivesNoIdentity) {
  report_other_address({kStart, "alice"});
  advance_to(9);
  send_request({.status = kStop, .user = "alice", .has_address = false});
  advance_to(13);
  send_request({kInterim, "alice"});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, ReconnectMovesToTheAddressOfAStopThatItOvertook) {
  report_other_address({kStart, "alice", 0});
  advance_to(90);
  send_request({kStart, "alice", 90});
  advance_to(96);
  report_other_address({kInterim, "alice", 96});
  advance_to(100);
  report_other_address({kStop, "alice", 86});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, ReconnectMovesToAnAddressThatItsPredecessorHadLeft) {
  report_other_address({kStart, "alice", 0});
  advance_to(10);
  send_request({kStop, "alice", 10});
  advance_to(20);
  send_request({kStart, "alice", 20});
  advance_to(30);
  report_other_address({kInterim, "alice", 30});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.8"));
}

// The update is late, or the reconnect has moved.
TEST_F(AddressChangeTest, UndatedUpdateOfAStoppedAddressEndsOnlyTheIdentityOfAReconnect) {
  report_other_address({kStart, "alice", {}, {}, 0});
  advance_to(5);
  report_other_address({kStop, "alice", {}, 5, 0});
  advance_to(10);
  send_request({kStart, "alice", {}, {}, 0, "", {"premium"}});
  advance_to(13);
  report_other_address({kInterim, "alice", {}, 3, 0});
  EXPECT_EQ(look_up_user(), "");
  EXPECT_EQ(get_plan(), "premium");
  advance_to(70);
  send_request({kInterim, "alice", {}, 60, 0});
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(AddressChangeTest, UndatedReconnectRestoresNoIdentityOfAnEarlierAddress) {
  send_request({kStart, "alice"});
  advance_to(6);
  report_other_address({kInterim, "alice"});
  advance_to(10);
  report_other_address({kStop, "alice"});
  advance_to(14);
  report_other_address({kStart, "alice"});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, ReconnectLeavesAnAddressThatItGotAtItsPredecessorsSessionTime) {
  for (const int base : {0, 72}) {
    advance_to(base);
    report_other_address({kStart, "alice", {}, {}, 0});
    advance_to(base + 60);
    send_request({kInterim, "alice", {}, 60, 0});
    if (base != 0) break;
    advance_to(66);
    send_request({kStop, "alice", {}, 66, 0});
  }
  advance_to(196);
  report_other_address({kInterim, "alice", {}, 124, 0});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.8"));
}

TEST_F(AddressChangeTest, MoveThatTheNextHoldersStartOvertookIsReported) {
  send_request({kStart, "alice", 0});
  const Time move_time = harness.get_time() + std::chrono::seconds(4);
  advance_to(10);
  send_request({kStart, "bob", 10});
  harness.take_events();
  const auto take_late_times = [&] {
    std::vector<std::string> times;
    for (const Json& event : harness.take_events()) {
      if (event["action"] == "late_stop") times.push_back(event["late_since"]);
    }
    return times;
  };
  report_other_address({kInterim, "alice", 4, 4});
  EXPECT_THAT(take_late_times(), ElementsAre(format_time(move_time)));
  advance_to(60);
  report_other_address({kInterim, "alice", 60, 60});
  EXPECT_THAT(take_late_times(), ElementsAre());
}

// They equal one session that moves, so only the last one to report has its identity.
TEST_F(AddressChangeTest, ConcurrentSessionsWithOneIdAndUserKeepTheirFlowsAndPlans) {
  send_request({kInterim, "alice", 0, {}, 0, "", {"premium"}});
  look_up_user();
  advance_to(5);
  report_other_address({kInterim, "alice", 5, {}, 0, "", {"premium"}});
  EXPECT_THAT(list_keys(*this, "sessions"), ElementsAre("100.64.0.8"));
  EXPECT_EQ(harness.count_rows("nat", "flows"), 1);
  advance_to(60);
  EXPECT_EQ(send_request({kInterim, "alice", 60, {}, 0}), SessionEffect::kUpdate);
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(list_keys(*this, "assigned_plans").size(), 2);
}

TEST_F(AddressChangeTest, UndatedReconnectAfterAMovedSessionKeepsItsIdentity) {
  for (const bool has_address : {false, true}) {
    const int base = has_address ? 100 : 0;
    const char* user = has_address ? "bob" : "alice";
    advance_to(base);
    send_request({.user = user, .delay = 0, .address_offset = 2});
    advance_to(base + 5);
    report_other_address({kInterim, user, {}, 5, 0});
    advance_to(base + 10);
    report_other_address({kStop, user, {}, 10, 0, "", {}, "gateway", has_address});
    advance_to(base + 13);
    send_request({kStart, user, {}, {}, 0});
    EXPECT_EQ(look_up_user(), user);
  }
}

TEST_F(AddressChangeTest, DualStackSessionWithALateUndatedStartReturnsToItsFirstAddress) {
  advance_to(11);
  report_dual_stack({.user = "alice", .address_offset = 1}, {1});
  advance_to(120);
  report_dual_stack({kInterim, "alice", {}, 120}, {1});
  advance_to(160);
  report_dual_stack({.status = kInterim, .user = "alice", .session_time = 160, .address_offset = 1},
                    {1});
  EXPECT_EQ(look_up_user(), "");
}

TEST_F(AddressChangeTest, UndatedReconnectAfterAStopWithOnlyAPrefixKeepsItsIdentity) {
  for (const char prefix_index : {'\1', '\2'}) {
    const int base = 100 * prefix_index;
    const std::string user = std::to_string(base);
    advance_to(base);
    report_dual_stack({kStart, user, {}, {}, 0}, {1});
    advance_to(base + 5);
    report_prefixes({kStop, user, {}, 5, 0}, {1});
    advance_to(base + 8);
    report_dual_stack({.user = user, .delay = 0, .identifier = 1}, {prefix_index});
    EXPECT_EQ(look_up_user(), user);
    advance_to(base + 12);
    report_dual_stack({kInterim, user, {}, 4, 0}, {prefix_index});
    EXPECT_EQ(look_up_user(), user);
  }
}

TEST_F(AddressChangeTest, RequestFromBeforeAReconnectsStartEndsNoFlow) {
  report_other_address({kStart, "alice", 0, {}, 0});
  advance_to(30.6);
  send_request({kStop, "alice", 30, 30, 0, "", {}, "gateway", /*has_address=*/false});
  advance_to(32);
  send_request({kStart, "alice", 32, {}, 0, "", {"premium"}});
  advance_to(34);
  for (const StatusType status : {kInterim, kStop}) {
    EXPECT_EQ(send_request({status, "alice", 28, 28, 6}), SessionEffect::kNone);
    EXPECT_EQ(look_up_user(), "alice");
    EXPECT_EQ(get_plan(), "premium");
  }
  // The client's clock has been set back.
  EXPECT_EQ(send_request({kStop, "alice", 28, 2, 0}), SessionEffect::kHandover);
}

TEST_F(AddressChangeTest, OlderSessionGetsTheAddressThatASessionWithoutAStartHasLeft) {
  send_request({kInterim, "alice", 0, 1000, 0, "", {"premium"}});
  look_up_user();
  advance_to(5);
  report_other_address({kInterim, "alice", 5, 1005, 0});
  advance_to(10);
  EXPECT_EQ(send_request({kInterim, "bob", 10, 500, 0, "", {"basic"}}), SessionEffect::kHandover);
  EXPECT_EQ(look_up_user(), "bob");
  EXPECT_EQ(get_plan(), "basic");
}

class DualStackReconnectTest : public AddressChangeTest {
 protected:
  // The reconnect has the address to which the previous session had moved, and a new prefix.
  DualStackReconnectTest() {
    report_dual_stack({.user = "alice", .delay = 0, .address_offset = 1}, {1});
    advance_to(3);
    report_dual_stack({kInterim, "alice", {}, 3, 0}, {1});
    advance_to(7);
    report_prefixes({kStop, "alice", {}, 7, 0}, {1});
    advance_to(10);
    report_dual_stack({kStart, "alice", {}, {}, 0}, {2});
  }
};

TEST_F(DualStackReconnectTest, NewPrefixHasTheIdentity) {
  EXPECT_THAT(list_keys(*this, "sessions"), testing::Contains("fd00:0:0:2::/64"));
}

using DualStackReconnectKnownIssueTest = DualStackReconnectTest;

// For the address's partition, the Start equals the stopped session's own.
TEST_F(DualStackReconnectKnownIssueTest, PreviousAddressHasTheIdentity) {
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), R"(Which is: "")");
}

class AddressChangeKnownIssueTest : public AddressChangeTest {};

// The session has moved and stopped, and its Start is late. The Start on the other address is a
// reconnect. That equals LateStartOfThePreviousSessionRestoresAReconnectsIdentity.
TEST_F(AddressChangeKnownIssueTest, UndatedReconnectLeavesNoNameOnTheAddressOfALateStart) {
  advance_to(4);
  report_other_address({kStop, "alice", {}, 4, 0});
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(8);
  report_other_address({kStart, "alice", {}, {}, 0});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, ""), "alice");
}

// The previous session's Start is lost, and its update is late. That equals a punctual move.
TEST_F(AddressChangeKnownIssueTest, UndatedUpdateOfThePreviousSessionSparesAReconnect) {
  send_request({kStart, "alice"});
  advance_to(2);
  report_other_address({kInterim, "alice", {}, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), R"(Which is: "")");
}

// The previous session's Start is unknown. That equals one session that moves and stops at once.
TEST_F(AddressChangeKnownIssueTest, StopWithoutASessionTimeSparesAReconnectInItsSecond) {
  advance_to(4);
  report_other_address({kStop, "alice", 4, {}, 0});
  advance_to(4.3);
  send_request({kStart, "alice", 4, {}, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), R"(Which is: "")");
}

// Without their Starts, they equal one session that moves.
TEST_F(AddressChangeKnownIssueTest, ConcurrentSessionsWithOneIdAndUserKeepTheirIdentities) {
  send_request({kInterim, "alice", 0, 100, 0});
  advance_to(5);
  report_other_address({kInterim, "alice", 5, 105, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), R"(Which is: "")");
}

// Without their Starts, they equal one session that moves and stops.
TEST_F(AddressChangeKnownIssueTest, StopOfAConcurrentSessionWithOneIdAndUserSparesTheOther) {
  send_request({kInterim, "alice", 0, 100, 0, "", {"premium"}});
  advance_to(5);
  report_other_address({kStop, "alice", 5, 105, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_plan(), "premium"), "premium");
}

// That equals a late update of an address that the stopped session had in between.
TEST_F(AddressChangeKnownIssueTest, UndatedUpdateAfterAStopIsAReconnect) {
  report_other_address({kStart, "alice", {}, {}, 0});
  advance_to(6);
  report_other_address({kStop, "alice", {}, 6, 0});
  advance_to(9);
  send_request({kInterim, "alice", {}, 2, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), R"(Which is: "")");
}

// The update's Acct-Session-Time fits both Starts, since the update may be 30 s late.
TEST_F(AddressChangeKnownIssueTest, UndatedReconnectThatMovesSoonAfterAStopHasTheIdentity) {
  report_other_address({kStart, "alice", {}, {}, 0});
  advance_to(3.2);
  send_request({kStop, "alice", {}, 3, 0, "", {}, "gateway", /*has_address=*/false});
  advance_to(5.2);
  report_other_address({.user = "alice", .delay = 0, .plans = {"premium"}, .identifier = 1});
  for (const int session_time : {4, 7}) {
    advance_to(5.2 + session_time);
    send_request({kInterim, "alice", {}, session_time, 0, "", {"premium"}});
  }
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), R"(Which is: "")");
  const std::vector<std::string> plan_keys = list_keys(*this, "assigned_plans");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(plan_keys, ElementsAre("100.64.0.7")), "100.64.0.8");
}

// One session moves among four addresses. Every request arrives, up to twice and up to 25 s late.
// Each seed selects the attributes.
TEST(AddressChangePropertyTest, OnlyTheLastAddressKeepsTheIdentityInAnyOrder) {
  using enum StatusType;
  for (int seed = 0; seed < 1200 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const bool has_timestamp = seed % 2 == 0;
    const bool has_session_time = seed / 2 % 2 == 0;
    const bool has_stop = seed / 4 % 2 == 0;
    const bool has_delay = seed % 3 != 0;
    const bool increases_delay = seed % 3 == 1;
    const int last_index = 1 + static_cast<int>(random() % 4);
    std::multimap<double, RequestFields> deliveries;
    RequestFields fields{.user = "alice", .plans = {"premium"}};
    for (int index = 0; index <= last_index; ++index) {
      const int second = 5 * index;
      if (index > 0) fields.status = has_stop && index == last_index ? kStop : kInterim;
      if (has_timestamp) fields.timestamp = second;
      if (has_session_time && index > 0) fields.session_time = second;
      fields.address_offset = std::array{0U, 1U, 2U, kForeignOffset}[random() % 4];
      ++fields.identifier;
      for (auto count = 1 + random() % 2; count > 0; --count) {
        const int delay = random() % 2 == 0 ? 0 : static_cast<int>(random() % 25);
        if (has_delay) fields.delay = increases_delay ? delay : 0;
        deliveries.emplace(second + delay + 0.1, fields);
      }
    }
    AccountingChain chain;
    std::string trace = fmt::format("seed {}\n", seed);
    for (const auto& [time, request] : deliveries) {
      chain.advance_to(time);
      chain.send_request(request);
      trace +=
          fmt::format("{}: request {}, status {}, address_offset {}\n", time, request.identifier,
                      static_cast<int>(request.status), request.address_offset);
    }
    std::vector<std::string> expected;
    if (!has_stop && fields.address_offset != kForeignOffset)
      expected.push_back(fmt::format("100.64.0.{}", 7 + fields.address_offset));
    EXPECT_THAT(list_keys(chain, "sessions"), testing::IsSubsetOf(expected)) << trace;
    // A false Acct-Delay-Time equals a clock that was set back, unless Acct-Session-Time refutes
    // that.
    const bool has_false_delays = has_delay && !increases_delay;
    if (!has_timestamp || (has_false_delays && !has_session_time)) continue;
    EXPECT_EQ(list_keys(chain, "sessions"), expected) << trace;
    EXPECT_EQ(list_keys(chain, "assigned_plans"), expected) << trace;
  }
}

}  // namespace
}  // namespace chainkeeper
