#include "collector/keyed_events.h"

#include <map>
#include <set>

#include <nlohmann/json.hpp>

#include "collector/event_files.h"
#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/sealed_file.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// NOLINTNEXTLINE(bugprone-exception-escape): the destructor of Json may allocate.
struct KeyedLines {
  Json header;  // Only if there are lines.
  std::vector<std::string> lines;
};

class KeyedSearch {
 public:
  KeyedSearch(const ArchiveCatalog& catalog, const std::vector<EventKey>& keys,
              const TimeInterval& range)
      : catalog_(catalog), keys_(keys), range_(range) {
    for (const EventKey& key : keys) escaped_values_[key.field].insert(escape_key_value(key.value));
  }

  KeyedLines search_file(const std::filesystem::path& path) const {
    return is_sealed_path(path) ? search_sealed_file(path) : search_plain_file(path);
  }

 private:
  bool is_match(std::string_view line) const {
    // This is much faster than finding the line's keys.
    if (keys_.size() == 1 && !contains_text(line, quoted_first_value_)) return false;
    bool has_key = false;
    visit_line_keys(line, [&](KeyField field, std::string_view value) {
      const auto found = escaped_values_.find(field);
      has_key = has_key || (found != escaped_values_.end() && found->second.contains(value));
    });
    const std::optional<EventPrefix> prefix = has_key ? peek_prefix(line) : std::nullopt;
    return prefix && range_.contains(parse_time(prefix->timestamp));
  }

  KeyedLines search_sealed_file(const std::filesystem::path& path) const {
    const SealedFile file(path);
    KeyedLines result;
    if (!file.has_events(range_)) return result;
    std::vector<IndexEntry> entries;
    for (const EventKey& key : keys_) file.find_entries(key, entries);
    file.visit_frame_lines(std::move(entries), [&](std::string_view line) {
      if (is_match(line)) result.lines.emplace_back(line);
    });
    if (!result.lines.empty()) result.header = Json::parse(file.get_summary().header);
    return result;
  }

  KeyedLines search_plain_file(const std::filesystem::path& path) const {
    KeyedLines result;
    catalog_.scan_keyed_lines(
        path, keys_, [&](std::string_view line) { return !peek_prefix(line) || is_match(line); },
        [&](std::string_view line) {
          if (peek_prefix(line)) {
            result.lines.emplace_back(line);
          } else {
            result.header = Json::parse(line);
          }
        });
    return result;
  }

  const ArchiveCatalog& catalog_;
  const std::vector<EventKey>& keys_;
  std::map<KeyField, std::set<std::string, std::less<>>> escaped_values_;
  TimeInterval range_;
  std::string quoted_first_value_ =
      keys_.empty() ? "" : '"' + escape_key_value(keys_[0].value) + '"';
};

}  // namespace

void visit_keyed_events(const ArchiveCatalog& catalog, const std::vector<EventKey>& keys,
                        const TimeInterval& range, const KeyedEventVisitor& visit) {
  const KeyedSearch search(catalog, keys, range);
  const bool needs_only_recoveries =
      keys == std::vector<EventKey>{{KeyField::kEventType, std::string(kPartitionRecoveredEvent)}};
  for (const FileSeries& series :
       needs_only_recoveries ? catalog.select_files_with_recoveries()
                             : catalog.select_files(range, /*includes_cluster_starts=*/false)) {
    read_event_files<KeyedLines>(
        series, [&](const std::filesystem::path& path) { return search.search_file(path); },
        [&](const KeyedLines& result) {
          for (const std::string& line : result.lines) visit(line, result.header);
        });
  }
}

}  // namespace chainkeeper
