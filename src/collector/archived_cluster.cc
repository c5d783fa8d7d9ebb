#include "collector/archived_cluster.h"

#include <algorithm>
#include <set>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/sort_by_key.h"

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

// What one file shows of an address.
struct AddressRole {
  Time time;
  bool is_in_pool = false;
  bool is_subscriber = false;
};

// Returns them in ascending order of their times, and omits the files that show neither role.
std::vector<AddressRole> list_address_roles(const FileSummaries& files, const IpAddress& address) {
  const auto is_listed = [&](const FileSummary& file, const char* key) {
    const auto prefixes = file.header.find(key);
    return prefixes != file.header.end() &&
           std::any_of(prefixes->begin(), prefixes->end(), [&](const Json& text) {
             const std::optional<Prefix> prefix = parse_prefix(text.get<std::string>());
             return prefix && prefix->contains(address);
           });
  };
  std::vector<AddressRole> roles;
  bool are_times_comparable = true;
  for (const auto& [key, file] : files) {
    AddressRole role{Time{},
                     !file.address_partitions.empty() || is_listed(file, kPublicPrefixesKey),
                     is_listed(file, kSubscriberPrefixesKey)};
    if (!role.is_in_pool && !role.is_subscriber) continue;
    are_times_comparable &= file.header.at("clock") == "live";
    if (!file.is_format_1()) role.time = parse_time_field(file.header, "timestamp");
    roles.push_back(role);
    role.time = std::max(role.time, file.last_header_time);
    roles.push_back(role);
  }
  if (!are_times_comparable) {
    return {{Time{}, std::ranges::any_of(roles, &AddressRole::is_in_pool),
             std::ranges::any_of(roles, &AddressRole::is_subscriber)}};
  }
  sort_by_key(roles, &AddressRole::time);
  return roles;
}

}  // namespace

PoolIntervals find_pool_intervals(const FileSummaries& files, const IpAddress& address) {
  const std::vector<AddressRole> roles = list_address_roles(files, address);
  if (roles.empty()) return {};
  PoolIntervals intervals;
  AddressRole previous{Time{}, roles.front().is_in_pool, roles.front().is_subscriber};
  const auto add_interval = [&](const AddressRole& next) {
    const TimeInterval interval{previous.time, next.time};
    if (!interval.is_empty() && (previous.is_in_pool || next.is_in_pool)) {
      intervals.possible.push_back(interval);
      if (!previous.is_subscriber && !next.is_subscriber) intervals.certain.push_back(interval);
    }
    previous = next;
  };
  for (const AddressRole& role : roles) add_interval(role);
  add_interval({kNever, previous.is_in_pool, previous.is_subscriber});
  return intervals;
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
