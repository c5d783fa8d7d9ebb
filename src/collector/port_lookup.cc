#include "collector/port_lookup.h"

#include <algorithm>
#include <map>
#include <set>

#include <fmt/core.h>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/log_merger.h"

namespace chainkeeper {
namespace {

constexpr std::uint16_t kFirstPublicPort = 1024;
constexpr const char* kUncoveredCause = "the files do not cover that time";

struct ArchivedCluster {
  std::vector<const FileSummary*> files;
  const Json* start_event = nullptr;
  ClockMode clock_mode = ClockMode::kLive;
  std::uint32_t partition_count = 1;
  std::optional<std::uint32_t> address_partition;

  std::string get_restored_id() const {
    return start_event == nullptr ? "" : start_event->value("restored_from", "");
  }
};

using ArchivedClusters = std::map<std::string, ArchivedCluster>;  // By ID.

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
  // A restore keeps each address in its partition.
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (auto& [id, cluster] : clusters) {
      const auto saved = clusters.find(cluster.get_restored_id());
      if (saved == clusters.end()) continue;
      std::optional<std::uint32_t>& saved_partition = saved->second.address_partition;
      if (saved_partition.has_value() == cluster.address_partition.has_value()) continue;
      cluster.address_partition = saved_partition =
          std::max(saved_partition, cluster.address_partition);
      has_changed = true;
    }
  }
  return clusters;
}

// The holders in every cluster. Where no event names the partition of the address, it takes
// `assumed_partition`.
class HolderTimeline {
 public:
  HolderTimeline(const ArchivedClusters& clusters, std::uint32_t assumed_partition,
                 std::uint16_t port)
      : clusters_(clusters), assumed_partition_(assumed_partition), port_(port) {
    for (const auto& [id, cluster] : clusters) find_history(id);
  }

  std::vector<ClockOffsetInterval> take_clock_offsets() { return std::move(clock_offsets_); }

  // Returns intervals that contain every time, sorted by their starts.
  std::vector<HolderInterval> list_intervals() const {
    std::vector<HolderInterval> intervals;
    for (const auto& [id, history] : histories_) {
      if (history) append_intervals(clusters_.at(id), *history, intervals);
    }
    std::ranges::stable_sort(intervals, {}, &TimeInterval::start);
    intervals.push_back({{kNever}});
    std::vector<HolderInterval> complete;
    Time covered_end;
    for (HolderInterval& interval : intervals) {
      if (interval.start > covered_end) {
        complete.push_back({{covered_end, interval.start}, {.unknown_cause = kUncoveredCause}});
      }
      covered_end = std::max(covered_end, interval.end);
      complete.push_back(std::move(interval));
    }
    complete.pop_back();
    return complete;
  }

 private:
  struct ClusterHistory {
    LeaseHistory leases;
    TimeInterval lifetime;  // As far as the files have it.
    // The time from the save to the restore, unless a cluster may have run past the saved state.
    std::optional<TimeInterval> planned_stop;
  };

  // Returns null if the files have nothing of the cluster's partition.
  const ClusterHistory* find_history(const std::string& id) {
    const auto [found, is_new] = histories_.try_emplace(id);
    if (is_new && clusters_.contains(id)) found->second = make_history(clusters_.at(id));
    return found->second ? &*found->second : nullptr;
  }

  std::optional<ClusterHistory> make_history(const ArchivedCluster& cluster) {
    const std::uint32_t partition =
        cluster.address_partition.value_or(assumed_partition_ % cluster.partition_count);
    LogMerger merger(cluster.files, partition, port_);
    const std::optional<Time> first_time = merger.get_start_time();
    const bool is_live = cluster.clock_mode == ClockMode::kLive;
    if (!first_time && is_live) return std::nullopt;

    SavedPartition start{.time = is_live ? *first_time : Time{}};
    Time start_time = start.time;
    PortHolder holder;
    std::optional<TimeInterval> planned_stop;
    if (const std::string saved_id = cluster.get_restored_id();
        !saved_id.empty() && (merger.has_cluster_start() || was_restored_in_place(cluster))) {
      start = get_saved_partition(*cluster.start_event, partition);
      const ClusterHistory* saved = find_history(saved_id);
      holder.unknown_cause =
          fmt::format("the state was restored from cluster {}, whose events are missing", saved_id);
      if (saved != nullptr) holder = saved->leases.find_holder(start);
      start.generation = 0;
      start_time = start.time;
      if (is_live) {
        start_time = std::max({start.time, parse_time_field(*cluster.start_event, "restored_at"),
                               saved != nullptr ? saved->lifetime.end : Time{}});
        if (cluster.start_event->at("outdated") == false) planned_stop = {start.time, start_time};
      }
    } else if (!merger.has_cluster_start() || cluster.start_event == nullptr) {
      holder.unknown_cause = "the files begin after the start of the cluster";
    }

    LeaseHistory leases(cluster.clock_mode, start, holder);
    merger.merge_into(leases, clock_offsets_);
    leases.handle_gap("the files end before the state was saved");
    const Time end_time = leases.get_position().time + 1us;
    return ClusterHistory{std::move(leases), {start_time, end_time}, planned_stop};
  }

  // Format 1 has no coverage, but had one collector per cluster.
  static bool was_restored_in_place(const ArchivedCluster& cluster) {
    const FileSummary& first = *cluster.files.front();
    return first.is_format_1() &&
           first.header.value("previous_cluster_id", "") == cluster.get_restored_id();
  }

  // A copy of a saved set can be restored twice without being marked as outdated.
  bool has_cluster_during(const TimeInterval& stop) const {
    return std::ranges::any_of(histories_, [&](const auto& entry) {
      return entry.second && entry.second->lifetime.start < stop.end &&
             entry.second->lifetime.end > stop.start + 1us;
    });
  }

  void append_intervals(const ArchivedCluster& cluster, const ClusterHistory& history,
                        std::vector<HolderInterval>& intervals) const {
    TimeInterval bounds = history.lifetime;
    if (history.planned_stop && !has_cluster_during(*history.planned_stop)) {
      bounds.start = history.planned_stop->start;
    }
    for (HolderInterval interval : history.leases.get_intervals()) {
      if (cluster.clock_mode == ClockMode::kLive) {
        interval.start = std::max(interval.start, bounds.start);
      }
      if (interval.end == kNever) interval.end = bounds.end;
      if (interval.start < interval.end ||
          (interval.has_allocation && interval.start == interval.end)) {
        intervals.push_back(std::move(interval));
      }
    }
    if (cluster.clock_mode == ClockMode::kLive) return;
    for (const FileSummary* file : cluster.files) {
      if (file->follows_missing_file() &&
          (file == cluster.files.front() || file->header.at("event_type") == kClusterStartEvent)) {
        intervals.push_back(
            {{},
             {.unknown_cause = "a missing event file may have a cluster with any capture time"}});
      }
    }
  }

  const ArchivedClusters& clusters_;
  std::uint32_t assumed_partition_;
  std::uint16_t port_;
  std::map<std::string, std::optional<ClusterHistory>> histories_;  // By cluster ID.
  std::vector<ClockOffsetInterval> clock_offsets_;
};

// A lease that a planned stop or a recovery keeps without a gap stays one lease.
void append_lease(const HolderInterval& interval, std::vector<PortLease>& leases) {
  const PortHolder& holder = interval.holder;
  const PortLease lease{interval,         holder.subscriber, holder.first_port,
                        holder.last_port, holder.identity,   interval.has_release};
  PortLease* last = leases.empty() ? nullptr : &leases.back();
  if (last != nullptr && !interval.has_allocation && !last->has_release &&
      last->subscriber == lease.subscriber && last->identity == lease.identity &&
      last->end >= lease.start && last->end <= lease.end) {
    last->end = lease.end;
    last->has_release = lease.has_release;
  } else {
    leases.push_back(lease);
  }
}

PortHistory make_port_history(const ArchivedClusters& clusters, std::uint16_t port) {
  std::uint32_t candidate_count = 1;
  for (const auto& [id, cluster] : clusters) {
    if (!cluster.address_partition) {
      candidate_count = std::max(candidate_count, cluster.partition_count);
    }
  }
  // An address without events was unused only while the files cover every partition.
  PortHistory history;
  for (std::uint32_t partition = 0; partition < candidate_count; ++partition) {
    HolderTimeline timeline(clusters, partition, port);
    if (partition == 0) history.clock_offsets = timeline.take_clock_offsets();
    for (const HolderInterval& interval : timeline.list_intervals()) {
      if (!interval.holder.is_known()) {
        history.unknown_intervals.push_back({interval, interval.holder.unknown_cause});
      } else if (partition == 0 && !interval.holder.subscriber.empty()) {
        append_lease(interval, history.leases);
      }
    }
  }
  merge_overlaps(history.unknown_intervals);
  for (PortLease& lease : history.leases) {
    lease.is_open = !lease.has_release && lease.end == history.unknown_intervals.back().start;
  }
  return history;
}

// Returns one port of each range whose ports all have the same events.
std::set<std::uint16_t> list_range_starts(const FileSummaries& files) {
  std::set<std::uint16_t> ports{kFirstPublicPort};
  for (const auto& [key, file] : files) {
    for (const auto& [partition, segment] : file.segments) {
      for (const LogLine& line : segment.lines) {
        ports.insert(std::max(line.first_port, kFirstPublicPort));
        if (line.last_port < UINT16_MAX) ports.insert(line.last_port + 1);
      }
    }
  }
  return ports;
}

PortHistory answer_query(const FileSummaries& files, const PortQuery& query) {
  const ArchivedClusters clusters = group_by_cluster(files);
  PortHistory answer;
  for (const std::uint16_t port : query.port ? std::set{*query.port} : list_range_starts(files)) {
    PortHistory history = make_port_history(clusters, port);
    query.time ? history.restrict_to_time(*query.time) : history.restrict_to_range(query.range);
    // After a change of port_block_size, a block can have several of these ports.
    std::ranges::copy_if(
        history.leases, std::back_inserter(answer.leases),
        [&](const PortLease& lease) { return query.port || lease.first_port == port; });
    std::ranges::move(history.unknown_intervals, std::back_inserter(answer.unknown_intervals));
    answer.clock_offsets = std::move(history.clock_offsets);
  }
  std::ranges::stable_sort(answer.leases, {}, &TimeInterval::start);
  merge_overlaps(answer.unknown_intervals);
  return answer;
}

}  // namespace

PortHistory find_port_history(const std::vector<std::filesystem::path>& directories,
                              const PortQuery& query) {
  try {
    return answer_query(summarize_files(directories, query.public_address, query.port), query);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("an event file has a damaged line: {}", error.what()));
  }
}

}  // namespace chainkeeper
