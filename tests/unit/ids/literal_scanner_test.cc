#include "functions/ids/literal_scanner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "direct_literal_search.h"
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

VectorLevel choose_level(std::uint32_t number) {
  return std::min(static_cast<VectorLevel>(number % 3), detect_vector_level());
}

TEST(LiteralScannerTest, FindsALiteralAtEveryOffsetOfRepeatedBytes) {
  const std::vector<Literal> literals{{"x"},
                                      {"1ab"},
                                      {"...4"},
                                      {"abcd2", true},
                                      {"5....."},
                                      {"3456ab7890"},
                                      {std::string(9, '-')},
                                      {std::string(31, '.') + "!"},
                                      {"?" + std::string(31, '.')}};
  for (std::uint32_t level = 0; level < 3; ++level) {
    const LiteralScanner scanner(literals, choose_level(level));
    EXPECT_TRUE(scan_bytes(scanner, literals, {}).empty());
    for (const Literal& literal : literals) {
      for (std::size_t offset = 0; offset < 600; ++offset) {
        const std::string bytes =
            std::string(offset, '.') + literal.bytes + std::string(offset * 7 % 400, '.');
        ASSERT_EQ(scan_bytes(scanner, literals, bytes), search_directly(literals, bytes, false))
            << literal.bytes << " at " << offset;
      }
    }
  }
}

TEST(LiteralScannerTest, FindsTheSameLiteralsAsADirectSearchInRuns) {
  std::mt19937 random(1);
  const auto draw_runs = [&](std::size_t size) {
    std::string bytes;
    while (bytes.size() < size) bytes.append(1 + random() % 14, "aA\0 "[random() % 4]);
    return bytes.substr(0, size);
  };
  for (std::uint32_t round = 0; round < 90; ++round) {
    std::vector<Literal> literals(30);
    for (Literal& literal : literals) {
      literal = {draw_runs(1 + random() % LiteralScanner::kMaxLiteralBytes), random() % 2 == 0};
      if (literal.ignores_case) literal.bytes = change_case(literal.bytes, to_lower);
    }
    const LiteralScanner scanner(literals, choose_level(round));
    for (std::size_t size = 0; size < 4000; size += 1 + size / 4) {
      const std::string bytes = draw_runs(size + random() % 8);
      ASSERT_EQ(scan_bytes(scanner, literals, bytes), search_directly(literals, bytes, false))
          << "round " << round << ", size " << bytes.size();
    }
  }
}

TEST(LiteralScannerTest, FindsEachOfHundredsOfBinaryLiteralsInRandomBytes) {
  std::mt19937 random(1);
  for (const std::size_t literal_count : {100, 200, 300, 600}) {
    std::vector<Literal> literals{{"\xfe\1"}, {"\xfd\2\3"}};
    while (literals.size() < literal_count)
      literals.push_back({draw_bytes(random, 4 + random() % 9, true)});
    const LiteralScanner scanner(literals);
    for (const Literal& literal : literals) {
      std::string bytes = draw_bytes(random, 1400, true);
      bytes.insert(random() % (bytes.size() + 1), literal.bytes);
      ASSERT_EQ(scan_bytes(scanner, literals, bytes), search_directly(literals, bytes, false));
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
    const auto level = choose_level(seed / 12);
    const LiteralScanner buffer_scanner(literals, level);
    const PayloadScanner scanner(literals, level);
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < literals.size(); ++index) {
      if (!TextFilter::accepts_literal(literals[index])) indexes.push_back(index);
    }
    const PayloadScanner::Matchers port_matchers = scanner.make_matchers(indexes);
    const std::vector<const PayloadScanner::Matchers*> matchers(indexes.empty() ? 0 : 1,
                                                                &port_matchers);
    LiteralHits hits;
    for (std::size_t size = 0; size < 3200; size += 1 + size / 80) {
      const Literal& planted = literals[random() % literals.size()];
      std::string bytes =
          draw_bytes(random, size, random() % 4 != 0) +
          (random() % 2 == 0 ? planted.bytes : change_case(planted.bytes, to_upper)) +
          draw_bytes(random, random() % 3 * (random() % 40), true);
      if (random() % 4 == 0) bytes.resize(size + random() % (planted.bytes.size() + 1));
      const std::string folded = change_case(bytes, to_lower);
      for (const Literal& literal : literals) {
        const std::string& text = literal.ignores_case ? folded : bytes;
        ASSERT_EQ(find_literal(bytes, literal, level), text.find(literal.bytes));
      }
      ASSERT_EQ(scan_bytes(buffer_scanner, literals, bytes),
                search_directly(literals, bytes, false))
          << "seed " << seed << ", size " << size;
      scanner.scan(bytes, matchers, hits);
      ASSERT_EQ(list_hits(hits, literals, bytes), search_directly(literals, bytes, true))
          << "seed " << seed << ", size " << size;
      found_count += hits.get_hits().size();
    }
  }
  EXPECT_GT(found_count, 3000);
}

}  // namespace
}  // namespace chainkeeper::ids
