// Compares and searches for one literal.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "interval_set.h"
#include "rule_syntax.h"
#include "vector_level.h"

namespace chainkeeper::ids {

struct Literal {
  std::string bytes;  // Lower case if ignores_case.
  bool ignores_case = false;

  friend auto operator<=>(const Literal&, const Literal&) = default;
};

// A literal that every match contains within some offsets from its start.
struct LiteralGuard {
  Literal literal;
  Range offsets;
};

// Compares `text` with as many `bytes` of a literal.
inline bool equals_literal_bytes(std::string_view text, const char* bytes, bool ignores_case) {
  // Nearly every comparison ends within a few bytes, sooner than a call of memcmp would.
  for (std::size_t index = 0; index < text.size(); ++index) {
    if ((ignores_case ? to_lower(text[index]) : text[index]) != bytes[index]) return false;
  }
  return true;
}

// Whether `text` is a prefix of `literal`, or all of it. Requires that it is not longer.
inline bool is_prefix_of(std::string_view text, const Literal& literal) {
  return equals_literal_bytes(text, literal.bytes.data(), literal.ignores_case);
}

inline bool starts_with_literal(std::string_view text, const Literal& literal) {
  return text.size() >= literal.bytes.size() &&
         is_prefix_of({text.data(), literal.bytes.size()}, literal);
}

// Whether `bytes`, which is not empty, repeats one byte.
inline bool is_run(std::string_view bytes) {
  return bytes.find_first_not_of(bytes.front()) == std::string_view::npos;
}

// The end of a segment may cut a literal. This many of its bytes count as an occurrence.
inline constexpr std::size_t kMinCutLiteralBytes = 8;

inline bool starts_with_cut_literal(std::string_view text, const Literal& literal) {
  text = text.substr(0, literal.bytes.size());
  return (text.size() == literal.bytes.size() || text.size() >= kMinCutLiteralBytes) &&
         is_prefix_of(text, literal);
}

// Returns the kMinCutLiteralBytes at `bytes`, without their case.
inline std::uint64_t make_prefix_key(const char* bytes) {
  std::uint64_t key = 0;
  std::memcpy(&key, bytes, kMinCutLiteralBytes);
  return key | 0x2020202020202020U;
}

// Returns the offset of the longest suffix of `text` that is a prefix of `literal`, which is longer
// than `text`.
inline std::size_t find_literal_prefix(std::string_view text, const Literal& literal) {
  const char first_byte = literal.bytes[0];
  const char other_byte = literal.ignores_case ? to_upper(first_byte) : first_byte;
  std::size_t result = text.size();
  for (const char byte : {first_byte, other_byte}) {
    std::size_t offset = text.find(byte);
    while (offset < result && !is_prefix_of(text.substr(offset), literal))
      offset = text.find(byte, offset + 1);
    result = std::min(result, offset);
    if (first_byte == other_byte) break;
  }
  return result;
}

// Returns the cost of find_literal, in the unit of StepBudget.
constexpr std::int64_t count_search_steps(std::size_t byte_count) {
  return 1 + static_cast<std::int64_t>(byte_count / 128);
}

// Returns the offset of the first occurrence, or npos. `literal` is not empty.
std::size_t find_literal(std::string_view text, const Literal& literal,
                         VectorLevel level = detect_vector_level());

}  // namespace chainkeeper::ids
