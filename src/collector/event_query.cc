#include "collector/event_query.h"

#include <algorithm>
#include <cctype>
#include <map>
#include <unordered_map>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "collector/coverage.h"
#include "collector/event_archive.h"
#include "collector/event_line.h"
#include "collector/event_scanner.h"
#include "collector/repeat_filter.h"
#include "collector/sealed_file.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// Returns the time of a line that starts as the collector's lines do, without parsing the rest.
std::optional<Time> peek_timestamp(std::string_view line) {
  constexpr std::string_view kPrefix = R"({"timestamp":")";
  if (!line.starts_with(kPrefix)) return std::nullopt;
  line.remove_prefix(kPrefix.size());
  return parse_time(line.substr(0, line.find('"')));
}

bool contains_token(std::string_view text, const std::string& token, bool is_ipv4) {
  const auto is_separate = [&](std::size_t position) {
    if (position >= text.size()) return true;
    const unsigned char character = text[position];
    return std::isalnum(character) == 0 && character != '.' && (is_ipv4 || character != ':');
  };
  for (std::size_t start = text.find(token); start != text.npos;
       start = text.find(token, start + 1)) {
    if (is_separate(start - 1) && is_separate(start + token.size())) return true;
  }
  return false;
}

struct EventFile {
  std::filesystem::path path;
  const std::filesystem::path* directory = nullptr;
  std::string cluster_id;
  std::string timestamp;  // It never falls within a directory.
};

// Returns null for a missing or damaged line, which the scan of the file reports.
Json read_json_line(std::istream& stream) {
  std::string line;
  std::getline(stream, line);
  const Json event = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  return event.is_object() ? event : Json();
}

// Advances `generations`, by partition, to the end of an event file. Returns whether one has
// increased, and false if the coverage file is missing or damaged.
bool advance_generations(const std::filesystem::path& path,
                         std::map<std::uint32_t, Generation>& generations) {
  try {
    bool has_increased = false;
    const Coverage coverage = is_sealed_path(path) ? SealedFile(path).get_summary().coverage
                                                   : read_coverage(get_coverage_path(path));
    for (const auto& [partition, range] : coverage.ranges)
      has_increased |=
          std::exchange(generations[partition], range.end.generation) < range.end.generation;
    return has_increased;
  } catch (const InputError&) {
    return false;
  }
}

// Returns the next kPartitionRecoveredEvent, or null.
Json find_recovery_event(std::istream& stream) {
  for (std::string line; std::getline(stream, line);) {
    if (RepeatFilter::is_boundary(line))
      return Json::parse(line, nullptr, /*allow_exceptions=*/false);
  }
  return {};
}

// Updates `file`, which describes the directory's previous file.
void read_file_start(const std::filesystem::path& path,
                     std::map<std::uint32_t, Generation>& generations, EventFile& file) {
  const std::unique_ptr<std::istream> stream = open_event_stream(path);
  Json event = read_json_line(*stream);
  if (event.contains("cluster_id")) file.cluster_id = event["cluster_id"].dump();
  // Events have the cluster's time, and the first line only the collector's.
  if (event["clock"] == "live") {
    event = read_json_line(*stream);
    // The events before a recovery can precede those that another collector has of the lost
    // batches.
    if (advance_generations(path, generations) && event["event_type"] != kPartitionRecoveredEvent) {
      if (Json recovery = find_recovery_event(*stream); recovery.is_object())
        event = std::move(recovery);
    }
  }
  if (event.contains("timestamp"))
    file.timestamp = std::max(file.timestamp, event["timestamp"].dump());
  file.path = path;
}

// A gap and a recovery each start a file, so this is the order of each partition's log.
std::vector<EventFile> list_files_by_time(const std::vector<std::filesystem::path>& directories) {
  std::vector<EventFile> files;
  for (const std::filesystem::path& directory : directories) {
    EventFile file{.directory = &directory};
    std::map<std::uint32_t, Generation> generations;
    for (const std::filesystem::path& listed_path : list_event_files(directory)) {
      read_unless_removed(listed_path, [&](const std::filesystem::path& path) {
        read_file_start(path, generations, file);
        files.push_back(file);
      });
    }
  }
  std::ranges::stable_sort(files, {}, &EventFile::timestamp);
  return files;
}

// Returns false if the file has no line that matches `filter` or bounds a generation.
bool may_have_events(const std::filesystem::path& path, const EventFilter& filter) {
  const std::string type = filter.event_type.value_or("");
  if (!is_sealed_path(path)) return true;
  const SealedFile file(path);
  const TimeInterval range{filter.since.value_or(Time{}), filter.until.value_or(kNever)};
  const Json header = Json::parse(file.get_summary().header);
  return file.has_events(range, type) || file.has_events({}, kPartitionRecoveredEvent) ||
         (range.contains(parse_time_field(header, "timestamp")) &&
          (type.empty() || header.at("event_type") == type));
}

}  // namespace

Time parse_time_field(const Json& object, const char* key) {
  return parse_time(object.at(key).get<std::string>());
}

std::vector<std::string> list_subscriber_names(const IpAddress& address) {
  if (address.is_ipv4()) return {to_string(address)};
  std::vector<std::string> names;
  for (std::uint8_t length = 64; length >= kMinSubscriberPrefixLength; --length) {
    names.push_back(to_string(make_prefix(address, length)));
  }
  return names;
}

AddressMatcher::AddressMatcher(const IpAddress& address) : address_text_(to_string(address)) {
  if (!address.is_ipv4()) subscriber_texts_ = list_subscriber_names(address);
}

bool AddressMatcher::is_mentioned(std::string_view text) const {
  const bool is_ipv4 = subscriber_texts_.empty();
  return contains_token(text, address_text_, is_ipv4) ||
         (!is_ipv4 && contains_text(text, "::/") &&
          std::ranges::any_of(subscriber_texts_, [&](const std::string& name) {
            return contains_token(text, name, is_ipv4);
          }));
}

void visit_events(const std::vector<std::filesystem::path>& roots, const EventFilter& filter,
                  const std::function<void(std::string_view line)>& visit) {
  const std::vector<std::filesystem::path> directories = add_copy_directories(roots);
  const std::optional<AddressMatcher> address(filter.address);
  const auto is_in_range = [&](Time time) {
    return time >= filter.since.value_or(time) && time < filter.until.value_or(kNever);
  };
  // The tests on the text save parsing most lines.
  const auto is_match = [&](std::string_view line) {
    if (filter.event_type && !contains_text(line, *filter.event_type)) return false;
    // The prefixes in a file's first line concern no single address.
    if (address && (!address->is_mentioned(line) || contains_text(line, R"("collector_id":)")))
      return false;
    const std::optional<Time> time = peek_timestamp(line);
    if (time && !is_in_range(*time)) return false;
    // A valid line that needs no field is selected without building its document.
    if (time && !filter.event_type && Json::accept(line)) return true;
    const Json event = Json::parse(line);
    return (time || is_in_range(parse_time_field(event, "timestamp"))) &&
           (!filter.event_type || event.at("event_type") == *filter.event_type);
  };
  const auto is_selected = [&](std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    const bool is_for_lookup =
        prefix &&
        (prefix->is_repeated_block() || prefix->event_type == kRestoredBlockEvent ||
         prefix->event_type == kHeldBlockEvent || prefix->event_type == kPacketsDelayedEvent);
    if (is_for_lookup && !filter.event_type) return false;
    return RepeatFilter::is_boundary(line) || is_match(line);
  };
  // Equal lines of one batch are in one directory, and another collector has them too.
  std::unordered_map<std::uint64_t, const std::filesystem::path*> first_directories;  // By hash.
  // A collector that started after the lost batches could not recognize their repeats.
  std::map<std::string, RepeatFilter> repeats;  // By cluster ID.
  const std::vector<EventFile> files = list_files_by_time(directories);
  std::map<std::string, const EventFile*> last_files;  // By cluster ID.
  for (const EventFile& file : files) last_files[file.cluster_id] = &file;
  for (const EventFile& file : files) {
    RepeatFilter& cluster_repeats = repeats[file.cluster_id];
    const auto visit_once = [&](std::string_view line) {
      if (directories.size() > 1 &&
          first_directories.try_emplace(hash_bytes(get_text_bytes(line)), file.directory)
                  .first->second != file.directory) {
        return;
      }
      if (cluster_repeats.check_repeat(line)) return;
      if (!RepeatFilter::is_boundary(line) || is_match(line)) visit(line);
    };
    read_unless_removed(file.path, [&](const std::filesystem::path& path) {
      if (may_have_events(path, filter)) scan_event_lines(path, is_selected, visit_once);
    });
    if (last_files[file.cluster_id] == &file) repeats.erase(file.cluster_id);
  }
}

}  // namespace chainkeeper
