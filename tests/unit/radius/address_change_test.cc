// A session that moves to another IPv4 address, without a Stop for the first.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "runtime/record.h"
#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

class AddressChangeTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;

  void report_other_address(RequestFields fields) {
    fields.address_offset = 1;
    send_request(fields);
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

class AddressChangeKnownIssueTest : public AddressChangeTest {};

TEST_F(AddressChangeKnownIssueTest, StartThatTheChangeOvertookGivesNoIdentity) {
  advance_to(4);
  report_other_address({kStop, "alice", 4, 4});
  send_request({kStart, "alice", 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(look_up_user(), "alice"), "alice");
}

TEST_F(AddressChangeKnownIssueTest, StopOfAnOlderSessionWithTheSameIdSparesTheCurrentAddress) {
  report_other_address({kInterim, "alice", 0, {}, 0});
  advance_to(4);
  send_request({kStart, "alice", 4, {}, 0});
  advance_to(8);
  ASSERT_EQ(look_up_user(), "alice");
  report_other_address({kStop, "alice", 8, {}, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), "look_up_user()");
}

// The harness runs a request's records consecutively, so the test submits the follow-up itself.
TEST_F(AddressChangeKnownIssueTest, FollowUpOfALateUpdateSparesTheCurrentAddress) {
  send_request({kStart, "alice", 0, {}, 0});
  advance_to(6);
  RequestFields late_fields{kInterim, "alice", 3, 3, 3};
  late_fields.address_offset = 1;
  const SessionReport late_update = make_report(late_fields);
  advance_to(6.002);
  const SessionReport current_update = make_report({kInterim, "alice", 6, 6, 0});
  harness.report_session(current_update);
  ASSERT_EQ(look_up_user(), "alice");
  const auto follow_up = encode_to_bytes(SessionFollowUp{current_update.subscriber});
  harness.report_session(make_follow_up_report(late_update, follow_up.get_view()).value());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), "alice"), "look_up_user()");
}

TEST_F(AddressChangeKnownIssueTest, UpdateThatOmitsAnAttributeReleasesThePreviousAddress) {
  send_request({.user = "alice", .timestamp = 0, .delay = 0, .calling_station_id = "555"});
  advance_to(4);
  report_other_address({kInterim, "alice", 4, 4, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), ""), "alice");
}

TEST_F(AddressChangeKnownIssueTest, StopWithTheFirstAddressReleasesTheSecond) {
  report_other_address({kStart, "alice", 0, {}, 0});
  advance_to(4);
  send_request({kInterim, "alice", 4, 4, 0});
  advance_to(8);
  report_other_address({kStop, "alice", 8, 8, 0});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(look_up_user(), ""), "alice");
}

}  // namespace
}  // namespace chainkeeper
