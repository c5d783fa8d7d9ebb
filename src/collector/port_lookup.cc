#include "collector/port_lookup.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include <fmt/core.h>

#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/handover_check.h"
#include "collector/holder_timeline.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

constexpr std::uint16_t kFirstPublicPort = 1024;

// A lease that a restore or a recovery keeps without a gap stays one lease.
void append_lease(const HolderInterval& interval, std::vector<PortLease>& leases) {
  const PortHolder& holder = interval.holder;
  PortLease lease{interval,         holder.subscriber, holder.first_port,
                  holder.last_port, holder.identity,   interval.has_release};
  lease.is_verified = holder.is_verified;
  lease.is_allocation_missing = holder.is_allocation_missing;
  lease.cluster_ids = interval.cluster_ids;
  const auto previous =
      std::ranges::find(leases.rbegin(), leases.rend(), lease.subscriber, &PortLease::subscriber);
  if (previous != leases.rend()) lease.previous_end = previous->end;
  PortLease* last = leases.empty() ? nullptr : &leases.back();
  if (last != nullptr && !interval.has_allocation && !last->has_release &&
      last->is_same_holder(lease) && last->end >= lease.start && last->end <= lease.end) {
    last->end = lease.end;
    last->has_release = lease.has_release;
  } else {
    leases.push_back(lease);
  }
}

void append_holders(const ArchivedClusters& clusters, std::uint16_t port, PortHistory& history) {
  // An address without events was unused only while the files cover every partition.
  std::size_t known_count = 1;
  std::size_t candidate_count = 1;
  for (const auto& [id, cluster] : clusters) {
    const std::size_t count = cluster.address_partitions.size();
    known_count = std::max(known_count, count);
    candidate_count = std::max(candidate_count, count == 0 ? cluster.partition_count : count);
  }
  for (std::uint32_t index = 0; index < candidate_count; ++index) {
    const HolderTimeline timeline(clusters, index, port);
    if (index < known_count) timeline.append_time_errors(history);
    std::vector<PortLease> leases;
    for (const HolderInterval& interval : timeline.list_intervals()) {
      if (!interval.holder.is_known()) {
        history.unknown_intervals.push_back({interval, interval.holder.unknown_cause});
      } else if (index < known_count && !interval.holder.subscriber.empty()) {
        append_lease(interval, leases);
      }
    }
    // A cluster with fewer candidates repeats its leases.
    std::erase_if(leases, [&](const PortLease& lease) {
      return index > 0 && std::ranges::any_of(history.leases, [&](const PortLease& other) {
               return other.start == lease.start && other.end == lease.end &&
                      other.is_same_holder(lease);
             });
    });
    std::ranges::move(leases, std::back_inserter(history.leases));
  }
}

PortHistory make_port_history(const std::vector<ArchivedClusters>& cluster_sets,
                              std::uint16_t port) {
  PortHistory history;
  for (const ArchivedClusters& clusters : cluster_sets) append_holders(clusters, port, history);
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

// A packet between two subscribers gets its public port in the sender's partition. It can then wait
// in any partition, before and after its second stamp. With `includes_first_passes`, every
// delay of the sender's partition counts.
std::vector<TimeInterval> list_hairpin_delays(const std::vector<ArchivedClusters>& cluster_sets,
                                              bool includes_first_passes) {
  struct PartitionDelays {
    std::vector<TimeInterval> before_stamp;
    std::vector<TimeInterval> after_stamp;
  };
  std::map<std::uint32_t, PartitionDelays> partitions;
  const auto add_line = [&](std::uint32_t partition, bool has_address, const LogLine& line) {
    if (!contains_text(line.text, kPacketsDelayedEvent)) return;
    const Json event = Json::parse(line.text);
    if (event.at("event_type") != kPacketsDelayedEvent) return;
    // The events of earlier releases lack this field.
    if (!(has_address && includes_first_passes) && !event.value("second_pass", true)) return;
    auto& [before_stamp, after_stamp] = partitions[partition];
    (event.value("before_stamp", false) ? before_stamp : after_stamp)
        .push_back({parse_time_field(event, "since"),
                    parse_time_field(event, "until") + kTimestampResolution});
  };
  for (const auto& [id, cluster] : cluster_sets | std::views::join) {
    for (const FileSummary* file : cluster.files) {
      for (const auto& [partition, segment] : file->segments) {
        for (const LogLine& line : segment.lines)
          add_line(partition, cluster.address_partitions.contains(partition), line);
      }
    }
  }
  std::vector<TimeInterval> delays;
  for (auto& [before_stamp, after_stamp] : partitions | std::views::values) {
    std::ranges::copy(before_stamp, std::back_inserter(delays));
    const std::vector<TimeInterval> waits = merge_intervals(std::move(before_stamp));
    for (const TimeInterval& delay : after_stamp) {
      const auto wait = std::ranges::upper_bound(waits, delay.start, {}, &TimeInterval::end);
      const bool follows_wait = wait != waits.end() && wait->contains(delay.start);
      delays.push_back({follows_wait ? wait->start : delay.start - kMaxUnreportedDelay,
                        delay.end + kMaxDepartureLag});
    }
  }
  return delays;
}

// A handover ends every lease of its address, so a later lease can be another person's.
bool has_holder(const PortHistory& answer, const LeaseEnd& end) {
  return std::ranges::any_of(answer.leases, [&](const PortLease& lease) {
    return lease.subscriber == end.subscriber && lease.identity == end.identity &&
           (!end.identity.empty() || lease.start < end.time || lease.previous_end == end.time);
  });
}

// What the files of one window show of some ports of one address.
struct AddressEvents {
  const ArchiveCatalog& catalog;
  TimeInterval range;
  FileSummaries files;
  PoolIntervals pool;
  HandoverCheck handovers{catalog, files, range};
  std::vector<ArchivedClusters> clusters = select_clusters(files);
  std::vector<TimeInterval> hairpin_delays =
      list_hairpin_delays(clusters, /*includes_first_passes=*/true);
  std::vector<TimeInterval> second_pass_delays =
      list_hairpin_delays(clusters, /*includes_first_passes=*/false);
  Duration edge_timeout = find_max_edge_timeout(files);
};

PortHistory answer_query(AddressEvents& events, const PortQuery& query) {
  auto& [catalog, range, files, pool, handovers, clusters, hairpin_delays, second_pass_delays,
         edge_timeout] = events;
  PortHistory answer{.is_pool_address = std::ranges::any_of(
                         pool.possible, std::bind_front(&TimeInterval::overlaps, range))};
  std::vector<LeaseEnd> recent_ends;
  std::vector<LeaseEnd> imminent_starts;
  for (const std::uint16_t port : query.port ? std::set{*query.port} : list_range_starts(files)) {
    PortHistory history = make_port_history(clusters, port);
    history.hairpin_delays = hairpin_delays;
    history.second_pass_delays = second_pass_delays;
    history.extend_open_delays(edge_timeout);
    handovers.mark_handovers(history);
    std::ranges::move(history.list_recent_lease_ends(range.start), std::back_inserter(recent_ends));
    std::vector<LeaseEnd> starts = history.list_imminent_lease_starts(range.end - Duration{1});
    query.time ? history.restrict_to_time(*query.time) : history.restrict_to_range(query.range);
    // The end of the files casts doubt only on a port that is free, and on no unknown time.
    const auto reaches_end = [&](const TimeInterval& interval) {
      return interval.end >= range.end;
    };
    const bool is_free = std::ranges::none_of(history.leases, reaches_end) &&
                         std::ranges::none_of(history.unknown_intervals, reaches_end);
    std::ranges::copy_if(starts, std::back_inserter(imminent_starts), [&](const LeaseEnd& start) {
      return is_free || !start.subscriber.empty();
    });
    // After a change of port_block_size, a block can have several of these ports.
    std::ranges::copy_if(
        history.leases, std::back_inserter(answer.leases),
        [&](const PortLease& lease) { return query.port || lease.first_port == port; });
    std::ranges::move(history.unknown_intervals, std::back_inserter(answer.unknown_intervals));
    answer.delays = std::move(history.delays);
    answer.hairpin_delays = std::move(history.hairpin_delays);
    answer.edge_waits = std::move(history.edge_waits);
    answer.clock_offsets = std::move(history.clock_offsets);
  }
  // No event reports a packet that leaves within kMaxUnreportedDelay of its stamp.
  if (!std::ranges::all_of(recent_ends, [&](const auto& end) { return has_holder(answer, end); })) {
    answer.unknown_intervals.push_back(
        {{range.start, std::min(range.end, range.start + kMaxUnreportedDelay)},
         "a lease may have ended at most 50 ms earlier, and its last packets left after that"});
    if (query.time && query.port) answer.leases.clear();
  }
  const auto is_omitted = [&](const LeaseEnd& start) {
    return std::ranges::count(answer.leases, start.subscriber, &PortLease::subscriber) == 0;
  };
  if (std::ranges::any_of(imminent_starts, is_omitted)) {
    answer.unknown_intervals.push_back(
        {{std::max(range.start, range.end - kMaxClockOffset), range.end},
         "a lease may have begun at most 50 ms later, and stamp time can be that far ahead"});
    if (query.time && query.port) answer.leases.clear();
  }
  if (answer.leases.empty() ? answer.unknown_intervals.empty() : !query.time) {
    for (const TimeInterval& interval :
         subtract_intervals(subtract_intervals({range}, pool.certain),
                            {answer.leases.begin(), answer.leases.end()})) {
      answer.unknown_intervals.push_back(
          {interval, "they do not show that the address was in a pool of the NAT then"});
    }
  }
  std::ranges::stable_sort(answer.leases, {}, &TimeInterval::start);
  merge_overlaps(answer.unknown_intervals);
  return answer;
}

bool needs_more_files(const ArchiveCatalog& catalog, const TimeInterval& window,
                      const PortHistory& answer) {
  const bool is_unknown = !answer.unknown_intervals.empty();
  const bool needs_earlier_files =
      is_unknown || std::ranges::any_of(answer.leases, &PortLease::is_allocation_missing);
  const bool needs_later_files =
      is_unknown || !std::ranges::all_of(answer.leases, &PortLease::has_release);
  return (needs_earlier_files && catalog.has_earlier_file(window)) ||
         (needs_later_files && catalog.has_later_file(window));
}

// An omitted file is a gap, so the files near the queried time give the right answer or none. The
// window grows until they give all of it.
std::vector<PortHistory> answer_from_nearest_files(const ArchiveCatalog& catalog,
                                                   std::vector<PortQuery> queries) {
  constexpr int kMarginFactor = 12;
  std::vector<PortHistory> answers;
  for (Duration margin = std::chrono::hours(2); !queries.empty(); margin *= kMarginFactor) {
    const TimeInterval range = queries.front().get_range();
    const bool reads_all_files =
        margin > std::chrono::days(100) || !catalog.is_self_contained(range.widen(margin));
    const TimeInterval window = reads_all_files ? TimeInterval{} : range.widen(margin);
    std::set<std::uint16_t> ports;
    for (const PortQuery& query : queries) {
      if (query.port) ports.insert(*query.port);
    }
    AddressEvents events{
        catalog, range,
        summarize_files(catalog, window, queries.front().public_address, ports, range)};
    events.pool = find_pool_intervals(events.files, queries.front().public_address);
    for (const PortQuery& query : std::exchange(queries, {})) {
      PortHistory answer = answer_query(events, query);
      if (reads_all_files || !needs_more_files(catalog, window, answer)) {
        answers.push_back(std::move(answer));
      } else {
        queries.push_back(query);
      }
    }
  }
  return answers;
}

}  // namespace

PortHistory find_partition_history(const ArchiveCatalog& catalog,
                                   const std::map<std::uint32_t, std::uint32_t>& partitions,
                                   const TimeInterval& range) {
  const FileSummaries files =
      summarize_files(catalog, range, IpAddress{}, {kFirstPublicPort}, range);
  std::vector<ArchivedClusters> cluster_sets = select_clusters(files);
  for (auto& [id, cluster] : cluster_sets | std::views::join) {
    if (const auto found = partitions.find(cluster.partition_count); found != partitions.end())
      cluster.address_partitions = {found->second};
  }
  PortHistory history;
  for (const ArchivedClusters& clusters : cluster_sets)
    HolderTimeline(clusters, partitions.begin()->second, kFirstPublicPort)
        .append_time_errors(history);
  history.hairpin_delays = list_hairpin_delays(cluster_sets, /*includes_first_passes=*/false);
  history.extend_open_delays(find_max_edge_timeout(files));
  history.lifetimes = merge_intervals(std::move(history.lifetimes));
  return history;
}

PortHistory find_port_history(const std::vector<std::filesystem::path>& directories,
                              const PortQuery& query) {
  return find_port_history(ArchiveCatalog(directories), query);
}

PortHistory find_port_history(const ArchiveCatalog& catalog, const PortQuery& query) {
  return std::move(find_port_histories(catalog, {query}).front());
}

std::vector<PortHistory> find_port_histories(const ArchiveCatalog& catalog,
                                             std::vector<PortQuery> queries) {
  try {
    return answer_from_nearest_files(catalog, std::move(queries));
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("an event file has a damaged line: {}", error.what()));
  }
}

}  // namespace chainkeeper
