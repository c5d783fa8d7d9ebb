#include "export/archive_tail.h"

#include <algorithm>
#include <ranges>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/line_hash.h"
#include "collector/sealed_file.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

std::string get_open_key(std::uint32_t number) { return get_plain_path({}, number); }

bool is_copy_key(const std::string& key) { return key.starts_with(kCopiesDirectory); }

// Moves `stream` to `offset`. Returns false if the bytes before that are not its `last_bytes`.
bool seek_offset(std::istream& stream, bool is_sealed, const ExportCursor::FileOffset& offset) {
  const auto start = static_cast<std::streamoff>(offset.byte_count - offset.last_bytes.size());
  is_sealed ? stream.ignore(start) : stream.seekg(start);
  std::string bytes(offset.last_bytes.size(), '\0');
  return stream.read(bytes.data(), std::ssize(bytes)) && bytes == offset.last_bytes;
}

}  // namespace

ArchiveTail::ArchiveTail(std::filesystem::path directory, ExportCursor confirmed, Time start_time)
    : directory_(std::move(directory)),
      start_timestamp_(format_time(start_time)),
      confirmed_(std::move(confirmed)),
      read_(confirmed_) {}

void ArchiveTail::confirm_cursor(ExportCursor cursor) {
  confirmed_.offsets = std::move(cursor.offsets);
  confirm_ranges(cursor.ranges);
}

void ArchiveTail::confirm_ranges(const CollectedRanges& ranges) {
  confirmed_.ranges.add_set(ranges);
  read_.ranges.add_set(ranges);
  forget_confirmed_files();
}

void ArchiveTail::rewind() {
  read_ = confirmed_;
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
}

void ArchiveTail::list_closed_files() {
  std::set<std::string> keys;
  for (const std::filesystem::path& directory : add_copy_directories({directory_})) {
    for (const std::filesystem::path& path : list_event_files(directory)) {
      if (directory == directory_ && get_file_number(path) >= open_number_) break;
      const std::string key =
          get_plain_path(directory, get_file_number(path)).lexically_relative(directory_);
      keys.insert(key);
      if (listed_keys_.contains(key)) continue;
      read_unless_removed(path, [&](const auto& current) { add_closed_file(key, current); });
    }
  }
  listed_keys_ = std::move(keys);
  const auto is_removed = [&](const auto& entry) {
    return entry.first != get_open_key(open_number_) && !listed_keys_.contains(entry.first);
  };
  std::erase_if(files_, [&](const auto& entry) {
    const auto& [key, file] = entry;
    if (is_removed(entry) && !read_.ranges.contains_ranges(file.cluster_id, file.ranges)) {
      spdlog::error("{} was removed before it was exported", file.path.string());
    }
    return is_removed(entry);
  });
  std::erase_if(read_.offsets, is_removed);
}

// A file without coverage has only a first line, or is from commit 8ec9552.
void ArchiveTail::add_closed_file(const std::string& key, const std::filesystem::path& path) {
  try {
    if (!is_sealed_path(path) && !exists(get_coverage_path(path)) && exists(path)) return;
    std::string header;
    std::getline(*open_event_stream(path), header);
    const Coverage coverage = is_sealed_path(path) ? SealedFile(path).get_summary().coverage
                                                   : read_coverage(get_coverage_path(path));
    const std::string cluster_id = Json::parse(header).at("cluster_id");
    set_file(key, {path, cluster_id, coverage.ranges, coverage.byte_count});
    if (confirmed_.ranges.contains_ranges(cluster_id, coverage.ranges) ||
        format_time(files_.at(key).end_time) < start_timestamp_) {
      files_.erase(key);
      read_.offsets.erase(key);
    }
  } catch (const std::system_error&) {
    throw;
  } catch (const std::exception& error) {
    if (!exists(path)) throw;
    spdlog::error("cannot export {}: {}", path.string(), error.what());
    files_.erase(key);
    read_.offsets[key].has_damage = true;
  }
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
    if (!listed_keys_.contains(key) ||
        !confirmed_.ranges.contains_ranges(file.cluster_id, file.ranges)) {
      return false;
    }
    read_.offsets.erase(key);
    confirmed_.offsets.erase(key);
    return true;
  });
}

// Returns the first of the collector's own files, or a copy that starts before it.
ArchiveTail::Files::const_iterator ArchiveTail::find_pending_file(
    const ExportCursor& cursor) const {
  auto result = files_.end();
  for (auto entry = files_.begin(); entry != files_.end(); ++entry) {  // Copies come first.
    const auto& [key, file] = *entry;
    const auto offset = cursor.offsets.find(key);
    if (cursor.ranges.contains_ranges(file.cluster_id, file.ranges) ||
        (offset != cursor.offsets.end() && offset->second.has_damage &&
         offset->second.byte_count == file.byte_count)) {
      continue;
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

bool ArchiveTail::read_lines(std::size_t max_byte_count, const LineVisitor& visit) {
  const auto pending = find_pending_file(read_);
  if (pending == files_.end()) return false;
  const auto& [key, file] = *pending;
  ExportCursor::FileOffset& offset = read_.offsets[key];
  try {
    if (stream_key_ != key) open_stream(key, file);
    if (stream_key_.empty()) return false;  // The next listing removes the file.
    read_stream(file, max_byte_count, offset, visit);
  } catch (const InputError& error) {
    spdlog::error("cannot export the rest of a file: {}", error.what());
    offset = {file.byte_count, "", file.end_time, /*has_damage=*/true};
    stream_key_.clear();
  }
  if (offset.byte_count < file.byte_count) return true;
  offset.time = file.end_time;
  if (!offset.has_damage) read_.ranges.add_ranges(file.cluster_id, file.ranges);
  return true;
}

void ArchiveTail::open_stream(const std::string& key, const File& file) {
  stream_key_.clear();
  ExportCursor::FileOffset& offset = read_.offsets[key];
  read_unless_removed(file.path, [&](const std::filesystem::path& path) {
    stream_ = open_event_stream(path);
    if (offset.byte_count > file.byte_count ||
        !seek_offset(*stream_, is_sealed_path(path), offset)) {
      offset = {};
      stream_ = open_event_stream(path);
    }
    stream_key_ = key;
  });
  skipped_prefixes_.clear();
  for (const auto& [partition, range] : file.ranges) {
    const Generation generation = range.end.generation;
    const auto end = read_.ranges.find_range_end(file.cluster_id, partition,
                                                 std::max(range.start, {.generation = generation}));
    if (!end) continue;
    skipped_prefixes_[partition] = {end->next_sequence, range.start.generation == generation
                                                            ? std::nullopt
                                                            : std::optional(generation)};
  }
}

void ArchiveTail::read_stream(const File& file, std::size_t max_byte_count,
                              ExportCursor::FileOffset& offset, const LineVisitor& visit) {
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
    } else if (offset.is_hashed && !is_line_hash_valid(bytes, start)) {
      if (!std::exchange(offset.has_damage, true)) {
        spdlog::error("cannot export a damaged line at offset {} of {}", start, file.path.string());
      }
      continue;
    }
    const std::string_view line = has_line_hash(bytes) ? remove_line_hash(bytes) : bytes;
    const std::optional<EventPrefix> prefix = peek_prefix(line);
    if (!prefix) continue;
    if (!std::exchange(has_read_time, true)) offset.time = parse_time(prefix->timestamp);
    if (!check_skipped(*prefix, line) && prefix->timestamp >= start_timestamp_)
      visit(*prefix, line);
  }
}

// An event's sequence number is at least its batch's first. So one below the end of a range belongs
// to a batch of that range. Those equal to the end, such as the events of timers, are repeated.
bool ArchiveTail::check_skipped(const EventPrefix& prefix, std::string_view line) {
  const auto found = skipped_prefixes_.find(prefix.partition);
  if (found == skipped_prefixes_.end()) return false;
  auto& [end_sequence, awaited_generation] = found->second;
  if (awaited_generation && prefix.event_type == kPartitionRecoveredEvent &&
      Json::parse(line).value("generation", Generation{0}) == *awaited_generation) {
    awaited_generation.reset();
  }
  return !awaited_generation && prefix.sequence < end_sequence;
}

}  // namespace chainkeeper
