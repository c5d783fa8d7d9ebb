// Sessions of saved state that has no histories.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "functions/nat/session_history.h"

namespace chainkeeper::nat {
namespace {

using namespace std::chrono_literals;

class ImportedSessionTest : public testing::Test {
 protected:
  static constexpr Time kStartTime{1000h};
  static constexpr const char* kAliceIdentity = R"({"user_name":"alice"})";

  SessionEffect send_update(const std::string& identity) {
    return history_.add_report({.status = SessionStatus::kInterim,
                                .start_time = kStartTime,
                                .revision = 60,
                                .identity = identity},
                               nullptr);
  }

  void reset_client() {
    history_.end_sessions({.status = SessionStatus::kStop,
                           .start_time = kStartTime + 30s,
                           .scope = SessionScope::kClient,
                           .client = {.name_hash = 1}});
  }

  SessionHistory history_;
};

TEST_F(ImportedSessionTest, UpdateCorrectsAnIdentityWithAReplacementCharacter) {
  history_.import_session(1, kStartTime, kStartTime, R"({"user_name":"j\ufffd"})");
  const std::string identity = R"({"user_name":"j\\xfc","user_name_hex":"6afc"})";
  EXPECT_EQ(send_update(identity), SessionEffect::kUpdate);
  EXPECT_EQ(history_.get_identity(), identity);
}

TEST_F(ImportedSessionTest, UpdateAfterAnAccountingOnRestoresTheIdentityAndKeepsTheFlows) {
  history_.import_session(1, kStartTime, kStartTime, kAliceIdentity);
  reset_client();
  EXPECT_EQ(send_update(kAliceIdentity), SessionEffect::kUpdate);
  EXPECT_EQ(history_.get_identity(), kAliceIdentity);
}

TEST_F(ImportedSessionTest, StartWhoseDelayDatesItBeforeTheSessionIsLate) {
  history_.import_session(1, kStartTime, kStartTime + 4s, kAliceIdentity);
  EXPECT_EQ(history_.add_report({.session_id = 3,
                                 .start_time = kStartTime - 20s,
                                 .listener_time = kStartTime - 20s,
                                 .has_delay = true},
                                nullptr),
            SessionEffect::kNone);
  EXPECT_EQ(history_.get_identity(), kAliceIdentity);
}

TEST_F(ImportedSessionTest, IdentityWithAReplacementCharacterMatchesNoOtherUser) {
  history_.import_session(1, kStartTime, kStartTime, R"({"user_name":"j\ufffd"})");
  EXPECT_EQ(send_update(kAliceIdentity), SessionEffect::kHandover);
}

TEST_F(ImportedSessionTest, StartWithoutATimestampAfterItsStopIsAReconnect) {
  history_.import_session(1, kStartTime, kStartTime + 4s, kAliceIdentity);
  SessionReport report{.status = SessionStatus::kStop,
                       .start_time = kStartTime,
                       .revision = 10,
                       .identity = kAliceIdentity,
                       .listener_time = kStartTime + 10s,
                       .datagram_hash = 1,
                       .has_zero_delay = true,
                       .has_timestamp = false,
                       .has_delay = true};
  history_.add_report(report, nullptr);
  report.status = SessionStatus::kStart;
  report.listener_time = report.start_time = kStartTime + 11s;
  report.revision = 0;
  report.datagram_hash = 2;
  EXPECT_EQ(history_.add_report(report, nullptr), SessionEffect::kHandover);
  EXPECT_EQ(history_.get_identity(), kAliceIdentity);
}

// The saved start has whole seconds, so the undated update could be another session's.
TEST_F(ImportedSessionTest, UndatedMoveWithin30SecondsEndsTheIdentityOfAPrefix) {
  history_.import_session(1, kStartTime, kStartTime, kAliceIdentity);
  const AddressChange change{.event = {.start_time = kStartTime - 1s,
                                       .listener_time = kStartTime + 7700ms,
                                       .revision = 8,
                                       .status = SessionStatus::kInterim,
                                       .has_zero_delay = true,
                                       .has_delay = true,
                                       .has_session_time = true}};
  history_.apply_address_change({.status = SessionStatus::kStop, .identity = kAliceIdentity},
                                change);
  EXPECT_EQ(history_.get_identity(), "");

  AddressChange later_change = change;
  later_change.event.listener_time += 30s;
  later_change.event.revision += 30;
  history_.apply_address_change({.status = SessionStatus::kStop, .identity = kAliceIdentity},
                                later_change);
  EXPECT_EQ(history_.get_identity(), "");
}

using ImportedSessionKnownIssueTest = ImportedSessionTest;

// The saved row does not name its client.
TEST_F(ImportedSessionKnownIssueTest, AccountingOnOfAnotherClientKeepsTheIdentity) {
  history_.import_session(1, kStartTime, kStartTime, kAliceIdentity);
  reset_client();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(history_.get_identity(), kAliceIdentity), "alice");
}

}  // namespace
}  // namespace chainkeeper::nat
