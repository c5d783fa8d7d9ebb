// Rows of the NAT's session directory that were saved before they had a hash of their Start.
#include <cstring>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/radius/accounting_chain.h"

namespace chainkeeper {
namespace {

// Forwards the declarations of a chain's functions, and gives access to the directory's rows.
class DirectoryEditor : private TableSetup {
 public:
  FunctionRegistry make_registry() {
    FunctionRegistry registry = get_builtin_functions();
    for (FunctionType& type : registry) {
      type.load = [this, load = type.load](ConfigReader& reader,
                                           const AddressPlan& plan) -> FunctionFactory {
        return [this, factory = load(reader, plan)](TableSetup& setup, std::uint32_t partition) {
          setup_ = &setup;
          return factory(*this, partition);
        };
      };
    }
    return registry;
  }

  // The hash is in the last two bytes of a row, which were padding.
  void clear_start_hashes() const {
    ASSERT_NE(table_, nullptr);
    detail::visit_rows_if(
        *table_, [](const std::uint8_t*) { return true; },
        [&](detail::RawRow row) { std::memset(row.data + row_byte_count_ - 2, 0, 2); });
  }

 private:
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    Declaration& declaration = setup_->declare_table(name, key_byte_count, value_byte_count, phase);
    if (name == "session_directory") {
      table_ = declaration.table;
      row_byte_count_ = detail::kWordBytes + key_byte_count + value_byte_count;
    }
    return declaration;
  }

  TableSetup* setup_ = nullptr;
  RawTable* table_ = nullptr;
  std::size_t row_byte_count_ = 0;
};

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

  DirectoryEditor editor_;
  AccountingChain chain_{editor_.make_registry()};

 private:
  int remaining_request_count_ = 10;
};

TEST_F(RestoredDirectoryTest, StopWithOnlyAPrefixEndsTheIpv4Identity) {
  send_request(kStart, 0, IpVersions::kBoth);
  editor_.clear_start_hashes();
  send_request(kInterim, 2, IpVersions::kBoth);
  ASSERT_EQ(chain_.look_up_user(), "alice");
  send_request(kStop, 4, IpVersions::kIpv6);
  EXPECT_EQ(chain_.get_plan(), "");
  EXPECT_NE(chain_.look_up_user(), "alice");
}

TEST_F(RestoredDirectoryTest, StopWithOnlyIpv4EndsThePlanOfAnUpdatedPrefix) {
  send_request(kStart, 0, IpVersions::kBoth);
  send_request(kInterim, 2, IpVersions::kBoth);
  editor_.clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv4);
  EXPECT_EQ(chain_.get_plan(), "");
}

TEST_F(RestoredDirectoryTest, StopSparesASessionWithAnotherStartInTheSameSecond) {
  send_request(kStart, 0, IpVersions::kIpv4);
  send_request(kStart, 0, IpVersions::kIpv6);
  editor_.clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv6);
  EXPECT_EQ(chain_.look_up_user(), "alice");
  EXPECT_EQ(chain_.get_plan(), "premium");
}

using RestoredDirectoryKnownIssueTest = RestoredDirectoryTest;

// The saved rows equal those of two sessions with one ID that started in the same second.
TEST_F(RestoredDirectoryKnownIssueTest, StopEndsAnAddressThatTheLastSavedUpdateOmitted) {
  send_request(kStart, 0, IpVersions::kBoth);
  send_request(kInterim, 2, IpVersions::kIpv6);
  editor_.clear_start_hashes();
  send_request(kStop, 4, IpVersions::kIpv6);
  const std::string user = chain_.look_up_user();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(user, ""), "alice");
}

}  // namespace
}  // namespace chainkeeper
