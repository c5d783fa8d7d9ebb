#include "store/partition/progress_state.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(ProgressStateTest, RecoveryBeforeTheFirstProgressRecordLosesNothingEarlier) {
  const Time state_time{std::chrono::seconds(1000)};
  ProgressState state;
  state.gateways[EdgeId{1}] = {};
  state.record_recovery(state_time);
  EXPECT_EQ(state.find_lost_stamp_time(), state_time);
}

}  // namespace
}  // namespace chainkeeper
