#include "collector/keyed_events.h"

#include <map>

#include <absl/container/flat_hash_map.h>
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
              const TimeInterval& range, std::span<const TimeInterval> key_ranges)
      : catalog_(catalog), keys_(keys), range_(range) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const std::string value = escape_key_value(keys[index].value);
      const TimeInterval key_range =
          key_ranges.empty() ? range : range.intersect(key_ranges[index]);
      ranges_by_value_[keys[index].field][value] = key_range;
      hashed_keys_.emplace_back(hash_event_key(keys[index].field, value), key_range);
    }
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
      const auto values = ranges_by_value_.find(field);
      if (has_key || values == ranges_by_value_.end()) return;
      const auto found = values->second.find(absl::string_view(value.data(), value.size()));
      if (found == values->second.end()) return;
      const std::optional<EventPrefix> prefix = peek_prefix(line);
      has_key = prefix && found->second.contains(parse_time(prefix->timestamp));
    });
    return has_key;
  }

  KeyedLines search_sealed_file(const std::filesystem::path& path) const {
    const SealedFile file(path);
    KeyedLines result;
    if (!file.has_events(range_)) return result;
    TimeInterval file_range = kEmptyInterval;
    for (const auto& [type, interval] : file.get_summary().type_intervals)
      extend_interval(file_range, interval);
    std::vector<std::uint32_t> hashes;
    for (const auto& [hash, key_range] : hashed_keys_) {
      if (key_range.overlaps(file_range)) hashes.push_back(hash);
    }
    std::vector<IndexEntry> entries;
    file.find_hashed_entries(std::move(hashes), entries);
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
  std::map<KeyField, absl::flat_hash_map<std::string, TimeInterval>> ranges_by_value_;  // Escaped.
  std::vector<std::pair<std::uint32_t, TimeInterval>> hashed_keys_;
  TimeInterval range_;
  std::string quoted_first_value_ =
      keys_.empty() ? "" : '"' + escape_key_value(keys_[0].value) + '"';
};

}  // namespace

void visit_keyed_events(const ArchiveCatalog& catalog, const std::vector<EventKey>& keys,
                        const TimeInterval& range, const KeyedEventVisitor& visit,
                        std::span<const TimeInterval> key_ranges) {
  const KeyedSearch search(catalog, keys, range, key_ranges);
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
