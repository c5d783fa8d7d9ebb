// Parses the options of a rule that describe the bytes of one buffer.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "buffer_pattern.h"
#include "byte_options.h"

namespace chainkeeper::ids {

// The methods throw RuleSyntaxError or UnsupportedRule.
class PayloadOptions {
 public:
  // `variables` belongs to the rule, and must outlive every call of add_option.
  explicit PayloadOptions(VariableList& variables) : variables_(&variables) {}

  static bool has_keyword(std::string_view keyword);

  // Whether `keyword` modifies the latest content.
  static bool is_content_modifier(std::string_view keyword);

  // Requires has_keyword.
  void add_option(std::string_view keyword, std::string_view value);

  // Moves the latest content to `destination`, for a modifier such as `http_uri`.
  void move_last_content(PayloadOptions& destination);

  BufferPattern take_pattern();

  // For the packet's payload, which has no transforms, `bsize` or `absent`.
  MatchPlan take_payload_plan();

 private:
  using Method = void (PayloadOptions::*)(std::string_view value);

  struct Keyword {
    Method parse = nullptr;
    bool modifies_content = false;
    bool allows_value = true;
  };

  static const std::map<std::string_view, Keyword>& get_keywords();

  void add_content(std::string_view value);
  void add_pcre(std::string_view value);
  void add_isdataat(std::string_view value);
  template <PayloadCheck (*parse)(std::string_view, VariableList&)>
  void add_number_check(std::string_view value);
  void add_base64_decode(std::string_view value);
  void select_base64_data(std::string_view value);
  void add_size_test(std::string_view value);
  void set_absence(std::string_view value);

  void set_nocase(std::string_view value);
  void set_offset(std::string_view value);
  void set_depth(std::string_view value);
  void set_distance(std::string_view value);
  void set_within(std::string_view value);
  void set_startswith(std::string_view value);
  void set_endswith(std::string_view value);
  void set_fast_pattern(std::string_view value);

  void add_check(PayloadCheck check);
  void finish_part();
  PayloadCheck& get_content_check();
  Content& get_content();
  PayloadCheck& position_content(std::string_view keyword, bool is_relative);
  void limit_content(std::string_view keyword, bool is_relative, Operand depth);

  VariableList* variables_;
  BufferPattern pattern_;
  BufferPattern::Part part_;  // Its plan is made from checks_.
  std::vector<PayloadCheck> checks_;
  // After base64_data: the checks before it, the last of which is the base64_decode.
  std::vector<PayloadCheck> encoded_checks_;
  std::optional<std::string> buffer_keyword_;  // One that the packet's payload does not support.
  bool is_content_positioned_ = false;
};

// Returns the letters after the pattern in the value of `pcre`. PayloadOptions ignores those that
// select a buffer.
std::string_view get_pcre_flags(std::string_view value);

// Throws UnsupportedRule if every buffer that passes `tests` is too short for `plan`.
void check_size_tests(std::string_view keyword, const std::vector<NumberTest>& tests,
                      const MatchPlan& plan);

}  // namespace chainkeeper::ids
