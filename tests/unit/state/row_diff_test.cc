#include "state/row_diff.h"

#include <algorithm>
#include <array>
#include <random>
#include <span>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(RowDiffTest, EveryImplementationTransfersExactlyTheChangedWordsAtEverySizeAndAlignment) {
  using Words = std::array<std::uint64_t, 48>;
  const auto get_data = [](std::uint64_t* word) { return reinterpret_cast<std::uint8_t*>(word); };
  std::mt19937_64 random(1);
  for (const RowDiffFunctions& functions : list_row_diff_functions()) {
    for (int trial = 0; trial < 20'000; ++trial) {
      const std::size_t word_count = 1 + random() % 32;
      const std::size_t first_index = random() % 8;
      const std::uint64_t change_period = 1 + random() % 8;
      Words original;
      std::ranges::generate(original, std::ref(random));
      Words expected = original;
      std::uint32_t expected_mask = 0;
      std::vector<std::uint64_t> expected_words;
      for (std::size_t index = 0; index < word_count; ++index) {
        if (random() % change_period != 0) continue;
        expected_words.push_back(expected[first_index + index] ^= 1ULL << (random() % 64));
        expected_mask |= 1U << index;
      }
      Words changed = expected;
      ++changed[first_index + word_count];  // Belongs to the next row.

      Words output;
      ASSERT_EQ(
          functions.copy_changed_words({get_data(&changed[first_index]), word_count * 8},
                                       get_data(&original[first_index]), get_data(output.data())),
          expected_mask);
      ASSERT_TRUE(
          std::ranges::equal(std::span(output).first(expected_words.size()), expected_words));
      if (expected_mask == 0) continue;
      functions.store_changed_words(get_data(&original[first_index]), expected_mask,
                                    get_data(expected_words.data()));
      ASSERT_EQ(original, expected);
    }
  }
}

}  // namespace
}  // namespace chainkeeper
