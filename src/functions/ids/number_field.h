// Reads the numbers of byte_test, byte_jump, byte_extract and byte_math from a buffer.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "payload_check.h"

namespace chainkeeper::ids {

struct FieldValue {
  std::uint64_t value = 0;
  std::size_t byte_count = 0;  // Of a text number: up to its last digit.
};

// Returns nothing if a text number has no digits, or exceeds 64 bits.
std::optional<FieldValue> read_number(std::string_view bytes, const NumberField& field);

// Whether a digit after `text` would belong to the text number that starts it.
bool can_extend_number(std::string_view text, const NumberField& field);

// Wraps modulo 2^64. Returns nothing for a division by zero.
std::optional<std::uint64_t> apply_arithmetic(const Arithmetic& arithmetic, std::uint64_t left,
                                              std::uint64_t right);

}  // namespace chainkeeper::ids
