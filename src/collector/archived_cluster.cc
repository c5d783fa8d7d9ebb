#include "collector/archived_cluster.h"

#include <algorithm>
#include <set>

#include "collector/event_archive.h"

namespace chainkeeper {
namespace {

ArchivedClusters group_by_cluster(const FileSummaries& files) {
  ArchivedClusters clusters;
  for (const auto& [key, file] : files) {
    ArchivedCluster& cluster = clusters[file.header.at("cluster_id")];
    cluster.files.push_back(&file);
    if (file.header.at("event_type") == kClusterStartEvent) cluster.start_event = &file.header;
    if (file.header.at("clock") == "capture") cluster.clock_mode = ClockMode::kCapture;
    cluster.partition_count = std::clamp(file.header.value("partitions", 1U),
                                         cluster.partition_count, kMaxPartitionCount);
    if (file.address_partition) cluster.address_partition = file.address_partition;
  }
  // A restore keeps each address in its partition, unless it changes their number.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (auto& [id, cluster] : clusters) {
      const auto saved = clusters.find(cluster.get_restored_id());
      if (saved == clusters.end() || cluster.is_repartitioned()) continue;
      std::optional<std::uint32_t>& saved_partition = saved->second.address_partition;
      if (saved_partition.has_value() == cluster.address_partition.has_value()) continue;
      cluster.address_partition = saved_partition =
          std::max(saved_partition, cluster.address_partition);
      has_changed = true;
    }
  }
  return clusters;
}

// Returns the IDs of the cluster, of its predecessors and of its collectors.
std::set<std::string> list_connections(const ArchivedCluster& cluster) {
  std::set<std::string> ids;
  for (const FileSummary* file : cluster.files) {
    ids.insert("collector " + file->collector_id);
    for (const char* key : {"cluster_id", "previous_cluster_id", "restored_from"}) {
      if (file->header.contains(key)) ids.insert(file->header.at(key).get<std::string>());
    }
  }
  return ids;
}

std::vector<ArchivedClusters> group_connected_clusters(ArchivedClusters clusters) {
  std::multimap<std::string, std::string> clusters_by_connection;
  for (const auto& [id, cluster] : clusters) {
    for (const std::string& key : list_connections(cluster))
      clusters_by_connection.emplace(key, id);
  }
  std::vector<ArchivedClusters> groups;
  while (!clusters.empty()) {
    ArchivedClusters& group = groups.emplace_back();
    for (std::vector ids{clusters.begin()->first}; !ids.empty();) {
      auto node = clusters.extract(ids.back());
      ids.pop_back();
      if (!node) continue;
      for (const std::string& key : list_connections(node.mapped())) {
        while (auto link = clusters_by_connection.extract(key)) ids.push_back(link.mapped());
      }
      group.insert(std::move(node));
    }
  }
  return groups;
}

}  // namespace

std::set<std::string> list_network_clusters(const ArchivedClusters& clusters,
                                            const std::string& id) {
  std::set<std::string> ids{id};
  if (clusters.at(id).clock_mode != ClockMode::kLive) {
    for (auto cluster = clusters.find(id);
         cluster != clusters.end() && ids.insert(cluster->second.get_restored_id()).second;) {
      cluster = clusters.find(cluster->second.get_restored_id());
    }
    return ids;
  }
  for (const ArchivedClusters& group : group_connected_clusters(clusters)) {
    for (const auto& [other_id, cluster] : group) {
      if (group.contains(id) && cluster.clock_mode == ClockMode::kLive) ids.insert(other_id);
    }
  }
  return ids;
}

std::vector<ArchivedClusters> select_clusters(const FileSummaries& files) {
  std::vector<ArchivedClusters> groups = group_connected_clusters(group_by_cluster(files));
  ArchivedClusters owners;
  for (ArchivedClusters& group : groups) {
    const auto has_address = [](const auto& entry) {
      return entry.second.address_partition.has_value();
    };
    if (std::ranges::any_of(group, has_address)) owners.merge(group);
  }
  if (owners.empty() && !groups.empty()) return groups;
  return {owners};
}

}  // namespace chainkeeper
