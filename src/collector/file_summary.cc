#include "collector/file_summary.h"

#include <algorithm>
#include <fstream>
#include <set>

#include <fmt/core.h>

#include "base/monotonic_time.h"
#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/file_fingerprint.h"
#include "collector/line_hash.h"

namespace chainkeeper {
namespace {

// The coverage files of all directories, because an operator may move event files without them.
class CoverageIndex {
 public:
  explicit CoverageIndex(const std::vector<std::filesystem::path>& directories) {
    for (const std::filesystem::path& directory : directories) {
      for (const std::filesystem::path& path : list_coverage_files(directory)) {
        read_unless_removed(path, [&] {
          Coverage coverage = read_coverage(path);
          auto& copies = coverages_[{coverage.collector_id, coverage.file_number}];
          copies[directory] = std::move(coverage);
        });
      }
    }
  }

  // Of several copies it returns the one that describes most of the file, which has `byte_count`
  // bytes. One without hashes could be that of another file with the same number.
  const Coverage* find_coverage(const FileSummaries::key_type& key,
                                const std::filesystem::path& path,
                                const std::filesystem::path& directory,
                                std::uint64_t byte_count) const {
    const auto copies = coverages_.find(key);
    if (copies == coverages_.end()) return nullptr;
    const Coverage* best = nullptr;
    std::tuple<bool, std::uint64_t, bool> best_rank;
    for (const auto& [copy_directory, coverage] : copies->second) {
      const bool is_whole = coverage.byte_count <= byte_count;
      const bool has_hashes = !coverage.tail_hash.empty();
      if (has_hashes &&
          (coverage.first_line_hash != hash_first_line(path) ||
           (is_whole && coverage.tail_hash != hash_file_tail(path, coverage.byte_count)))) {
        continue;
      }
      const std::tuple rank(is_whole && has_hashes, is_whole ? coverage.byte_count : 0,
                            copy_directory == directory);
      if (best != nullptr && rank <= best_rank) continue;
      best = &coverage;
      best_rank = rank;
    }
    return best;
  }

 private:
  std::map<FileSummaries::key_type, std::map<std::filesystem::path, Coverage>> coverages_;
};

// Returns null for a file whose first line is not yet complete.
Json read_header(const std::filesystem::path& path) {
  std::ifstream file(path);
  check_system_call(file ? 0 : -1, "cannot read " + path.string());
  std::string line;
  check_system_call(std::getline(file, line).bad() ? -1 : 0, "cannot read " + path.string());
  if (file.eof()) return {};
  Json header = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!header.is_object() || !header["file"].is_number_unsigned() ||
      !header["cluster_id"].is_string()) {
    throw InputError(fmt::format("{}:1: expected a {} or {} event", path.string(),
                                 kClusterStartEvent, kFileStartEvent));
  }
  return header;
}

bool is_store_event(std::string_view type) {
  return type == kPartitionRecoveredEvent || type == kClockOffsetEvent ||
         type == kChainChangedEvent || type == kPacketsDelayedEvent || type == kTimerBacklogEvent;
}

// What the lines of one partition show about their own start and end.
class SegmentBounds {
 public:
  void add_event(const EventPrefix& event) {
    const bool is_block = event.event_type == kBlockEvent || event.is_repeated_block();
    if (!first_sequence_) {
      first_sequence_ = event.sequence;
      first_timestamp_ = event.timestamp;
    }
    // Overdue timers all expire before the first record.
    if (stamp_timestamp_.empty() &&
        (event.sequence > first_sequence_ || is_store_event(event.event_type) ||
         (is_block && contains_text(event.fields, R"("action":"allocate")")))) {
      stamp_timestamp_ = event.timestamp;
    }
    if (event.event_type == kPartitionRecoveredEvent) last_block_ = {};
    last_event_.assign(event);
    if (is_block) last_block_.assign(event);
  }

  void fill_segment(bool is_truncated, LogSegment& segment) const {
    segment.first_time = parse_time(first_timestamp_);
    if (!stamp_timestamp_.empty()) segment.stamp_time = parse_time(stamp_timestamp_);
    // A cut within a batch can remove the NAT's events before another function's.
    const Stamp& last = is_truncated ? last_block_ : last_event_;
    if (segment.end || last.timestamp.empty()) return;
    segment.last_event = {
        .next_sequence = last.sequence,
        .time = parse_time(last.timestamp) - (is_truncated ? kTimestampResolution : 0s)};
  }

 private:
  struct Stamp {
    std::uint64_t sequence = 0;
    std::string timestamp;

    void assign(const EventPrefix& event) {
      sequence = event.sequence;
      timestamp = event.timestamp;
    }
  };

  std::optional<std::uint64_t> first_sequence_;
  std::string first_timestamp_;
  std::string stamp_timestamp_;
  Stamp last_event_;
  Stamp last_block_;
};

// Commit 2b51db1 did not log which functions a reload removed. It kept the NAT if that later
// releases a block that it has not allocated since. One file has no gap that could hide this.
class KeptNatDetector {
 public:
  // `segment` has the lines before `event`.
  void add_event(const Json& event, LogSegment& segment) {
    const Json& type = event.at("event_type");
    is_recovered_ |= type == kPartitionRecoveredEvent;  // Its repeated events may be left out.
    if (is_recovered_) return;
    if (type == kChainChangedEvent && !event.contains("removed_types")) {
      changes_.push_back({segment.lines.size(), event});
    }
    if (type != kBlockEvent) return;
    const std::uint16_t first_port = event.at("first_port");
    for (Change& change : changes_) {
      if (event.at("action") != "release") change.allocated_ports.insert(first_port);
      if (change.event.contains("removed_types") || change.allocated_ports.contains(first_port) ||
          event.at("sequence") <= change.event.at("first_sequence")) {
        continue;
      }
      change.event["removed_types"] = Json::array();
      segment.lines[change.line_index].text = change.event.dump();
    }
  }

 private:
  struct Change {
    std::size_t line_index = 0;
    Json event;
    std::set<std::uint16_t> allocated_ports;
  };

  std::vector<Change> changes_;
  bool is_recovered_ = false;
};

void add_port_line(std::string_view line, const EventPrefix& prefix,
                   std::optional<std::uint16_t> port, KeptNatDetector& detector,
                   FileSummary& file) {
  LogLine log_line{std::string(line)};
  if (prefix.is_repeated_block()) {
    log_line.text.erase(prefix.event_type.data() - line.data(), kRepeatPrefix.size());
  }
  const Json event = Json::parse(log_line.text);
  detector.add_event(event, file.segments[prefix.partition]);
  if (event.at("event_type") == kBlockEvent || prefix.event_type == kRestoredBlockEvent) {
    file.address_partition = prefix.partition;
    log_line.first_port = event.at("first_port");
    log_line.last_port = event.at("last_port");
    if (port && (log_line.first_port > port || log_line.last_port < port)) return;
    if (!file.is_hashed) log_line.text.insert(log_line.text.rfind('}'), R"(,"verified":false)");
  } else if (prefix.event_type == kPacketsDelayedEvent) {
    // The events of earlier releases lack this field.
    const std::chrono::duration<double> timeout(
        event.value("edge_timeout_seconds", to_seconds(Timeouts{}.edge_timeout)));
    file.edge_timeout = std::max(file.edge_timeout, std::chrono::ceil<Duration>(timeout));
  } else if (!is_store_event(prefix.event_type)) {
    return;
  }
  file.segments[prefix.partition].lines.push_back(std::move(log_line));
}

bool is_late_session_end(const EventPrefix& prefix) {
  return prefix.event_type == kSessionEvent && contains_text(prefix.fields, R"("late_since":")");
}

LateSessionEnd parse_late_session_end(std::string_view line) {
  const Json event = Json::parse(line);
  return {{parse_time_field(event, "late_since"),
           parse_time_field(event, event.contains("late_until") ? "late_until" : "timestamp")},
          event.at("subscriber_ip"),
          event.at("action") == "late_start" ? "{}" : event.at("identity").dump()};
}

// For a line without a hash, only its syntax can show damage.
void check_line_syntax(std::string_view line, const EventPrefix& prefix) {
  if (!Json::accept(line)) throw InputError("the file is damaged: the line is not valid JSON");
  if (prefix.event_type != kBlockEvent) return;
  if (!contains_text(line, R"("public_ip":")") || (!contains_text(line, R"("action":"allocate")") &&
                                                   !contains_text(line, R"("action":"release")"))) {
    throw InputError("the file is damaged: the event lacks public_ip or a valid action");
  }
}

void read_segments(const std::filesystem::path& path, const Coverage* coverage, std::uint64_t size,
                   const std::string& address_field, std::optional<std::uint16_t> port,
                   FileSummary& file) {
  const auto is_relevant = [&](std::string_view line, const EventPrefix& prefix) {
    return is_store_event(prefix.event_type) ||
           (prefix.event_type.ends_with(kBlockEvent) && contains_text(line, address_field));
  };
  const bool needs_every_line = coverage == nullptr || size < coverage->byte_count;
  file.is_hashed = is_hashed_file(path);
  const auto is_selected = [&](std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (prefix && !file.is_hashed) check_line_syntax(line, *prefix);
    if (prefix)
      return needs_every_line || is_relevant(line, *prefix) || is_late_session_end(*prefix);
    // A damaged line could have been an event of the port.
    if (!Json::parse(line).contains("cluster_id")) throw InputError("the line is not an event");
    return false;
  };
  std::map<std::uint32_t, SegmentBounds> bounds;  // By partition.
  std::map<std::uint32_t, KeptNatDetector> detectors;
  const auto add_line = [&](std::string_view line) {
    const EventPrefix prefix = *peek_prefix(line);
    bounds[prefix.partition].add_event(prefix);
    if (is_late_session_end(prefix)) file.late_session_ends.push_back(parse_late_session_end(line));
    if (is_relevant(line, prefix))
      add_port_line(line, prefix, port, detectors[prefix.partition], file);
  };
  file.byte_count = scan_event_lines(path, is_selected, add_line);
  const bool is_truncated = file.byte_count < (coverage != nullptr ? coverage->byte_count : size);
  if (coverage != nullptr) {
    for (const auto& [partition, range] : coverage->ranges) {
      file.segments[partition].start = range.start;
      if (!is_truncated) file.segments[partition].end = range.end;
    }
  }
  for (const auto& [partition, segment_bounds] : bounds) {
    // A line after the covered part may be in a batch that the collector is still writing.
    segment_bounds.fill_segment(is_truncated || coverage != nullptr, file.segments[partition]);
  }
}

// A backup of a growing file is shorter than the file that the next one continues.
bool is_continued_by(const FileSummary& previous, const FileSummary& file) {
  if (file.header.at("event_type") != kFileStartEvent || file.header.value("follows_gap", false))
    return false;
  if (!file.header.contains("previous_bytes")) return previous.is_format_1();
  const std::uint64_t byte_count = file.header.at("previous_bytes");
  const std::string tail_hash = file.header.value("previous_tail_hash", "");
  return previous.byte_count >= byte_count &&
         (tail_hash.empty() || tail_hash == hash_file_tail(previous.path, byte_count));
}

void link_files(FileSummaries& files) {
  for (auto& [key, file] : files) {
    file.first_of_series = &file;
    const auto [first, end] = files.equal_range({key.first, key.second - 1});
    file.follows_missing_file = file.number > 1 && first == end;
    if (first == end) continue;
    const auto get_rank = [&successor = file](const auto& copy) {
      return std::pair(is_continued_by(copy.second, successor), copy.second.byte_count);
    };
    FileSummary& previous = std::ranges::max_element(first, end, {}, get_rank)->second;
    previous.next = &file;
    if (is_continued_by(previous, file)) file.first_of_series = previous.first_of_series;
  }
}

}  // namespace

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
      read_unless_removed(*path, [&] {
        FileSummary file{.header = read_header(*path), .path = *path};
        if (file.header.is_null()) return;
        file.number = file.header.at("file");
        file.collector_id = collector_id = file.header.value("collector_id", collector_id);
        const FileSummaries::key_type key{collector_id, file.number};
        const std::uint64_t size = file_size(*path);
        read_segments(*path, index.find_coverage(key, *path, directory, size), size, address_field,
                      port, file);
        files.emplace(key, std::move(file));
      });
    }
  }
  link_files(files);
  return files;
}

Duration find_max_edge_timeout(const FileSummaries& files) {
  Duration timeout{};
  for (const auto& [key, file] : files) timeout = std::max(timeout, file.edge_timeout);
  return timeout;
}

}  // namespace chainkeeper
