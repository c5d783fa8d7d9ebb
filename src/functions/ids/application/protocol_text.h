// Splits and compares the ASCII text of line-based protocols, whatever the locale is.
#pragma once

#include <algorithm>
#include <string_view>

#include "../rule_syntax.h"
#include "field_reader.h"

namespace chainkeeper::ids {

constexpr bool is_visible_ascii(char character) { return character > ' ' && character <= '~'; }

constexpr bool is_ascii_letter(char character) {
  return to_lower(character) >= 'a' && to_lower(character) <= 'z';
}

inline std::string_view trim_whitespace(std::string_view text) {
  while (!text.empty() && is_whitespace(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_whitespace(text.back())) text.remove_suffix(1);
  return text;
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(
      left, right, [](char first, char second) { return to_lower(first) == to_lower(second); });
}

inline bool starts_ignoring_case(std::string_view text, std::string_view prefix) {
  return equals_ignoring_case(text.substr(0, prefix.size()), prefix);
}

inline bool contains_ignoring_case(std::string_view text, std::string_view word) {
  return !std::ranges::search(text, word, {}, to_lower, to_lower).empty();
}

// Removes the text up to and including the first `delimiter`, and returns it without that.
inline std::string_view take_until(std::string_view& text, char delimiter) {
  const std::string_view item = take_bytes(text, text.find(delimiter));
  take_bytes(text, 1);
  return item;
}

// Removes a line, and returns it without its LF or CRLF.
inline std::string_view take_line(std::string_view& text) {
  std::string_view line = take_until(text, '\n');
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

// Removes and returns the first word, and trims the rest.
inline std::string_view take_word(std::string_view& text) {
  text = trim_whitespace(text);
  const std::string_view word =
      take_bytes(text, std::ranges::find_if(text, is_whitespace) - text.begin());
  text = trim_whitespace(text);
  return word;
}

}  // namespace chainkeeper::ids
