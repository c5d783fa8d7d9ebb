#include "collector/repeat_filter.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

TEST(RepeatFilterTest, DeferredTimerRepeatsAtAnyTimeButOnlyWithItsDeadline) {
  RepeatFilter filter;
  const auto check_event = [&](Duration time, std::string_view type, const Json& fields) {
    return filter.check_repeat(format_event(Time{1'800'000'000s + time}, type, 0, 5, fields));
  };
  const Json timer{{"key", 1}, {"timer_deadline", "first"}};
  const Json packet{{"key", 2}};
  EXPECT_FALSE(check_event(1s, "idle", timer));
  EXPECT_FALSE(check_event(1s, "seen", packet));
  check_event(2s, kPartitionRecoveredEvent, {{"kept_sequence", 5}, {"kept_until", ""}});
  EXPECT_FALSE(check_event(3s, "idle", {{"key", 1}, {"timer_deadline", "second"}}));
  EXPECT_FALSE(check_event(3s, "seen", packet));
  EXPECT_TRUE(check_event(3s, "idle", timer));
  EXPECT_FALSE(check_event(4s, "idle", timer));
}

}  // namespace
}  // namespace chainkeeper
