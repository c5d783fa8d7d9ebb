#include "collector/keyed_events.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"

namespace chainkeeper {

void visit_keyed_events(const std::vector<std::filesystem::path>& directories,
                        const std::vector<EventKey>& keys, const TimeInterval& range,
                        const KeyedEventVisitor& visit) {
  constexpr std::array kFieldNames{"public_ip", "subscriber_ip", "imsi", "session_id"};
  std::vector<std::string> texts;
  for (const EventKey& key : keys) {
    texts.push_back(
        fmt::format(R"("{}":"{}")", kFieldNames.at(static_cast<int>(key.field)), key.value));
  }
  const auto is_selected = [&](std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    return !prefix ||
           (std::ranges::any_of(texts, [&](auto& text) { return contains_text(line, text); }) &&
            range.contains(parse_time(prefix->timestamp)));
  };
  for (const std::filesystem::path& directory : directories) {
    for (const std::filesystem::path& path : list_event_files(directory)) {
      Json header;
      const auto visit_line = [&](std::string_view line) {
        if (peek_prefix(line)) return visit(line, header);
        header = Json::parse(line);
      };
      read_unless_removed(path, [&] { scan_event_lines(path, is_selected, visit_line); });
    }
  }
}

}  // namespace chainkeeper
