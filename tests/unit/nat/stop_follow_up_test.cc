// A Stop without an address, and the reports that are stamped between it and its follow-up.
#include <gtest/gtest.h>

#include "functions/nat/session_history.h"

namespace chainkeeper::nat {
namespace {

using namespace std::chrono_literals;

class StopFollowUpTest : public testing::Test {
 protected:
  static constexpr Time kStartTime{1000h};
  static constexpr const char* kIdentity = R"({"user_name":"alice"})";

  SessionEffect send_start(std::uint64_t id, Time time, const std::string& plan) {
    return history_.add_report({.session_id = id,
                                .start_time = time,
                                .plan = plan,
                                .identity = kIdentity,
                                .listener_time = time},
                               nullptr);
  }

  bool send_stop(Time time, std::uint64_t datagram_hash) {
    stop_ = {.status = SessionStatus::kStop,
             .start_time = time,
             .scope = SessionScope::kSession,
             .listener_time = time,
             .datagram_hash = datagram_hash,
             .has_session_time = false};
    return history_.end_sessions(stop_);
  }

  SessionEffect send_follow_up() {
    stop_.scope = SessionScope::kAddress;
    return history_.add_report(stop_, nullptr);
  }

  SessionHistory history_;
  SessionReport stop_;
};

TEST_F(StopFollowUpTest, FollowUpSparesAStartThatArrivedAfterTheStop) {
  send_start(1, kStartTime, "basic");
  ASSERT_TRUE(send_stop(kStartTime + 100s, 1));
  EXPECT_EQ(send_start(1, kStartTime + 100s, "premium"), SessionEffect::kHandover);
  EXPECT_EQ(send_follow_up(), SessionEffect::kNone);
  EXPECT_EQ(history_.get_identity(), kIdentity);
}

TEST_F(StopFollowUpTest, RepeatedStopAsksAgainUntilThePlanIsRestored) {
  send_start(3, kStartTime, "premium");
  send_start(1, kStartTime, "basic");
  ASSERT_TRUE(send_stop(kStartTime, 1));
  EXPECT_TRUE(send_stop(kStartTime, 2));
  EXPECT_EQ(send_follow_up(), SessionEffect::kHandover);
  EXPECT_TRUE(send_stop(kStartTime, 3));
  EXPECT_EQ(send_follow_up(), SessionEffect::kNone);
  EXPECT_TRUE(history_.restore_plan({.plan = "premium"}));
  EXPECT_FALSE(send_stop(kStartTime, 4));
}

}  // namespace
}  // namespace chainkeeper::nat
