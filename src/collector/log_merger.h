// Joins the files of any number of collectors into the log of one cluster and partition.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/file_summary.h"

namespace chainkeeper {

// A part of one generation's log, without a gap.
struct LogRun {
  SavedPartition end;     // The run has every event up to here.
  std::string gap_cause;  // Of the gap before it.
  Time start_time;        // The end of that gap.
  // The port's nat_block events and the store's events, in log order and each once.
  std::vector<Json> events;
};

struct GenerationLog {
  bool has_start = false;        // Whether the first run begins with the generation's first batch.
  std::optional<Json> recovery;  // Its kPartitionRecoveredEvent.
  // Whether a collector that has `recovery` also has its previous file.
  bool has_preceding_file = false;
  // The earliest stamp time that the files prove, if any. An overdue timer's event can precede it.
  Time start_time = kNever;
  std::vector<LogRun> runs;
};

// `files` are those of the cluster, in the order of FileSummaries. Every generation in the result
// has a run.
std::map<Generation, GenerationLog> merge_logs(const std::vector<const FileSummary*>& files,
                                               std::uint32_t partition, std::uint16_t port);

// Returns the position of `partition` in the kClusterStartEvent of a restored cluster.
SavedPartition get_saved_partition(const Json& header, std::uint32_t partition);

}  // namespace chainkeeper
