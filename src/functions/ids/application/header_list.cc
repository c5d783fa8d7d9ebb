#include "header_list.h"

#include <algorithm>
#include <span>

#include "protocol_text.h"

namespace chainkeeper::ids {
namespace {

// A name is compared with this many earlier ones, which keeps the work linear.
constexpr std::size_t kMaxJoinedFieldCount = 64;

}  // namespace

std::string_view HeaderList::parse_fields(std::string_view text) {
  fields_.clear();
  joined_values_.clear();
  Field* previous = nullptr;
  for (std::string_view line = take_line(text); !line.empty(); line = take_line(text)) {
    if (previous != nullptr && is_whitespace(line.front())) {
      extend_value(*previous, " ", trim_whitespace(line));
      continue;
    }
    // The name of an HTTP/2 pseudo-header starts with a colon.
    const std::string_view name = trim_whitespace(take_bytes(line, line.find(':', 1)));
    take_bytes(line, 1);
    const std::span earlier(fields_.data(), std::min(fields_.size(), kMaxJoinedFieldCount));
    const auto repeated = std::ranges::find_if(
        earlier, [&](const Field& field) { return equals_ignoring_case(field.name, name); });
    if (repeated == earlier.end()) {
      previous = &fields_.emplace_back(Field{name, trim_whitespace(line)});
    } else {
      previous = &*repeated;
      // RFC 9110 section 8.6: a repeated length is no list.
      if (!equals_ignoring_case(name, "content-length")) {
        extend_value(*previous, ", ", trim_whitespace(line));
      }
    }
  }
  return text;
}

std::optional<std::string_view> HeaderList::find_value(std::string_view name) const {
  for (const Field& field : fields_) {
    if (equals_ignoring_case(field.name, name)) return field.value;
  }
  return std::nullopt;
}

void HeaderList::extend_value(Field& field, std::string_view separator, std::string_view text) {
  if (field.joined_value == nullptr) field.joined_value = &joined_values_.emplace_back(field.value);
  field.value = field.joined_value->append(field.value.empty() ? "" : separator).append(text);
}

std::int64_t count_mime_steps(std::string_view text) {
  constexpr std::int64_t kBytesPerStep = 4;
  constexpr std::int64_t kStepsPerLine = 16;
  return std::ssize(text) / kBytesPerStep + kStepsPerLine * std::ranges::count(text, '\n');
}

std::optional<std::string_view> find_header_parameter(std::string_view value,
                                                      std::string_view name) {
  take_until(value, ';');
  while (!value.empty()) {
    const std::string_view key = trim_whitespace(take_bytes(value, value.find_first_of("=;")));
    if (take_bytes(value, 1) != "=") continue;
    value = trim_whitespace(value);
    std::optional<std::string_view> quoted;
    if (value.starts_with('"')) {
      value.remove_prefix(1);
      quoted = take_until(value, '"');
    }
    const std::string_view token = trim_whitespace(take_until(value, ';'));
    if (equals_ignoring_case(key, name)) return quoted.value_or(token);
  }
  return std::nullopt;
}

}  // namespace chainkeeper::ids
