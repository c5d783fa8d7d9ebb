// Parses the options of a rule that describe the bytes of one buffer.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "payload_check.h"

namespace chainkeeper::ids {

// Each method takes the value of one option, and throws RuleSyntaxError or UnsupportedRule.
class PayloadOptions {
 public:
  void add_content(std::string_view value);
  void add_pcre(std::string_view value);
  void add_isdataat(std::string_view value);
  void add_byte_test(std::string_view value);
  void add_byte_jump(std::string_view value);
  void add_byte_extract(std::string_view value);

  // These modify the latest content.
  void set_nocase(std::string_view value);
  void set_offset(std::string_view value);
  void set_depth(std::string_view value);
  void set_distance(std::string_view value);
  void set_within(std::string_view value);
  void set_startswith(std::string_view value);
  void set_endswith(std::string_view value);
  void set_fast_pattern(std::string_view value);

  std::vector<PayloadCheck> take_checks();

 private:
  PayloadCheck& get_content_check();
  Content& get_content();
  PayloadCheck& position_content(std::string_view keyword, bool is_relative);
  void limit_content(std::string_view keyword, bool is_relative, Operand depth);
  Operand parse_operand(std::string_view text, std::int64_t minimum, std::int64_t maximum) const;
  Operand parse_offset(std::string_view text) const;

  std::vector<PayloadCheck> checks_;
  std::vector<std::string_view> variable_names_;
  bool is_content_positioned_ = false;
};

// Accepts =, !=, <, <=, >, >=, & and ^.
Comparison parse_comparison(std::string_view text);

}  // namespace chainkeeper::ids
