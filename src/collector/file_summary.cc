#include "collector/file_summary.h"

#include <charconv>
#include <fstream>

#include <fmt/core.h>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"

namespace chainkeeper {
namespace {

// The coverage files of all directories, because an operator may move event files without them.
class CoverageIndex {
 public:
  explicit CoverageIndex(const std::vector<std::filesystem::path>& directories) {
    for (const std::filesystem::path& directory : directories) {
      for (const std::filesystem::path& path : list_coverage_files(directory)) {
        Coverage coverage = read_coverage(path);
        auto& copies = coverages_[{coverage.collector_id, coverage.file_number}];
        copies[directory] = std::move(coverage);
      }
    }
  }

  const Coverage* find_coverage(const FileSummaries::key_type& key,
                                const std::filesystem::path& directory) const {
    const auto copies = coverages_.find(key);
    if (copies == coverages_.end()) return nullptr;
    const auto found = copies->second.find(directory);
    return &(found != copies->second.end() ? found : copies->second.begin())->second;
  }

 private:
  std::map<FileSummaries::key_type, std::map<std::filesystem::path, Coverage>> coverages_;
};

// Returns null for a file whose first line is not yet complete.
Json read_header(const std::filesystem::path& path) {
  std::ifstream file(path);
  check_system_call(file ? 0 : -1, "cannot read " + path.string());
  std::string line;
  if (std::getline(file, line).eof()) return {};
  Json header = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!header.is_object() || !header["file"].is_number_unsigned() ||
      !header["cluster_id"].is_string()) {
    throw InputError(fmt::format("{}:1: expected a {} or {} event", path.string(),
                                 kClusterStartEvent, kFileStartEvent));
  }
  return header;
}

// The key precedes every field of a function, and JSON escapes the quotes of an event_type.
std::optional<std::uint32_t> peek_partition(std::string_view line) {
  constexpr std::string_view kKey = R"(","partition":)";
  const std::size_t offset = line.find(kKey);
  if (offset == line.npos) return std::nullopt;
  std::uint32_t partition = 0;
  std::from_chars(line.data() + offset + kKey.size(), line.data() + line.size(), partition);
  return partition;
}

void read_segments(const std::filesystem::path& path, const std::string& address_field,
                   std::optional<std::uint16_t> port, bool needs_last_events, FileSummary& file) {
  const auto is_relevant = [&](std::string_view line) {
    return (contains_text(line, address_field) && contains_text(line, "nat_block")) ||
           contains_text(line, kPartitionRecoveredEvent) || contains_text(line, kClockOffsetEvent);
  };
  const auto is_selected = [&](std::string_view line) {
    if (!line.starts_with('{')) throw InputError("the line is not a JSON object");
    return needs_last_events || is_relevant(line);
  };
  std::map<std::uint32_t, std::string> last_lines;  // By partition.
  scan_event_lines(path, is_selected, [&](std::string_view line) {
    const std::optional<std::uint32_t> partition = peek_partition(line);
    if (!partition) return;
    if (needs_last_events) last_lines[*partition] = line;
    if (!is_relevant(line)) return;
    const Json event = Json::parse(line);
    const Json& type = event.at("event_type");
    LogLine log_line{std::string(line)};
    if (type == "nat_block") {
      file.address_partition = partition;
      log_line.first_port = event.at("first_port");
      log_line.last_port = event.at("last_port");
      if (port && (log_line.first_port > port || log_line.last_port < port)) return;
    } else if (type != kPartitionRecoveredEvent && type != kClockOffsetEvent) {
      return;
    }
    file.segments[*partition].lines.push_back(std::move(log_line));
  });
  for (const auto& [partition, line] : last_lines) {
    const Json event = Json::parse(line);
    file.segments[partition].last_event = {.next_sequence = event.at("sequence"),
                                           .time = parse_time_field(event, "timestamp")};
  }
}

// Copies of a file can have different lengths, so only their coverage shows what continues them.
void link_files(FileSummaries& files) {
  for (auto& [key, file] : files) {
    const FileSummaries::key_type previous_key{key.first, key.second - 1};
    if (files.count(previous_key) != 1) continue;
    FileSummary& previous = files.find(previous_key)->second;
    file.previous = &previous;
    previous.next = &file;
  }
}

}  // namespace

bool FileSummary::continues_previous_file() const {
  return previous != nullptr && !previous->is_truncated &&
         header.at("event_type") == kFileStartEvent && !header.value("follows_gap", false);
}

FileSummaries summarize_files(const std::vector<std::filesystem::path>& directories,
                              const IpAddress& public_address, std::optional<std::uint16_t> port) {
  // It is read first, so that it describes no line that a running collector writes after the scan.
  const CoverageIndex index(directories);
  const std::string address_field = fmt::format(R"("public_ip":"{}")", to_string(public_address));
  FileSummaries files;
  for (const std::filesystem::path& directory : directories) {
    // The files of format 1 belong to the collector that has continued the directory, if any.
    std::string collector_id = directory.string();
    const std::vector<std::filesystem::path> paths = list_event_files(directory);
    for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
      FileSummary file{.header = read_header(*path)};
      if (file.header.is_null()) continue;
      file.number = file.header.at("file");
      collector_id = file.header.value("collector_id", collector_id);
      const FileSummaries::key_type key{collector_id, file.number};
      const Coverage* coverage = index.find_coverage(key, directory);
      if (coverage != nullptr) {
        file.is_truncated = file_size(*path) < coverage->byte_count;
        for (const auto& [partition, range] : coverage->ranges) {
          file.segments[partition].start = range.start;
          if (!file.is_truncated) file.segments[partition].end = range.end;
        }
      }
      read_segments(*path, address_field, port, coverage == nullptr || file.is_truncated, file);
      files.emplace(key, std::move(file));
    }
  }
  link_files(files);
  return files;
}

}  // namespace chainkeeper
