#include "collector/archive_catalog.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "collector/event_line.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "collector/type_intervals.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// An index takes about a twelfth of its file's size. Only earlier releases wrote larger files.
constexpr std::uint64_t kMaxIndexedFileBytes = std::uint64_t{512} << 20U;

bool has_recovery(const TypeIntervals& intervals) {
  return intervals.contains(std::string(kPartitionRecoveredEvent));
}

bool has_live_clock(std::string_view header) { return contains_text(header, R"("clock":"live")"); }

// It parses nothing else, since a header has a number for each partition.
std::string peek_cluster_id(std::string_view header) {
  constexpr std::string_view kKey = R"("cluster_id":")";
  const std::size_t start = header.find(kKey);
  if (start == header.npos) return "";
  header.remove_prefix(start + kKey.size());
  return std::string(header.substr(0, header.find('"')));
}

CatalogFile describe_sealed_file(const std::filesystem::path& path) {
  const SealedFile sealed(path);
  const SealedSummary& summary = sealed.get_summary();
  if (!has_live_clock(summary.header)) return {path};
  CatalogFile file{path, kEmptyInterval, /*can_be_omitted=*/true, peek_cluster_id(summary.header),
                   has_recovery(summary.type_intervals)};
  for (const auto& [type, interval] : summary.type_intervals)
    extend_interval(file.interval, interval);
  for (const auto& [partition, range] : summary.coverage.ranges) {
    extend_interval(file.interval, {range.start.time, range.end.time + kTimestampResolution});
  }
  return file;
}

CatalogFile describe_plain_file(const std::filesystem::path& path, LineIndex* index) {
  CatalogFile file{path, kEmptyInterval};
  TypeIntervalBuilder builder;
  bool is_live = false;
  scan_event_lines(
      path, [](std::string_view) { return true; },
      [&](std::string_view line) {
        if (const std::optional<EventPrefix> prefix = peek_prefix(line)) {
          builder.add_event(line, *prefix);
        } else {
          is_live = has_live_clock(line);
          file.cluster_id = peek_cluster_id(line);
        }
      },
      index);
  if (!is_live) return {path};
  for (const auto& [type, interval] : builder.get_intervals())
    extend_interval(file.interval, interval);
  file.can_be_omitted = is_hashed_file(path);
  file.has_late_session_end = builder.get_intervals().contains(std::string(kLateSessionEndType));
  const std::filesystem::path coverage_path = get_coverage_path(path);
  if (!exists(coverage_path)) {
    if (file.interval.start == kNever) file.interval = {};
  } else {
    for (const auto& [partition, range] : read_coverage(coverage_path).ranges) {
      extend_interval(file.interval, {range.start.time, range.end.time + kTimestampResolution});
    }
  }
  return file;
}

}  // namespace

ArchiveCatalog::ArchiveCatalog(const std::vector<std::filesystem::path>& directories) {
  for (const std::filesystem::path& directory : add_copy_directories(directories)) {
    std::ranges::move(list_coverage_files(directory), std::back_inserter(coverage_paths_));
    std::vector<CatalogFile>& files = directories_.emplace_back();
    const FileSeries paths = list_event_files(directory);
    read_event_files<CatalogFile>(
        paths,
        [&](const std::filesystem::path& path) {
          if (is_sealed_path(path)) return describe_sealed_file(path);
          const bool is_indexed = path == paths.back() && file_size(path) <= kMaxIndexedFileBytes;
          return describe_plain_file(path, is_indexed ? &(indexes_[path] = {}) : nullptr);
        },
        [&](CatalogFile file) {
          has_late_session_ends_ |= file.has_late_session_end && !is_sealed_path(file.path);
          files.push_back(std::move(file));
        });
    // It may still grow.
    if (!files.empty() && !is_sealed_path(files.back().path) && files.back().can_be_omitted) {
      files.back().interval.end = kNever;
    }
  }
}

std::vector<FileSeries> ArchiveCatalog::select_files(const TimeInterval& range,
                                                     bool includes_cluster_starts) const {
  std::vector<FileSeries> selected;
  for (const std::vector<CatalogFile>& files : directories_) {
    FileSeries& series = selected.emplace_back();
    std::string_view cluster_id;
    for (const CatalogFile& file : files) {
      const bool starts_cluster = std::exchange(cluster_id, file.cluster_id) != file.cluster_id;
      if (file.interval.overlaps(range) || (includes_cluster_starts && starts_cluster)) {
        series.push_back(file.path);
      }
    }
  }
  return selected;
}

std::vector<FileSeries> ArchiveCatalog::select_files_with_recoveries() const {
  std::vector<FileSeries> selected;
  for (const std::vector<CatalogFile>& files : directories_) {
    FileSeries& series = selected.emplace_back();
    for (const CatalogFile& file : files) {
      if (file.has_recovery) series.push_back(file.path);
    }
  }
  return selected;
}

std::uint64_t ArchiveCatalog::scan_keyed_lines(const std::filesystem::path& path,
                                               const std::vector<EventKey>& keys,
                                               const LineFilter& is_selected,
                                               const LineVisitor& visit) const {
  const auto index = indexes_.find(path);
  return index == indexes_.end()
             ? scan_event_lines(path, is_selected, visit)
             : scan_indexed_lines(path, index->second, keys, is_selected, visit);
}

bool ArchiveCatalog::is_self_contained(const TimeInterval& window) const {
  return std::ranges::all_of(directories_ | std::views::join, [&](const CatalogFile& file) {
    return file.can_be_omitted || !file.interval.overlaps(window);
  });
}

bool ArchiveCatalog::has_earlier_file(const TimeInterval& window) const {
  return std::ranges::any_of(directories_ | std::views::join, [&](const CatalogFile& file) {
    return file.interval.end <= window.start;
  });
}

bool ArchiveCatalog::has_later_file(const TimeInterval& window) const {
  return std::ranges::any_of(directories_ | std::views::join, [&](const CatalogFile& file) {
    return file.interval.start >= window.end;
  });
}

}  // namespace chainkeeper
