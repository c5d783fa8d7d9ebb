#include "collector/log_merger.h"

#include <algorithm>
#include <set>
#include <tuple>

#include <fmt/core.h>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

struct ParsedLine {
  std::string_view text;
  Json event;
  std::uint64_t sequence = 0;
  Time time;
};

// What one file has of one generation.
struct Span {
  const FileSummary* file = nullptr;
  std::optional<Generation> generation;
  // These two are from a Coverage.
  std::optional<EventPosition> start_position;
  std::optional<EventPosition> end_position;
  bool is_generation_start = false;
  Time first_time = kNever;  // The span has every event after this time.
  Time stamp_time = kNever;  // Its earliest time that is certainly no overdue timer's.
  std::optional<SavedPartition> end;
  Json recovery;
  std::vector<ParsedLine> lines;

  void extend_to_batch(std::uint64_t next_sequence, Time time) {
    extend_to(next_sequence, time);
    stamp_time = std::min(stamp_time, time);
  }

  void extend_to(std::uint64_t next_sequence, Time time) {
    const SavedPartition previous = end.value_or(SavedPartition{});
    end = {0, std::max(previous.next_sequence, next_sequence), std::max(previous.time, time)};
  }
};

std::string describe_gap(const FileSummary& file) {
  if (file.follows_missing_file) return fmt::format("event file {} is missing", file.number - 1);
  if (file.header.at("event_type") == kFileStartEvent && !file.header.value("follows_gap", false)) {
    return fmt::format("event file {} is incomplete, or has no coverage file", file.number - 1);
  }
  return "another collector may have taken events; add its directory with --events-dir";
}

Span start_span(const FileSummary& file, const LogSegment& segment, std::uint32_t partition) {
  Span span{.file = &file,
            .start_position = segment.start,
            .first_time = segment.first_time,
            .stamp_time = segment.stamp_time};
  const auto generations = file.header.find("generations");
  if (generations != file.header.end() && partition < generations->size())
    span.generation = generations->at(partition);
  if (segment.start) {
    span.generation = segment.start->generation;
    span.is_generation_start = *segment.start == EventPosition{};
    span.first_time = segment.start->time;
    // Commit 2b51db1 wrote no time if it reached a restored cluster before the first batch.
    if (span.first_time != Time{}) span.stamp_time = span.first_time;
  } else if (file.is_format_1() && file.header.contains("restored_from")) {
    // Format 1 had one collector per cluster.
    span.is_generation_start =
        file.header.value("previous_cluster_id", "") == file.header.value("restored_from", "");
    if (span.is_generation_start) span.generation = 0;
  }
  return span;
}

// The survivor's log, which the collector has read without a gap, ends at the kept position. A
// deposed leader of commit 2b51db1 reported a later time with an earlier sequence number.
void extend_to_kept_position(const Json& recovery, Span& span) {
  if (!recovery.contains("kept_until")) return;
  const Generation generation = recovery.value("kept_generation", span.generation.value_or(0));
  const std::uint64_t sequence = get_kept_sequence(recovery);
  const Time time = parse_time_field(recovery, "kept_until");
  if (generation != span.generation.value_or(generation) || time < span.first_time ||
      (span.start_position && sequence < span.start_position->next_sequence)) {
    return;
  }
  span.extend_to_batch(sequence, time);
}

// A save waited until every event was collected.
void extend_to_format_1_save(std::uint32_t partition, Span& span) {
  const FileSummary& file = *span.file;
  if (!file.is_format_1() || file.next == nullptr) return;
  const Json& header = file.next->header;
  const std::string cluster_id = file.header.at("cluster_id");
  if (header.value("restored_from", "") == cluster_id &&
      header.value("previous_cluster_id", "") == cluster_id) {
    const SavedPartition saved = get_saved_partition(header, partition);
    span.extend_to_batch(saved.next_sequence, saved.time);
  }
}

void add_line(ParsedLine line, Span& span) {
  // The file may end within the line's batch, and the store's events begin that.
  if (line.event.at("event_type") == kBlockEvent) {
    span.extend_to(line.sequence, line.time - kTimestampResolution);
  } else if (line.event.at("event_type") == kChainChangedEvent) {
    line.sequence = line.event.at("first_sequence");
  }
  span.lines.push_back(std::move(line));
}

void append_spans(const FileSummary& file, std::uint32_t partition, std::uint16_t port,
                  std::vector<Span>& spans) {
  static const LogSegment empty_segment;
  const auto found = file.segments.find(partition);
  const LogSegment& segment = found == file.segments.end() ? empty_segment : found->second;
  Span span = start_span(file, segment, partition);
  const auto finish_span = [&] {
    if (segment.end && segment.end->generation == span.generation) {
      span.end_position = segment.end;
      span.extend_to_batch(segment.end->next_sequence, segment.end->time);
    }
    if (!span.end) return;
    span.first_time = std::min(span.first_time, span.stamp_time);
    spans.push_back(std::move(span));
  };
  for (const LogLine& line : segment.lines) {
    if (port < line.first_port || port > line.last_port) continue;
    ParsedLine parsed{line.text, Json::parse(line.text)};
    parsed.sequence = parsed.event.at("sequence");
    parsed.time = parse_time_field(parsed.event, "timestamp");
    if (parsed.event.at("event_type") != kPartitionRecoveredEvent) {
      add_line(std::move(parsed), span);
      continue;
    }
    const Generation generation = parsed.event.at("generation");
    // The events that a recovery repeats can include that of the previous one.
    if (generation < span.generation) continue;
    if (generation != span.generation) {
      if (!span.recovery.is_null()) span.extend_to(0, span.first_time);
      extend_to_kept_position(parsed.event, span);
      finish_span();
    }
    span = {.file = &file,
            .generation = generation,
            .is_generation_start = true,
            .first_time = parsed.time,
            .stamp_time = parsed.time,
            .recovery = std::move(parsed.event)};
    span.extend_to(0, parsed.time - kTimestampResolution);
  }
  if (segment.last_event)
    span.extend_to(segment.last_event->next_sequence, segment.last_event->time);
  extend_to_format_1_save(partition, span);
  finish_span();
}

// Only a Coverage has the generation in which a collector found the cluster.
void assign_generations(std::vector<Span>& spans) {
  for (Span& span : spans) {
    if (span.generation) continue;
    Generation generation = 0;
    for (const Span& other : spans) {
      if (other.generation && other.file != span.file && other.stamp_time <= span.end->time &&
          span.file->header.at("clock") == "live") {
        generation = std::max(generation, *other.generation);
      }
    }
    span.generation = generation;
  }
}

// Builds the runs of one generation from its spans, which must be sorted by their starts.
class RunBuilder {
 public:
  explicit RunBuilder(GenerationLog& log) : log_(log) {}

  void add_span(Span& span) {
    if (log_.runs.empty()) log_.has_start = span.is_generation_start;
    if (!span.recovery.is_null()) {
      log_.recovery = span.recovery;
      log_.has_preceding_file |= !span.file->follows_missing_file;
    }
    if (log_.runs.empty() || !continues_run(span)) {
      finish_run();
      log_.runs.push_back({*span.end, describe_gap(*span.file), span.first_time});
    }
    LogRun& run = log_.runs.back();
    log_.start_time = std::min(log_.start_time, span.stamp_time);
    run.end = {*span.generation, std::max(run.end.next_sequence, span.end->next_sequence),
               std::max(run.end.time, span.end->time)};
    end_position_ = std::max(end_position_, span.end_position);
    first_files_.insert(span.file->first_of_series);
    // A collector that takes over repeats the events that its predecessor had not acknowledged.
    for (ParsedLine& line : span.lines) {
      if (texts_.insert(line.text).second) lines_.push_back(std::move(line));
    }
  }

  void finish_run() {
    std::ranges::stable_sort(
        lines_, {}, [](const ParsedLine& line) { return std::tie(line.sequence, line.time); });
    for (ParsedLine& line : lines_) log_.runs.back().events.push_back(std::move(line.event));
    lines_.clear();
    first_files_.clear();
  }

 private:
  bool continues_run(const Span& span) const {
    if (span.is_generation_start) return true;
    if (span.start_position && end_position_ && *span.start_position <= *end_position_) return true;
    const SavedPartition& end = log_.runs.back().end;
    if (span.start_position && span.first_time == end.time &&
        span.start_position->next_sequence == end.next_sequence)
      return true;
    return span.first_time < end.time || first_files_.contains(span.file->first_of_series);
  }

  GenerationLog& log_;
  std::optional<EventPosition> end_position_;
  std::set<const FileSummary*> first_files_;  // Of the series in the current run.
  std::vector<ParsedLine> lines_;             // Of the current run.
  std::set<std::string_view> texts_;
};

}  // namespace

std::map<Generation, GenerationLog> merge_logs(const std::vector<const FileSummary*>& files,
                                               std::uint32_t partition, std::uint16_t port) {
  std::vector<Span> spans;
  for (const FileSummary* file : files) append_spans(*file, partition, port, spans);
  assign_generations(spans);
  std::ranges::stable_sort(spans, {}, [](const Span& span) {
    return std::tuple(!span.is_generation_start, span.first_time, span.start_position);
  });
  std::map<Generation, GenerationLog> logs;
  std::map<Generation, RunBuilder> builders;
  for (Span& span : spans) {
    builders.try_emplace(*span.generation, logs[*span.generation]).first->second.add_span(span);
  }
  for (auto& [generation, builder] : builders) builder.finish_run();
  return logs;
}

SavedPartition get_saved_partition(const Json& header, std::uint32_t partition) {
  const Json& saved = header.at("saved_partitions").at(partition);
  return {saved.at("generation"), saved.at("next_sequence"), parse_time_field(saved, "time")};
}

}  // namespace chainkeeper
