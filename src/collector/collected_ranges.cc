#include "collector/collected_ranges.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace chainkeeper {
namespace {

// A range across a recovery has only the batches that the recovery kept, and another collector may
// have lost ones between the same positions. So its first part is in a list of its own.
std::vector<std::pair<LogKey, EventRange>> split_ranges(const std::string& cluster_id,
                                                        const PartitionRanges& ranges) {
  std::vector<std::pair<LogKey, EventRange>> parts;
  for (const auto& [partition, range] : ranges) {
    const EventPosition middle = std::max(range.start, {.generation = range.end.generation});
    if (range.start < middle)
      parts.push_back({{cluster_id, partition, true}, {range.start, middle}});
    if (middle < range.end) parts.push_back({{cluster_id, partition, false}, {middle, range.end}});
  }
  return parts;
}

void join_range(EventRange range, std::vector<EventRange>& ranges) {
  std::erase_if(ranges, [&](const EventRange& other) {
    if (other.end < range.start || range.end < other.start) return false;
    range = {std::min(range.start, other.start), std::max(range.end, other.end)};
    return true;
  });
  ranges.push_back(range);
}

}  // namespace

void CollectedRanges::add_ranges(const std::string& cluster_id, const PartitionRanges& ranges) {
  for (const auto& [key, range] : split_ranges(cluster_id, ranges)) join_range(range, logs[key]);
}

void CollectedRanges::add_set(const CollectedRanges& other) {
  for (const auto& [key, ranges] : other.logs) {
    for (const EventRange& range : ranges) join_range(range, logs[key]);
  }
}

void CollectedRanges::remove_set(const CollectedRanges& other) {
  for (const auto& [key, removed_ranges] : other.logs) {
    const auto found = logs.find(key);
    if (found == logs.end()) continue;
    std::vector<EventRange>& ranges = found->second;
    for (const EventRange& removed : removed_ranges) {
      for (const auto& [start, end] : std::exchange(ranges, {})) {
        if (start < removed.start) ranges.push_back({start, std::min(end, removed.start)});
        if (removed.end < end) ranges.push_back({std::max(start, removed.end), end});
      }
    }
    if (ranges.empty()) logs.erase(found);
  }
}

void CollectedRanges::add_rest_of_log(const std::string& cluster_id, std::uint32_t partition,
                                      const EventPosition& start) {
  for (const bool precedes_recovery : {false, true}) {
    join_range({start, {.generation = std::numeric_limits<Generation>::max()}},
               logs[{cluster_id, partition, precedes_recovery}]);
  }
}

bool CollectedRanges::contains_ranges(const std::string& cluster_id,
                                      const PartitionRanges& ranges) const {
  return std::ranges::all_of(split_ranges(cluster_id, ranges), [&](const auto& part) {
    const auto found = logs.find(part.first);
    return found != logs.end() && std::ranges::any_of(found->second, [&](const EventRange& known) {
             return known.start <= part.second.start && part.second.end <= known.end;
           });
  });
}

std::optional<EventPosition> CollectedRanges::find_range_end(const std::string& cluster_id,
                                                             std::uint32_t partition,
                                                             const EventPosition& start) const {
  const auto found = logs.find({cluster_id, partition, /*precedes_recovery=*/false});
  if (found == logs.end()) return std::nullopt;
  for (const EventRange& range : found->second) {
    if (range.start <= start && start < range.end && range.end.generation == start.generation) {
      return range.end;
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper
