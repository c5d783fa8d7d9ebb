#pragma once

#include <cstddef>
#include <cstdint>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

inline constexpr std::size_t kDiffOverrunBytes = 32;

// Copies the words of `row` that differ from those of `original` to `output`, and returns their
// mask. It may overwrite kDiffOverrunBytes after them.
std::uint32_t copy_changed_words(ByteView row, const std::uint8_t* original, std::uint8_t* output);

}  // namespace chainkeeper
