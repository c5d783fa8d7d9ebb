#include "collector/file_summary.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <ranges>
#include <set>

#include <fmt/core.h>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/file_fingerprint.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "collector/time_reports.h"

namespace chainkeeper {
namespace {

// The coverage files of all directories, because an operator may move event files without them.
class CoverageIndex {
 public:
  explicit CoverageIndex(const std::vector<std::filesystem::path>& paths) {
    for (const std::filesystem::path& path : paths) {
      read_unless_removed(path, [&](const std::filesystem::path&) {
        Coverage coverage = read_coverage(path);
        auto& copies = coverages_[{coverage.collector_id, coverage.file_number}];
        copies[path.parent_path()] = std::move(coverage);
      });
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

// The store's events that count at any later time.
constexpr std::array kHistoryTypes{kPartitionRecoveredEvent, kChainChangedEvent,
                                   kTimerBacklogEvent};

bool is_store_event(std::string_view type) {
  return is_time_report(type) || std::ranges::count(kHistoryTypes, type) > 0;
}

struct LineSelection {
  std::string public_address;
  std::set<std::uint16_t> ports;
  TimeInterval report_range;
  std::string address_field = fmt::format(R"("public_ip":"{}")", public_address);

  bool is_relevant(std::string_view line, const EventPrefix& prefix) const {
    return is_store_event(prefix.event_type) || is_late_session_end(prefix) ||
           (prefix.event_type.ends_with(kBlockEvent) && contains_text(line, address_field));
  }

  bool has_port(std::uint16_t first_port, std::uint16_t last_port) const {
    const auto port = ports.lower_bound(first_port);
    return ports.empty() || (port != ports.end() && *port <= last_port);
  }

  // Each relevant line has one of these.
  std::vector<EventKey> list_keys(bool has_late_session_ends) const {
    std::vector<EventKey> keys{{KeyField::kPublicIp, public_address}};
    if (has_late_session_ends) keys.push_back({KeyField::kEventType, std::string(kSessionEvent)});
    for (const std::string_view type : kHistoryTypes)
      keys.push_back({KeyField::kEventType, std::string(type)});
    for (const std::string_view type : kTimeReportTypes)
      keys.push_back({KeyField::kEventType, std::string(type)});
    return keys;
  }
};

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

void add_port_line(std::string_view line, const EventPrefix& prefix, const LineSelection& selection,
                   KeptNatDetector& detector, FileSummary& file) {
  LogLine log_line{std::string(line)};
  if (prefix.is_repeated_block()) {
    log_line.text.erase(prefix.event_type.data() - line.data(), kRepeatPrefix.size());
  }
  const Json event = Json::parse(log_line.text);
  if (file.is_hashed && prefix.event_type.ends_with(kBlockEvent) && !is_lease_event(event)) return;
  detector.add_event(event, file.segments[prefix.partition]);
  if (event.at("event_type") == kBlockEvent || prefix.event_type == kRestoredBlockEvent ||
      prefix.event_type == kHeldBlockEvent) {
    file.address_partitions.insert(prefix.partition);
    log_line.first_port = event.at("first_port");
    log_line.last_port = event.at("last_port");
    if (!selection.has_port(log_line.first_port, log_line.last_port)) return;
    if (!file.is_hashed) log_line.text.insert(log_line.text.rfind('}'), R"(,"verified":false)");
  } else if (is_time_report(prefix.event_type)) {
    if (!get_reported_interval(event).overlaps(selection.report_range)) return;
    if (prefix.event_type == kClockOffsetEvent) {
      file.clock_offset = std::max(file.clock_offset, abs(get_clock_offset(event)));
    } else {
      file.edge_timeout = std::max(file.edge_timeout, get_edge_timeout(event));
    }
  } else if (!is_store_event(prefix.event_type)) {
    return;
  }
  file.segments[prefix.partition].lines.push_back(std::move(log_line));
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

// Takes the lines of one file, and fills the segments of its summary.
class SegmentBuilder {
 public:
  SegmentBuilder(const LineSelection& selection, FileSummary& file)
      : selection_(selection), file_(file) {}

  void add_line(std::string_view line, const EventPrefix& prefix) {
    bounds_[prefix.partition].add_event(prefix);
    if (is_late_session_end(prefix)) {
      file_.late_session_ends.push_back(parse_late_session_end(line));
    } else if (selection_.is_relevant(line, prefix)) {
      add_port_line(line, prefix, selection_, detectors_[prefix.partition], file_);
    }
  }

  void finish_segments(const Coverage* coverage, bool is_truncated) {
    if (coverage != nullptr) {
      for (const auto& [partition, range] : coverage->ranges) {
        LogSegment& segment = file_.segments[partition];
        segment.start = range.start;
        if (!is_truncated) segment.end = range.end;
      }
    }
    for (const auto& [partition, bounds] : bounds_) {
      // A line after the covered part may be in a batch that the collector is still writing.
      bounds.fill_segment(is_truncated || coverage != nullptr, file_.segments[partition]);
    }
  }

 private:
  const LineSelection& selection_;
  FileSummary& file_;
  std::map<std::uint32_t, SegmentBounds> bounds_;  // By partition.
  std::map<std::uint32_t, KeptNatDetector> detectors_;
};

// The header is null for a file without a whole line.
FileSummary summarize_plain_file(const ArchiveCatalog& catalog, const std::filesystem::path& path,
                                 const CoverageIndex& index, const LineSelection& selection) {
  FileSummary file{.header = read_header(path), .path = path};
  if (file.header.is_null()) return file;
  const std::uint64_t size = file_size(path);
  const Coverage* coverage =
      index.find_coverage({file.header.value("collector_id", ""), file.header.at("file")}, path,
                          path.parent_path(), size);
  const bool needs_every_line = coverage == nullptr || size < coverage->byte_count;
  file.is_hashed = is_hashed_file(path);
  const auto is_selected = [&](std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (prefix && !file.is_hashed) check_line_syntax(line, *prefix);
    if (prefix) return needs_every_line || selection.is_relevant(line, *prefix);
    // A damaged line could have been an event of the port.
    if (!Json::parse(line).contains("cluster_id")) throw InputError("the line is not an event");
    return false;
  };
  SegmentBuilder builder(selection, file);
  const auto add_line = [&](std::string_view line) { builder.add_line(line, *peek_prefix(line)); };
  const std::vector<EventKey> keys = selection.list_keys(catalog.has_late_session_ends());
  file.byte_count = needs_every_line ? scan_event_lines(path, is_selected, add_line)
                                     : catalog.scan_keyed_lines(path, keys, is_selected, add_line);
  builder.finish_segments(coverage,
                          file.byte_count < (coverage != nullptr ? coverage->byte_count : size));
  return file;
}

FileSummary summarize_sealed_file(const std::filesystem::path& path,
                                  const LineSelection& selection) {
  const SealedFile sealed(path);
  const Coverage& coverage = sealed.get_summary().coverage;
  FileSummary file{.header = Json::parse(sealed.get_summary().header),
                   .path = path,
                   .byte_count = coverage.byte_count,
                   .sealed_tail_hash = coverage.tail_hash,
                   .is_hashed = true};
  std::vector<IndexEntry> entries;
  sealed.find_entries({KeyField::kPublicIp, selection.public_address}, entries);
  const auto other_blocks = std::ranges::partition(entries, [&](const IndexEntry& entry) {
    return selection.has_port(entry.first_port, entry.last_port);
  });
  std::vector<IndexEntry> other_entries(other_blocks.begin(), other_blocks.end());
  entries.erase(other_blocks.begin(), other_blocks.end());
  const auto add_type = [&](std::string_view type, const TimeInterval& range) {
    if (sealed.has_events(range, type))
      sealed.find_entries({KeyField::kEventType, std::string(type)}, entries);
  };
  for (const std::string_view type : kHistoryTypes) add_type(type, {});
  for (const std::string_view type : kTimeReportTypes) add_type(type, selection.report_range);
  add_type(kLateSessionEndType, {});
  SegmentBuilder builder(selection, file);
  sealed.visit_frame_lines(std::move(entries), [&](std::string_view line) {
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (prefix && selection.is_relevant(line, *prefix)) builder.add_line(line, *prefix);
  });
  builder.finish_segments(&coverage, /*is_truncated=*/false);
  // Any block of the address names its partition.
  for (; file.address_partitions.empty() && !other_entries.empty(); other_entries.pop_back()) {
    sealed.visit_frame_lines({other_entries.back()}, [&](std::string_view line) {
      const std::optional<EventPrefix> prefix = peek_prefix(line);
      if (prefix && prefix->event_type.ends_with(kBlockEvent) &&
          selection.is_relevant(line, *prefix) && is_lease_event(Json::parse(line))) {
        file.address_partitions.insert(prefix->partition);
      }
    });
  }
  return file;
}

// A backup of a growing file is shorter than the file that the next one continues.
bool is_continued_by(const FileSummary& previous, const FileSummary& file) {
  if (file.header.at("event_type") != kFileStartEvent || file.header.value("follows_gap", false))
    return false;
  if (!file.header.contains("previous_bytes")) return previous.is_format_1();
  const std::uint64_t byte_count = file.header.at("previous_bytes");
  const std::string tail_hash = file.header.value("previous_tail_hash", "");
  if (previous.byte_count < byte_count) return false;
  return tail_hash.empty() ||
         tail_hash == (is_sealed_path(previous.path) ? previous.sealed_tail_hash
                                                     : hash_file_tail(previous.path, byte_count));
}

// Returns whether a collector without a limit of the size would have written both as one file. With
// capture time, each file number counts.
bool can_join_files(const FileSummary& previous, const FileSummary& file) {
  const auto is_continuous = [&](const auto& entry) {
    const auto& [partition, segment] = entry;
    const auto found = previous.segments.find(partition);
    return segment.start && segment.end && segment.start->generation == segment.end->generation &&
           found != previous.segments.end() && found->second.end == segment.start;
  };
  const auto has_same_field = [&](const char* key) {
    return previous.header.value(key, Json()) == file.header.value(key, Json());
  };
  return is_sealed_path(previous.path) && is_sealed_path(file.path) &&
         previous.collector_id == file.collector_id && previous.last_number + 1 == file.number &&
         file.header.at("clock") == "live" && is_continued_by(previous, file) &&
         has_same_field(kPublicPrefixesKey) && has_same_field(kSubscriberPrefixesKey) &&
         std::ranges::all_of(file.segments, is_continuous);
}

// The memory and the time of a look-up then do not grow with files times partitions.
void join_files(FileSummary& previous, FileSummary file) {
  for (auto& [partition, segment] : file.segments) {
    LogSegment& joined = previous.segments.at(partition);
    joined.end = segment.end;
    std::ranges::move(segment.lines, std::back_inserter(joined.lines));
  }
  std::ranges::move(file.late_session_ends, std::back_inserter(previous.late_session_ends));
  previous.last_number = file.number;
  previous.last_header_time = parse_time_field(file.header, "timestamp");
  previous.path = std::move(file.path);
  previous.byte_count = file.byte_count;
  previous.sealed_tail_hash = std::move(file.sealed_tail_hash);
  previous.address_partitions.merge(file.address_partitions);
  previous.edge_timeout = std::max(previous.edge_timeout, file.edge_timeout);
  previous.clock_offset = std::max(previous.clock_offset, file.clock_offset);
}

void link_files(FileSummaries& files) {
  std::multimap<FileSummaries::key_type, FileSummary*> files_by_last_number;
  for (auto& [key, file] : files) {
    file.first_of_series = &file;
    const auto [first, end] = files_by_last_number.equal_range({key.first, key.second - 1});
    file.follows_missing_file = file.number > 1 && first == end;
    if (first != end) {
      const auto get_rank = [&successor = file](const auto& copy) {
        return std::pair(is_continued_by(*copy.second, successor), copy.second->byte_count);
      };
      FileSummary& previous = *std::ranges::max_element(first, end, {}, get_rank)->second;
      previous.next = &file;
      if (is_continued_by(previous, file)) file.first_of_series = previous.first_of_series;
    }
    files_by_last_number.emplace(std::pair(key.first, file.last_number), &file);
  }
}

void summarize_series(const ArchiveCatalog& catalog, const FileSeries& series,
                      const CoverageIndex& index, const LineSelection& selection,
                      FileSummaries& files) {
  if (series.empty()) return;
  std::vector<FileSummary> summaries;
  const auto summarize_file = [&](const std::filesystem::path& path) {
    return is_sealed_path(path) ? summarize_sealed_file(path, selection)
                                : summarize_plain_file(catalog, path, index, selection);
  };
  read_event_files<FileSummary>(series, summarize_file, [&](FileSummary file) {
    if (file.header.is_null()) return;
    file.last_number = file.number = file.header.at("file");
    file.collector_id = file.header.value("collector_id", "");
    if (!summaries.empty() && can_join_files(summaries.back(), file)) {
      return join_files(summaries.back(), std::move(file));
    }
    summaries.push_back(std::move(file));
  });
  // The files of format 1 belong to the collector that has continued the directory, if any.
  std::string collector_id = series.front().parent_path();
  for (FileSummary& file : summaries | std::views::reverse) {
    file.collector_id = collector_id = file.is_format_1() ? collector_id : file.collector_id;
    files.emplace(std::pair(collector_id, file.number), std::move(file));
  }
}

}  // namespace

FileSummaries summarize_files(const ArchiveCatalog& catalog, const TimeInterval& window,
                              const IpAddress& public_address, const std::set<std::uint16_t>& ports,
                              const TimeInterval& range) {
  // It is read first, so that it describes no line that a running collector writes after the scan.
  const CoverageIndex index(catalog.get_coverage_paths());
  // The stamp times of `range` differ from it by a clock offset, which the first round finds.
  for (Duration margin = 60s;;) {
    const LineSelection selection{to_string(public_address), ports, range.widen(margin)};
    TimeInterval read_range = window;
    extend_interval(read_range, selection.report_range);
    FileSummaries files;
    for (const FileSeries& series :
         catalog.select_files(read_range, /*includes_cluster_starts=*/true)) {
      summarize_series(catalog, series, index, selection, files);
    }
    Duration offset{};
    for (const auto& [key, file] : files) offset = std::max(offset, file.clock_offset);
    if (offset <= margin) {
      link_files(files);
      return files;
    }
    margin = offset;
  }
}

FileSummaries summarize_history(const ArchiveCatalog& catalog, const TimeInterval& window) {
  const CoverageIndex index(catalog.get_coverage_paths());
  const LineSelection selection{to_string(IpAddress{}), {0}, {Time{}, Time{}}};
  FileSummaries files;
  for (const FileSeries& series : catalog.select_files(window, /*includes_cluster_starts=*/true))
    summarize_series(catalog, series, index, selection, files);
  link_files(files);
  return files;
}

Duration find_max_edge_timeout(const FileSummaries& files) {
  Duration timeout{};
  for (const auto& [key, file] : files) timeout = std::max(timeout, file.edge_timeout);
  return timeout;
}

}  // namespace chainkeeper
