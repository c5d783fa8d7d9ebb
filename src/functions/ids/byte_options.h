// Parses the keywords that read a number from a buffer, and the variables that they define.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "payload_check.h"

namespace chainkeeper::ids {

inline constexpr std::int64_t kMaxOffset = INT32_MAX;

// The variables of one rule, which all of its buffers share.
class VariableList {
 public:
  // Returns the index of the new variable. `byte_count` is 0 unless it is read as binary.
  std::uint8_t add_variable(std::string_view name, std::int64_t byte_count);

  std::int64_t get_byte_count(std::uint8_t index) const { return variables_[index].byte_count; }

  // Parses a variable's name, or a constant from `minimum` to `maximum`.
  Operand parse_operand(std::string_view text, std::int64_t minimum = -kMaxOffset,
                        std::int64_t maximum = kMaxOffset) const;

 private:
  struct Variable {
    std::string name;
    std::int64_t byte_count = 0;
  };

  std::vector<Variable> variables_;
};

// These throw RuleSyntaxError or UnsupportedRule.
PayloadCheck parse_byte_test(std::string_view value, VariableList& variables);
PayloadCheck parse_byte_jump(std::string_view value, VariableList& variables);
PayloadCheck parse_byte_extract(std::string_view value, VariableList& variables);
PayloadCheck parse_byte_math(std::string_view value, VariableList& variables);

// Accepts =, !=, <, <=, >, >=, & and ^.
Comparison parse_comparison(std::string_view text);

}  // namespace chainkeeper::ids
