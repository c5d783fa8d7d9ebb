// Compares the searches that avoid PCRE2 with those of PCRE2 alone.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "functions/ids/regular_expression.h"

namespace chainkeeper::ids {
namespace {

std::string draw_pattern(std::mt19937& random, int depth) {
  constexpr std::array kAtoms{"a",    "b",    "c", "ab",  "Ab", "\\x63a",
                              "[ab]", "[^a]", ".", "\\s", "\\n"};
  constexpr std::array kQuantifiers{"",  "",  "",   "",    "",      "?",
                                    "*", "+", "+?", "{2}", "{0,2}", "{1,}"};
  constexpr std::array kAssertions{"(?=a)", "(?!bc)", "(?<=b)", "\\b", "^"};
  std::string pattern;
  for (std::size_t count = 1 + random() % 4; count > 0; --count) {
    if (random() % 12 == 0) pattern += kAssertions[random() % kAssertions.size()];
    if (depth > 0 && random() % 4 == 0) {
      pattern += "(" + draw_pattern(random, depth - 1) + ")";
    } else {
      pattern += kAtoms[random() % kAtoms.size()];
    }
    pattern += kQuantifiers[random() % kQuantifiers.size()];
  }
  return random() % 5 == 0 ? pattern + "|" + draw_pattern(random, depth - 1) : pattern;
}

Regex::Result search_text(const Regex& regex, std::string_view text, bool can_grow) {
  std::int64_t step_budget = kUnbounded;
  return regex.search({.bytes = text, .is_buffer_start = true, .can_grow = can_grow}, 0,
                      step_budget);
}

TEST(IdsRegexTest, FindsEveryMatchAndRetainsItsStartInEveryPrefix) {
  std::size_t partial_count = 0;
  for (std::uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    const std::string pattern = draw_pattern(random, 1);
    const std::string flags = std::array{"", "i", "s", "m", "A"}[seed % 5];
    const Regex regex(pattern, flags);
    const Regex reference(pattern, flags + "x");  // Not analysed.
    for (int count = 0; count < 20; ++count) {
      std::string text(1 + random() % 12, ' ');
      std::ranges::generate(text, [&] { return "aabbcA \n"[random() % 8]; });
      SCOPED_TRACE(testing::Message() << "/" << pattern << "/" << flags << " in " << text);
      const Regex::Result expected = search_text(reference, text, false);
      const Regex::Result actual = search_text(regex, text, false);
      ASSERT_EQ(actual.outcome, expected.outcome);
      ASSERT_EQ(actual.range, expected.range);
      if (expected.outcome != Outcome::kMatch) continue;
      const auto starts_match = [&](const std::string& prefix) {
        return to_lowercase(text.substr(expected.range.begin)).starts_with(to_lowercase(prefix));
      };
      ASSERT_TRUE(regex.get_prefixes().empty() ||
                  std::ranges::any_of(regex.get_prefixes(), starts_match));
      const auto& [literal, offsets] = regex.get_guard();
      ASSERT_TRUE(starts_with_literal(text.substr(offsets.begin), literal));
      for (Position size = expected.range.begin + 1; size < expected.range.end; ++size) {
        const Regex::Result partial = search_text(regex, text.substr(0, size), true);
        if (partial.outcome == Outcome::kMatch) continue;
        ASSERT_EQ(partial.outcome, Outcome::kIncomplete) << size;
        ASSERT_LE(partial.range.begin, expected.range.begin) << size;
        ++partial_count;
      }
    }
  }
  EXPECT_GT(partial_count, 5000);
}

}  // namespace
}  // namespace chainkeeper::ids
