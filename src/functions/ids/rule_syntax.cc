#include "rule_syntax.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

namespace chainkeeper::ids {
namespace {

constexpr std::string_view kSpaces = " \t\r";

bool is_keyword_character(char character) {
  const char lower = to_lower(character);
  return (lower >= 'a' && lower <= 'z') || get_digit_value(character) < 10 || character == '_' ||
         character == '.' || character == '-';
}

RuleOption parse_option(std::string_view text) {
  const std::size_t colon = text.find(':');
  RuleOption option{.keyword = trim_spaces(text.substr(0, colon))};
  if (colon != std::string_view::npos) option.value = trim_spaces(text.substr(colon + 1));
  if (option.keyword.empty() || !std::ranges::all_of(option.keyword, is_keyword_character)) {
    throw_unexpected("'keyword;' or 'keyword:value;'", text);
  }
  return option;
}

void append_hex_bytes(std::string_view digits, std::string& bytes) {
  for (digits = trim_spaces(digits); !digits.empty(); digits = trim_spaces(digits.substr(2))) {
    if (digits.size() < 2 || get_digit_value(digits[0]) > 15 || get_digit_value(digits[1]) > 15) {
      throw_unexpected("pairs of hexadecimal digits", digits);
    }
    bytes.push_back(
        static_cast<char>(get_digit_value(digits[0]) * 16 + get_digit_value(digits[1])));
  }
}

}  // namespace

UnsupportedRule::UnsupportedRule(std::string_view keyword, std::string_view cause)
    : std::runtime_error(fmt::format("{}: {}", quote_text(keyword), cause)) {}

std::vector<RuleLine> split_rule_lines(std::string_view content) {
  std::vector<RuleLine> lines;
  bool is_continued = false;
  for (std::size_t line_number = 1; !content.empty(); ++line_number) {
    const std::size_t length = std::min(content.find('\n'), content.size());
    std::string_view line = content.substr(0, length);
    content.remove_prefix(std::min(length + 1, content.size()));
    line = line.substr(0, line.find_last_not_of(kSpaces) + 1);
    if (!is_continued) lines.push_back({.line_number = line_number});
    // A backslash at the end of a comment must not hide the rule on the next line.
    is_continued = line.ends_with('\\') && !trim_spaces(line).starts_with('#');
    if (is_continued) line.remove_suffix(1);
    lines.back().text += line;
  }
  std::erase_if(lines, [](const RuleLine& line) {
    const std::string_view text = trim_spaces(line.text);
    return text.empty() || text.starts_with('#');
  });
  return lines;
}

std::vector<RuleOption> split_options(std::string_view text) {
  std::vector<RuleOption> options;
  std::size_t start = 0;
  for (std::size_t index = 0; index <= text.size(); ++index) {
    if (index + 1 < text.size() && text[index] == '\\') {
      ++index;
    } else if (index == text.size() || text[index] == ';') {
      const std::string_view item = trim_spaces(text.substr(start, index - start));
      if (!item.empty()) options.push_back(parse_option(item));
      start = index + 1;
    }
  }
  return options;
}

std::vector<std::string_view> split_items(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> items;
  std::size_t start = 0;
  int depth = 0;
  for (std::size_t index = 0; index <= text.size(); ++index) {
    if (index == text.size() ||
        (depth == 0 && separators.find(text[index]) != std::string_view::npos)) {
      const std::string_view item = trim_spaces(text.substr(start, index - start));
      if (!item.empty()) items.push_back(item);
      start = index + 1;
    } else {
      depth += static_cast<int>(text[index] == '[') - static_cast<int>(text[index] == ']');
    }
  }
  if (depth != 0) throw_unexpected("balanced square brackets", text);
  return items;
}

std::pair<std::string_view, std::string_view> split_first_word(std::string_view text) {
  const std::size_t length = std::min(text.find_first_of(kSpaces), text.size());
  return {text.substr(0, length), trim_spaces(text.substr(length))};
}

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  return text.substr(0, text.find_last_not_of(kSpaces) + 1);
}

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text = trim_spaces(text.substr(prefix.size()));
  return true;
}

std::int64_t parse_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum) {
  std::string_view digits = trim_spaces(text);
  const int base = consume_prefix(digits, "0x") ? 16 : 10;
  std::int64_t value = 0;
  const char* end = digits.data() + digits.size();
  const auto result = std::from_chars(digits.data(), end, value, base);
  if (result.ec != std::errc{} || result.ptr != end || value < minimum || value > maximum) {
    throw_unexpected(fmt::format("an integer from {} to {}", minimum, maximum), text);
  }
  return value;
}

std::string_view remove_quotes(std::string_view text) {
  if (text.size() < 2 || text.front() != '"' || text.back() != '"') {
    throw_unexpected("a value in double quotes, with any semicolon written as \\;", text);
  }
  return text.substr(1, text.size() - 2);
}

std::string decode_string(std::string_view text, bool allows_hex) {
  const std::string_view body = remove_quotes(text);
  std::string bytes;
  for (std::size_t index = 0; index < body.size(); ++index) {
    if (body[index] == '"') throw_unexpected("a semicolon after the closing quote", text);
    if (body[index] == '|' && allows_hex) {
      const std::size_t end = body.find('|', index + 1);
      if (end == std::string_view::npos) throw_unexpected("a closing '|'", text);
      append_hex_bytes(body.substr(index + 1, end - index - 1), bytes);
      index = end;
      continue;
    }
    if (body[index] == '\\') {
      if (index + 1 == body.size()) throw_unexpected("a character after the backslash", text);
      if (std::string_view("\";:\\|").find(body[index + 1]) != std::string_view::npos) ++index;
    }
    bytes.push_back(body[index]);
  }
  return bytes;
}

int get_digit_value(char character) {
  if (character >= '0' && character <= '9') return character - '0';
  const char lower = to_lower(character);
  return lower >= 'a' && lower <= 'f' ? lower - 'a' + 10 : 16;
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 60;
  std::string quoted = "'";
  for (const unsigned char byte : text.substr(0, kMaxQuotedBytes)) {
    quoted += byte >= ' ' && byte <= '~' ? std::string(1, byte) : fmt::format("\\x{:02x}", byte);
  }
  return quoted + (text.size() > kMaxQuotedBytes ? "...'" : "'");
}

void throw_unexpected(std::string_view expected, std::string_view found) {
  throw RuleSyntaxError(fmt::format("expected {}, found {}", expected, quote_text(found)));
}

}  // namespace chainkeeper::ids
