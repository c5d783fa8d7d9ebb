// Compares and searches for one literal.
#pragma once

#include <cstddef>
#include <string_view>

#include "payload_check.h"
#include "rule_syntax.h"

namespace chainkeeper::ids {

// Whether `text` is a prefix of `literal`, or all of it. Requires that it is not longer.
inline bool is_prefix_of(std::string_view text, const Literal& literal) {
  // Nearly every comparison ends within a few bytes, sooner than a call of memcmp would.
  for (std::size_t index = 0; index < text.size(); ++index) {
    if ((literal.ignores_case ? to_lower(text[index]) : text[index]) != literal.bytes[index])
      return false;
  }
  return true;
}

inline bool starts_with_literal(std::string_view text, const Literal& literal) {
  return text.size() >= literal.bytes.size() &&
         is_prefix_of({text.data(), literal.bytes.size()}, literal);
}

// Returns the offset of the first occurrence, or npos. `literal` is not empty.
std::size_t find_literal(std::string_view text, const Literal& literal);

}  // namespace chainkeeper::ids
