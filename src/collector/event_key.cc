#include "collector/event_key.h"

#include <array>

#include <xxhash.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace chainkeeper {

std::string escape_key_value(std::string_view value) {
  const std::string quoted = format_json_line(value);
  return quoted.substr(1, quoted.size() - 2);
}

// JSON escapes each quote within a string, so a user's text cannot hide a key.
void visit_line_keys(std::string_view line,
                     absl::FunctionRef<void(KeyField field, std::string_view value)> visit) {
  constexpr std::array<std::string_view, 5> kNames{
      R"("public_ip")", R"("subscriber_ip")", R"("imsi")", R"("session_id")", R"("event_type")"};
  for (std::size_t colon = line.find(':'); colon != line.npos; colon = line.find(':', colon + 1)) {
    if (colon < 2 || colon + 1 == line.size() || line[colon + 1] != '"') continue;
    for (std::size_t index = 0; index < kNames.size(); ++index) {
      const std::string_view name = kNames[index];
      if (line[colon - 2] != name[name.size() - 2] || !line.substr(0, colon).ends_with(name))
        continue;
      const std::string_view rest = line.substr(colon + 2);
      std::size_t end = 0;
      while (end < rest.size() && rest[end] != '"') end += rest[end] == '\\' ? 2 : 1;
      visit(static_cast<KeyField>(index), rest.substr(0, end));
    }
  }
}

std::uint32_t hash_event_key(KeyField field, std::string_view value) {
  return static_cast<std::uint32_t>(
      XXH3_64bits_withSeed(value.data(), value.size(), static_cast<std::uint64_t>(field)));
}

}  // namespace chainkeeper
