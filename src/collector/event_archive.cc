#include "collector/event_archive.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include <fmt/format.h>

#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kFilePrefix = "events-";
constexpr const char* kCheckpointFile = "checkpoint";

std::filesystem::path get_file_path(const std::filesystem::path& directory, std::uint32_t number) {
  return directory / fmt::format("{}{:08}.jsonl", kFilePrefix, number);
}

// Returns 0 for a file that the archive did not create.
std::uint32_t get_file_number(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::uint32_t number = 0;
  if (name.starts_with(kFilePrefix)) {
    std::from_chars(name.data() + kFilePrefix.size(), name.data() + name.size(), number);
  }
  return number;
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
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
    if (path == get_file_path(directory, get_file_number(path))) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

EventArchive::EventArchive(std::filesystem::path directory, const ClusterLayout& layout, Time now,
                           std::uint64_t max_file_byte_count)
    : directory_(std::move(directory)), max_file_byte_count_(max_file_byte_count) {
  std::filesystem::create_directories(directory_);
  directory_descriptor_ = FileDescriptor(check_system_call(
      open(directory_.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory_.string()));
  if (flock(directory_descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another collector is writing to {}", directory_.string()));
  }
  if (load_checkpoint()) write_lines();
  const std::uint64_t previous_id = std::exchange(checkpoint_.cluster_id, layout.cluster_id);
  if (previous_id == layout.cluster_id) return;
  start_next_file();
  checkpoint_.clock_mode = layout.clock_mode;
  checkpoint_.cursors.clear();
  const std::string previous_field =
      previous_id == 0 ? "" : fmt::format(R"(,"previous_cluster_id":"{:016x}")", previous_id);
  checkpoint_.lines =
      format_header(kClusterStartEvent, now, previous_field + format_restore_fields(layout));
  save_checkpoint();
  write_lines();
}

void EventArchive::append_lines(std::string lines, std::vector<EventReader::Cursor> cursors) {
  checkpoint_.offset += checkpoint_.lines.size();
  // An operator may have moved or truncated the file.
  const bool is_intact = get_file_size() == checkpoint_.offset;
  if (!is_intact || checkpoint_.offset >= max_file_byte_count_) {
    start_next_file();
    lines.insert(0, format_file_start());
  }
  checkpoint_.lines = std::move(lines);
  checkpoint_.cursors = std::move(cursors);
  save_checkpoint();
  write_lines();
}

// The file is a hash of the rest, and the encoded Checkpoint.
bool EventArchive::load_checkpoint() {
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
  // If an operator has moved the file, the last lines may be repeated, but are never lost.
  if (get_file_size() < checkpoint_.offset) {
    std::string lines = std::move(checkpoint_.lines);
    start_next_file();
    checkpoint_.lines = format_file_start() + lines;
    save_checkpoint();
  }
  return true;
}

void EventArchive::save_checkpoint() const {
  const SharedBytes encoded = encode_to_bytes(checkpoint_);
  ByteWriter content;
  content.write(hash_bytes(encoded.get_view()));
  content.write_bytes(encoded.get_view());
  replace_file_durably(directory_ / kCheckpointFile, content.get_view());
}

void EventArchive::write_lines() const {
  if (checkpoint_.lines.empty()) return;
  write_durably(get_file_path(directory_, checkpoint_.file_number), 0, checkpoint_.offset,
                get_text_bytes(checkpoint_.lines));
  if (checkpoint_.offset == 0) sync_directory(directory_);
}

// Returns 0 if the current file does not exist.
std::uint64_t EventArchive::get_file_size() const {
  std::error_code error;
  const std::uint64_t size =
      std::filesystem::file_size(get_file_path(directory_, checkpoint_.file_number), error);
  return error ? 0 : size;
}

void EventArchive::start_next_file() {
  const std::vector<std::filesystem::path> paths = list_event_files(directory_);
  const std::uint32_t last_number = paths.empty() ? 0 : get_file_number(paths.back());
  checkpoint_.file_number = std::max(checkpoint_.file_number, last_number) + 1;
  checkpoint_.offset = 0;
  checkpoint_.lines.clear();
}

// The header lets a reader detect a missing file, and interpret the files after it.
std::string EventArchive::format_header(std::string_view event_type, Time time,
                                        std::string_view fields) const {
  return fmt::format(
      R"({{"timestamp":"{}","event_type":"{}","file":{},"cluster_id":"{:016x}","clock":"{}"{}}}{})",
      format_time(time), event_type, checkpoint_.file_number, checkpoint_.cluster_id,
      checkpoint_.clock_mode == ClockMode::kLive ? "live" : "capture", fields, '\n');
}

std::string EventArchive::format_file_start() const {
  std::vector<Generation> generations(checkpoint_.cursors.size());
  std::ranges::transform(checkpoint_.cursors, generations.begin(),
                         &EventReader::Cursor::generation);
  return format_header(kFileStartEvent, std::chrono::system_clock::now(),
                       fmt::format(R"(,"generations":[{}])", fmt::join(generations, ",")));
}

}  // namespace chainkeeper
