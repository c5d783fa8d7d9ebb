#include <charconv>
#include <cmath>
#include <limits>

#include <fmt/core.h>

#include "chainkeeper/config.h"
#include "cli/command.h"
#include "collector/event_query.h"
#include "config/units.h"

namespace chainkeeper {
namespace {

template <typename Number>
bool parse_number(const std::string& text, Number& value) {
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data(), end, value);
  return error == std::errc{} && parsed_end == end;
}

template <typename Integer>
void parse_integer(const std::string& text, Integer& value) {
  if (parse_number(text, value)) return;
  throw InputError(fmt::format("\"{}\" is not an integer from 0 to {}", text,
                               std::numeric_limits<Integer>::max()));
}

template <typename T>
T require_value(const std::optional<T>& value, const std::string& text, std::string_view form) {
  if (!value) throw InputError(fmt::format("\"{}\" is not {}", text, form));
  return *value;
}

}  // namespace

void parse_option_value(const std::string& text, std::string& value) { value = text; }

void parse_option_value(const std::string& text, std::filesystem::path& value) {
  if (text.empty()) throw InputError("the path is empty");
  value = text;
}

void parse_option_value(const std::string& text, std::uint16_t& value) {
  parse_integer(text, value);
}

void parse_option_value(const std::string& text, std::uint32_t& value) {
  parse_integer(text, value);
}

void parse_option_value(const std::string& text, std::uint64_t& value) {
  parse_integer(text, value);
}

void parse_option_value(const std::string& text, double& value) {
  if (parse_number(text, value) && std::isfinite(value) && value >= 0) return;
  throw InputError(fmt::format("\"{}\" is not a number of at least 0", text));
}

void parse_option_value(const std::string& text, Duration& value) { value = parse_duration(text); }

void parse_option_value(const std::string& text, Time& value) { value = parse_time(text); }

void parse_option_value(const std::string& text, SocketAddress& value) {
  value = require_value(resolve_socket_address(text), text, "HOST:PORT with an IPv4 host");
}

void parse_option_value(const std::string& text, IpAddress& value) {
  value = require_value(parse_address(text), text, "an IPv4 or IPv6 address");
}

}  // namespace chainkeeper
