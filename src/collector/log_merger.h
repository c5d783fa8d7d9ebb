// Joins the files of any number of collectors into the log of one cluster and partition.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "collector/file_summary.h"
#include "collector/lease_history.h"

namespace chainkeeper {

class LogMerger {
 public:
  // `files` are those of the cluster, in the order of FileSummaries. They must outlive the merger.
  LogMerger(const std::vector<const FileSummary*>& files, std::uint32_t partition,
            std::uint16_t port);

  // Returns whether the files have the partition's log from the start of the cluster.
  bool has_cluster_start() const;
  // Returns the earliest time of the partition in the files, if they have any.
  std::optional<Time> get_start_time() const;

  // Gives `history` each event of the port once, and each gap between two files.
  void merge_into(LeaseHistory& history, std::vector<ClockOffsetInterval>& clock_offsets);

 private:
  struct Part {
    const FileSummary* file = nullptr;
    const LogSegment* segment = nullptr;
  };

  // Consecutive parts of one collector, without a gap.
  struct Run {
    EventPosition start;  // Without its batch, unless the first segment has a start.
    std::string gap_cause;
    std::vector<Part> parts;
  };

  bool follows_gap(const Run& run, const LeaseHistory& history) const;
  void merge_run(const Run& run, LeaseHistory& history,
                 std::vector<ClockOffsetInterval>& clock_offsets);
  void advance_to_save(const FileSummary& file, LeaseHistory& history) const;

  std::uint32_t partition_;
  std::uint16_t port_;
  std::vector<Run> runs_;             // Sorted by their starts.
  std::optional<EventPosition> end_;  // Of the merged coverage.
  std::set<std::pair<Generation, std::string_view>> merged_lines_;
};

// Returns the position of `partition` in the kClusterStartEvent of a restored cluster.
SavedPartition get_saved_partition(const Json& header, std::uint32_t partition);

}  // namespace chainkeeper
