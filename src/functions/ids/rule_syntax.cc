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
  RuleOption option{.keyword = to_lowercase(trim_spaces(text.substr(0, colon)))};
  if (colon != std::string_view::npos) option.value = trim_spaces(text.substr(colon + 1));
  if (option.keyword.empty() || !std::ranges::all_of(option.keyword, is_keyword_character)) {
    throw_unexpected("'keyword;' or 'keyword:value;'", text);
  }
  return option;
}

std::int64_t parse_signed_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum,
                                  bool allows_octal) {
  std::string_view digits = trim_spaces(text);
  consume_prefix(digits, "+");
  int base = consume_prefix(digits, "0x") || consume_prefix(digits, "0X") ? 16 : 10;
  if (allows_octal && base == 10 && (digits.starts_with('0') || digits.starts_with("-0")) &&
      digits.find_first_of("89") == std::string_view::npos) {
    base = 8;
  }
  std::int64_t value = 0;
  const char* end = digits.data() + digits.size();
  const auto result = std::from_chars(digits.data(), end, value, base);
  if (result.ec != std::errc{} || result.ptr != end || value < minimum || value > maximum) {
    throw_unexpected(fmt::format("an integer from {} to {}", minimum, maximum), text);
  }
  return value;
}

// Suricata accepts a quote inside `msg`. If it is followed by another quoted option, the semicolon
// was forgotten, and the rule would match without that option.
bool starts_quoted_option(std::string_view text) {
  text = trim_spaces(text);
  return text.starts_with("content:") || text.starts_with("pcre:");
}

}  // namespace

UnsupportedRule::UnsupportedRule(std::string_view keyword, std::string_view cause)
    : std::runtime_error(fmt::format("{}: {}", quote_text(keyword), cause)),
      keyword_size_(quote_text(keyword).size()) {}

std::vector<RuleLine> split_rule_lines(std::string_view content) {
  std::vector<RuleLine> lines;
  bool is_continued = false;
  const char line_end = content.find('\n') == std::string_view::npos ? '\r' : '\n';
  for (std::size_t line_number = 1; !content.empty(); ++line_number) {
    const std::size_t length = std::min(content.find(line_end), content.size());
    std::string_view line = content.substr(0, length);
    content.remove_prefix(std::min(length + 1, content.size()));
    consume_prefix(line, "\xef\xbb\xbf");  // The byte-order mark of a concatenated file.
    line = line.substr(0, line.find_last_not_of(kSpaces) + 1);
    if (!is_continued) lines.push_back({.line_number = line_number});
    // A backslash at the end of a comment must not hide the rule on the next line.
    std::string& text = lines.back().text;
    text += line;
    is_continued = line.ends_with('\\') && !trim_spaces(line).starts_with('#') &&
                   remove_trailing_comment(text).size() == text.size();
    if (is_continued) text.pop_back();
  }
  std::erase_if(lines, [](const RuleLine& line) {
    const std::string_view text = trim_spaces(line.text);
    return text.empty() || text.starts_with('#');
  });
  return lines;
}

std::string_view remove_trailing_comment(std::string_view line) {
  if (line.find('#') == std::string_view::npos && line.ends_with(')')) return line;
  // Inside a quoted value or a pattern, which extend to the next semicolon, ") #" is data.
  bool is_in_value = false;
  for (std::size_t index = line.find('('); index < line.size(); ++index) {
    const char character = line[index];
    if (character == '\\') ++index;
    is_in_value = character != ';' && (is_in_value || character == '"' || character == '/');
    if (character != ')' || is_in_value) continue;
    std::string_view rest = trim_spaces(line.substr(index + 1));
    consume_prefix(rest, ";");
    if (rest.empty() || rest.starts_with('#')) return line.substr(0, index + 1);
  }
  return line;
}

std::vector<RuleOption> split_options(std::string_view text) {
  std::vector<RuleOption> options;
  options.reserve(std::ranges::count(text, ';') + 1);
  for (std::size_t start = 0, index = 0; index <= text.size(); ++index) {
    index = std::min(text.find(';', index), text.size());
    const std::string_view item = text.substr(start, index - start);
    const std::size_t backslash_count = item.size() - (item.find_last_not_of('\\') + 1);
    if (index < text.size() && backslash_count % 2 != 0) continue;
    if (!trim_spaces(item).empty()) options.push_back(parse_option(trim_spaces(item)));
    start = index + 1;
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
  return parse_signed_integer(text, minimum, maximum, /*allows_octal=*/false);
}

std::int64_t parse_c_integer(std::string_view text, std::int64_t minimum, std::int64_t maximum) {
  return parse_signed_integer(text, minimum, maximum, /*allows_octal=*/true);
}

std::optional<char> read_hex_byte(std::string_view text) {
  if (text.size() < 2 || get_digit_value(text[0]) > 15 || get_digit_value(text[1]) > 15) {
    return std::nullopt;
  }
  return static_cast<char>(get_digit_value(text[0]) * 16 + get_digit_value(text[1]));
}

std::string decode_hex(std::string_view text) {
  std::string digits(text);
  std::erase_if(digits, [](char digit) { return is_whitespace(digit) || digit == ','; });
  std::string bytes;
  for (std::size_t index = 0; index < digits.size(); index += 2) {
    const auto byte = read_hex_byte(std::string_view(digits).substr(index));
    if (!byte) throw_unexpected("pairs of hexadecimal digits", text);
    bytes.push_back(*byte);
  }
  return bytes;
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
    if (body[index] == '"' && (allows_hex || starts_quoted_option(body.substr(index + 1)))) {
      throw_unexpected("a semicolon after the closing quote", text);
    }
    if (body[index] == '|' && allows_hex) {
      const std::size_t end = body.find('|', index + 1);
      if (end == std::string_view::npos) throw_unexpected("a closing '|'", text);
      bytes += decode_hex(body.substr(index + 1, end - index - 1));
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

void throw_unsupported_argument(std::string_view keyword, std::string_view argument) {
  throw UnsupportedRule(keyword,
                        fmt::format("the argument {} is not supported", quote_text(argument)));
}

std::string to_lowercase(std::string_view text) {
  std::string lowercase(text);
  std::ranges::transform(text, lowercase.begin(), to_lower);
  return lowercase;
}

}  // namespace chainkeeper::ids
