// Rows of the NAT's session directory that were saved before they had a hash of their Start.
#include <cstring>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/nat/observed_table.h"
#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

class RestoredDirectoryTest : public testing::Test {
 protected:
  using enum StatusType;

  enum class IpVersions : std::uint8_t { kIpv4, kIpv6, kBoth };

  void send_request(StatusType status, int seconds, IpVersions versions) {
    chain_.advance_to(seconds);
    RequestFields fields{.status = status,
                         .user = "alice",
                         .timestamp = seconds,
                         .plans = {"premium"},
                         .has_address = versions != IpVersions::kIpv6,
                         .has_ipv6_prefix = versions != IpVersions::kIpv4};
    if (status != kStart) fields.session_time = seconds;
    // Each datagram has its own arrival time.
    const double queued_seconds = 1e-6 * --remaining_request_count_;
    for (const SessionReport& report : chain_.make_reports(fields, queued_seconds)) {
      chain_.harness.report_session(report);
    }
  }

  // The hash is in the last two bytes of a row, which were padding.
  void clear_start_hashes() const {
    ASSERT_NE(directory_.get_table(), nullptr);
    const std::size_t offset = directory_.get_row_byte_count() - 2;
    detail::visit_rows_if(
        *directory_.get_table(), [](const std::uint8_t*) { return true; },
        [&](detail::RawRow row) { std::memset(row.data + offset, 0, 2); });
  }

  ObservedTable directory_{"session_directory"};
  AccountingChain chain_{directory_.wrap_registry(get_builtin_functions())};

 private:
  int remaining_request_count_ = 10;
};

TEST_F(RestoredDirectoryTest, StopWithOnlyAPrefixEndsTheIpv4Identity) {
  send_request(kStart, 0, IpVersions::kBoth);
  clear_start_hashes();
  send_request(kInterim, 2, IpVersions::kBoth);
  ASSERT_EQ(chain_.look_up_user(), "alice");
  send_request(kStop, 4, IpVersions::kIpv6);
  EXPECT_EQ(chain_.get_plan(), "");
  EXPECT_NE(chain_.look_up_user(), "alice");
}

TEST_F(RestoredDirectoryTest, StopWithOnlyIpv4EndsThePlanOfAnUpdatedPrefix) {
  send_request(kStart, 0, IpVersions::kBoth);
  send_request(kInterim, 2, IpVersions::kBoth);
  clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv4);
  EXPECT_EQ(chain_.get_plan(), "");
}

TEST_F(RestoredDirectoryTest, StopSparesASessionWithAnotherStartInTheSameSecond) {
  send_request(kStart, 0, IpVersions::kIpv4);
  send_request(kStart, 0, IpVersions::kIpv6);
  clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv6);
  EXPECT_EQ(chain_.look_up_user(), "alice");
  EXPECT_EQ(chain_.get_plan(), "premium");
}

using RestoredDirectoryKnownIssueTest = RestoredDirectoryTest;

// The saved rows equal those of two sessions with one ID that started in the same second.
TEST_F(RestoredDirectoryKnownIssueTest, StopEndsAnAddressThatTheLastSavedUpdateOmitted) {
  send_request(kStart, 0, IpVersions::kBoth);
  send_request(kInterim, 2, IpVersions::kIpv6);
  clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv6);
  const std::string user = chain_.look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, ""), "alice");
}

}  // namespace
}  // namespace chainkeeper
