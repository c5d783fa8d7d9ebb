// The conditions of a rule on the bytes of a buffer.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "interval_set.h"
#include "literal_search.h"
#include "regular_expression.h"

namespace chainkeeper::ids {

inline constexpr std::size_t kMaxVariableCount = 8;

// What the searches for one rule share.
struct SearchState {
  std::int64_t step_budget = 0;  // A search subtracts its work, and gives up once this is negative.
  std::array<std::uint64_t, kMaxVariableCount> variables{};
};

// A constant, or a value that an earlier byte_extract or byte_math of the rule has set.
struct Operand {
  std::int64_t constant = 0;
  std::optional<std::uint8_t> variable_index;
};

struct Content {
  Literal literal;
  std::optional<Operand> depth;  // `depth` or `within`: the size of the searched range.
  bool must_end_buffer = false;
  bool is_fast_pattern = false;
};

struct DataAt {
  // As in Suricata, a `relative` offset counts bytes, and an absolute one is an index.
  bool is_byte_count = false;
};

// How byte_test, byte_jump, byte_extract and byte_math read a number.
struct NumberField {
  Operand byte_count;  // A text number with 0 has as many bytes as it has digits.
  bool is_text = false;
  std::uint8_t text_base = 0;  // 0: 16 after "0x", 8 after "0", and otherwise 10.
  bool is_little_endian = false;
  std::uint32_t bitmask = 0;  // 0 for none.
  std::uint32_t multiplier = 1;
  std::uint8_t alignment = 1;

  // 2^64 - 1 has 22 octal digits, after its prefix.
  Position get_max_byte_count() const { return is_text ? 23 : 8; }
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

// A comparison with a constant, or an exclusive range.
struct NumberTest {
  Comparison comparison = Comparison::kEqual;
  std::int64_t value = 0;
  std::int64_t upper_bound = kUnbounded;  // Exclusive.
};

struct ByteTest {
  NumberField field;
  Comparison comparison = Comparison::kEqual;
  Operand value;
};

struct ByteJump {
  enum class Base : std::uint8_t { kField, kBeginning, kEnd };
  NumberField field;
  std::int64_t post_offset = 0;
  Base base = Base::kField;
};

// The operation of byte_math.
struct Arithmetic {
  enum class Operator : std::uint8_t {
    kAdd,
    kSubtract,
    kMultiply,
    kDivide,
    kShiftLeft,
    kShiftRight
  };
  Operator operation = Operator::kAdd;
  Operand right;
  std::uint32_t bitmask = 0;  // Of the result. 0 for none.
};

struct ByteExtract {
  NumberField field;
  std::uint8_t variable_index = 0;
  Arithmetic arithmetic;
};

struct MatchPlan;

struct Base64Decode {
  Position max_byte_count = 65'535;       // Of the encoded text.
  std::shared_ptr<const MatchPlan> plan;  // The keywords after base64_data.
};

struct PayloadCheck {
  std::variant<Content, Regex, DataAt, ByteTest, ByteJump, ByteExtract, Base64Decode> condition;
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
    return !is_negated && get_if<DataAt>() == nullptr && get_if<ByteTest>() == nullptr &&
           get_if<Base64Decode>() == nullptr;
  }
};

}  // namespace chainkeeper::ids
