// Decides which lines of one event file a destination needs.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/event_line.h"
#include "export/export_progress.h"

namespace chainkeeper {

class ExportFilter {
 public:
  ExportFilter() = default;
  // `file_ranges` are those of a file of the cluster `cluster_id`. `read_ranges` have been sent
  // with the selection of `progress`.
  ExportFilter(const ExportProgress& progress, const CollectedRanges& read_ranges,
               const std::string& cluster_id, const PartitionRanges& file_ranges);

  // Takes each line in the file's order. Returns true if it is selected and not delivered.
  bool check_needed(const EventPrefix& prefix, std::string_view line);

 private:
  // The lines of a partition whose sequence number is below `end_sequence`.
  struct DeliveredPrefix {
    std::uint64_t end_sequence = 0;
    std::optional<Generation> awaited_generation;  // Lines before its start have other numbers.
  };

  struct Selection {
    std::set<std::string, std::less<>> event_types;
    std::string start_timestamp;
    std::map<std::uint32_t, DeliveredPrefix> delivered_prefixes;  // By partition.

    bool contains(const EventPrefix& prefix) const;
    bool check_delivered(const EventPrefix& prefix, std::string_view line);
  };

  std::vector<Selection> selections_;  // The current one is first.
};

}  // namespace chainkeeper
