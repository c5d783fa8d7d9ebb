// The values by which a sealed file's index finds events.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

namespace chainkeeper {

// The values are part of the format of sealed files.
enum class KeyField : std::uint8_t { kPublicIp, kSubscriberIp, kImsi, kSessionId, kEventType };

// Matches a line that has the field, at any depth, with exactly this string.
struct EventKey {
  KeyField field = KeyField::kPublicIp;
  std::string value;

  friend auto operator<=>(const EventKey&, const EventKey&) = default;
};

// Returns `value` as a line has it between its quotes.
std::string escape_key_value(std::string_view value);

// Calls `visit` with each key that matches `line`. It and hash_event_key take escaped values.
void visit_line_keys(std::string_view line,
                     absl::FunctionRef<void(KeyField field, std::string_view value)> visit);

std::uint32_t hash_event_key(KeyField field, std::string_view value);

}  // namespace chainkeeper
