#include "session_directory.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

namespace chainkeeper::nat {
namespace {

// It exceeds the usual intervals of Interim-Updates, and bounds the rows whose Stop is lost.
constexpr Duration kIdleTimeout = std::chrono::hours(24);
// An ID with more addresses does not identify a session.
constexpr std::size_t kMaxAssignmentCount = 64;
// Ended sessions and addresses outside subscriber_prefixes have rows too.
constexpr std::uint64_t kRowsPerSession = 4;

// Returns whether `next` is the better bound of the last event of an address.
bool replaces_event(const SessionEvent& next, const SessionEvent& last) {
  if (precedes_event(last, next)) return true;
  if (precedes_event(next, last)) return false;
  if (next.status != last.status) return next.status > last.status;
  return next.status == SessionStatus::kInterim &&
         (next.has_session_time != last.has_session_time || next.revision > last.revision);
}

std::uint16_t make_start_hash(std::uint64_t hash) {
  return static_cast<std::uint16_t>(hash >> 48U) | 1U;
}

}  // namespace

SessionDirectory::SessionDirectory(TableSetup& setup, std::uint32_t max_session_count)
    : max_row_count_(std::min<std::uint64_t>(kRowsPerSession * max_session_count, UINT32_MAX)),
      assignments_(setup, "session_directory", {.max_row_count = max_row_count_}) {
  assignments_.set_group_function([](const Key& key) { return key.session_id; });
}

bool SessionDirectory::Assignment::may_have_same_user(const Assignment& other) const {
  return !client.differs_from(other.client) &&
         SessionHistory::are_compatible(identity_hashes, other.identity_hashes);
}

// Returns whether `next` has the same address, and is no reconnect with a reused ID.
bool SessionDirectory::Assignment::is_continued_by(const Assignment& next) const {
  if (subscriber != next.subscriber || !may_have_same_user(next) ||
      !session_start.overlaps(next.session_start)) {
    return false;
  }
  if (!is_stopped()) return true;
  return has_start && next.has_start ? precedes_event(next.last_event, last_event)
                                     : !precedes_event(last_event, next.last_event);
}

bool SessionDirectory::Assignment::has_same_session(const Assignment& other) const {
  const bool has_other_start = has_start && other.has_start && start_hash != other.start_hash;
  return may_have_same_user(other) && !has_other_start &&
         session_start.overlaps(other.session_start);
}

// A session keeps both IP versions, and all addresses of its Start, at the same time.
bool SessionDirectory::Assignment::may_be_replaced_by(const Assignment& other) const {
  return get_host_key(subscriber).is_ipv4() == get_host_key(other.subscriber).is_ipv4() &&
         !(has_start && other.has_start);
}

// Returns whether a report of either address can end the other. A Stop ends each of its session's.
bool SessionDirectory::Assignment::competes_with(const Assignment& other) const {
  return subscriber != other.subscriber && has_same_session(other) &&
         (may_be_replaced_by(other) || is_stopped() || other.is_stopped());
}

void SessionDirectory::Assignment::merge_assignment(const Assignment& next) {
  session_start = {std::max(session_start.earliest, next.session_start.earliest),
                   std::min(session_start.latest, next.session_start.latest)};
  std::ranges::transform(identity_hashes, next.identity_hashes, identity_hashes.begin(),
                         std::bit_or{});
  client.name_hash |= next.client.name_hash;
  client.address_hash |= next.client.address_hash;
  if (!has_start) start_hash = next.start_hash;
  has_start |= next.has_start;
  if (!replaces_event(next.last_event, last_event)) return;
  last_event = next.last_event;
  is_exclusive = next.is_exclusive;
}

std::optional<AddressChange> SessionDirectory::Assignment::find_change(
    const Assignment& other) const {
  if (!may_be_replaced_by(other) && (is_stopped() || !other.is_stopped())) return std::nullopt;
  AddressChange change{.event = other.last_event,
                       .is_exclusive = other.is_stopped() || (is_exclusive && other.is_exclusive)};
  if (!may_follow_event(change, last_event)) return std::nullopt;
  change.is_certain =
      SessionHistory::have_common_attribute(identity_hashes, other.identity_hashes) &&
      precedes_event(last_event, change.event) && change.is_exclusive;
  return change;
}

std::vector<SessionDirectory::StoredAssignment> SessionDirectory::list_assignments(
    std::uint64_t session_id) {
  std::vector<StoredAssignment> known;
  assignments_.visit_group(session_id, [&](auto row) {
    // Restored rows may lack the hash. Those that one datagram has last reported have one Start.
    if (row->has_start && row->start_hash == 0)
      row->start_hash =
          make_start_hash(mix_hash(0, row->last_event.listener_time.time_since_epoch().count()));
    known.push_back({*row, row.get_key(), row.get_deadline()});
  });
  std::ranges::sort(known, std::greater{}, [](const StoredAssignment& assignment) {
    return std::pair(assignment.session_start.latest, assignment.key.index);
  });
  return known;
}

// Returns whether the session of `assignment` has a Stop that the Interim-Update `next` may follow.
// A later session with its ID may then have moved to the address.
bool SessionDirectory::may_end_before(const Assignment& assignment, const SessionEvent& next,
                                      const std::vector<StoredAssignment>& known) {
  if (next.status != SessionStatus::kInterim) return false;
  if (assignment.is_stopped()) return !precedes_event(next, assignment.last_event);
  return std::ranges::any_of(known, [&](const Assignment& other) {
    const SessionEvent& stop = other.last_event;
    if (!other.is_stopped() || !other.has_same_session(assignment) || precedes_event(next, stop) ||
        precedes_event(stop, assignment.last_event)) {
      return false;
    }
    // The updates whose order against the Stop is open share one row.
    return assignment.has_start || precedes_event(assignment.last_event, stop) ||
           precedes_event(stop, next);
  });
}

// Returns whether the last report of `assignment` may be a late one of a stopped session.
bool SessionDirectory::may_be_late(const Assignment& assignment,
                                   const std::vector<StoredAssignment>& known) {
  return assignment.last_event.status == SessionStatus::kInterim &&
         std::ranges::any_of(known, [&](const Assignment& other) {
           return other.is_stopped() && other.may_have_same_user(assignment) &&
                  other.session_start.overlaps(assignment.session_start) &&
                  !precedes_event(other.last_event, assignment.last_event);
         });
}

// Returns whether Acct-Session-Time dates `assignment` to a known Start, and `later` has a later
// one. That is a reconnect, although an undated Start could be late.
bool SessionDirectory::has_earlier_start(const Assignment& assignment, const Assignment& later,
                                         const std::vector<StoredAssignment>& known) {
  const Time start_time = assignment.session_start.latest;
  return !assignment.has_start && assignment.last_event.has_session_time && later.has_start &&
         later.session_start.latest > start_time + kMaxStartTimeError &&
         std::ranges::any_of(known, [&](const Assignment& other) {
           return other.has_start && other.has_same_session(assignment) &&
                  !other.has_same_session(later) &&
                  std::chrono::abs(other.session_start.latest - start_time) <= kMaxStartTimeError;
         });
}

// The address's history has then applied that Stop, and recognizes a reconnect by its datagram.
bool SessionDirectory::is_named_by_stop(const Assignment& assignment, const Assignment& stopped,
                                        const std::vector<StoredAssignment>& known) {
  return stopped.is_stopped() && std::ranges::any_of(known, [&](const Assignment& other) {
           return other.subscriber == assignment.subscriber && other.is_stopped() &&
                  other.last_event.listener_time == stopped.last_event.listener_time;
         });
}

bool SessionDirectory::store_assignment(std::uint64_t session_id, const Assignment& assignment,
                                        const Key* key, const std::vector<StoredAssignment>& known,
                                        Time now) {
  const Time short_deadline = now + SessionHistory::kRetention;
  Key unused_key{session_id};
  for (const StoredAssignment& other : known) {
    unused_key.index = std::max(unused_key.index, other.key.index + 1);
    if (other.subscriber == assignment.subscriber ||
        (assignment.is_stopped() && other.competes_with(assignment)))
      assignments_.find(other.key).set_deadline(std::min(other.deadline, short_deadline));
  }
  const bool needs_eviction = key == nullptr && known.size() >= kMaxAssignmentCount;
  if (needs_eviction)
    assignments_.find(std::ranges::min(known, {}, &StoredAssignment::deadline).key).erase();
  const Time deadline = assignment.is_stopped() ? short_deadline : get_idle_deadline(now);
  const auto row = assignments_.find_or_insert(key != nullptr ? *key : unused_key);
  if (!row) return false;
  *row = assignment;
  row.set_deadline(deadline);
  return !needs_eviction;
}

// Half of the table is reserved for recent reports, which a late one may still contradict.
Time SessionDirectory::get_idle_deadline(Time now) const {
  const bool is_half_full = assignments_.get_row_count() > max_row_count_ / 2;
  return now + (is_half_full ? SessionHistory::kRetention : kIdleTimeout);
}

// The Stop of a session whose Start is known causes no search, so it needs their rows.
void SessionDirectory::retain_omitted_addresses(const Assignment& assignment,
                                                const std::vector<StoredAssignment>& known,
                                                Time now) {
  for (const StoredAssignment& other : known) {
    if (other.subscriber != assignment.subscriber && other.has_same_session(assignment) &&
        !other.competes_with(assignment))
      assignments_.find(other.key).set_deadline(std::max(other.deadline, get_idle_deadline(now)));
  }
}

void SessionDirectory::add_claim(const SessionReport& report, const AddressClaim& claim,
                                 Context& context) {
  const SessionReport event_report = SessionReport::from_event(claim.event);
  Assignment own{.subscriber = get_host_id(report.subscriber),
                 .session_start = get_possible_start_time(claim.event),
                 .first_event_time = get_event_time(event_report).latest,
                 .last_event = claim.event,
                 .client = report.client,
                 .identity_hashes = SessionHistory::hash_identity(report.identity),
                 .has_start = claim.event.status == SessionStatus::kStart,
                 .is_exclusive = claim.is_exclusive};
  if (own.has_start) own.start_hash = make_start_hash(report.request_hash);
  const std::vector<StoredAssignment> known = list_assignments(report.session_id);
  const auto previous = std::ranges::find_if(known, [&](const Assignment& other) {
    return other.is_continued_by(own) && !may_end_before(other, claim.event, known) &&
           !has_earlier_start(other, own, known);
  });
  const bool is_known = previous != known.end();
  if (is_known) own.merge_assignment(std::exchange(own, *previous));
  std::vector<SessionFollowUp> follow_ups;
  // The Stop shows that the address's last report was a later session's.
  if (claim.event.status == SessionStatus::kStop &&
      own.last_event.status == SessionStatus::kInterim &&
      precedes_event(claim.event, own.last_event)) {
    follow_ups.push_back(
        {.subscriber = report.subscriber, .step = AddressClaim{own.last_event, own.is_exclusive}});
    own.last_event = claim.event;
  }
  if (!report.is_dual_stack) retain_omitted_addresses(own, known, context.get_time());
  const bool is_stored = store_assignment(
      report.session_id, own, is_known ? &previous->key : nullptr, known, context.get_time());

  // An overtaken report may date a change earlier than the address's last one does.
  std::vector<Assignment> observations{own};
  if (precedes_event(claim.event, own.last_event)) {
    observations.push_back(own);
    observations.back().last_event = claim.event;
    observations.back().is_exclusive = claim.is_exclusive;
  }
  const bool knows_start =
      own.has_start || std::ranges::any_of(known, [&](const Assignment& other) {
        return other.has_start && other.has_same_session(own);
      });
  std::optional<AddressChange> own_change;
  const auto find_change = [&](const Assignment& assignment, const Assignment& other) {
    std::optional<AddressChange> change = assignment.find_change(other);
    // Without a Start, the updates of two concurrent sessions look like a move.
    const bool may_be_concurrent = !knows_start && !other.is_stopped();
    if (change && (may_be_concurrent || may_be_late(other, known))) change->is_certain = false;
    return change;
  };
  const bool is_stop_without_ipv4 = claim.event.status == SessionStatus::kStop &&
                                    !report.subscriber.is_ipv4() && !report.is_dual_stack;
  const bool may_be_first = get_earliest_repeated_time(event_report) <= own.first_event_time;
  const bool needs_search =
      is_stored && !knows_start && (is_stop_without_ipv4 || (claim.may_have_moved && may_be_first));
  for (auto other = known.begin(); other != known.end(); ++other) {
    if (!other->competes_with(own)) {
      // If `other` was reported first, this Start may be a reconnect after the session has left it.
      if (is_known && other->competes_with(*previous) &&
          other->first_event_time >= previous->first_event_time) {
        follow_ups.push_back({.subscriber = get_host_key(other->subscriber),
                              .step = AddressChange{.event = other->last_event,
                                                    .is_exclusive = other->is_exclusive,
                                                    .is_withdrawn = true}});
      }
      continue;
    }
    if (has_earlier_start(*other, own, known) || has_earlier_start(own, *other, known)) continue;
    if (!own.may_be_replaced_by(*other) &&
        (is_named_by_stop(own, *other, known) || is_named_by_stop(*other, own, known))) {
      continue;
    }
    if (const auto change = find_change(own, *other); change && (!own_change || change->is_certain))
      own_change = change;
    // A late Start makes the changes among the other addresses certain.
    if (claim.event.status == SessionStatus::kStart && !(is_known && previous->has_start) &&
        other->last_event.status == SessionStatus::kInterim) {
      follow_ups.push_back({.subscriber = get_host_key(other->subscriber),
                            .step = AddressClaim{other->last_event, other->is_exclusive}});
    }
    // Such a request has its own report for the other IP version.
    if (report.is_dual_stack && own.is_stopped() && !other->may_be_replaced_by(own)) continue;
    const bool has_reconnect = std::any_of(known.begin(), other, [&](const Assignment& newer) {
      return newer.subscriber == other->subscriber && newer.may_have_same_user(*other);
    });
    for (const Assignment& observation : observations) {
      if (const auto change = find_change(*other, observation); change && !has_reconnect)
        follow_ups.push_back({.subscriber = get_host_key(other->subscriber), .step = *change});
    }
  }
  follow_ups.resize(std::min(follow_ups.size(), kMaxFollowUpCount - 2));
  if (own_change) follow_ups.push_back({.subscriber = report.subscriber, .step = *own_change});
  // The session has started without this address, so its update is not a stale one.
  if (!own_change && report.is_dual_stack && claim.may_have_moved && knows_start &&
      !own.has_start && !own.is_stopped()) {
    follow_ups.push_back(
        {.subscriber = report.subscriber,
         .step = AddressChange{
             .event = own.last_event, .is_exclusive = own.is_exclusive, .is_withdrawn = true}});
  }
  if (needs_search)
    follow_ups.push_back({.subscriber = report.subscriber, .step = AddressSearch{}});
  for (const SessionFollowUp& follow_up : follow_ups) context.request_follow_up(follow_up);
}

}  // namespace chainkeeper::nat
