#include "functions/ids/literal_scanner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "functions/ids/literal_search.h"
#include "functions/ids/payload_scanner.h"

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

bool ends_with_cut_literal(std::string_view text, std::string_view literal) {
  for (; literal.size() >= kMinCutLiteralBytes; literal.remove_suffix(1)) {
    if (text.ends_with(literal)) return true;
  }
  return false;
}

std::vector<std::uint32_t> scan_sorted(const LiteralScanner& scanner, std::string_view bytes) {
  std::vector<std::uint32_t> indexes;
  scanner.scan(bytes, indexes);
  sort_unique(indexes);
  return indexes;
}

TEST(LiteralScannerTest, FindsALiteralAtEveryOffsetOfRepeatedBytes) {
  const std::vector<Literal> literals{{"x"},
                                      {"1ab"},
                                      {"abcd2", true},
                                      {"3456ab7890"},
                                      {std::string(31, '.') + "!"},
                                      {"?" + std::string(31, '.')}};
  const LiteralScanner scanner(literals);
  EXPECT_TRUE(scan_sorted(scanner, {}).empty());
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    for (std::size_t offset = 0; offset < 600; ++offset) {
      const std::string bytes =
          std::string(offset, '.') + literals[index].bytes + std::string(offset * 7 % 400, '.');
      ASSERT_EQ(scan_sorted(scanner, bytes), std::vector{index}) << offset;
    }
  }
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
    const LiteralScanner buffer_scanner(literals, level);
    const PayloadScanner scanner(literals, level);
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < literals.size(); ++index) {
      if (!TextFilter::accepts_literal(literals[index])) indexes.push_back(index);
    }
    const NibbleMatcher matcher = scanner.make_matcher(indexes);
    const std::vector<const NibbleMatcher*> matchers(indexes.empty() ? 0 : 1, &matcher);
    for (std::size_t size = 0; size < 1200; size += 1 + size / 100) {
      const Literal& planted = literals[random() % literals.size()];
      std::string bytes =
          draw_bytes(random, size, random() % 4 != 0) +
          (random() % 2 == 0 ? planted.bytes : change_case(planted.bytes, to_upper)) +
          draw_bytes(random, random() % 3 * (random() % 40), true);
      if (random() % 4 == 0) bytes.resize(size + random() % (planted.bytes.size() + 1));
      const std::string folded = change_case(bytes, to_lower);
      std::vector<std::uint32_t> expected;
      std::vector<std::uint32_t> expected_with_cuts;
      for (std::uint32_t index = 0; index < literals.size(); ++index) {
        const std::string& text = literals[index].ignores_case ? folded : bytes;
        const std::size_t offset = text.find(literals[index].bytes);
        ASSERT_EQ(find_literal(bytes, literals[index]), offset);
        if (offset != std::string::npos) expected.push_back(index);
        if (offset != std::string::npos || ends_with_cut_literal(text, literals[index].bytes))
          expected_with_cuts.push_back(index);
      }
      ASSERT_EQ(scan_sorted(buffer_scanner, bytes), expected)
          << "seed " << seed << ", size " << size;
      scanner.scan(bytes, matchers, indexes);
      ASSERT_EQ(indexes, expected_with_cuts) << "seed " << seed << ", size " << size;
      found_count += indexes.size();
    }
  }
  EXPECT_GT(found_count, 3000);
}

}  // namespace
}  // namespace chainkeeper::ids
