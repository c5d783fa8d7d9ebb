#include "collector/event_line.h"

#include <charconv>
#include <functional>

#include <nlohmann/json.hpp>

namespace chainkeeper {
namespace {

// Each of these removes what it reads from `text`, and returns false if that is absent.
bool consume_key(std::string_view& text, std::string_view key) {
  if (!text.starts_with(key)) return false;
  text.remove_prefix(key.size());
  return true;
}

bool consume_until(std::string_view& text, std::string_view key, std::string_view& value) {
  value = text.substr(0, text.find(key));
  text.remove_prefix(value.size());
  return consume_key(text, key);
}

template <typename Number>
bool consume_number(std::string_view& text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  return error == std::errc{};
}

}  // namespace

// JSON escapes the quotes of an event_type, so that cannot contain the next key.
std::optional<EventPrefix> peek_prefix(std::string_view line) {
  EventPrefix prefix;
  if (!consume_key(line, R"({"timestamp":")") ||
      !consume_until(line, R"(","event_type":")", prefix.timestamp) ||
      !consume_until(line, R"(","partition":)", prefix.event_type) ||
      !consume_number(line, prefix.partition) || !consume_key(line, R"(,"sequence":)") ||
      !consume_number(line, prefix.sequence)) {
    return std::nullopt;
  }
  prefix.fields = line;
  return prefix;
}

bool is_lease_event(const Json& event) {
  const auto has_field = [&](const char* key, auto is_valid) {
    const auto found = event.find(key);
    return found != event.end() && std::invoke(is_valid, *found);
  };
  return has_field("public_ip", &Json::is_string) && has_field("subscriber_ip", &Json::is_string) &&
         has_field("first_port", &Json::is_number) && has_field("last_port", &Json::is_number) &&
         (event.at("event_type") != kBlockEvent || has_field("action", &Json::is_string));
}

bool is_late_session_end(const EventPrefix& prefix) {
  return prefix.event_type == kSessionEvent &&
         prefix.fields.find(R"("late_since":")") != std::string_view::npos;
}

std::uint64_t get_kept_sequence(const Json& recovery) {
  return recovery.at(recovery.contains("kept_sequence") ? "kept_sequence" : "sequence");
}

}  // namespace chainkeeper
