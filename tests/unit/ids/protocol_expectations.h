#pragma once

#include <gmock/gmock.h>

#include <string>
#include <utility>
#include <vector>

#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {

// Each case is the options of a rule and its number of alerts, which three segment sizes must give.
inline void expect_alert_counts(std::string_view protocol, const Conversation& conversation,
                                const std::vector<std::pair<std::string, int>>& cases) {
  std::string rules;
  for (int sid = 0; const auto& [options, count] : cases)
    rules += make_rule(protocol, options, ++sid);
  Detector detector(rules);
  EXPECT_THAT(detector.get_warnings(), testing::Each(testing::EndsWith(", 0 skipped")));
  for (const std::size_t segment_size : {1400, 7, 1}) {
    play_conversation(detector, conversation, segment_size);
    AlertCounts actual = detector.take_alerts();
    for (int sid = 0; const auto& [options, count] : cases) {
      EXPECT_EQ(actual[++sid], count) << options << " with segment_size " << segment_size;
    }
  }
  EXPECT_EQ(detector.sum_counter("malformed_messages", "protocol_counters"), 0);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

}  // namespace chainkeeper::ids_testing
