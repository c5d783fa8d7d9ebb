#include "functions/ids/literal_scanner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "functions/ids/literal_search.h"

namespace chainkeeper::ids {
namespace {

std::string draw_bytes(std::mt19937& random, std::size_t size, bool is_binary) {
  std::string bytes(size, ' ');
  std::ranges::generate(bytes, [&] { return is_binary ? random() : "abAB\0_"[random() % 6]; });
  return bytes;
}

std::string change_case(std::string text, char (*change)(char)) {
  std::ranges::transform(text, text.begin(), change);
  return text;
}

// The seeds cover each vector level and filter, and the sets and bytes for which it leaves the rest
// to the next.
TEST(LiteralScannerTest, FindsTheSameLiteralsAsADirectSearch) {
  std::size_t found_count = 0;
  for (std::uint32_t seed = 0; seed < 36; ++seed) {
    std::mt19937 random(seed);
    std::vector<Literal> literals(seed % 4 == 0 ? 200 : 1 + random() % 40);
    for (Literal& literal : literals) {
      literal = {draw_bytes(random, 1 + seed % 3 + random() % 20, random() % 2 == 0),
                 random() % 2 == 0};
      if (literal.ignores_case) literal.bytes = change_case(literal.bytes, to_lower);
    }
    const auto level = std::min(static_cast<VectorLevel>(seed / 12), detect_vector_level());
    const LiteralScanner scanner(literals, level);
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < literals.size(); ++index) {
      if (scanner.is_other_literal(index)) indexes.push_back(index);
    }
    const NibbleMatcher matcher = scanner.make_matcher(indexes);
    const std::vector<const NibbleMatcher*> matchers(indexes.empty() ? 0 : 1, &matcher);
    for (std::size_t size = 0; size < 200; ++size) {
      const Literal& planted = literals[random() % literals.size()];
      const std::string bytes =
          draw_bytes(random, size, random() % 4 != 0) +
          (random() % 2 == 0 ? planted.bytes : change_case(planted.bytes, to_upper)) +
          draw_bytes(random, random() % 3 * (random() % 40), true);
      const std::string folded = change_case(bytes, to_lower);
      std::vector<std::uint32_t> expected;
      for (std::uint32_t index = 0; index < literals.size(); ++index) {
        const std::string& text = literals[index].ignores_case ? folded : bytes;
        const std::size_t offset = text.find(literals[index].bytes);
        ASSERT_EQ(find_literal(bytes, literals[index]), offset);
        if (offset != std::string::npos) expected.push_back(index);
      }
      scanner.scan(bytes, matchers, indexes);
      ASSERT_EQ(indexes, expected) << "seed " << seed << ", size " << size;
      found_count += indexes.size();
    }
  }
  EXPECT_GT(found_count, 3000);
}

}  // namespace
}  // namespace chainkeeper::ids
