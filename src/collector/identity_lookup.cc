#include "collector/identity_lookup.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "collector/accounting_search.h"
#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/file_summary.h"
#include "collector/keyed_events.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

using Directories = std::vector<std::filesystem::path>;

constexpr Duration kMaxLeaseGroupGap = std::chrono::hours(2);

// Each thread's allocator keeps about 4 MB, and more threads would wait for the calling one.
constexpr std::size_t kMaxLookupCpuCount = 16;

// A look-up of sessions reads the files of this much time around its range.
constexpr Duration kSessionContext = std::chrono::hours(1);

TimeInterval intersect_intervals(const TimeInterval& left, const TimeInterval& right) {
  return {std::max(left.start, right.start), std::min(left.end, right.end)};
}

// Returns the time by which `delays` have passed on each packet that they had at `time`.
Time skip_delays(const std::vector<TimeInterval>& delays, Time time) {
  Time end = time;
  for (const TimeInterval& delay : delays) {
    if (delay.start < time) end = std::max(end, delay.end);
  }
  return end;
}

Duration find_clock_error(const PortHistory& history, Time time) {
  Duration error{};
  for (const ClockOffsetInterval& clock : history.clock_offsets) {
    const Duration offset = abs(clock.offset);
    if (clock.overlaps({time - offset, time + offset})) error = std::max(error, offset);
  }
  return error;
}

// Returns when the last other person before `claim` had left: kNever without a Stop, and nothing if
// the requests show no such person.
std::optional<Time> find_predecessor_end(const AccountingEvidence& evidence,
                                         const IdentityInterval& claim) {
  std::optional<Time> end;
  for (const AccountingRecord& request : evidence.requests) {
    if (request.latest > claim.held_since || !request.addresses.contains(evidence.address) ||
        is_same_person(request.identity, claim.identity)) {
      continue;
    }
    end = request.kind == RequestKind::kStop ? request.latest : kNever;
  }
  return end;
}

// A claim is about the time at which the subscriber sent a packet, and a query about the time at
// which it left. So the claim starts once the packets of earlier holders have left.
void restrict_to_departures(const AccountingEvidence& evidence, const PortHistory& history,
                            const std::optional<PortLease>& lease, IdentityInterval& claim) {
  const std::optional<Time> predecessor_end = find_predecessor_end(evidence, claim);
  const bool is_proven = claim.evidence == Evidence::kProven;
  if (claim.evidence == Evidence::kReported || (!is_proven && !predecessor_end)) return;
  const Duration margin = is_proven ? kMaxUnreportedDelay : Duration{};
  Time time = skip_delays(
      history.edge_waits,
      claim.held_since + (predecessor_end > claim.held_since - margin ? margin : Duration{}));
  // A packet that had its stamp by then is in this lease only if the subscriber had the block.
  const auto may_have_block = [&](const TimeInterval& delay) {
    return !lease || lease->start < time || lease->previous_end >= delay.start;
  };
  std::vector<TimeInterval> delays;
  std::ranges::copy_if(history.delays, std::back_inserter(delays), may_have_block);
  std::ranges::copy_if(history.hairpin_delays, std::back_inserter(delays), may_have_block);
  // A packet between two subscribers passes two partitions.
  time = skip_delays(delays, skip_delays(delays, time + margin));
  time = std::max(time, claim.start);
  claim.start = time + find_clock_error(history, time);
  claim.end -= find_clock_error(history, claim.end);
}

std::vector<IdentityInterval> list_identities(const AccountingEvidence& evidence,
                                              std::vector<IdentityInterval> claims,
                                              const PortHistory& history,
                                              const std::optional<PortLease>& lease) {
  for (IdentityInterval& claim : claims) {
    claim.end = std::min(claim.end, evidence.end);
    restrict_to_departures(evidence, history, lease, claim);
  }
  return resolve_claims(claims);
}

// The lease of an archive without requests has its own reported identity.
std::vector<IdentityInterval> list_reported_claims(std::vector<AccountingRecord> requests,
                                                   const PortLease& lease) {
  requests.push_back(AccountingRecord::from_reported_change(
      RequestKind::kStart, lease.subscriber, Json::parse(lease.identity), lease.start));
  return list_identity_claims(requests, lease.subscriber);
}

// `leases` have one subscriber and one set of clusters.
void append_lease_holdings(const ArchiveCatalog& catalog, const PortHistory& history,
                           const std::vector<const PortLease*>& leases, const TimeInterval& range,
                           std::vector<Holding>& holdings) {
  const std::string& subscriber = leases.front()->subscriber;
  const TimeInterval hull{leases.front()->start,
                          std::ranges::max(leases, {}, &PortLease::end)->end};
  AccountingEvidence evidence = read_accounting_evidence(
      catalog, subscriber, intersect_intervals(hull, range), leases.front()->cluster_ids.get());
  std::erase_if(evidence.requests, [](const auto& request) { return request.is_reported; });
  const std::vector<IdentityInterval> claims = list_identity_claims(evidence.requests, subscriber);
  for (const PortLease* lease : leases) {
    // A clock offset can select a lease outside the range, and a lease can be empty.
    TimeInterval selected = intersect_intervals(*lease, range);
    if (selected.start >= selected.end) selected = {lease->start, lease->end + Duration{1}};
    for (const IdentityInterval& interval : list_identities(
             evidence,
             lease->identity.empty() ? claims : list_reported_claims(evidence.requests, *lease),
             history, *lease)) {
      if (!interval.overlaps(selected)) continue;
      Holding holding{interval, subscriber, "", *lease,
                      lease->is_open && interval.end >= lease->end};
      static_cast<TimeInterval&>(holding) = intersect_intervals(interval, *lease);
      holdings.push_back(std::move(holding));
    }
  }
}

// A group has one subscriber and one set of clusters. It needs every request from its first lease
// to its last, so a long gap ends it.
std::vector<std::vector<const PortLease*>> group_leases(const std::vector<PortLease>& leases) {
  std::map<std::pair<std::string, std::set<std::string>>, std::vector<const PortLease*>>
      open_groups;
  std::vector<std::vector<const PortLease*>> groups;
  for (const PortLease& lease : leases) {
    std::vector<const PortLease*>& group = open_groups[{lease.subscriber, *lease.cluster_ids}];
    if (!group.empty() && lease.start - group.back()->end > kMaxLeaseGroupGap)
      groups.push_back(std::exchange(group, {}));
    group.push_back(&lease);
  }
  for (auto& [key, group] : open_groups) groups.push_back(std::move(group));
  return groups;
}

LookupAnswer attribute_leases(const ArchiveCatalog& catalog, const PortQuery& query,
                              PortHistory history) {
  LookupAnswer answer{.unknown_intervals = std::move(history.unknown_intervals)};
  const auto groups = group_leases(history.leases);
  std::vector<std::vector<Holding>> group_holdings(groups.size());
  run_in_parallel(groups.size(), [&](std::size_t index) {
    append_lease_holdings(catalog, history, groups[index], query.get_range(),
                          group_holdings[index]);
  });
  for (std::vector<Holding>& holdings : group_holdings)
    std::ranges::move(holdings, std::back_inserter(answer.holdings));
  for (Holding& holding : answer.holdings) holding.public_address = to_string(query.public_address);
  std::ranges::stable_sort(answer.holdings, {}, &TimeInterval::start);
  return answer;
}

std::vector<Holding> list_sessions(const ArchiveCatalog& catalog,
                                   const AccountingEvidence& evidence, const TimeInterval& range) {
  const std::string& subscriber = evidence.address;
  if (evidence.partitions.empty()) return {};
  const TimeInterval window{std::max(range.start - kSessionContext, Time{}),
                            std::min(range.end + kSessionContext, kNever)};
  const PortHistory history = find_partition_history(catalog, evidence.partitions, window);
  std::vector<Holding> sessions;
  for (const IdentityInterval& interval : list_identities(
           evidence, list_identity_claims(evidence.requests, subscriber), history, std::nullopt)) {
    for (const TimeInterval& lifetime : history.lifetimes) {
      Holding session{interval, subscriber};
      static_cast<TimeInterval&>(session) = intersect_intervals(interval, lifetime);
      session.is_open =
          session.end == history.lifetimes.back().end && !catalog.has_later_file(window);
      if (session.evidence != Evidence::kNone && session.start < session.end &&
          session.overlaps(range)) {
        sessions.push_back(std::move(session));
      }
    }
  }
  return sessions;
}

bool has_imsi(const IdentityInterval& holding, const std::string& imsi) {
  const auto found = holding.identity.find("imsi");
  return found != holding.identity.end() && found->second == imsi;
}

// Returns, for each address of `imsi`, the time from its first request until its last Stop.
std::map<std::string, TimeInterval> find_imsi_addresses(const ArchiveCatalog& catalog,
                                                        const std::string& imsi) {
  std::map<std::string, TimeInterval> addresses;
  // By address and session ID: the stamp of the last record, and whether that is a Stop.
  std::map<std::pair<std::string, std::string>, std::pair<Time, bool>> last_records;
  const auto add_event = [&](std::string_view line, const Json& /*header*/) {
    const std::optional<AccountingRecord> record = parse_accounting_record(Json::parse(line));
    if (!record || record->addresses.empty()) return;
    const std::string& address = *record->addresses.begin();
    Time& start = addresses.try_emplace(address, kNever, Time{}).first->second.start;
    start = std::clamp(record->stamp_time - record->delay, Time{}, start);
    auto& last = last_records[{address, record->session_id}];
    last = std::max(last, std::pair(record->stamp_time, record->kind == RequestKind::kStop));
  };
  visit_keyed_events(catalog, {{KeyField::kImsi, imsi}}, TimeInterval{}, add_event);
  for (const auto& [session, last] : last_records) {
    Time& end = addresses.at(session.first).end;
    end = std::max(end, last.second ? last.first : kNever);
  }
  return addresses;
}

// Returns the host's own name, and each larger prefix of it that the files have as a subscriber.
std::set<std::string> find_subscriber_names(const ArchiveCatalog& catalog,
                                            const IpAddress& address) {
  const std::vector<std::string> candidates = list_subscriber_names(address);
  std::set<std::string> names{candidates.front()};
  std::vector<EventKey> keys;
  for (const std::string& name : std::span(candidates).subspan(1)) {
    keys.push_back({KeyField::kSubscriberIp, name});
  }
  if (keys.empty()) return names;
  visit_keyed_events(catalog, keys, TimeInterval{},
                     [&](std::string_view line, const Json& /*header*/) {
                       const std::string name = Json::parse(line).value("subscriber_ip", "");
                       if (std::ranges::count(candidates, name) != 0) names.insert(name);
                     });
  return names;
}

// Returns the times whose changes a restore or a `recover` has undone.
std::vector<TimeInterval> list_rollbacks(const ArchiveCatalog& catalog) {
  std::vector<TimeInterval> rollbacks;
  const TimeInterval no_time{Time{}, Time{}};
  for (const auto& [key, file] :
       summarize_files(catalog, no_time, IpAddress{}, /*ports=*/{0}, no_time)) {
    Time save_time = kNever;
    for (const Json& saved : file.header.value("saved_partitions", Json::array()))
      save_time = std::min(save_time, parse_time_field(saved, "time"));
    if (save_time != kNever)
      rollbacks.push_back({save_time, parse_time_field(file.header, "restored_at")});
  }
  const auto add_recovery = [&](std::string_view line, const Json& /*header*/) {
    const Json event = Json::parse(line);
    if (!event.contains("kept_until")) return;
    rollbacks.push_back(
        {parse_time_field(event, "kept_until"), parse_time_field(event, "timestamp")});
  };
  visit_keyed_events(catalog, {{KeyField::kEventType, std::string(kPartitionRecoveredEvent)}},
                     TimeInterval{}, add_recovery);
  return rollbacks;
}

// Returns the public address and the first port of each block that `subscriber` may have had.
std::set<std::pair<std::string, std::uint16_t>> find_blocks(
    const ArchiveCatalog& catalog, const std::vector<TimeInterval>& rollbacks,
    const std::string& subscriber, const TimeInterval& range) {
  std::set<std::pair<std::string, std::uint16_t>> blocks;
  // Of each block's last event: its time, and whether it leaves the block allocated.
  std::map<std::pair<std::string, std::uint16_t>, std::pair<Time, bool>> last_events;
  const auto add_event = [&](std::string_view line, const Json& /*header*/) {
    if (!peek_prefix(line)->event_type.ends_with(kBlockEvent)) return;
    const Json event = Json::parse(line);
    const std::pair<std::string, std::uint16_t> block{event.at("public_ip"),
                                                      event.at("first_port")};
    const Time time = parse_time_field(event, "timestamp");
    const auto is_undone = [&](const TimeInterval& rollback) { return rollback.contains(time); };
    if (time >= range.start || std::ranges::any_of(rollbacks, is_undone)) blocks.insert(block);
    last_events[block] =
        std::max(last_events[block], std::pair(time, event.value("action", "") != "release"));
  };
  visit_keyed_events(catalog, {{KeyField::kSubscriberIp, subscriber}}, {Time{}, range.end},
                     add_event);
  for (const auto& [block, change] : last_events) {
    if (change.second) blocks.insert(block);
  }
  return blocks;
}

// `histories` are of one address and range, and so have the same delays and clock offsets.
PortHistory join_leases(std::vector<PortHistory> histories, const std::string& subscriber) {
  PortHistory joined = std::move(histories.back());
  histories.pop_back();
  for (PortHistory& history : histories) {
    std::ranges::move(history.leases, std::back_inserter(joined.leases));
    std::ranges::move(history.unknown_intervals, std::back_inserter(joined.unknown_intervals));
  }
  std::erase_if(joined.leases,
                [&](const PortLease& lease) { return lease.subscriber != subscriber; });
  std::ranges::stable_sort(joined.leases, {}, &TimeInterval::start);
  return joined;
}

void append_imsi_leases(const ArchiveCatalog& catalog, const std::vector<TimeInterval>& rollbacks,
                        const std::string& imsi, const std::string& subscriber,
                        const TimeInterval& range, LookupAnswer& answer) {
  std::map<std::string, std::vector<PortQuery>> queries;  // By public address.
  for (const auto& [public_address, port] : find_blocks(catalog, rollbacks, subscriber, range))
    queries[public_address].push_back({parse_address(public_address).value(), port, {}, range});
  for (const auto& [public_address, address_queries] : queries) {
    const PortQuery& query = address_queries.front();
    PortHistory history = join_leases(find_port_histories(catalog, address_queries), subscriber);
    const LookupAnswer leases = attribute_leases(catalog, query, std::move(history));
    std::ranges::copy_if(leases.holdings, std::back_inserter(answer.holdings),
                         [&](const Holding& holding) { return has_imsi(holding, imsi); });
    for (const UnknownInterval& unknown : leases.unknown_intervals)
      answer.unknown_intervals.push_back({intersect_intervals(unknown, range), unknown.cause});
  }
}

LookupAnswer run_lookup(const Directories& directories,
                        const std::function<LookupAnswer(const ArchiveCatalog&)>& look_up) {
  const CpuShareLimit limit(kMaxLookupCpuCount);
  const ArchiveCatalog catalog(directories);
  try {
    return look_up(catalog);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("an event file has a damaged line: {}", error.what()));
  }
}

}  // namespace

LookupAnswer look_up_port(const Directories& directories, const PortQuery& query) {
  return run_lookup(directories, [&](const ArchiveCatalog& catalog) {
    return attribute_leases(catalog, query, find_port_history(catalog, query));
  });
}

LookupAnswer look_up_subscriber(const Directories& directories, const IpAddress& address,
                                const TimeInterval& range) {
  return run_lookup(directories, [&](const ArchiveCatalog& catalog) {
    LookupAnswer answer;
    for (const std::string& subscriber : find_subscriber_names(catalog, address)) {
      const AccountingEvidence evidence =
          read_accounting_evidence(catalog, subscriber, range, /*cluster_ids=*/nullptr);
      std::ranges::move(list_sessions(catalog, evidence, range),
                        std::back_inserter(answer.holdings));
    }
    std::ranges::stable_sort(answer.holdings, {}, &TimeInterval::start);
    Time time = range.start;
    const auto add_gap = [&](Time end) {
      if (time < end)
        answer.unknown_intervals.push_back({{time, end}, "they show no session then"});
    };
    for (const Holding& session : answer.holdings) {
      add_gap(session.start);
      time = std::max(time, session.end);
    }
    add_gap(range.end);
    return answer;
  });
}

LookupAnswer look_up_imsi(const Directories& directories, const std::string& imsi,
                          const TimeInterval& range) {
  return run_lookup(directories, [&](const ArchiveCatalog& catalog) {
    LookupAnswer answer;
    const std::vector<TimeInterval> rollbacks = list_rollbacks(catalog);
    for (const auto& [subscriber, known] : find_imsi_addresses(catalog, imsi)) {
      const TimeInterval searched = intersect_intervals(known, range);
      if (searched.start >= searched.end) continue;
      const AccountingEvidence evidence =
          read_accounting_evidence(catalog, subscriber, searched, /*cluster_ids=*/nullptr);
      // A delay can withhold the name of a session, and not that of its lease.
      TimeInterval claimed{kNever, Time{}};
      for (const IdentityInterval& claim : list_identity_claims(evidence.requests, subscriber)) {
        if (has_imsi(claim, imsi) && claim.overlaps(searched))
          claimed = {std::min(claimed.start, claim.start), std::max(claimed.end, claim.end)};
      }
      if (claimed.start >= claimed.end) continue;
      append_imsi_leases(catalog, rollbacks, imsi, subscriber, intersect_intervals(claimed, range),
                         answer);
      std::ranges::copy_if(list_sessions(catalog, evidence, searched),
                           std::back_inserter(answer.holdings),
                           [&](const Holding& session) { return has_imsi(session, imsi); });
    }
    std::ranges::stable_sort(answer.holdings, {}, &TimeInterval::start);
    merge_overlaps(answer.unknown_intervals);
    return answer;
  });
}

}  // namespace chainkeeper
