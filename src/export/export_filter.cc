#include "export/export_filter.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "runtime/event.h"

namespace chainkeeper {

ExportFilter::ExportFilter(const ExportProgress& progress, const CollectedRanges& read_ranges,
                           const std::string& cluster_id, const PartitionRanges& file_ranges) {
  const auto add_selection = [&](const ExportSelection& source, const CollectedRanges& delivered) {
    Selection& selection =
        selections_.emplace_back(Selection{source.event_types, format_time(source.start_time)});
    for (const auto& [partition, range] : file_ranges) {
      const Generation generation = range.end.generation;
      const auto end = delivered.find_range_end(cluster_id, partition,
                                                std::max(range.start, {.generation = generation}));
      if (!end) continue;
      selection.delivered_prefixes[partition] = {
          end->next_sequence,
          range.start.generation == generation ? std::nullopt : std::optional(generation)};
    }
  };
  add_selection(progress.selection, read_ranges);
  for (const auto& [selection, ranges] : progress.other_deliveries) {
    add_selection(selection, ranges);
  }
}

bool ExportFilter::check_needed(const EventPrefix& prefix, std::string_view line) {
  bool is_delivered = false;
  for (Selection& selection : selections_) is_delivered |= selection.check_delivered(prefix, line);
  return !is_delivered && selections_.front().contains(prefix);
}

bool ExportFilter::Selection::contains(const EventPrefix& prefix) const {
  return prefix.timestamp >= start_timestamp && event_types.contains(prefix.event_type);
}

// An event's sequence number is at least its batch's first. So one below the end of a range belongs
// to a batch of that range. Those equal to the end, such as the events of timers, are repeated.
bool ExportFilter::Selection::check_delivered(const EventPrefix& prefix, std::string_view line) {
  const auto found = delivered_prefixes.find(prefix.partition);
  if (found == delivered_prefixes.end()) return false;
  auto& [end_sequence, awaited_generation] = found->second;
  if (awaited_generation && prefix.event_type == kPartitionRecoveredEvent &&
      Json::parse(line).value("generation", Generation{0}) == *awaited_generation) {
    awaited_generation.reset();
  }
  return !awaited_generation && prefix.sequence < end_sequence && contains(prefix);
}

}  // namespace chainkeeper
