// The lexical level of rule files: lines, options, numbers and quoted strings.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace chainkeeper::ids {

// The text is not a rule. It is skipped and reported.
class RuleSyntaxError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The rule is well formed but cannot be matched. It is skipped and reported.
class UnsupportedRule : public std::runtime_error {
 public:
  UnsupportedRule(std::string_view keyword, std::string_view cause);

  // Returns the keyword in quotes, by which the summary counts the rule.
  std::string_view get_quoted_keyword() const { return {what(), keyword_size_}; }

 private:
  std::size_t keyword_size_;
};

struct RuleLine {
  std::size_t line_number = 0;  // Of the first line, counted from 1.
  std::string text;             // Continued lines are joined.
};

struct RuleOption {
  std::string keyword;     // In lower case.
  std::string_view value;  // Empty if the option has none.
};

// Returns the lines of `content` that are neither blank nor comments.
std::vector<RuleLine> split_rule_lines(std::string_view content);

// Returns `line` without a comment after the rule's closing parenthesis.
std::string_view remove_trailing_comment(std::string_view line);

// Splits the text between a rule's parentheses.
std::vector<RuleOption> split_options(std::string_view text);

// Splits at each of `separators` that is outside square brackets, and omits blank items.
std::vector<std::string_view> split_items(std::string_view text, std::string_view separators);

// Splits `text` at its first space. The second part is empty if there is none.
std::pair<std::string_view, std::string_view> split_first_word(std::string_view text);

std::string_view trim_spaces(std::string_view text);

// If `text` starts with `prefix`, removes it and any following spaces and returns true.
bool consume_prefix(std::string_view& text, std::string_view prefix);

// Accepts decimal numbers and hexadecimal ones with "0x".
std::int64_t parse_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum);

// As parse_integer, but a leading 0 makes a number octal, as in Suricata's payload keywords.
std::int64_t parse_c_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum);

// Returns the byte that the first two characters of `text` spell in hexadecimal.
std::optional<char> read_hex_byte(std::string_view text);

// Decodes pairs of hexadecimal digits. Ignores spaces and commas.
std::string decode_hex(std::string_view text);

// Returns the text between the double quotes that enclose `text`.
std::string_view remove_quotes(std::string_view text);

// Decodes a quoted string with backslash escapes and, if `allows_hex`, |hex| sections.
std::string decode_string(std::string_view text, bool allows_hex);

// Returns the value of a digit in a base of up to 16, or 16 for any other character.
int get_digit_value(char character);

// Formats user text for an error message: quoted, printable and short.
std::string quote_text(std::string_view text);

[[noreturn]] void throw_unexpected(std::string_view expected, std::string_view found);

[[noreturn]] void throw_unsupported_argument(std::string_view keyword, std::string_view argument);

// As isspace(3) in the "C" locale.
constexpr bool is_whitespace(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}

std::string to_lowercase(std::string_view text);

// Changes only ASCII letters, whatever the locale is.
constexpr char to_lower(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character + 32) : character;
}

constexpr char to_upper(char character) {
  return character >= 'a' && character <= 'z' ? static_cast<char>(character - 32) : character;
}

}  // namespace chainkeeper::ids
