#include "collector/holder_timeline.h"

#include <algorithm>

#include <fmt/core.h>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

constexpr const char* kUncoveredCause = "the files do not cover that time";

// Batches that only run overdue timers have times in the past, at which a lost generation or
// another cluster may have run. Returns the first time from `stamp_time` on that is not of those.
Time skip_timer_backlogs(const GenerationLog& log, Time stamp_time) {
  for (const LogRun& run : log.runs) {
    for (const Json& event : run.events) {
      if (event.at("event_type") == kTimerBacklogEvent &&
          parse_time_field(event, "since") <= stamp_time) {
        stamp_time = std::max(stamp_time, parse_time_field(event, "until"));
      }
    }
  }
  return stamp_time;
}

}  // namespace

HolderTimeline::HolderTimeline(const ArchivedClusters& clusters, std::uint32_t candidate_index,
                               std::uint16_t port)
    : clusters_(clusters), candidate_index_(candidate_index), port_(port) {
  for (const auto& [id, cluster] : clusters) find_history(id);
}

std::vector<HolderInterval> HolderTimeline::list_intervals() const {
  std::vector<HolderInterval> intervals;
  for (const auto& [id, history] : histories_) {
    if (!history) continue;
    const std::size_t first_index = intervals.size();
    append_intervals(clusters_.at(id), *history, intervals);
    const auto ids = std::make_shared<std::set<std::string>>(list_network_clusters(clusters_, id));
    for (std::size_t index = first_index; index < intervals.size(); ++index)
      intervals[index].cluster_ids = ids;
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

void HolderTimeline::append_time_errors(PortHistory& history) const {
  for (const auto& [id, cluster] : histories_) {
    if (!cluster) continue;
    for (const auto& [generation, leases] : cluster->generations) {
      history.lifetimes.push_back(leases.get_lifetime());
      if (generation != cluster->generations.begin()->first) {
        const auto previous = std::prev(cluster->generations.find(generation));
        for (const TimeInterval& delay : leases.get_delays()) {
          if (delay.start > leases.get_lifetime().start) continue;
          Time& end = history.recovery_delay_ends[previous->second.get_lifetime().end];
          end = std::max(end, delay.end);
        }
      }
      std::ranges::copy(leases.get_clock_offsets(), std::back_inserter(history.clock_offsets));
      std::ranges::copy(leases.get_delays(), std::back_inserter(history.delays));
      std::ranges::copy(leases.get_edge_waits(), std::back_inserter(history.edge_waits));
      if (!cluster->is_live) continue;
      std::ranges::copy(leases.get_lease_ends(), std::back_inserter(history.lease_ends));
      std::ranges::copy(leases.get_lease_starts(), std::back_inserter(history.lease_starts));
    }
  }
}

PortHolder HolderTimeline::ClusterHistory::find_holder(const SavedPartition& position) const {
  if (position.next_sequence == 0) return {};  // No packet has reached that state.
  const auto next = generations.upper_bound(position.generation);
  if (next != generations.begin()) {
    // A generation that has stamped nothing has a position of the one before. A live time shows
    // that, but a recovery can set capture time back.
    const auto& [generation, leases] = *std::prev(next);
    const SavedPartition& end = leases.get_position();
    if (generation == position.generation || is_live ||
        (position.next_sequence == end.next_sequence && position.time == end.time)) {
      return leases.find_holder(position);
    }
  }
  return {.unknown_cause = "the events before a restore or a `recover` are missing"};
}

// Requires that `generations` has only the earlier ones.
PortHolder HolderTimeline::ClusterHistory::find_recovered_holder(const Json& recovery) const {
  const Generation previous = recovery.at("generation").get<Generation>() - 1;
  SavedPartition kept{recovery.value("kept_generation", previous), get_kept_sequence(recovery)};
  if (kept.next_sequence == 0) return {};
  if (recovery.contains("kept_until")) {
    kept.time = parse_time_field(recovery, "kept_until");
    return find_holder(kept);
  }
  // Format 1 has no time of the last batch that was kept.
  const auto found = generations.find(previous);
  if (found == generations.end()) return find_holder(kept);
  return found->second.find_last_holder(kept.next_sequence);
}

// Returns null if the files have nothing of the cluster.
const HolderTimeline::ClusterHistory* HolderTimeline::find_history(const std::string& id) {
  const auto [found, is_new] = histories_.try_emplace(id);
  if (is_new && clusters_.contains(id)) found->second = make_history(clusters_.at(id));
  return found->second ? &*found->second : nullptr;
}

HolderTimeline::ClusterHistory HolderTimeline::make_history(const ArchivedCluster& cluster) {
  const std::set<std::uint32_t>& known = cluster.address_partitions;
  const std::uint32_t partition = known.empty()
                                      ? candidate_index_ % cluster.partition_count
                                      : *std::next(known.begin(), candidate_index_ % known.size());
  std::map<Generation, GenerationLog> logs = merge_logs(cluster.files, partition, port_);
  ClusterHistory history{.is_live = cluster.clock_mode == ClockMode::kLive};
  add_first_generation(cluster, partition, logs[0], history);
  logs.erase(0);
  for (const auto& [generation, log] : logs) {
    // The start of the generation may have had any capture time.
    const Time time = history.is_live || log.has_start ? log.start_time : Time{};
    if (time == kNever) continue;
    const PortHolder holder =
        log.recovery ? history.find_recovered_holder(*log.recovery)
                     : PortHolder{.unknown_cause = "the files begin after a `recover`"};
    LeaseHistory leases(log, {generation, 0, time - kTimestampResolution}, holder,
                        skip_timer_backlogs(log, time));
    history.generations.emplace(generation, std::move(leases));
  }
  return history;
}

// Only stamps give the start, because the clock of the host that ran `init` may have been wrong.
// Nothing covers the time since the save: the rollback of a disk leaves the same files as a stop.
void HolderTimeline::add_first_generation(const ArchivedCluster& cluster, std::uint32_t partition,
                                          GenerationLog& log, ClusterHistory& history) {
  SavedPartition origin;
  PortHolder holder;
  log.has_start &= cluster.start_event != nullptr;
  const std::string saved_id = cluster.get_restored_id();
  if (cluster.is_repartitioned()) {
    // Every lease has ended, and each partition starts after all saved ones.
    for (std::uint32_t index = 0; index < cluster.start_event->at("saved_partitions").size();
         ++index) {
      const SavedPartition saved = get_saved_partition(*cluster.start_event, index);
      origin = {0, std::max(origin.next_sequence, saved.next_sequence),
                std::max(origin.time, saved.time)};
    }
  } else if (!saved_id.empty()) {
    origin = get_saved_partition(*cluster.start_event, partition);
    holder.unknown_cause =
        fmt::format("the state was restored from cluster {}, whose events are missing", saved_id);
    if (const ClusterHistory* saved = find_history(saved_id)) holder = saved->find_holder(origin);
    if (cluster.start_event->value("outdated", false)) holder.identity.clear();
    origin.generation = 0;
  }
  const Time start_time = history.is_live
                              ? skip_timer_backlogs(log, std::max(origin.time, log.start_time))
                              : origin.time;
  history.generations.try_emplace(0, log, origin, holder, start_time);
}

void HolderTimeline::append_intervals(const ArchivedCluster& cluster, const ClusterHistory& history,
                                      std::vector<HolderInterval>& intervals) const {
  Time previous_end = kNever;
  for (const auto& [generation, leases] : history.generations) {
    const TimeInterval lifetime = leases.get_lifetime();
    // Packets of the lost batches may have left, whether or not their events were collected.
    if (previous_end < lifetime.start) {
      intervals.push_back({{previous_end, lifetime.start},
                           {.unknown_cause = "`recover` lost the partition's last batches"}});
    }
    previous_end = lifetime.end;
    for (const HolderInterval& interval : leases.get_intervals()) {
      if (interval.start < interval.end ||
          (interval.has_allocation && interval.start == interval.end)) {
        intervals.push_back(interval);
      }
    }
  }
  if (history.is_live) return;
  for (const FileSummary* file : cluster.files) {
    if (file->follows_missing_file &&
        (file == cluster.files.front() || file->header.at("event_type") == kClusterStartEvent)) {
      intervals.push_back(
          {{}, {.unknown_cause = "a missing event file may have a cluster with any capture time"}});
    }
  }
}

}  // namespace chainkeeper
