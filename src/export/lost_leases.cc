#include "export/lost_leases.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/sealed_file.h"
#include "config/units.h"
#include "export/file_description.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// Each open lease has an event within this time: its allocation, or a kHeldBlockEvent.
constexpr Duration kMaxLeaseEventInterval = std::chrono::hours(25);
constexpr Duration kRollbackMargin = std::chrono::minutes(1);

// Orders the events of one partition in all clusters. The first element is the cluster's start.
using HistoryPosition = std::tuple<Time, Generation, std::uint64_t>;

struct ArchivedFile {
  std::filesystem::path path;
  Json header;
  std::string cluster_id;
  Time header_time;
  PartitionRanges ranges;
};

struct LeaseChange {
  // A timer's release has the sequence number of the next packet, which can allocate the block.
  std::tuple<HistoryPosition, Time, bool> order;
  std::string subscriber;
  std::string line;

  bool is_open() const { return std::get<bool>(order); }
};

// The events that one rollback has undone.
struct UndoneLog {
  Rollback rollback;
  HistoryPosition start;
  HistoryPosition end;
  // The first and the last change, by the block's address and first port.
  std::map<std::pair<std::string, std::uint16_t>, std::pair<LeaseChange, LeaseChange>> blocks;
};

void read_or_skip_file(const std::filesystem::path& path,
                       const std::function<void(const std::filesystem::path&)>& read) {
  try {
    read_unless_removed(path, read);
  } catch (const std::exception& error) {
    spdlog::error("the export finds no lost leases in {}: {}", path.string(), error.what());
  }
}

std::vector<ArchivedFile> list_archived_files(const std::filesystem::path& root) {
  std::vector<ArchivedFile> files;
  for (const std::filesystem::path& directory : add_copy_directories({root})) {
    for (const std::filesystem::path& listed_path : list_event_files(directory)) {
      read_or_skip_file(listed_path, [&](const std::filesystem::path& path) {
        const FileDescription description = read_file_description(path);
        const Json header = Json::parse(description.header);
        files.push_back({path, header, header.at("cluster_id"),
                         parse_time_field(header, "timestamp"),
                         description.coverage ? description.coverage->ranges : PartitionRanges{}});
      });
    }
  }
  return files;
}

// Returns that of the cluster that ran before the one of `file`.
std::size_t find_previous_partition_count(const ArchivedFile& file,
                                          const std::vector<ArchivedFile>& files) {
  const Time restore_time = parse_time_field(file.header, "restored_at");
  std::pair<Time, std::size_t> latest;
  for (const ArchivedFile& other : files) {
    if (other.cluster_id != file.cluster_id && other.header_time < restore_time)
      latest = std::max(latest, {other.header_time, other.header.value("partitions", 0U)});
  }
  return latest.second;
}

std::vector<Rollback> parse_restores(const ArchivedFile& file,
                                     const std::vector<ArchivedFile>& files) {
  std::vector<Rollback> restores;
  if (!file.header.contains("saved_partitions")) return restores;
  const Json& partitions = file.header.at("saved_partitions");
  // Another number of partitions ends every lease, and the NAT emits no release for it.
  const bool is_repartition =
      partitions.size() != file.header.value("partitions", partitions.size());
  if (!is_repartition && !file.header.value("outdated", false)) return restores;
  for (const Json& saved : partitions) {
    restores.push_back(
        {.cluster_id = file.cluster_id,
         .partition = static_cast<std::uint32_t>(restores.size()),
         .sequence = is_repartition ? 0 : saved.at("next_sequence").get<std::uint64_t>(),
         .timestamp = file.header.at("restored_at"),
         .kept_cluster_id = file.header.at("restored_from"),
         .kept_generation = saved.at("generation"),
         .kept_time = parse_time_field(saved, "time")});
  }
  // The set has no state of any further partition.
  for (const std::size_t count = find_previous_partition_count(file, files);
       restores.size() < count;) {
    restores.push_back({.cluster_id = file.cluster_id,
                        .partition = static_cast<std::uint32_t>(restores.size()),
                        .timestamp = file.header.at("restored_at")});
  }
  return restores;
}

// Returns the opposite of `change`, at the time of `rollback`.
std::string format_inverse(const Rollback& rollback, const LeaseChange& change) {
  Json fields = Json::parse(change.line);
  for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) fields.erase(key);
  fields["action"] = change.is_open() ? "release" : "allocate";
  fields["undone"] = true;
  return format_event(parse_time(rollback.timestamp), kBlockEvent, rollback.partition,
                      rollback.sequence, fields);
}

std::vector<std::string> list_inverses(const UndoneLog& log) {
  std::vector<std::string> lines;
  for (const auto& [block, changes] : log.blocks) {
    const auto& [first, last] = changes;
    // The state has the lease that `first` has ended. The receiver has that of `last`.
    const bool has_lease = log.rollback.sequence != 0 && !first.is_open();
    if (has_lease && last.is_open() && first.subscriber == last.subscriber) continue;
    if (last.is_open()) lines.push_back(format_inverse(log.rollback, last));
    if (has_lease) lines.push_back(format_inverse(log.rollback, first));
  }
  return lines;
}

// Invariant: each log has every record that the receiver got between its start and its end, also
// the inverses of earlier logs.
class RollbackScanner {
 public:
  RollbackScanner(std::vector<ArchivedFile> files, const Rollback& rollback)
      : files_(std::move(files)) {
    for (const ArchivedFile& file : files_) {
      Time& start = cluster_starts_.try_emplace(file.cluster_id, kNever).first->second;
      start = std::min(start, file.header_time);
    }
    window_ = {find_first_needed_time(rollback) - kRollbackMargin,
               parse_time(rollback.timestamp) + kRollbackMargin};
    add_rollback(rollback);
    std::set<std::string> cluster_ids;
    for (const ArchivedFile& file : files_) {
      if (!file.header.contains("restored_from") || !cluster_ids.insert(file.cluster_id).second)
        continue;
      for (const Rollback& restore : parse_restores(file, files_)) add_rollback(restore);
    }
    for (bool is_wider = true; is_wider; is_wider = widen_window())
      visit_files(&RollbackScanner::read_recoveries);
    visit_files(&RollbackScanner::read_leases);
    for (const UndoneLog& log : logs_ | std::views::values) {
      for (const std::string& line : list_inverses(log))
        add_lease_event(log.end, *peek_prefix(line), line);
    }
  }

  // Calls `visit` with each rollback whose events it has read completely, and with its releases.
  void visit_releases(
      const std::function<void(const Rollback&, std::vector<std::string>)>& visit) const {
    for (const auto& [key, log] : logs_) {
      if (find_first_needed_time(log.rollback) < window_.start ||
          parse_time(log.rollback.timestamp) >= window_.end) {
        continue;
      }
      visit(log.rollback, list_inverses(log));
    }
  }

 private:
  HistoryPosition make_position(const std::string& cluster_id, Generation generation,
                                std::uint64_t sequence) const {
    const auto start = cluster_starts_.find(cluster_id);
    return {start == cluster_starts_.end() ? Time{} : start->second, generation, sequence};
  }

  Time find_first_needed_time(const Rollback& rollback) const {
    if (rollback.sequence != 0) return rollback.kept_time;
    const HistoryPosition end = make_position(rollback.cluster_id, rollback.generation, 0);
    Time last_time;
    for (const ArchivedFile& file : files_) {
      const auto range = file.ranges.find(rollback.partition);
      if (range != file.ranges.end() &&
          make_position(file.cluster_id, range->second.end.generation, 0) < end) {
        last_time = std::max(last_time, range->second.end.time);
      }
    }
    return (last_time == Time{} ? parse_time(rollback.timestamp) : last_time) -
           kMaxLeaseEventInterval;
  }

  // Returns whether the rollbacks within the window need earlier events.
  bool widen_window() {
    const Time start = window_.start;
    for (const UndoneLog& log : logs_ | std::views::values) {
      const Time time = parse_time(log.rollback.timestamp);
      if (time >= start && time < window_.end)
        window_.start =
            std::min(window_.start, find_first_needed_time(log.rollback) - kRollbackMargin);
    }
    return window_.start < start;
  }

  void add_rollback(const Rollback& rollback) {
    const HistoryPosition start =
        rollback.sequence == 0
            ? HistoryPosition{}
            : make_position(rollback.kept_cluster_id, rollback.kept_generation, rollback.sequence);
    const HistoryPosition end = make_position(rollback.cluster_id, rollback.generation, 0);
    logs_.try_emplace({rollback.partition, end}, UndoneLog{rollback, start, end});
  }

  void visit_files(void (RollbackScanner::*read)(const ArchivedFile&,
                                                 const std::filesystem::path&)) {
    for (const ArchivedFile& file : files_) {
      const bool is_in_window = std::ranges::any_of(file.ranges, [&](const auto& entry) {
        return entry.second.start.time < window_.end && entry.second.end.time >= window_.start;
      });
      if (is_in_window) read_or_skip_file(file.path, std::bind_front(read, this, std::cref(file)));
    }
  }

  void read_recoveries(const ArchivedFile& file, const std::filesystem::path& path) {
    if (is_sealed_path(path) && !SealedFile(path).has_events({}, kPartitionRecoveredEvent)) return;
    scan_event_lines(
        path,
        [](std::string_view line) {
          const std::optional<EventPrefix> prefix = peek_prefix(line);
          return prefix && prefix->event_type == kPartitionRecoveredEvent;
        },
        [&](std::string_view line) { add_rollback(parse_recovery(file.cluster_id, line)); });
  }

  void read_leases(const ArchivedFile& file, const std::filesystem::path& path) {
    std::map<std::uint32_t, Generation> generations;
    for (const auto& [partition, range] : file.ranges)
      generations[partition] = range.start.generation;
    const auto is_selected = [](std::string_view line) {
      const std::optional<EventPrefix> prefix = peek_prefix(line);
      return prefix && (prefix->event_type == kBlockEvent || prefix->is_repeated_block() ||
                        prefix->event_type == kHeldBlockEvent ||
                        prefix->event_type == kPartitionRecoveredEvent);
    };
    scan_event_lines(path, is_selected, [&](std::string_view line) {
      const EventPrefix prefix = *peek_prefix(line);
      if (prefix.event_type == kPartitionRecoveredEvent) {
        generations[prefix.partition] = parse_recovery(file.cluster_id, line).generation;
      } else if (const auto found = generations.find(prefix.partition);
                 found != generations.end()) {
        add_lease_event(make_position(file.cluster_id, found->second, prefix.sequence), prefix,
                        line);
      }
    });
  }

  // A timer's event has the sequence number of the next record, so only `time` shows whether a
  // state that ends before that record has it.
  std::vector<UndoneLog*> list_undone_logs(std::uint32_t partition, const HistoryPosition& position,
                                           Time time, bool is_release) {
    std::vector<UndoneLog*> logs;
    for (auto entry = logs_.upper_bound({partition, position});
         entry != logs_.end() && entry->first.first == partition; ++entry) {
      UndoneLog& log = entry->second;
      const bool is_kept_release =
          is_release && log.rollback.sequence != 0 && time <= log.rollback.kept_time;
      if (is_kept_release ? log.start < position : log.start <= position) logs.push_back(&log);
    }
    return logs;
  }

  void add_lease_event(const HistoryPosition& position, const EventPrefix& prefix,
                       std::string_view line) {
    const Time time = parse_time(prefix.timestamp);
    // Most events are not undone, and need no parsing.
    if (time < window_.start ||
        list_undone_logs(prefix.partition, position, time, /*is_release=*/false).empty())
      return;
    const Json event = Json::parse(line);
    if (!is_lease_event(event)) return;
    const bool is_open = event.value("action", "") != "release";
    const LeaseChange change{
        {position, time, is_open}, event.at("subscriber_ip"), std::string(line)};
    for (UndoneLog* log : list_undone_logs(prefix.partition, position, time, !is_open)) {
      // Any state but an empty one can have a lease whose daily confirmation is undone.
      if (prefix.event_type == kHeldBlockEvent && log->rollback.sequence != 0) continue;
      auto& [first, last] =
          log->blocks.try_emplace({event.at("public_ip"), event.at("first_port")}, change, change)
              .first->second;
      if (change.order < first.order) first = change;
      if (change.order > last.order) last = change;
    }
  }

  std::vector<ArchivedFile> files_;
  std::map<std::string, Time> cluster_starts_;
  TimeInterval window_;
  std::map<std::pair<std::uint32_t, HistoryPosition>, UndoneLog> logs_;  // By partition and `end`.
};

}  // namespace

// The survivor executes its stamps up to the event's sequence number again, so they count as kept.
Rollback parse_recovery(const std::string& cluster_id, std::string_view line) {
  const Json event = Json::parse(line);
  const Generation generation = event.at("generation");
  return {.cluster_id = cluster_id,
          .partition = event.at("partition"),
          .generation = generation,
          .sequence = event.at("sequence"),
          .timestamp = event.at("timestamp"),
          .kept_cluster_id = cluster_id,
          .kept_generation = event.value("kept_generation", generation - 1),
          .kept_time = event.contains("kept_until")
                           ? parse_time_field(event, "kept_until")
                           : parse_time_field(event, "timestamp") - kMaxLeaseEventInterval};
}

std::vector<Rollback> LostLeases::list_restores(const std::string& cluster_id) const {
  const std::vector<ArchivedFile> files = list_archived_files(directory_);
  for (const ArchivedFile& file : files) {
    if (file.cluster_id == cluster_id && file.header.contains("restored_from"))
      return parse_restores(file, files);
  }
  return {};
}

const std::vector<std::string>& LostLeases::find_releases(const Rollback& rollback) {
  if (!releases_.contains(rollback.get_key())) {
    releases_.clear();
    RollbackScanner(list_archived_files(directory_), rollback)
        .visit_releases([&](const Rollback& found, std::vector<std::string> lines) {
          releases_[found.get_key()] = std::move(lines);
        });
  }
  return releases_[rollback.get_key()];
}

}  // namespace chainkeeper
