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
    cluster.address_partitions.insert(file.address_partitions.begin(),
                                      file.address_partitions.end());
  }
  // A restore keeps each address in its partition, unless it changes their number.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (auto& [id, cluster] : clusters) {
      const auto saved = clusters.find(cluster.get_restored_id());
      if (saved == clusters.end() || cluster.is_repartitioned()) continue;
      std::set<std::uint32_t>& saved_partitions = saved->second.address_partitions;
      if (saved_partitions == cluster.address_partitions) continue;
      saved_partitions.merge(cluster.address_partitions);
      cluster.address_partitions = saved_partitions;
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

bool is_pool_address(const FileSummaries& files, const IpAddress& address) {
  const auto is_listed = [&](const FileSummary& file, const char* key) {
    const auto prefixes = file.header.find(key);
    return prefixes != file.header.end() &&
           std::any_of(prefixes->begin(), prefixes->end(), [&](const Json& text) {
             const std::optional<Prefix> prefix = parse_prefix(text.get<std::string>());
             return prefix && prefix->contains(address);
           });
  };
  bool is_in_pool = false;
  for (const auto& [key, file] : files) {
    if (is_listed(file, kSubscriberPrefixesKey)) return false;
    is_in_pool |= !file.address_partitions.empty() || is_listed(file, kPublicPrefixesKey);
  }
  return is_in_pool;
}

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
      return !entry.second.address_partitions.empty();
    };
    if (std::ranges::any_of(group, has_address)) owners.merge(group);
  }
  if (owners.empty() && !groups.empty()) return groups;
  return {owners};
}

}  // namespace chainkeeper
