// The times for which the files have every record of a cluster.
//
// A request that contradicts a session can be in any partition. So a look-up draws a conclusion
// from the absence of a request only within one of these intervals.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "collector/archive_catalog.h"
#include "collector/port_history.h"

namespace chainkeeper {

// An interval continues through a planned stop, and through a recovery that keeps the log, if the
// files have the log up to the kept position and again from the first batch.
class CompleteIntervals {
 public:
  // Reads only the files that concern `window`, and so is exact only there. It intersects the logs
  // of all partitions, unless it has `partition`. Throws InputError for a damaged file.
  CompleteIntervals(const ArchiveCatalog& catalog, const TimeInterval& window,
                    std::optional<std::uint32_t> partition = std::nullopt);

  // Returns the interval of that cluster which contains `time`, or an empty one. It starts at
  // Time{} if no earlier log exists.
  TimeInterval find_interval(const std::string& cluster_id, Time time) const;

  // Returns the parts of `range` for which a set of successive clusters has no interval.
  std::vector<TimeInterval> list_gaps(const TimeInterval& range) const;

 private:
  struct ClusterIntervals {
    std::vector<TimeInterval> intervals;  // Sorted and disjoint.
    bool has_first_record = false;        // No log precedes the first interval.
  };

  std::map<std::string, ClusterIntervals> clusters_;  // By ID.
  std::vector<std::vector<TimeInterval>> intervals_by_cluster_set_;
};

// Reads the files around `range` once, and more of them only on demand. It is thread-safe.
class LogCompleteness {
 public:
  LogCompleteness(const ArchiveCatalog& catalog, const TimeInterval& range)
      : catalog_(catalog), range_(range) {}

  // The result is exact at least within `window`.
  const CompleteIntervals& get_intervals(const TimeInterval& window,
                                         std::optional<std::uint32_t> partition = std::nullopt);

 private:
  const ArchiveCatalog& catalog_;
  TimeInterval range_;
  std::mutex mutex_;
  // By the window's start and end, and by partition.
  std::map<std::tuple<Time, Time, std::optional<std::uint32_t>>, CompleteIntervals> results_;
};

}  // namespace chainkeeper
