#include "collector/log_completeness.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <ranges>

#include "collector/archived_cluster.h"
#include "collector/event_query.h"
#include "collector/log_merger.h"

namespace chainkeeper {
namespace {

// A running collector has the ends of two partitions at most this far apart, since an idle one has
// a batch only once a second. Their missing requests count as still in transit.
constexpr Duration kMaxCollectionSkew = std::chrono::seconds(2);

constexpr std::array<Duration, 3> kCompletenessMargins{
    std::chrono::hours(2), std::chrono::hours(26), kNever.time_since_epoch()};

// What the files have of the logs of some partitions of one cluster.
struct ClusterLogs {
  std::vector<TimeInterval> intervals{TimeInterval{}};
  bool has_start = false;  // The first interval begins with the first batch of each partition.
  bool has_end = false;    // The last interval reaches the last batch that the files have of each.
  std::map<std::uint32_t, SavedPartition> ends;  // By partition.
};

bool continues_log(const GenerationLog& log, const SavedPartition& previous_end) {
  return log.has_start && log.has_preceding_file && log.recovery &&
         log.recovery->contains("kept_until") &&
         log.recovery->value("kept_generation", Generation{}) <= previous_end.generation &&
         get_kept_sequence(*log.recovery) <= previous_end.next_sequence;
}

std::vector<TimeInterval> list_run_intervals(const std::map<Generation, GenerationLog>& logs) {
  std::vector<TimeInterval> intervals;
  SavedPartition previous_end;
  for (const auto& [generation, log] : logs) {
    for (const LogRun& run : log.runs) {
      const bool is_first = &run == &log.runs.front();
      if (intervals.empty() || !is_first || !continues_log(log, previous_end)) {
        // A missing batch can have the time of the position at which a run starts.
        const Time start = std::max(run.start_time, log.start_time) +
                           (is_first && log.has_start ? Duration{} : kTimestampResolution);
        const Time first_time = intervals.empty() ? start : std::max(start, intervals.back().end);
        intervals.push_back({first_time, first_time});
      }
      intervals.back().end = std::max(intervals.back().end, run.end.time + kTimestampResolution);
      previous_end = run.end;
    }
  }
  return intervals;
}

// Both lists are sorted and disjoint. Intervals that touch stay separate.
std::vector<TimeInterval> intersect_interval_lists(const std::vector<TimeInterval>& left,
                                                   const std::vector<TimeInterval>& right) {
  std::vector<TimeInterval> common;
  for (auto first = left.begin(), second = right.begin();
       first != left.end() && second != right.end();) {
    if (const TimeInterval part = first->intersect(*second); !part.is_empty())
      common.push_back(part);
    ++(first->end < second->end ? first : second);
  }
  return common;
}

// An interrupted restore loads the set again in a later generation.
bool starts_cluster(const ArchivedCluster& cluster, std::uint32_t partition, Generation generation,
                    const GenerationLog& log) {
  if (generation == 0 || !log.has_start) return log.has_start;
  const Json* header = cluster.start_event;
  return log.recovery && header != nullptr && !cluster.get_restored_id().empty() &&
         partition < header->at("saved_partitions").size() &&
         get_kept_sequence(*log.recovery) == get_saved_partition(*header, partition).next_sequence;
}

ClusterLogs read_cluster_logs(const ArchivedCluster& cluster,
                              std::optional<std::uint32_t> selected_partition) {
  ClusterLogs result;
  Time start = kNever;
  for (std::uint32_t partition = 0; partition < cluster.partition_count; ++partition) {
    if (selected_partition && partition != *selected_partition % cluster.partition_count) continue;
    const std::map<Generation, GenerationLog> logs = merge_logs(cluster.files, partition, 0);
    std::vector<TimeInterval> intervals = list_run_intervals(logs);
    if (intervals.empty()) return {.intervals = {}};
    result.ends[partition] = logs.rbegin()->second.runs.back().end;
    start = std::min(start, intervals.front().start);
    // A partition has no record before its first batch. The ends are applied together, below.
    if (starts_cluster(cluster, partition, logs.begin()->first, logs.begin()->second))
      intervals.front().start = {};
    intervals.back().end = kNever;
    result.intervals = intersect_interval_lists(result.intervals, intervals);
  }
  const auto [first_end, last_end] =
      std::ranges::minmax(result.ends | std::views::values, {}, &SavedPartition::time);
  const Time end =
      (last_end.time - first_end.time <= kMaxCollectionSkew ? last_end : first_end).time;
  if (result.intervals.empty()) return result;
  result.has_start = result.intervals.front().start == Time{} && cluster.start_event != nullptr;
  result.has_end = result.intervals.back().start <= end;
  result.intervals =
      intersect_interval_lists(result.intervals, {{start, end + kTimestampResolution}});
  return result;
}

// An outdated set's cluster has run on after the save, for a time that no file shows.
bool follows_planned_stop(const ArchivedCluster& cluster, const ClusterLogs& logs,
                          const ClusterLogs& saved_logs) {
  const Json& header = *cluster.start_event;
  const std::string saved_id = cluster.get_restored_id();
  const auto is_saved_end = [&](const auto& entry) {
    return entry.first < header.at("saved_partitions").size() &&
           entry.second.next_sequence == get_saved_partition(header, entry.first).next_sequence;
  };
  return logs.has_start && saved_logs.has_end && !header.value("outdated", false) &&
         header.value("previous_cluster_id", saved_id) == saved_id &&
         std::ranges::all_of(saved_logs.ends, is_saved_end);
}

}  // namespace

CompleteIntervals::CompleteIntervals(const ArchiveCatalog& catalog, const TimeInterval& window,
                                     std::optional<std::uint32_t> partition) {
  const FileSummaries files = summarize_history(catalog, window);
  for (const ArchivedClusters& clusters : select_clusters(files)) {
    std::map<std::string, ClusterLogs> logs;
    std::multimap<Time, std::string> ids_by_start;
    for (const auto& [id, cluster] : clusters) {
      const ClusterLogs& added = logs[id] = read_cluster_logs(cluster, partition);
      if (added.intervals.empty()) continue;
      ids_by_start.emplace(added.intervals.front().start, id);
      clusters_[id] = {added.intervals, added.has_start && cluster.get_restored_id().empty()};
    }
    std::map<std::string, std::string> successor_ids;
    for (const std::string& id : ids_by_start | std::views::values) {
      const std::string saved_id = clusters.at(id).get_restored_id();
      if (!logs.contains(saved_id) || !clusters_.contains(saved_id) ||
          !follows_planned_stop(clusters.at(id), logs.at(id), logs.at(saved_id)) ||
          !successor_ids.try_emplace(saved_id, id).second) {
        continue;
      }
      const ClusterIntervals& saved = clusters_.at(saved_id);
      Time& start = clusters_.at(id).intervals.front().start;
      start = std::min(start, saved.intervals.back().start);
      clusters_.at(id).has_first_record = saved.has_first_record && saved.intervals.size() == 1;
    }
    std::vector<TimeInterval>& all_intervals = intervals_by_cluster_set_.emplace_back();
    for (const std::string& id : ids_by_start | std::views::values | std::views::reverse) {
      std::vector<TimeInterval>& intervals = clusters_.at(id).intervals;
      if (const auto successor = successor_ids.find(id); successor != successor_ids.end()) {
        intervals.back().end =
            std::max(intervals.back().end, clusters_.at(successor->second).intervals.front().end);
      }
      std::ranges::copy(intervals, std::back_inserter(all_intervals));
    }
  }
}

TimeInterval CompleteIntervals::find_interval(const std::string& cluster_id, Time time) const {
  const auto cluster = clusters_.find(cluster_id);
  if (cluster == clusters_.end()) return {kNever, Time{}};
  const auto& [intervals, has_first_record] = cluster->second;
  const auto found = std::ranges::upper_bound(intervals, time, {}, &TimeInterval::end);
  if (found == intervals.end()) return {kNever, Time{}};
  const TimeInterval interval{
      has_first_record && found == intervals.begin() ? Time{} : found->start, found->end};
  return interval.contains(time) ? interval : TimeInterval{kNever, Time{}};
}

std::vector<TimeInterval> CompleteIntervals::list_gaps(const TimeInterval& range) const {
  std::vector<TimeInterval> gaps;
  for (const std::vector<TimeInterval>& intervals : intervals_by_cluster_set_)
    std::ranges::copy(subtract_intervals({range}, intervals), std::back_inserter(gaps));
  return gaps;
}

const CompleteIntervals& LogCompleteness::get_intervals(const TimeInterval& window,
                                                        std::optional<std::uint32_t> partition) {
  TimeInterval read_window;
  for (const Duration margin : kCompletenessMargins) {
    read_window = range_.widen(margin);
    if (read_window.start <= window.start && window.end <= read_window.end) break;
  }
  const std::scoped_lock lock(mutex_);
  return results_
      .try_emplace({read_window.start, read_window.end, partition}, catalog_, read_window,
                   partition)
      .first->second;
}

}  // namespace chainkeeper
