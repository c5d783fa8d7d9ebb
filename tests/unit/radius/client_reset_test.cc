// Accounting-On with many sessions, and its repetitions.
#include <algorithm>
#include <map>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

class ClientResetTest : public testing::Test, public AccountingChain {
 protected:
  using enum StatusType;
};

TEST_F(ClientResetTest, NoRecordEndsMoreThanAFewHundredSessions) {
  constexpr std::uint32_t kSessionCount = 3000;
  for (std::uint32_t offset = 1; offset <= kSessionCount; ++offset)
    send_request({.user = std::to_string(offset), .timestamp = 0, .address_offset = offset});
  send_request({.user = "alice", .timestamp = 0, .client = "other"});
  advance_to(5);
  harness.fail_over();
  harness.take_events();
  send_request({kAccountingOn, "", 5});
  std::map<std::uint64_t, int> counts;  // By sequence.
  const std::vector<Json> events = harness.take_events();
  for (const Json& event : events) ++counts[event.at("sequence")];
  EXPECT_EQ(events.size(), kSessionCount);
  for (const auto& [sequence, count] : counts) EXPECT_LE(count, 300) << sequence;
  EXPECT_EQ(look_up_user(), "alice");
  EXPECT_EQ(harness.count_rows("nat", "session_incomplete_resets"), 0);
}

TEST_F(ClientResetTest, FollowUpSparesASessionThatStartedMeanwhile) {
  SessionReport reset{.status = SessionStatus::kStop,
                      .start_time = harness.get_time(),
                      .scope = SessionScope::kClient,
                      .listener_time = harness.get_time()};
  harness.report_session(reset);
  advance_to(0.1);
  send_request({.user = "alice", .timestamp = 0, .client = ""});
  reset.first_group = 1;
  harness.report_session(reset);
  EXPECT_EQ(look_up_user(), "alice");
}

TEST_F(ClientResetTest, RepetitionWithADelaySparesALaterSession) {
  send_request({kAccountingOn, "", {}, {}, 0});
  advance_to(0.3);
  send_request({kStart, "alice", {}, {}, 0});
  advance_to(3.6);
  send_request({kAccountingOn, "", {}, {}, 3});
  EXPECT_EQ(look_up_user(), "alice");
}

using ClientResetKnownIssueTest = ClientResetTest;

// The requests equal those of a client that has restarted twice.
TEST_F(ClientResetKnownIssueTest, UndatedRepetitionSparesALaterSession) {
  send_request({kAccountingOn});
  advance_to(2);
  send_request({kStart, "alice"});
  advance_to(5);
  send_request({kAccountingOn});
  const std::string user = look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, "alice"), "alice");
}

}  // namespace
}  // namespace chainkeeper
