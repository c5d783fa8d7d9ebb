#include "collector/log_merger.h"

#include <algorithm>
#include <tuple>

#include <fmt/core.h>

#include "collector/event_query.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

// The store reports an offset at most this long after it has begun.
constexpr Duration kClockOffsetDelay = 1s;

std::string describe_gap(const FileSummary& file) {
  if (file.follows_missing_file()) return fmt::format("event file {} is missing", file.number - 1);
  if (file.previous != nullptr && file.previous->is_truncated) {
    return fmt::format("event file {} is truncated", file.number - 1);
  }
  return "another collector may have taken events; add its directory with --events-dir";
}

EventPosition find_start(const FileSummary& file, std::uint32_t partition) {
  const LogSegment& segment = file.segments.at(partition);
  if (segment.start) return *segment.start;
  EventPosition start;
  start.time = segment.lines.empty()
                   ? segment.last_event->time
                   : parse_time_field(Json::parse(segment.lines.front().text), "timestamp");
  const Json generations = file.header.value("generations", Json::array());
  if (partition < generations.size()) start.generation = generations.at(partition);
  return start;
}

ClockOffsetInterval parse_clock_offset(const Json& event) {
  const Time time = parse_time_field(event, "timestamp");
  const double limit = to_seconds(kNever.time_since_epoch()) - 1;
  const std::chrono::duration<double> offset(
      std::clamp(event.at("offset_seconds").get<double>(), -limit, limit));
  return {{time - kClockOffsetDelay, time + kClockOffsetInterval + kClockOffsetDelay},
          std::chrono::duration_cast<Duration>(offset)};
}

}  // namespace

LogMerger::LogMerger(const std::vector<const FileSummary*>& files, std::uint32_t partition,
                     std::uint16_t port)
    : partition_(partition), port_(port) {
  static const LogSegment empty_segment;
  std::optional<std::string> gap_cause;  // Set while no run is open.
  const FileSummary* previous = nullptr;
  for (const FileSummary* file : files) {
    if (std::exchange(previous, file) != file->previous || !file->continues_previous_file()) {
      gap_cause = describe_gap(*file);
    }
    const auto found = file->segments.find(partition);
    const bool has_segment = found != file->segments.end();
    if (gap_cause && has_segment) {
      runs_.push_back({find_start(*file, partition), *std::exchange(gap_cause, std::nullopt)});
    }
    if (!gap_cause) {
      runs_.back().parts.push_back({file, has_segment ? &found->second : &empty_segment});
    }
  }
  std::ranges::stable_sort(runs_, {}, [](const Run& run) {
    const bool is_cluster_start = run.parts.front().segment->start == EventPosition{};
    return std::tuple(!is_cluster_start, run.start.generation, run.start.time, run.start.batch);
  });
}

bool LogMerger::has_cluster_start() const {
  return !runs_.empty() && runs_.front().parts.front().segment->start == EventPosition{};
}

std::optional<Time> LogMerger::get_start_time() const {
  return runs_.empty() ? std::nullopt : std::optional(runs_.front().start.time);
}

void LogMerger::merge_into(LeaseHistory& history, std::vector<ClockOffsetInterval>& clock_offsets) {
  for (const Run& run : runs_) {
    if (follows_gap(run, history)) {
      if (&run != &runs_.front()) history.handle_gap(run.gap_cause);
      history.advance_to({run.start.generation, run.start.next_sequence, run.start.time});
    }
    merge_run(run, history, clock_offsets);
    advance_to_save(*run.parts.back().file, history);
  }
}

bool LogMerger::follows_gap(const Run& run, const LeaseHistory& history) const {
  const std::optional<EventPosition>& start = run.parts.front().segment->start;
  if (start && *start <= end_.value_or(EventPosition{})) return false;
  const SavedPartition& position = history.get_position();
  return run.start.generation > position.generation || run.start.time >= position.time;
}

// A collector that takes over repeats the events that its predecessor had not acknowledged.
void LogMerger::merge_run(const Run& run, LeaseHistory& history,
                          std::vector<ClockOffsetInterval>& clock_offsets) {
  Generation generation = run.start.generation;
  if (!run.parts.front().segment->start && run.start.time >= history.get_position().time) {
    generation = history.get_position().generation;
  }
  for (const auto& [file, segment] : run.parts) {
    for (const auto& [line, first_port, last_port] : segment->lines) {
      if (port_ < first_port || port_ > last_port) continue;
      const Json event = Json::parse(line);
      const Json& type = event.at("event_type");
      if (type == kClockOffsetEvent) {
        clock_offsets.push_back(parse_clock_offset(event));
      } else if (type == kPartitionRecoveredEvent) {
        generation = event.at("generation");
        if (generation > history.get_position().generation) history.handle_recovery(event);
      } else if (generation == history.get_position().generation &&
                 merged_lines_.emplace(generation, line).second) {
        history.handle_block(event);
      }
    }
    end_ = std::max(end_, segment->end);
    if (const auto& end = segment->end ? segment->end : segment->last_event) {
      history.advance_to({generation, end->next_sequence, end->time});
    }
  }
}

// A save waited until every event was collected, and format 1 had one collector per cluster.
void LogMerger::advance_to_save(const FileSummary& file, LeaseHistory& history) const {
  if (!file.is_format_1() || file.next == nullptr) return;
  const Json& header = file.next->header;
  const std::string cluster_id = file.header.at("cluster_id");
  if (header.value("restored_from", "") == cluster_id &&
      header.value("previous_cluster_id", "") == cluster_id) {
    SavedPartition saved = get_saved_partition(header, partition_);
    saved.generation = std::min(saved.generation, history.get_position().generation);
    history.advance_to(saved);
  }
}

SavedPartition get_saved_partition(const Json& header, std::uint32_t partition) {
  const Json& saved = header.at("saved_partitions").at(partition);
  return {saved.at("generation"), saved.at("next_sequence"), parse_time_field(saved, "time")};
}

}  // namespace chainkeeper
