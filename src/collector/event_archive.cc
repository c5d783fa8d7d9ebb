#include "collector/event_archive.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <random>

#include <fmt/format.h>

#include "collector/event_line.h"
#include "collector/file_fingerprint.h"
#include "collector/line_hash.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr const char* kCheckpointFile = "checkpoint";

// The names of one kind of numbered files.
struct FileNames {
  std::string_view prefix;
  std::string_view suffix;

  std::filesystem::path get_path(const std::filesystem::path& directory,
                                 std::uint32_t number) const {
    return directory / fmt::format("{}{:08}{}", prefix, number, suffix);
  }

  // Returns 0 for a file of another kind.
  std::uint32_t get_number(const std::filesystem::path& path) const {
    const std::string name = path.filename();
    std::uint32_t number = 0;
    if (name.starts_with(prefix)) {
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
    }
    return number;
  }

  std::vector<std::filesystem::path> list_files(const std::filesystem::path& directory) const {
    if (!std::filesystem::is_directory(directory)) {
      throw InputError(fmt::format("{}: no collector has written events here", directory.string()));
    }
    std::vector<std::filesystem::path> paths;
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      if (path == get_path(directory, get_number(path))) paths.push_back(path);
    }
    std::ranges::sort(paths);
    return paths;
  }
};

constexpr FileNames kEventFiles{"events-", ".jsonl"};
constexpr FileNames kCoverageFiles{"coverage-", ".json"};

CollectorId generate_collector_id() {
  std::random_device random;
  return std::uniform_int_distribution<CollectorId>(1)(random);
}

// A recovery also starts a file, so that the coverage of the previous one shows how far the lost
// generation was collected.
bool can_extend(const EventPosition& end, const EventRange& range) {
  return range.start <= end && range.end.generation == end.generation;
}

std::string format_restore_fields(const ClusterLayout& layout) {
  if (layout.restored_cluster_id == 0) return "";
  const RestorePoint& point = layout.restore_point;
  std::vector<std::string> partitions;
  partitions.reserve(point.partitions.size());
  for (const SavedPartition& saved : point.partitions) {
    partitions.push_back(fmt::format(R"({{"generation":{},"next_sequence":{},"time":"{}"}})",
                                     saved.generation, saved.next_sequence,
                                     format_time(saved.time)));
  }
  return fmt::format(
      R"(,"restored_from":"{:016x}","restored_at":"{}","outdated":{},"saved_partitions":[{}])",
      layout.restored_cluster_id, format_time(point.wall_time), point.is_outdated,
      fmt::join(partitions, ","));
}

}  // namespace

std::vector<std::filesystem::path> list_event_files(const std::filesystem::path& directory) {
  return kEventFiles.list_files(directory);
}

std::vector<std::filesystem::path> list_coverage_files(const std::filesystem::path& directory) {
  return kCoverageFiles.list_files(directory);
}

std::filesystem::path get_coverage_path(const std::filesystem::path& event_path) {
  return kCoverageFiles.get_path(event_path.parent_path(), kEventFiles.get_number(event_path));
}

EventArchive::EventArchive(std::filesystem::path directory, const ClusterLayout& layout, Time now,
                           std::uint64_t max_file_byte_count)
    : directory_(std::move(directory)), max_file_byte_count_(max_file_byte_count) {
  if (std::filesystem::create_directories(directory_)) sync_directory(directory_ / "..");
  directory_descriptor_ = FileDescriptor(check_system_call(
      open(directory_.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory_.string()));
  if (flock(directory_descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another collector is writing to {}", directory_.string()));
  }
  progress_.collector_id = generate_collector_id();
  if (load_checkpoint(now)) {
    write_files();
    is_unhashed_file_ = !is_hashed_file(kEventFiles.get_path(directory_, checkpoint_.file_number));
  }
  progress_.cursors.resize(layout.partition_count);
  const std::uint64_t previous_id = std::exchange(checkpoint_.cluster_id, layout.cluster_id);
  if (previous_id == layout.cluster_id) return;
  start_next_file();
  checkpoint_.clock_mode = layout.clock_mode;
  progress_.cursors.assign(layout.partition_count, std::nullopt);
  const std::string previous_field =
      previous_id == 0 ? "" : fmt::format(R"(,"previous_cluster_id":"{:016x}")", previous_id);
  append_lines(
      format_header(kClusterStartEvent, now, previous_field + format_restore_fields(layout)));
  save_checkpoint();
  write_files();
}

void EventArchive::add_events(std::uint32_t partition, const EventRange& range,
                              std::string_view lines, Time now) {
  // A live partition has no start time before its first batch.
  if (checkpoint_.clock_mode == ClockMode::kLive && range.end.batch == 0) return;
  if (const auto added = added_ranges_.find(partition);
      added != added_ranges_.end() && !can_extend(added->second.end, range)) {
    commit_events(now);
  }
  added_ranges_.try_emplace(partition, range).first->second.end = range.end;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, std::min(lines.find('\n'), lines.size() - 1) + 1);
    lines.remove_prefix(line.size());
    if (!repeats_.check_repeat(line)) {
      added_lines_ += line;
    } else if (const std::string_view type = peek_prefix(line)->event_type; type == kBlockEvent) {
      added_lines_ += std::string(line).insert(type.data() - line.data(), kRepeatPrefix);
    }
  }
}

void EventArchive::commit_events(Time now) {
  if (added_ranges_.empty()) return;
  checkpoint_.offset += checkpoint_.lines.size();
  checkpoint_.lines.clear();
  // An operator may have moved or truncated the file.
  bool needs_file = get_file_size() != checkpoint_.offset ||
                    checkpoint_.offset >= max_file_byte_count_ || is_unhashed_file_;
  bool follows_gap = false;
  for (const auto& [partition, range] : added_ranges_) {
    const EventReader::Cursor& cursor = progress_.cursors.at(partition);
    needs_file |= cursor && !can_extend(*cursor, range);
    // A standby's first range too: a lost copy of its directory may have had earlier ones.
    follows_gap |= range.start > cursor.value_or(EventPosition{});
  }
  if (needs_file || follows_gap) start_continuation(now, follows_gap);
  append_lines(std::exchange(added_lines_, {}));
  for (const auto& [partition, range] : std::exchange(added_ranges_, {})) {
    progress_.cursors[partition] = range.end;
    progress_.file_ranges.try_emplace(partition, range).first->second.end = range.end;
  }
  save_checkpoint();
  write_files();
}

// The file is a hash of the rest, the encoded Checkpoint and the encoded Progress.
bool EventArchive::load_checkpoint(Time now) {
  const std::filesystem::path path = directory_ / kCheckpointFile;
  if (!std::filesystem::exists(path)) return false;
  std::ifstream file(path, std::ios::binary);
  const std::string content{std::istreambuf_iterator<char>(file), {}};
  ByteReader reader(get_text_bytes(content));
  const std::uint64_t hash = content.size() < sizeof(hash) ? 0 : reader.read<std::uint64_t>();
  if (hash != hash_bytes(reader.get_remaining())) {
    throw InputError(fmt::format(
        "{} is damaged; remove it to continue from the cluster's first unacknowledged events",
        path.string()));
  }
  checkpoint_ = decode<Checkpoint>(reader);
  checkpoint_.format_1_cursors.clear();
  if (!reader.is_at_end()) {
    if (const auto version = ByteReader(reader).read<std::uint32_t>(); version > kFormatVersion) {
      throw InputError(fmt::format("{} has format version {}, and this program reads 1 to {}",
                                   path.string(), version, kFormatVersion));
    }
    progress_ = decode<Progress>(reader);
    progress_.format_version = kFormatVersion;
  }
  // If an operator has moved the file, the last lines may be repeated, but are never lost.
  if (get_file_size() < checkpoint_.offset) {
    const std::string lines = remove_line_hashes(std::move(checkpoint_.lines), checkpoint_.offset);
    start_continuation(now, /*follows_gap=*/false);
    append_lines(lines);
    save_checkpoint();
  }
  return true;
}

void EventArchive::save_checkpoint() const {
  const SharedBytes encoded =
      encode_to_bytes(std::pair<const Checkpoint&, const Progress&>(checkpoint_, progress_));
  ByteWriter content;
  content.write(hash_bytes(encoded.get_view()));
  content.write_bytes(encoded.get_view());
  replace_file_durably(directory_ / kCheckpointFile, content.get_view());
}

void EventArchive::append_lines(std::string_view lines) {
  checkpoint_.lines += add_line_hashes(lines, checkpoint_.offset + checkpoint_.lines.size());
}

void EventArchive::write_files() {
  const std::filesystem::path path = kEventFiles.get_path(directory_, checkpoint_.file_number);
  if (!checkpoint_.lines.empty()) {
    write_durably(path, 0, checkpoint_.offset, get_text_bytes(checkpoint_.lines));
    if (checkpoint_.offset == 0) sync_directory(directory_);
  }
  const std::uint64_t byte_count = checkpoint_.offset + checkpoint_.lines.size();
  tail_hash_ = hash_file_tail(path, byte_count);
  if (progress_.file_ranges.empty()) return;
  const Coverage coverage{fmt::format("{:016x}", progress_.collector_id),
                          checkpoint_.file_number,
                          byte_count,
                          progress_.file_ranges,
                          hash_first_line(path),
                          tail_hash_};
  replace_file_durably(kCoverageFiles.get_path(directory_, checkpoint_.file_number),
                       get_text_bytes(format_coverage(coverage)));
}

// Returns 0 if the current file does not exist.
std::uint64_t EventArchive::get_file_size() const {
  std::error_code error;
  const std::uint64_t size =
      std::filesystem::file_size(kEventFiles.get_path(directory_, checkpoint_.file_number), error);
  return error ? 0 : size;
}

void EventArchive::start_next_file() {
  for (const FileNames& names : {kEventFiles, kCoverageFiles}) {
    for (const std::filesystem::path& path : names.list_files(directory_)) {
      checkpoint_.file_number = std::max(checkpoint_.file_number, names.get_number(path));
    }
  }
  ++checkpoint_.file_number;
  progress_.file_ranges.clear();
  is_unhashed_file_ = false;
  checkpoint_.offset = 0;
  checkpoint_.lines.clear();
}

// The header lets a reader detect a missing file, and interpret the files after it.
std::string EventArchive::format_header(std::string_view event_type, Time time,
                                        std::string_view fields) const {
  return fmt::format(
      R"({{"timestamp":"{}","event_type":"{}","file":{},"cluster_id":"{:016x}","clock":"{}",)"
      R"("partitions":{},"collector_id":"{:016x}"{}}}{})",
      format_time(time), event_type, checkpoint_.file_number, checkpoint_.cluster_id,
      checkpoint_.clock_mode == ClockMode::kLive ? "live" : "capture", progress_.cursors.size(),
      progress_.collector_id, fields, '\n');
}

// Starts the next file of the same cluster.
void EventArchive::start_continuation(Time now, bool follows_gap) {
  const std::uint32_t previous_number = checkpoint_.file_number;
  const std::uint64_t previous_byte_count = checkpoint_.offset;
  start_next_file();
  follows_gap |= checkpoint_.file_number != previous_number + 1;
  std::vector<Generation> generations(progress_.cursors.size());
  std::ranges::transform(progress_.cursors, generations.begin(),
                         [](const auto& cursor) { return cursor ? cursor->generation : 0; });
  for (const auto& [partition, range] : added_ranges_) {
    generations[partition] = range.start.generation;
  }
  append_lines(format_header(
      kFileStartEvent, now,
      fmt::format(R"(,"generations":[{}],"follows_gap":{},"previous_bytes":{},)"
                  R"("previous_tail_hash":"{}")",
                  fmt::join(generations, ","), follows_gap, previous_byte_count, tail_hash_)));
}

}  // namespace chainkeeper
