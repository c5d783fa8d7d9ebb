// The rows of a table that have been handed out for writing, and the search for their changes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "state/row_store.h"

namespace chainkeeper {

// In an opened slot: it had no row, and so has no original.
inline constexpr std::uint32_t kFreeSlotFlag = 1U << 31U;

inline constexpr std::size_t kDiffOverrunBytes = 32;

// Closes the rows in `opened_slots`, and writes their changes against the consecutive `originals`
// to `output`. Returns the end of the changes, and may overwrite kDiffOverrunBytes after it.
std::uint8_t* write_row_changes(RowStore& rows, std::span<const std::uint32_t> opened_slots,
                                const std::uint8_t* originals, std::uint8_t* output);

// Returns `Code<row_byte_count>::run`. With a constant size, copies and comparisons of rows need
// neither loops nor calls.
template <template <std::size_t> class Code>
auto select_by_row_size(std::size_t row_byte_count) {
  static constexpr auto kFunctions = []<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return std::array{&Code<(kIndexes + 1) * detail::kWordBytes>::run...};
  }(std::make_index_sequence<detail::kMaxRowBytes / detail::kWordBytes>());
  return kFunctions.at(row_byte_count / detail::kWordBytes - 1);
}

}  // namespace chainkeeper
