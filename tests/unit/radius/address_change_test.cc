// A session that moves to another IPv4 address, without a Stop for the first.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace chainkeeper
