// The two operations on the words of a row that write and apply a delta.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

inline constexpr std::size_t kDiffOverrunBytes = 32;

struct RowDiffFunctions {
  // Copies the words of `row` that differ from those of `original` to `output`, and returns their
  // mask. It may overwrite kDiffOverrunBytes after them.
  std::uint32_t (*copy_changed_words)(ByteView row, const std::uint8_t* original,
                                      std::uint8_t* output);
  // Copies the consecutive `words` to those words of `row` that are in `mask`, which is not 0.
  // `row` is aligned to a word.
  void (*store_changed_words)(std::uint8_t* row, std::uint32_t mask, const std::uint8_t* words);
};

// Returns each implementation that this CPU can run, from the slowest to the fastest.
std::vector<RowDiffFunctions> list_row_diff_functions();

inline const RowDiffFunctions kRowDiff = list_row_diff_functions().back();

}  // namespace chainkeeper
