#include "collector/identity_lookup.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <set>
#include <span>
#include <utility>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "collector/accounting_search.h"
#include "collector/departure_times.h"
#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/event_scanner.h"
#include "collector/file_summary.h"
#include "collector/identity_claims.h"
#include "collector/keyed_events.h"
#include "collector/sort_by_key.h"
#include "collector/type_intervals.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

using Directories = std::vector<std::filesystem::path>;

constexpr Duration kMaxLeaseGroupGap = std::chrono::hours(2);

// Each thread's allocator keeps about 4 MB, and more threads would wait for the calling one.
constexpr std::size_t kMaxLookupCpuCount = 16;

// A look-up of sessions reads the files of this much time around its range.
constexpr Duration kSessionContext = std::chrono::hours(1);

// The NAT records each lease again after this long, and a timer can be late.
constexpr Duration kMaxLeaseRecordInterval = std::chrono::hours(25);

constexpr const char* kNoSessionCause = "they show no session then, or may lack a request";
constexpr const char* kIncompleteCause = "the files do not cover that time in every partition";
constexpr const char* kSessionGapCause = "a session may span a gap in the files";

// The files of one look-up.
struct LookupSource {
  const ArchiveCatalog& catalog;
  LogCompleteness completeness;

  AccountingEvidence read_evidence(const SubscriberPart& part, const TimeInterval& range,
                                   const std::set<std::string>* cluster_ids = nullptr) {
    return read_accounting_evidence(catalog, completeness, part, range, cluster_ids);
  }
};

// Finds the claims near an interval.
class ClaimTable {
 public:
  explicit ClaimTable(std::vector<IdentityInterval> claims) : claims_(std::move(claims)) {
    sort_by_key(claims_, &TimeInterval::start);
    for (const IdentityInterval& claim : claims_)
      max_ends_.push_back(std::max(claim.end, max_ends_.empty() ? Time{} : max_ends_.back()));
  }

  // It includes the proofs within an unconfirmed claim, which give its `confirmed_until`.
  std::span<const IdentityInterval> select_claims(TimeInterval interval) const {
    const std::span<const IdentityInterval> overlapping = select_span(interval);
    if (!overlapping.empty()) interval.start = std::min(interval.start, overlapping.front().start);
    return select_span(interval);
  }

 private:
  std::span<const IdentityInterval> select_span(const TimeInterval& interval) const {
    const auto first =
        claims_.begin() + (std::ranges::upper_bound(max_ends_, interval.start) - max_ends_.begin());
    return {first,
            std::ranges::upper_bound(first, claims_.end(), interval.end, {}, &TimeInterval::start)};
  }

  std::vector<IdentityInterval> claims_;
  std::vector<Time> max_ends_;  // Of the claims up to each index.
};

std::vector<IdentityInterval> list_identities(const AccountingEvidence& evidence,
                                              std::span<const IdentityInterval> claims,
                                              const DepartureTimes& departures,
                                              const PortLease* lease) {
  std::vector<IdentityInterval> parts;
  parts.reserve(claims.size());
  for (IdentityInterval claim : claims) {
    claim.end = std::min(claim.end, evidence.end);
    departures.append_departures(std::move(claim), lease, parts);
  }
  return resolve_claims(parts);
}

// The lease of an archive without requests has its own reported identity.
std::vector<IdentityInterval> list_reported_claims(std::vector<AccountingRecord> requests,
                                                   const PortLease& lease) {
  requests.push_back(AccountingRecord::from_reported_change(
      RequestKind::kStart, lease.subscriber, Json::parse(lease.identity), lease.start));
  return list_identity_claims(requests, lease.subscriber);
}

// `leases` have one subscriber and one set of clusters.
void append_lease_holdings(LookupSource& source, const DepartureTimes& departures,
                           const std::vector<const PortLease*>& leases, const TimeInterval& range,
                           std::vector<Holding>& holdings) {
  const std::string& subscriber = leases.front()->subscriber;
  const TimeInterval hull{leases.front()->start,
                          std::ranges::max(leases, {}, &PortLease::end)->end};
  AccountingEvidence evidence =
      source.read_evidence({subscriber}, hull.intersect(range), leases.front()->cluster_ids.get());
  std::erase_if(evidence.requests, [](const auto& request) { return request.is_reported; });
  const ClaimTable claims(list_identity_claims(evidence.requests, subscriber));
  for (const PortLease* lease : leases) {
    // A clock offset can select a lease outside the range, and a lease can be empty.
    TimeInterval selected = lease->intersect(range);
    if (selected.start >= selected.end) selected = {lease->start, lease->end + Duration{1}};
    for (const IdentityInterval& interval :
         lease->identity.empty()
             ? list_identities(evidence, claims.select_claims(*lease), departures, lease)
             : list_identities(evidence, list_reported_claims(evidence.requests, *lease),
                               departures, lease)) {
      if (!interval.overlaps(selected)) continue;
      Holding holding{interval, subscriber, "", *lease,
                      lease->is_open && interval.end >= lease->end};
      static_cast<TimeInterval&>(holding) = interval.intersect(*lease);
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

LookupAnswer attribute_leases(LookupSource& source, const PortQuery& query, PortHistory history) {
  LookupAnswer answer{.unknown_intervals = std::move(history.unknown_intervals)};
  const auto groups = group_leases(history.leases);
  std::vector<std::vector<Holding>> group_holdings(groups.size());
  const DepartureTimes departures(history);
  run_in_parallel(groups.size(), [&](std::size_t index) {
    append_lease_holdings(source, departures, groups[index], query.get_range(),
                          group_holdings[index]);
  });
  for (std::vector<Holding>& holdings : group_holdings)
    std::ranges::move(holdings, std::back_inserter(answer.holdings));
  for (Holding& holding : answer.holdings) holding.public_address = to_string(query.public_address);
  sort_by_key(answer.holdings, &TimeInterval::start);
  return answer;
}

std::vector<Holding> list_sessions(const ArchiveCatalog& catalog,
                                   const AccountingEvidence& evidence,
                                   std::span<const IdentityInterval> claims,
                                   const TimeInterval& range) {
  const std::string& subscriber = evidence.address;
  if (evidence.partitions.empty()) return {};
  const TimeInterval window{std::max(range.start - kSessionContext, Time{}),
                            std::min(range.end + kSessionContext, kNever)};
  const PortHistory history = find_partition_history(catalog, evidence.partitions, window);
  const bool has_later_file = catalog.has_later_file(window);
  std::vector<Holding> sessions;
  sessions.reserve(2 * claims.size());
  for (const IdentityInterval& interval :
       list_identities(evidence, claims, DepartureTimes(history), nullptr)) {
    if (interval.evidence == Evidence::kNone || !interval.overlaps(range)) continue;
    // A claim can span a stop of the partition, in which no packet leaves.
    for (const TimeInterval& lifetime : history.lifetimes) {
      Holding session{interval, subscriber};
      static_cast<TimeInterval&>(session) = interval.intersect(lifetime);
      session.is_open = session.end == history.lifetimes.back().end && !has_later_file;
      if (!session.is_empty() && session.overlaps(range)) sessions.push_back(std::move(session));
    }
  }
  return sessions;
}

bool has_imsi(const AttributeMap& identity, const std::string& imsi) {
  const auto found = identity.find("imsi");
  return found != identity.end() && found->second == imsi;
}

bool has_imsi(const IdentityInterval& holding, const std::string& imsi) {
  return holding.evidence != Evidence::kDisputed && has_imsi(holding.identity, imsi);
}

// Returns, for each address of `imsi`, the time from the start of its first session until its last
// Stop.
std::map<SubscriberPart, TimeInterval> find_imsi_addresses(const ArchiveCatalog& catalog,
                                                           const std::string& imsi) {
  std::map<SubscriberPart, TimeInterval> addresses;
  // By address and session ID: the stamp of the last record, and whether that is a Stop.
  std::map<std::pair<SubscriberPart, std::string>, std::pair<Time, bool>> last_records;
  const auto add_part = [&](const AccountingRecord& record, const SubscriberPart& part) {
    Time& start = addresses.try_emplace(part, kEmptyInterval).first->second.start;
    start = std::clamp(
        record.stamp_time - record.delay - record.session_time.value_or(Duration::zero()), Time{},
        start);
    auto& last = last_records[{part, record.session_id}];
    last = std::max(last, std::pair(record.stamp_time, record.kind == RequestKind::kStop));
  };
  visit_accounting_records(catalog, {KeyField::kImsi, imsi}, [&](const AccountingRecord& record) {
    if (record.addresses.empty()) return;
    const std::string& subscriber = *record.addresses.begin();
    if (record.reported_prefixes.empty()) add_part(record, {subscriber});
    for (const Prefix& prefix : record.reported_prefixes) add_part(record, {subscriber, prefix});
  });
  for (const auto& [session, last] : last_records) {
    Time& end = addresses.at(session.first).end;
    end = std::max(end, last.second ? last.first : kNever);
  }
  return addresses;
}

// Returns the unproven end of each session of `imsi` that is open at a gap or at the end of the
// files. The request that proves it may be missing.
std::vector<TimeInterval> list_open_sessions(const AccountingEvidence& evidence,
                                             const std::string& imsi) {
  std::vector<TimeInterval> intervals;
  std::map<std::string_view, TimeInterval> open_sessions;  // By ID.
  const auto finish_sessions = [&] {
    for (const auto& [id, interval] : std::exchange(open_sessions, {}))
      intervals.push_back(interval);
  };
  for (const AccountingRecord& request : evidence.requests) {
    if (!open_sessions.empty() && request.stamp_time >= open_sessions.begin()->second.end)
      finish_sessions();
    const bool is_holder = request.shows_holder() && request.addresses.contains(evidence.address);
    const bool is_of_person = has_imsi(request.identity, imsi);
    if (is_holder && is_of_person) {
      TimeInterval& unproven =
          open_sessions.try_emplace(request.session_id, request.latest).first->second;
      unproven = {std::max(unproven.start, request.earliest), request.complete.end};
    } else if (is_holder || request.kind > RequestKind::kStop ||
               (is_of_person && request.is_last_bearer)) {
      open_sessions.clear();
    } else {
      open_sessions.erase(request.session_id);
    }
  }
  finish_sessions();
  return intervals;
}

// Returns the times, even outside the gaps, at which missing records hide a session of `imsi` on
// the address or one of its leases.
std::vector<TimeInterval> list_hidden_times(const AccountingEvidence& evidence,
                                            std::span<const IdentityInterval> claims,
                                            const std::string& imsi, const TimeInterval& searched) {
  std::vector<TimeInterval> sessions = list_open_sessions(evidence, imsi);
  std::vector<TimeInterval> lease_times;
  std::set<std::pair<std::string_view, Time>> resumed_sessions;  // By ID and end of the gap.
  bool has_gap = false;
  for (const AccountingRecord& request : evidence.requests) {
    if (!request.addresses.contains(evidence.address)) continue;
    const TimeInterval& complete = request.complete;
    has_gap |= complete.start != Time{} || complete.end < searched.end;
    if (!has_imsi(request.identity, imsi) || complete.is_empty() || !request.session_time ||
        request.latest - *request.session_time >= complete.start) {
      continue;
    }
    if (resumed_sessions.emplace(request.session_id, complete.start).second)
      sessions.push_back({complete.start, request.earliest});
    // No record after the gap has to show a lease that began in it.
    if (complete.end - complete.start < kMaxLeaseRecordInterval) {
      lease_times.push_back(
          {complete.start, request.kind == RequestKind::kStop ? request.latest : complete.end});
    }
  }
  if (has_gap) {
    std::vector<AccountingRecord> requests = evidence.requests;
    for (AccountingRecord& request : requests) request.complete = {};
    for (const IdentityInterval& claim : list_identity_claims(requests, evidence.address)) {
      if (has_imsi(claim, imsi))
        sessions.push_back({claim.start, std::min(claim.end, evidence.end)});
    }
  }
  std::vector<TimeInterval> listed;
  for (const IdentityInterval& claim : claims) {
    if (has_imsi(claim, imsi)) listed.push_back(claim);
  }
  std::vector<TimeInterval> hidden = subtract_intervals(sessions, listed);
  std::ranges::copy(lease_times, std::back_inserter(hidden));
  return hidden;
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
                       for (const std::string& name : candidates) {
                         if (contains_text(line, '"' + name + '"')) names.insert(name);
                       }
                     });
  return names;
}

// Returns the times whose changes a restore or a `recover` has undone.
std::vector<TimeInterval> list_rollbacks(const ArchiveCatalog& catalog) {
  std::vector<TimeInterval> rollbacks;
  for (const auto& [key, file] : summarize_history(catalog, {Time{}, Time{}})) {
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
  // Likewise of its first event after `range`, which can show a lease whose allocation is missing.
  std::map<std::pair<std::string, std::uint16_t>, std::pair<Time, bool>> next_events;
  const auto add_event = [&](std::string_view line, const Json& /*header*/) {
    if (!peek_prefix(line)->event_type.ends_with(kBlockEvent)) return;
    const Json event = Json::parse(line);
    if (!is_lease_event(event)) return;
    const std::pair<std::string, std::uint16_t> block{event.at("public_ip"),
                                                      event.at("first_port")};
    const Time time = parse_time_field(event, "timestamp");
    if (time >= range.end) {
      const std::pair next(time, event.value("action", "") != "allocate");
      auto& first = next_events.try_emplace(block, next).first->second;
      first = std::min(first, next);
      return;
    }
    const auto is_undone = [&](const TimeInterval& rollback) { return rollback.contains(time); };
    if (time >= range.start || std::ranges::any_of(rollbacks, is_undone)) blocks.insert(block);
    last_events[block] =
        std::max(last_events[block], std::pair(time, event.value("action", "") != "release"));
  };
  visit_keyed_events(catalog, {{KeyField::kSubscriberIp, subscriber}},
                     {Time{}, range.widen(kMaxLeaseRecordInterval).end}, add_event);
  for (const auto& [block, change] : next_events) {
    if (change.second) blocks.insert(block);
  }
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

void append_imsi_leases(LookupSource& source, const std::vector<TimeInterval>& rollbacks,
                        const std::string& imsi, const std::string& subscriber,
                        const TimeInterval& range, LookupAnswer& answer) {
  const ArchiveCatalog& catalog = source.catalog;
  std::map<std::string, std::vector<PortQuery>> queries;  // By public address.
  for (const auto& [public_address, port] : find_blocks(catalog, rollbacks, subscriber, range))
    queries[public_address].push_back({parse_address(public_address).value(), port, {}, range});
  for (const auto& [public_address, address_queries] : queries) {
    const PortQuery& query = address_queries.front();
    PortHistory history = join_leases(find_port_histories(catalog, address_queries), subscriber);
    const LookupAnswer leases = attribute_leases(source, query, std::move(history));
    std::ranges::copy_if(leases.holdings, std::back_inserter(answer.holdings),
                         [&](const Holding& holding) { return has_imsi(holding, imsi); });
    for (const UnknownInterval& unknown : leases.unknown_intervals)
      answer.unknown_intervals.push_back({unknown.intersect(range), unknown.cause});
  }
}

void append_imsi_holdings(LookupSource& source, const std::vector<TimeInterval>& rollbacks,
                          const std::string& imsi, const SubscriberPart& part,
                          const TimeInterval& searched, const TimeInterval& range,
                          LookupAnswer& answer) {
  AccountingEvidence evidence = source.read_evidence(part, searched);
  const std::vector<IdentityInterval> claims =
      list_identity_claims(evidence.requests, part.subscriber);
  for (const TimeInterval& hidden : list_hidden_times(evidence, claims, imsi, searched)) {
    if (const TimeInterval unknown = hidden.intersect(searched); !unknown.is_empty())
      answer.unknown_intervals.push_back({unknown, kSessionGapCause});
  }
  // A delay can withhold the name of a session, and not that of its lease.
  TimeInterval claimed = kEmptyInterval;
  for (const IdentityInterval& claim : claims) {
    if (has_imsi(claim, imsi) && claim.overlaps(searched)) extend_interval(claimed, claim);
  }
  if (claimed.is_empty()) return;
  if (!part.prefix)
    append_imsi_leases(source, rollbacks, imsi, part.subscriber, claimed.intersect(range), answer);
  for (Holding& session : list_sessions(source.catalog, evidence, claims, searched)) {
    session.reported_prefix = part.prefix;
    if (has_imsi(session, imsi)) answer.holdings.push_back(std::move(session));
  }
}

LookupAnswer find_sessions(LookupSource& source, const IpAddress& address,
                           const TimeInterval& range) {
  LookupAnswer answer;
  for (const std::string& subscriber : find_subscriber_names(source.catalog, address)) {
    AccountingEvidence evidence = source.read_evidence({subscriber, Prefix{address, 128}}, range);
    const ClaimTable claims(list_identity_claims(evidence.requests, subscriber));
    std::vector<Holding> sessions = list_sessions(
        source.catalog, evidence, claims.select_claims(range.widen(kSessionContext)), range);
    std::ranges::move(answer.holdings, std::back_inserter(sessions));
    answer.holdings = std::move(sessions);
  }
  sort_by_key(answer.holdings, &TimeInterval::start);
  for (const TimeInterval& unknown :
       subtract_intervals({range}, {answer.holdings.begin(), answer.holdings.end()})) {
    answer.unknown_intervals.push_back({unknown, kNoSessionCause});
  }
  return answer;
}

LookupAnswer run_lookup(const Directories& directories, const TimeInterval& range,
                        const std::function<LookupAnswer(LookupSource&)>& look_up) {
  const CpuShareLimit limit(kMaxLookupCpuCount);
  const ArchiveCatalog catalog(directories);
  LookupSource source{catalog, {catalog, range}};
  try {
    return look_up(source);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("an event file has a damaged line: {}", error.what()));
  }
}

}  // namespace

LookupAnswer look_up_port(const Directories& directories, const PortQuery& query) {
  return run_lookup(directories, query.get_range(), [&](LookupSource& source) {
    PortHistory history = find_port_history(source.catalog, query);
    if (!history.is_pool_address && history.leases.empty()) {
      LookupAnswer sessions = find_sessions(source, query.public_address, query.get_range());
      if (!sessions.holdings.empty()) return sessions;
    }
    return attribute_leases(source, query, std::move(history));
  });
}

LookupAnswer look_up_subscriber(const Directories& directories, const IpAddress& address,
                                const TimeInterval& range) {
  return run_lookup(directories, range,
                    [&](LookupSource& source) { return find_sessions(source, address, range); });
}

LookupAnswer look_up_imsi(const Directories& directories, const std::string& imsi,
                          const TimeInterval& range) {
  // A gap of the previous day can hide a lease, and a record of the next day can show it.
  const TimeInterval context = range.widen(kMaxLeaseRecordInterval);
  return run_lookup(directories, context, [&](LookupSource& source) {
    LookupAnswer answer;
    for (const TimeInterval& gap : source.completeness.get_intervals(range).list_gaps(range))
      answer.unknown_intervals.push_back({gap, kIncompleteCause});
    const std::vector<TimeInterval> rollbacks = list_rollbacks(source.catalog);
    for (const auto& [part, known] : find_imsi_addresses(source.catalog, imsi)) {
      if (const TimeInterval searched = known.intersect(range); !searched.is_empty())
        append_imsi_holdings(source, rollbacks, imsi, part, searched, range, answer);
    }
    sort_by_key(answer.holdings, &TimeInterval::start);
    merge_overlaps(answer.unknown_intervals);
    return answer;
  });
}

}  // namespace chainkeeper
