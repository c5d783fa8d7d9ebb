// The holders of one public port through the recoveries and restores of successive clusters.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "collector/archived_cluster.h"
#include "collector/lease_history.h"

namespace chainkeeper {

class HolderTimeline {
 public:
  // In each cluster it reads the candidate with `candidate_index`, modulo their number. The
  // candidates are the partitions with an event of the address, or else all.
  HolderTimeline(const ArchivedClusters& clusters, std::uint32_t candidate_index,
                 std::uint16_t port);

  // Returns intervals that contain every time, sorted by their starts.
  std::vector<HolderInterval> list_intervals() const;
  // Appends the clock offsets, the delays, the edges' waits and the leases' ends.
  void append_time_errors(PortHistory& history) const;

 private:
  struct ClusterHistory {
    bool is_live = true;
    std::map<Generation, LeaseHistory> generations;

    PortHolder find_holder(const SavedPartition& position) const;
    PortHolder find_recovered_holder(const Json& recovery) const;
  };

  const ClusterHistory* find_history(const std::string& id);
  ClusterHistory make_history(const ArchivedCluster& cluster);
  void add_first_generation(const ArchivedCluster& cluster, std::uint32_t partition,
                            GenerationLog& log, ClusterHistory& history);
  void append_intervals(const ArchivedCluster& cluster, const ClusterHistory& history,
                        std::vector<HolderInterval>& intervals) const;

  const ArchivedClusters& clusters_;
  std::uint32_t candidate_index_;
  std::uint16_t port_;
  std::map<std::string, std::optional<ClusterHistory>> histories_;  // By cluster ID.
};

}  // namespace chainkeeper
