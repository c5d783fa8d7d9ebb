#include "collector/event_archive.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <random>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "collector/event_line.h"
#include "collector/file_fingerprint.h"
#include "collector/hashed_file.h"
#include "collector/line_hash.h"
#include "net/durable_file.h"

namespace chainkeeper {
namespace {

constexpr const char* kCheckpointFile = "checkpoint";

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

// Only IPv4 prefixes can be both public and a subscriber's.
std::string format_plan_fields(const AddressPlan& plan) {
  const auto format_field = [](const char* key, const auto& prefixes) {
    std::vector<std::string> texts;
    for (const Prefix& prefix : prefixes) {
      if (prefix.address.is_ipv4()) texts.push_back('"' + to_string(prefix) + '"');
    }
    return texts.empty() ? "" : fmt::format(R"(,"{}":[{}])", key, fmt::join(texts, ","));
  };
  return format_field(kPublicPrefixesKey, plan.public_prefixes) +
         format_field(kSubscriberPrefixesKey, plan.subscriber_prefixes);
}

// Returns whether the first line of the plain file at `path` has exactly these `plan_fields`.
bool has_plan_fields(const std::filesystem::path& path, const std::string& plan_fields) {
  std::string line;
  std::getline(std::ifstream(path), line);
  const Json header = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  const Json expected = Json::parse(R"({"file":0)" + plan_fields + "}");
  return std::ranges::all_of(std::array{kPublicPrefixesKey, kSubscriberPrefixesKey},
                             [&](const char* key) {
                               return (header.is_object() ? header.value(key, Json()) : Json()) ==
                                      expected.value(key, Json());
                             });
}

}  // namespace

Time OpenFileState::get_end_time() const {
  Time time;
  for (const EventReader::Cursor& cursor : cursors) {
    if (cursor) time = std::max(time, cursor->time);
  }
  return time;
}

EventArchive::EventArchive(std::filesystem::path directory, const ClusterLayout& layout, Time now,
                           std::uint64_t max_file_byte_count, const AddressPlan& plan)
    : directory_(std::move(directory)),
      max_file_byte_count_(max_file_byte_count),
      plan_fields_(format_plan_fields(plan)) {
  if (std::filesystem::create_directories(directory_)) sync_directory(directory_ / "..");
  directory_descriptor_ = FileDescriptor(check_system_call(
      open(directory_.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + directory_.string()));
  if (flock(directory_descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another collector is writing to {}", directory_.string()));
  }
  progress_.collector_id = generate_collector_id();
  if (load_checkpoint(now)) {
    write_files();
    is_unhashed_file_ = !is_hashed_file(get_file_path());
  }
  progress_.cursors.resize(layout.partition_count);
  const std::uint64_t previous_id = std::exchange(checkpoint_.cluster_id, layout.cluster_id);
  if (previous_id == layout.cluster_id) {
    // A look-up takes an address's role from the header, so no later event may follow an old one.
    if (!has_plan_fields(get_file_path(), plan_fields_)) close_file(now);
    return;
  }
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

void EventArchive::replace_collector_id(Time now) {
  progress_.collector_id = generate_collector_id();
  close_file(now);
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
    if (cursor && !can_extend(*cursor, range)) {
      needs_file = true;
      ++gap_count_;
    }
    // The first range too: a lost copy of this directory may have had earlier ones.
    follows_gap |= range.start > cursor.value_or(EventPosition{});
  }
  if (follows_gap) ++gap_count_;
  if (needs_file || follows_gap) start_continuation(now, follows_gap);
  append_lines(std::exchange(added_lines_, {}));
  for (const auto& [partition, range] : std::exchange(added_ranges_, {})) {
    progress_.cursors[partition] = range.end;
    progress_.file_ranges.try_emplace(partition, range).first->second.end = range.end;
  }
  save_checkpoint();
  write_files();
}

OpenFileState EventArchive::get_open_file() const {
  return {fmt::format("{:016x}", checkpoint_.cluster_id),
          checkpoint_.clock_mode,
          checkpoint_.file_number,
          progress_.file_ranges,
          progress_.cursors,
          gap_count_,
          checkpoint_.offset + checkpoint_.lines.size()};
}

Duration EventArchive::get_open_duration() const {
  Duration duration{};
  for (const auto& [partition, range] : progress_.file_ranges) {
    if (range.start.time != Time{})
      duration = std::max(duration, range.end.time - range.start.time);
  }
  return duration;
}

void EventArchive::close_file(Time now) {
  checkpoint_.offset += checkpoint_.lines.size();
  start_continuation(now, /*follows_gap=*/false);
  save_checkpoint();
  write_files();
}

void EventArchive::set_address_plan(const AddressPlan& plan, Time now) {
  const std::string fields = format_plan_fields(plan);
  if (std::exchange(plan_fields_, fields) != fields) close_file(now);
}

// The file's content is the encoded Checkpoint and the encoded Progress.
bool EventArchive::load_checkpoint(Time now) {
  const std::filesystem::path path = directory_ / kCheckpointFile;
  if (!std::filesystem::exists(path)) return false;
  const std::optional<SharedBytes> content = read_hashed_file(path);
  if (!content) {
    throw InputError(fmt::format(
        "{} is damaged; remove it to continue from the cluster's first unacknowledged events",
        path.string()));
  }
  ByteReader reader(content->get_view());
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
  // If an operator has moved the file or restored an earlier checkpoint, the last lines may be
  // repeated, but are never lost.
  if (get_file_size() < checkpoint_.offset || exists(get_sealed_path(get_file_path()))) {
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
  write_hashed_file(directory_ / kCheckpointFile, encoded.get_view());
}

void EventArchive::append_lines(std::string_view lines) {
  checkpoint_.lines += add_line_hashes(lines, checkpoint_.offset + checkpoint_.lines.size());
}

void EventArchive::write_files() {
  const std::filesystem::path path = get_file_path();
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
  replace_file_durably(get_coverage_path(path), get_text_bytes(format_coverage(coverage)));
}

std::filesystem::path EventArchive::get_file_path() const {
  return get_plain_path(directory_, checkpoint_.file_number);
}

// Returns 0 if the current file does not exist.
std::uint64_t EventArchive::get_file_size() const {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(get_file_path(), error);
  return error ? 0 : size;
}

void EventArchive::start_next_file() {
  checkpoint_.file_number =
      std::max(checkpoint_.file_number, find_last_file_number(directory_)) + 1;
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
      R"("partitions":{},"collector_id":"{:016x}"{}{}}}{})",
      format_time(time), event_type, checkpoint_.file_number, checkpoint_.cluster_id,
      checkpoint_.clock_mode == ClockMode::kLive ? "live" : "capture", progress_.cursors.size(),
      progress_.collector_id, plan_fields_, fields, '\n');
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
