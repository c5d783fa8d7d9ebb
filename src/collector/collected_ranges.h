#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/coverage.h"

namespace chainkeeper {

struct LogKey {
  std::string cluster_id;
  std::uint32_t partition = 0;
  bool precedes_recovery = false;  // The range has only batches that the next generation kept.

  friend auto operator<=>(const LogKey&, const LogKey&) = default;
};

// A set of parts of the event logs of any number of clusters. An aggregate, so that it can be
// encoded.
struct CollectedRanges {
  std::map<LogKey, std::vector<EventRange>> logs;  // The ranges of one key do not touch.

  void add_ranges(const std::string& cluster_id, const PartitionRanges& ranges);
  void add_set(const CollectedRanges& other);
  void remove_set(const CollectedRanges& other);
  void add_rest_of_log(const std::string& cluster_id, std::uint32_t partition,
                       const EventPosition& start);
  bool contains_ranges(const std::string& cluster_id, const PartitionRanges& ranges) const;
  // Returns how far the set has the log of one generation from `start` on, without a gap.
  std::optional<EventPosition> find_range_end(const std::string& cluster_id,
                                              std::uint32_t partition,
                                              const EventPosition& start) const;
};

}  // namespace chainkeeper
