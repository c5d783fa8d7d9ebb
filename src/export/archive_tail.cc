#include "export/archive_tail.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "config/units.h"
#include "export/file_description.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

constexpr std::uint64_t kMinCommitPointBytes = std::uint64_t{64} << 10U;
// Of all commit points of one destination. It takes about 7 MB.
constexpr std::size_t kMaxCommitRangeCount = std::size_t{1} << 16U;

std::string get_open_key(std::uint32_t number) { return get_plain_path({}, number); }

bool is_copy_key(const std::string& key) { return key.starts_with(kCopiesDirectory); }

// Moves `stream` to `offset`. Returns false if the bytes before that are not its `last_bytes`.
bool seek_offset(std::istream& stream, bool is_sealed, const ExportCursor::FileOffset& offset) {
  const auto start = static_cast<std::streamoff>(offset.byte_count - offset.last_bytes.size());
  is_sealed ? stream.ignore(start) : stream.seekg(start);
  std::string bytes(offset.last_bytes.size(), '\0');
  return stream.read(bytes.data(), std::ssize(bytes)) && bytes == offset.last_bytes;
}

// Returns 0 for a file that does not exist.
Duration read_change_time(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
}

}  // namespace

ArchiveTail::ArchiveTail(std::filesystem::path directory, ExportProgress confirmed)
    : directory_(std::move(directory)), progress_(std::move(confirmed)), read_(progress_.cursor) {}

void ArchiveTail::confirm_cursor(ExportCursor cursor) {
  progress_.cursor.offsets = std::move(cursor.offsets);
  progress_.cursor.ranges.add_set(cursor.ranges);
  forget_confirmed_files();
}

void ArchiveTail::add_delivery(ExportDelivery delivery) {
  progress_.add_delivery(std::move(delivery));
  read_.ranges.add_set(progress_.cursor.ranges);
  forget_confirmed_files();
}

void ArchiveTail::rewind_to(const ExportCursor& cursor) {
  read_ = cursor;
  read_.ranges.add_set(progress_.cursor.ranges);
  stream_key_.clear();
}

void ArchiveTail::update_files(const OpenFileState& open_file, bool lists_directory) {
  if (open_number_ != open_file.number || lists_directory) {
    const std::uint32_t previous_number = std::exchange(open_number_, open_file.number);
    try {
      list_closed_files();
    } catch (...) {
      open_number_ = previous_number;
      throw;
    }
  }
  const std::string key = get_open_key(open_number_);
  set_file(key, {directory_ / key, open_file.cluster_id, open_file.ranges, open_file.byte_count});
  add_commit_point(key, open_file);
}

// Without a point, a takeover repeats more of the file.
void ArchiveTail::add_commit_point(const std::string& key, const OpenFileState& open_file) {
  std::deque<CommitPoint>& open_points = commit_points_[key];
  if (open_file.byte_count <
      (open_points.empty() ? 0 : open_points.back().byte_count) + kMinCommitPointBytes) {
    return;
  }
  open_points.push_back({open_file.byte_count, open_file.ranges});
  std::erase_if(commit_points_, [&](const auto& entry) { return !files_.contains(entry.first); });
  std::size_t range_count = 0;
  for (auto& [file_key, points] : commit_points_) {
    while (points.size() > 1 && progress_.cursor.ranges.contains_ranges(
                                    files_.at(file_key).cluster_id, points.front().ranges)) {
      points.pop_front();
    }
    if (!points.empty()) range_count += points.size() * points.back().ranges.size();
  }
  if (range_count <= kMaxCommitRangeCount) return;
  for (std::deque<CommitPoint>& points : commit_points_ | std::views::values) {
    std::deque<CommitPoint> kept;
    for (std::size_t index = 1; index < points.size(); index += 2)
      kept.push_back(std::move(points[index]));
    points = std::move(kept);
  }
}

void ArchiveTail::list_closed_files() {
  std::set<std::string> keys;
  for (const std::filesystem::path& directory : add_copy_directories({directory_})) {
    for (const std::filesystem::path& path : list_event_files(directory)) {
      if (directory == directory_ && get_file_number(path) >= open_number_) break;
      const std::string key =
          get_plain_path(directory, get_file_number(path)).lexically_relative(directory_);
      keys.insert(key);
      const auto error = errors_.find(key);
      if (!listed_keys_.contains(key) ||
          (error != errors_.end() && error->second.change_time != read_change_time(path))) {
        add_closed_file(key, path);
      }
    }
  }
  listed_keys_ = std::move(keys);
  const std::string open_key = get_open_key(open_number_);
  const auto is_removed = [&](const auto& entry) {
    return entry.first != open_key && !listed_keys_.contains(entry.first);
  };
  std::erase_if(read_.offsets, is_removed);
  forget_confirmed_files();
  std::erase_if(errors_, [&](const auto& entry) {
    return entry.first == open_key ? !entry.second.change_time
                                   : is_removed(entry) && !files_.contains(entry.first);
  });
  for (const auto& entry : files_ | std::views::filter(is_removed)) {
    set_error(entry.first, {entry.second.path.string() + " was removed before its confirmation"});
  }
}

void ArchiveTail::add_closed_file(const std::string& key, const std::filesystem::path& path) {
  const auto read_file = [&](const std::filesystem::path& current) {
    const FileDescription description = read_file_description(current);
    if (!description.coverage) return;
    const Coverage& coverage = *description.coverage;
    const std::string cluster_id = Json::parse(description.header).at("cluster_id");
    set_file(key, {current, cluster_id, coverage.ranges, coverage.byte_count});
    if (progress_.cursor.ranges.contains_ranges(cluster_id, coverage.ranges) ||
        files_.at(key).end_time + kTimestampResolution <= progress_.selection.start_time) {
      files_.erase(key);
      read_.offsets.erase(key);
    }
  };
  try {
    read_unless_removed(path, read_file);
    if (errors_.erase(key) != 0 && stream_key_ == key) stream_key_.clear();
  } catch (const Json::exception& error) {
    set_error(key, {fmt::format("{}: its first line is damaged: {}", path.string(), error.what())});
  } catch (const std::exception& error) {
    set_error(key, {error.what()});
  }
}

void ArchiveTail::set_error(const std::string& key, FileError error) {
  FileError& known = errors_[key];
  if (known.text != error.text) spdlog::error("the export cannot read a file: {}", error.text);
  known = std::move(error);
}

void ArchiveTail::set_file(const std::string& key, File file) {
  for (const EventRange& range : file.ranges | std::views::values) {
    file.start_time = std::max(file.start_time, range.start.time);
    file.end_time = std::max(file.end_time, range.end.time);
  }
  files_[key] = std::move(file);
}

void ArchiveTail::forget_confirmed_files() {
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [key, file] = entry;
    if (key == get_open_key(open_number_) ||
        !progress_.cursor.ranges.contains_ranges(file.cluster_id, file.ranges)) {
      return false;
    }
    read_.offsets.erase(key);
    progress_.cursor.offsets.erase(key);
    // The next listing reads the file's ranges again, which may have been incomplete.
    if (errors_.erase(key) != 0) listed_keys_.erase(key);
    return true;
  });
}

void ArchiveTail::forget_expired_files(Time expiry_time) {
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [key, file] = entry;
    if (key == get_open_key(open_number_) || listed_keys_.contains(key) ||
        file.end_time >= expiry_time) {
      return false;
    }
    errors_.erase(key);
    return true;
  });
}

// Returns the first of the collector's own files, or a copy that starts before it.
ArchiveTail::Files::const_iterator ArchiveTail::find_pending_file(
    const ExportCursor& cursor) const {
  auto result = files_.end();
  for (auto entry = files_.begin(); entry != files_.end(); ++entry) {  // Copies come first.
    const auto& [key, file] = *entry;
    if (cursor.ranges.contains_ranges(file.cluster_id, file.ranges)) continue;
    if (const auto error = errors_.find(key); error != errors_.end()) {
      const auto offset = cursor.offsets.find(key);
      if (!error->second.change_time ||
          (offset != cursor.offsets.end() && offset->second.has_damage &&
           offset->second.byte_count == file.byte_count)) {
        continue;
      }
    }
    if (result == files_.end() || file.start_time < result->second.start_time) result = entry;
    if (!is_copy_key(key)) break;
  }
  return result;
}

std::optional<Time> ArchiveTail::find_pending_time(const ExportCursor& cursor) const {
  const auto pending = find_pending_file(cursor);
  if (pending == files_.end()) return std::nullopt;
  const auto& [key, file] = *pending;
  Time time = file.start_time;
  if (const auto offset = cursor.offsets.find(key); offset != cursor.offsets.end()) {
    time = std::max(time, offset->second.time);
  }
  // Another collector has left no offset.
  for (const auto& [partition, range] : file.ranges) {
    const auto end = cursor.ranges.find_range_end(file.cluster_id, partition, range.start);
    if (end) time = std::max(time, std::min(end->time, range.end.time));
  }
  return time;
}

ExportHoles ArchiveTail::find_holes(Time expiry_time) const {
  const Time start_time = std::max(expiry_time, progress_.selection.start_time);
  CollectedRanges available = read_.ranges;
  for (const auto& [key, file] : files_) {
    if (!errors_.contains(key)) available.add_ranges(file.cluster_id, file.ranges);
  }
  ExportHoles holes;
  for (const auto& [key, error] : errors_) {
    if (const auto found = files_.find(key); found != files_.end()) {
      const File& file = found->second;
      if (available.contains_ranges(file.cluster_id, file.ranges)) continue;
      if (file.end_time < start_time) continue;
      if (key != get_open_key(open_number_)) {
        holes.ranges.add_ranges(file.cluster_id, file.ranges);
      } else if (error.change_time) {
        holes.damaged_open_number = open_number_;
      }
    }
    if (holes.file_count++ == 0) holes.cause = error.text;
  }
  holes.ranges.remove_set(available);
  // The log of one generation is contiguous. A range across a recovery has all that this kept.
  for (auto& [log, ranges] : available.logs) {
    std::ranges::sort(ranges, {}, &EventRange::start);
    // A peer may have the start of the log. It gets no `cause`, because the archive may have begun
    // later than the log.
    const EventPosition& first = ranges.front().start;
    if (!log.precedes_recovery && first.time >= start_time) {
      holes.ranges.add_ranges(log.cluster_id,
                              {{log.partition, {{.generation = first.generation}, first}}});
    }
    for (std::size_t index = 1; index < ranges.size() && !log.precedes_recovery; ++index) {
      const EventRange gap{ranges[index - 1].end, ranges[index].start};
      if (gap.start.generation != gap.end.generation || gap.end.time < start_time) continue;
      const EventRange kept{gap.start, {.generation = gap.start.generation + 1}};
      if (available.contains_ranges(log.cluster_id, {{log.partition, kept}})) continue;
      holes.ranges.add_ranges(log.cluster_id, {{log.partition, gap}});
      if (!holes.cause.empty()) continue;
      holes.cause =
          fmt::format("no file has the events of partition {} from {} to {}", log.partition,
                      format_time(gap.start.time), format_time(gap.end.time));
    }
  }
  return holes;
}

bool ArchiveTail::read_lines(std::size_t max_byte_count, const LineVisitor& visit) {
  const auto pending = find_pending_file(read_);
  if (pending == files_.end()) {
    lost_leases_.clear_cache();
    return false;
  }
  const auto& [key, file] = *pending;
  ExportCursor::FileOffset& offset = read_.offsets[key];
  try {
    if (stream_key_ != key) open_stream(key, file);
    if (stream_key_.empty()) return false;  // The next listing removes the file.
    read_stream(key, file, max_byte_count, visit);
  } catch (const InputError& error) {
    set_error(key, {error.what(), read_change_time(file.path)});
    offset = {file.byte_count, "", file.end_time, /*has_damage=*/true};
    stream_key_.clear();
  } catch (const std::system_error& error) {
    set_error(key, {error.what()});
    stream_key_.clear();
    return true;
  }
  if (offset.byte_count < file.byte_count) {
    const std::deque<CommitPoint>& points = commit_points_[key];
    const auto next =
        std::ranges::upper_bound(points, offset.byte_count, {}, &CommitPoint::byte_count);
    if (next != points.begin() && !offset.has_damage) {
      read_.ranges.add_ranges(file.cluster_id, std::prev(next)->ranges);
    }
    return true;
  }
  offset.time = file.end_time;
  if (!offset.has_damage) read_.ranges.add_ranges(file.cluster_id, file.ranges);
  return true;
}

void ArchiveTail::open_stream(const std::string& key, const File& file) {
  stream_key_.clear();
  ExportCursor::FileOffset& offset = read_.offsets[key];
  read_unless_removed(file.path, [&](const std::filesystem::path& path) {
    stream_ = open_event_stream(path);
    // Damage without an error may have been repaired.
    if ((offset.has_damage && !errors_.contains(key)) || offset.byte_count > file.byte_count ||
        !seek_offset(*stream_, is_sealed_path(path), offset)) {
      offset = {};
      stream_ = open_event_stream(path);
    }
    stream_key_ = key;
  });
  filter_ = ExportFilter(progress_, read_.ranges, file.cluster_id, file.ranges);
}

void ArchiveTail::read_stream(const std::string& key, const File& file, std::size_t max_byte_count,
                              const LineVisitor& visit) {
  ExportCursor::FileOffset& offset = read_.offsets[key];
  const std::uint64_t end = std::min(file.byte_count, offset.byte_count + max_byte_count);
  bool has_read_time = false;
  for (std::string bytes; offset.byte_count < end;) {
    if (!std::getline(*stream_, bytes) || stream_->eof()) {
      check_system_call(stream_->bad() ? -1 : 0, "cannot read " + file.path.string());
      throw InputError(fmt::format("{} is shorter than its coverage", file.path.string()));
    }
    const std::uint64_t start =
        std::exchange(offset.byte_count, offset.byte_count + bytes.size() + 1);
    offset.last_bytes.assign(bytes, bytes.size() - std::min(bytes.size(), kLineHashBytes));
    offset.last_bytes.push_back('\n');
    if (start == 0) {
      offset.is_hashed = has_line_hash(bytes);
      visit_restore_releases(file.cluster_id, visit);
    } else if (offset.is_hashed && !is_line_hash_valid(bytes, start)) {
      if (!std::exchange(offset.has_damage, true)) {
        set_error(key,
                  {fmt::format("{}: the line at offset {} is damaged", file.path.string(), start),
                   read_change_time(file.path)});
      }
      continue;
    }
    const std::string_view line = has_line_hash(bytes) ? remove_line_hash(bytes) : bytes;
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (!prefix) continue;
    if (!std::exchange(has_read_time, true)) offset.time = parse_time(prefix->timestamp);
    if (filter_.check_needed(*prefix, line)) visit(*prefix, line);
    if (prefix->is_repeated_block()) visit_repeated_block(*prefix, line, visit);
    if (prefix->event_type == kPartitionRecoveredEvent)
      visit_releases(parse_recovery(file.cluster_id, line), visit);
  }
}

// Either LostLeases has inverted the original, or the line equals it.
void ArchiveTail::visit_repeated_block(const EventPrefix& prefix, std::string_view line,
                                       const LineVisitor& visit) {
  const std::string block_line =
      std::string(line).erase(prefix.event_type.data() - line.data(), kRepeatPrefix.size());
  const EventPrefix block_prefix = *peek_prefix(block_line);
  if (filter_.check_needed(block_prefix, block_line)) visit(block_prefix, block_line);
}

// They precede the cluster's first events, whichever file has those.
void ArchiveTail::visit_restore_releases(const std::string& cluster_id, const LineVisitor& visit) {
  const auto log = read_.ranges.logs.lower_bound({cluster_id});
  if ((log != read_.ranges.logs.end() && log->first.cluster_id == cluster_id) ||
      !progress_.selection.event_types.contains(kBlockEvent)) {
    return;
  }
  for (const Rollback& restore : lost_leases_.list_restores(cluster_id))
    visit_releases(restore, visit);
}

void ArchiveTail::visit_releases(const Rollback& rollback, const LineVisitor& visit) {
  if (!filter_.check_needed(
          {rollback.timestamp, kBlockEvent, rollback.partition, rollback.sequence},
          /*line=*/{})) {
    return;
  }
  for (const std::string& line : lost_leases_.find_releases(rollback))
    visit(*peek_prefix(line), line);
}

}  // namespace chainkeeper
