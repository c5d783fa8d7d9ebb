#include "base/json_text.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

void append_dump(const nlohmann::json& value, std::string& text) {
  text += value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void append_json_string(const std::string& value, std::string& text) {
  const bool is_plain = std::ranges::all_of(value, [](unsigned char character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  });
  if (!is_plain) return append_dump(value, text);
  text.append(1, '"').append(value).push_back('"');
}

}  // namespace

// Equals dump(), whose set-up costs more than the short values of state rows and events.
void append_json_line(const nlohmann::json& value, std::string& text) {
  if (value.is_string()) {
    append_json_string(value.get_ref<const std::string&>(), text);
  } else if (value.is_number_unsigned()) {
    const fmt::format_int digits(value.get<std::uint64_t>());
    text.append(digits.data(), digits.size());
  } else if (value.is_boolean()) {
    text += value.get<bool>() ? "true" : "false";
  } else if (value.is_object() && !value.empty()) {
    char separator = '{';
    for (const auto& [key, member] : value.get_ref<const nlohmann::json::object_t&>()) {
      text.push_back(std::exchange(separator, ','));
      append_json_string(key, text);
      text.push_back(':');
      append_json_line(member, text);
    }
    text.push_back('}');
  } else {
    append_dump(value, text);
  }
}

std::string format_json_line(const nlohmann::json& value) {
  std::string text;
  append_json_line(value, text);
  return text;
}

std::string escape_terminal_controls(std::string_view text) {
  std::string escaped;
  escaped.reserve(text.size());
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto get_byte = [&](std::size_t offset) -> unsigned {
      return index + offset < text.size() ? static_cast<unsigned char>(text[index + offset]) : 0;
    };
    unsigned code_point = get_byte(0) < 0x80 ? get_byte(0) : 0;
    if (get_byte(0) == 0xc2) code_point = get_byte(1);
    if (get_byte(0) == 0xe2)
      code_point = 0x2000U | (get_byte(1) & 0x3fU) << 6U | (get_byte(2) & 0x3fU);
    if ((code_point >= 0x7f && code_point <= 0x9f) ||
        (code_point >= 0x2028 && code_point <= 0x202e) ||
        (code_point >= 0x2066 && code_point <= 0x2069)) {
      escaped += fmt::format("\\u{:04x}", code_point);
      if (code_point > 0x7f) index += code_point > 0xff ? 2 : 1;
    } else {
      escaped.push_back(text[index]);
    }
  }
  return escaped;
}

}  // namespace chainkeeper
