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

class LateReportKnownIssueTest : public LateReportTest {};

// The address has passed to Bob, but no listener has received the requests yet.
TEST_F(LateReportKnownIssueTest, PacketBeforeTheReportDoesNotNameThePreviousHolder) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(look_up_user(), "alice"), "alice");
}

}  // namespace
}  // namespace chainkeeper
