// Sorts event files by their clusters, and finds the clusters that can have had a public address.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collector/file_summary.h"

namespace chainkeeper {

struct ArchivedCluster {
  std::vector<const FileSummary*> files;
  const Json* start_event = nullptr;
  ClockMode clock_mode = ClockMode::kLive;
  std::uint32_t partition_count = 1;
  // Version 0.2.0 could move an address that was removed at a restore, and added again later.
  std::set<std::uint32_t> address_partitions;

  std::string get_restored_id() const {
    return start_event == nullptr ? "" : start_event->value("restored_from", "");
  }

  // Returns whether it was restored from a cluster with another number of partitions.
  bool is_repartitioned() const {
    return !get_restored_id().empty() && start_event->contains("partitions") &&
           start_event->at("saved_partitions").size() != partition_count;
  }
};

using ArchivedClusters = std::map<std::string, ArchivedCluster>;  // By ID.

// Returns at least one set of clusters. Each set must cover a time to prove who had the address.
//
// Clusters that restores or collectors connect follow each other. Others may run at the same time
// with another pool, so their files prove nothing about an address of which they have no event.
std::vector<ArchivedClusters> select_clusters(const FileSummaries& files);

// The wall-clock times at which an address was in a pool of the NAT, and not a subscriber's.
struct PoolIntervals {
  std::vector<TimeInterval> certain;
  std::vector<TimeInterval> possible;  // These include `certain`.
};

// A header shows the prefixes at its timestamp, but a collector can miss a reload. So between two
// headers that disagree, the address can have had either role.
PoolIntervals find_pool_intervals(const FileSummaries& files, const IpAddress& address);

// Returns the clusters in which a private address at a time means the same as in cluster `id`.
// Another site can use that address too, and another replay that capture time.
std::set<std::string> list_network_clusters(const ArchivedClusters& clusters,
                                            const std::string& id);

}  // namespace chainkeeper
