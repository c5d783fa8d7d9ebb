// The conditions of a rule on the bytes of a buffer.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "interval_set.h"
#include "regular_expression.h"

namespace chainkeeper::ids {

inline constexpr std::size_t kMaxVariableCount = 8;

// A constant, or a value that an earlier byte_extract of the rule has read.
struct Operand {
  std::int64_t constant = 0;
  std::optional<std::uint8_t> variable_index;
};

struct Literal {
  std::string bytes;  // Lower case if ignores_case.
  bool ignores_case = false;

  friend auto operator<=>(const Literal&, const Literal&) = default;
};

struct Content {
  Literal literal;
  std::optional<Operand> depth;  // `depth` or `within`: the size of the searched range.
  bool must_end_buffer = false;
  bool is_fast_pattern = false;
};

struct DataAt {};

// How byte_test, byte_jump and byte_extract read a number.
struct NumberField {
  std::uint8_t byte_count = 0;
  std::uint8_t text_base = 0;  // 0 for a binary number.
  bool is_little_endian = false;
  std::uint32_t bitmask = 0;  // 0 for none.
  std::uint32_t multiplier = 1;
  std::uint8_t alignment = 1;
};

enum class Comparison : std::uint8_t {
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kBitwiseAnd,
  kBitwiseXor,
};

struct ByteTest {
  NumberField field;
  Comparison comparison = Comparison::kEqual;
  Operand value;
};

struct ByteJump {
  NumberField field;
  std::int64_t post_offset = 0;
  bool is_from_beginning = false;
};

struct ByteExtract {
  NumberField field;
  std::uint8_t variable_index = 0;
};

struct PayloadCheck {
  std::variant<Content, Regex, DataAt, ByteTest, ByteJump, ByteExtract> condition;
  // Counts from the cursor (the end of the previous match) if is_relative, else from the start of
  // the buffer.
  Operand offset;
  bool is_relative = false;
  bool is_negated = false;

  template <typename Condition>
  const Condition* get_if() const {
    return std::get_if<Condition>(&condition);
  }

  // Whether the check searches for bytes, rather than reading them at a known position.
  bool is_search() const { return get_if<Content>() != nullptr || get_if<Regex>() != nullptr; }

  bool moves_cursor() const {
    return !is_negated && get_if<DataAt>() == nullptr && get_if<ByteTest>() == nullptr;
  }
};

}  // namespace chainkeeper::ids
