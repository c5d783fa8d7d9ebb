#include "session_history.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

constexpr std::size_t kMinRetainedSessionCount = 3;
constexpr std::size_t kMaxRetainedSessionCount = 64;
constexpr Duration kTimestampResolution = std::chrono::seconds(1);
constexpr std::size_t kMaxPlanBytes = 1024;  // So that they fit a SessionFollowUp.
// Precedes a stored identity that names nobody until a later report. It is whitespace in JSON.
constexpr char kWithheldPrefix = ' ';
// Likewise while the session may have another address.
constexpr char kMovedPrefix = '\t';
constexpr std::array kIdentityKeys{"imsi", "calling_station_id", "user_name"};

bool is_withheld(const std::string& identity) {
  return identity.starts_with(kWithheldPrefix) || identity.starts_with(kMovedPrefix);
}

// Returns the first values of the plan attribute. Each one's length fits a byte.
std::vector<std::string> list_plans(const SessionReport& report) {
  std::vector<std::string> plans{report.plan};
  std::ranges::copy(report.other_plans, std::back_inserter(plans));
  std::size_t byte_count = 0;
  std::erase_if(plans, [&](const std::string& plan) {
    byte_count += sizeof(std::uint32_t) + plan.size();
    return plan.empty() || plan.size() > UINT8_MAX || byte_count > kMaxPlanBytes;
  });
  return plans;
}

// Returns whether the report's event provably precedes the one of `boundary`.
bool is_report_before(const SessionReport& report, const HoldingEvidence& boundary) {
  return report.listener_time &&
         (*report.listener_time < boundary.last_listener_time ||
          reconcile_clocks(report, get_event_time(report), boundary).latest < boundary.last_time);
}

// `release_time` is a stamp's, so it is not on the client's clock.
bool is_report_before_release(const SessionReport& report, Time release_time) {
  return is_dated_by_delay(report)
             ? report.listener_time < release_time
             : is_report_before(report, HoldingEvidence::from_instant(release_time));
}

// Returns the latest time at which the report's session has got the address. For a single-stack
// session that is its start, so a session has the same order with and without its Start.
Time get_latest_acquisition_time(const SessionReport& report, const EventTime& time) {
  const bool is_clock_in_doubt = time.latest != get_event_time(report).latest;
  if (report.is_dual_stack || is_clock_in_doubt) return time.latest;
  return std::min(time.latest, time.latest - report.get_session_time() + kTimestampResolution);
}

// Returns whether the client's clock may have been set back between `evidence` and `report`.
bool has_clock_conflict(const SessionReport& report, const HoldingEvidence& evidence) {
  const EventTime time = get_event_time(report);
  return reconcile_clocks(report, time, evidence).latest != time.latest;
}

// Identifies one arrival of a request. Its follow-up has the same hash, a retransmission has not.
std::uint64_t hash_arrival(const SessionReport& report) {
  const Time time = report.listener_time.value_or(report.start_time);
  const std::array<std::uint64_t, 3> fields{
      report.session_id, report.datagram_hash,
      static_cast<std::uint64_t>(time.time_since_epoch().count())};
  return hash_value(fields) | 1U;
}

}  // namespace

bool SessionHistory::are_compatible(const IdentityHashes& left, const IdentityHashes& right) {
  return std::ranges::equal(left, right, [](std::uint32_t left_hash, std::uint32_t right_hash) {
    return left_hash == right_hash || left_hash == 0 || right_hash == 0;
  });
}

bool SessionHistory::have_common_attribute(const IdentityHashes& left,
                                           const IdentityHashes& right) {
  const auto lacks_attribute = [](std::uint32_t left_hash, std::uint32_t right_hash) {
    return left_hash == 0 || right_hash == 0;
  };
  return left == right || !std::ranges::equal(left, right, lacks_attribute);
}

SessionHistory::EarlyStop SessionHistory::EarlyStop::from_report(const SessionReport& stop) {
  return {.start_time = stop.start_time,
          .listener_time = stop.listener_time.value_or(get_event_time(stop).latest),
          .client = stop.client,
          .identity_hashes = hash_identity(stop.identity),
          .revision = stop.revision,
          .has_zero_delay = stop.has_zero_delay,
          .has_timestamp = stop.has_timestamp,
          .has_delay = stop.has_delay,
          .has_session_time = stop.has_session_time};
}

SessionReport SessionHistory::EarlyStop::make_report(const SessionReport& report) const {
  return {.subscriber = report.subscriber,
          .status = SessionStatus::kStop,
          .session_id = report.session_id,
          .start_time = start_time,
          .revision = revision,
          .identity = report.identity,
          .client = client,
          .listener_time = listener_time,
          .has_zero_delay = has_zero_delay,
          .has_timestamp = has_timestamp,
          .has_delay = has_delay,
          .has_session_time = has_session_time};
}

bool SessionHistory::EarlyStop::ends_session(const SessionReport& report) const {
  if (client.differs_from(report.client) ||
      !are_compatible(identity_hashes, hash_identity(report.identity))) {
    return false;
  }
  const SessionReport stop = make_report(report);
  const EventTime time = get_event_time(report);
  const Duration age = get_event_time(stop).earliest - time.latest;
  // A report from before the session's start is another session's, or its clock was set back.
  if (age > Duration::zero()) {
    if (!has_session_time) return age <= kRetention;
    // An unchanged repetition also has a later listener_time, but has the Stop's start_time.
    const bool is_reconnect = has_timestamp && report.has_timestamp && report.has_delay &&
                              report.listener_time > listener_time &&
                              (report.status == SessionStatus::kStart || report.has_session_time) &&
                              report.start_time > start_time + kMaxStartTimeError;
    return !is_reconnect && age <= stop.get_session_time() + kTimestampResolution;
  }
  // It is a reconnect only if its session has provably started after the stopped one.
  if (!has_timestamp && !report.has_timestamp) {
    if (is_undated(report) && !is_unmatched) return false;
    const Duration rounding = report.has_session_time && report.status != SessionStatus::kStart
                                  ? kTimestampResolution
                                  : Duration::zero();
    return get_possible_event_time(report).earliest - report.get_session_time() - rounding <
           listener_time - stop.get_session_time();
  }
  // In the Stop's second the session time decides, unless the report may be a punctual reconnect.
  const bool is_punctual = (!report.has_delay || report.has_zero_delay) &&
                           report.listener_time >= listener_time &&
                           report.listener_time < listener_time + kTimestampResolution;
  return has_timestamp && report.has_timestamp && (has_session_time || is_unmatched) &&
         !is_punctual && time.earliest == get_event_time(stop).earliest &&
         stop.get_session_time() <= report.get_session_time() + kTimestampResolution;
}

bool SessionHistory::EarlyStop::follows_report(const SessionReport& report) const {
  return report.listener_time.value_or(kNever) < listener_time ||
         (!has_lagging_timestamp(report) &&
          get_event_time(report).latest < get_event_time(make_report(report)).latest);
}

// Each entry is a StoredEntry, its identity, a zero byte, each plan after its length, and a zero.
SessionHistory::SessionHistory(ByteView encoded) {
  while (!encoded.empty()) {
    const std::string_view text = get_text(encoded.subspan(sizeof(StoredEntry)));
    entries_.push_back({load_unaligned<StoredEntry>(encoded.data()),
                        std::string(text.substr(0, text.find('\0')))});
    encoded = encoded.subspan(sizeof(StoredEntry) + entries_.back().identity.size() + 1);
    for (; encoded.front() != 0; encoded = encoded.subspan(1 + encoded.front())) {
      entries_.back().plans.emplace_back(get_text(encoded.subspan(1, encoded.front())));
    }
    encoded = encoded.subspan(1);
  }
}

std::vector<std::uint8_t> SessionHistory::encode_entries() const {
  std::vector<std::uint8_t> encoded;
  for (const Entry& entry : entries_) {
    std::ranges::copy(get_bytes<StoredEntry>(entry), std::back_inserter(encoded));
    if (entry.is_candidate()) std::ranges::copy(entry.identity, std::back_inserter(encoded));
    encoded.push_back(0);
    for (const std::string& plan : entry.plans) {
      if (!entry.is_candidate() && entry.state != State::kDisplaced) break;
      encoded.push_back(plan.size());
      std::ranges::copy(plan, std::back_inserter(encoded));
    }
    encoded.push_back(0);
  }
  return encoded;
}

void SessionHistory::import_session(std::uint64_t id, Time start_time, Time last_time,
                                    std::string identity) {
  Entry& entry = entries_.emplace_back();
  entry.id = id;
  entry.start_time = start_time;
  entry.latest_start_time = start_time + kTimestampResolution;
  entry.evidence = {start_time + kTimestampResolution - Duration(1), last_time, Time{}, Time{}};
  const auto age = std::chrono::floor<std::chrono::seconds>(last_time - start_time);
  entry.revision = entry.plan_revision =
      ReportRevision({.status = age.count() > 0 ? SessionStatus::kInterim : SessionStatus::kStart,
                      .start_time = start_time,
                      .revision = static_cast<std::uint32_t>(age.count())});
  entry.is_owner = !identity.empty();
  entry.state = entry.is_owner ? State::kCandidate : State::kDisplaced;
  if (entry.is_owner) {
    // Such state has U+FFFD for the bytes that were not UTF-8, so those values have no hash.
    auto fields = nlohmann::json::parse(identity);
    for (const char* key : kIdentityKeys) {
      if (fields.contains(key) && fields[key].dump().find("\ufffd") != std::string::npos) {
        fields.erase(key);
      }
    }
    entry.identity_hashes = hash_identity(fields.dump());
  }
  entry.identity = std::move(identity);
}

SessionHistory::IdentityHashes SessionHistory::hash_identity(const std::string& identity) {
  const auto fields = nlohmann::json::parse(identity);
  IdentityHashes hashes{};
  std::ranges::transform(kIdentityKeys, hashes.begin(), [&](const char* key) -> std::uint32_t {
    return fields.contains(key) ? hash_bytes(get_text_bytes(fields[key].dump())) | 1U : 0;
  });
  return hashes;
}

// Clients reuse IDs, so the identity is part of a session's key.
SessionHistory::Entry* SessionHistory::find_entry(const SessionReport& report) {
  const IdentityHashes hashes = hash_identity(report.identity);
  const EventTime time = get_reconciled_time(report);
  Entry* found = nullptr;
  for (Entry& entry : entries_) {
    if (entry.id != report.session_id || !entry.matches_imported_identity(report)) continue;
    const bool is_current = entry.is_candidate() && time.latest >= entry.start_time;
    if (are_compatible(entry.identity_hashes, hashes)) {
      if (found == nullptr || is_current) found = &entry;
    }
  }
  return found;
}

EventTime SessionHistory::get_reconciled_time(const SessionReport& report) const {
  EventTime time = get_event_time(report);
  for (const Entry& entry : entries_) time = reconcile_clocks(report, time, entry.evidence);
  return time;
}

// Returns whether the same subscriber has started another session with the same ID.
bool SessionHistory::Entry::is_reused_by(const SessionReport& report, Time proven_time) const {
  if (report.status != SessionStatus::kStart) {
    return !is_candidate() && report.has_session_time &&
           proven_time - report.get_session_time() - kTimestampResolution >
               std::max(evidence.first_time, evidence.last_time) &&
           proven_time > end_time;
  }
  if (state == State::kClientReset && report.listener_time > end_time &&
      (report.has_timestamp ? has_clock_conflict(report, evidence)
                            : get_event_time(report).earliest > evidence.first_time)) {
    return true;
  }
  return proven_time > std::max(evidence.first_time, evidence.last_time) &&
         (state != State::kStopped || proven_time + kTimestampResolution > end_time);
}

// Returns whether only Acct-Delay-Time shows such a reuse. A client that does not increase that
// attribute repeats the same datagram (RFC 5080 section 2.2.1), except to another listener.
bool SessionHistory::Entry::may_be_reused_by(const SessionReport& report,
                                             const EventTime& time) const {
  return report.status == SessionStatus::kStart && report.has_delay &&
         report.datagram_hash != start_datagram_hash &&
         time.earliest > std::max(evidence.first_time, evidence.last_time) &&
         (state == State::kDisplaced || (state == State::kStopped && time.latest >= end_time) ||
          (state == State::kReleased && time.earliest > end_time));
}

// Without a timestamp, the Stop of a later session with this ID looks like a repetition.
bool SessionHistory::Entry::may_precede_second_stop(const SessionReport& report) const {
  return state == State::kStopped && !report.has_timestamp &&
         request_time > end_time + kMaxStartTimeError &&
         get_possible_event_time(report).earliest < request_time;
}

// Returns whether this ended session lacks its Start, and began so recently that its client may
// still repeat that Start unchanged.
bool SessionHistory::Entry::is_own_late_start(const SessionReport& report) const {
  const bool is_imported = evidence.first_listener_time == Time{};  // It has no hash of its Start.
  const Time latest_start = std::min(latest_start_time, evidence.first_time);
  return (state == State::kStopped || state == State::kDisplaced) &&
         report.status == SessionStatus::kStart && !report.has_timestamp &&
         start_datagram_hash == 0 && !is_imported &&
         latest_start > get_earliest_repeated_time(report);
}

// Returns whether the report belongs to an earlier session with the same ID. If it may precede this
// session's first report, its Acct-Session-Time decides.
bool SessionHistory::Entry::is_of_previous_session(const SessionReport& report,
                                                   const EventTime& time) const {
  if (time.latest < reuse_time) return true;
  // Both clocks date it before this session's Start.
  if (start_datagram_hash != 0 && report.has_timestamp && report.has_delay &&
      time.latest < start_time && report.listener_time < evidence.first_listener_time) {
    return true;
  }
  // The earlier session of a Stop without an address may have had another address.
  const bool uses_start = report.scope != SessionScope::kAddress && start_datagram_hash != 0;
  const Time earliest_start = report.scope == SessionScope::kUnmatchedSession && is_undated(report)
                                  ? std::min(start_time, latest_start_time - kMaxUnstatedDelay)
                                  : start_time;
  const Time boundary = uses_start ? std::max(reuse_time, earliest_start) : reuse_time;
  return boundary != Time{} && get_earliest_repeated_time(report) <= evidence.first_time &&
         time.latest - report.get_session_time() + kTimestampResolution < boundary;
}

// Returns whether the report repeats the datagram that stopped a session whose ID has been reused.
// Without a timestamp, a later session's Stop could be the same datagram.
bool SessionHistory::is_stop_of_previous_session(const SessionReport& report) const {
  return report.status == SessionStatus::kStop && report.has_timestamp &&
         report.datagram_hash != 0 && std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.id == 0 && entry.state == State::kStopped &&
                  entry.datagram_hashes.front() == static_cast<std::uint32_t>(report.datagram_hash);
         });
}

// An undated Start may have been late, so a longer Acct-Session-Time does not prove that a new Stop
// is the previous session's.
bool SessionHistory::may_follow_late_start(const Entry& entry, const SessionReport& stop) const {
  return stop.status == SessionStatus::kStop && is_undated(stop) && entry.is_candidate() &&
         stop.listener_time > entry.evidence.first_listener_time &&
         std::ranges::none_of(entries_, [&](const Entry& other) {
           return other.datagram_hashes.front() == static_cast<std::uint32_t>(stop.datagram_hash);
         });
}

// An imported value with U+FFFD matches only a value that has the same ASCII prefix, and either
// U+FFFD or bytes that are not UTF-8.
bool SessionHistory::Entry::matches_imported_identity(const SessionReport& report) const {
  if (identity.empty() || identity == report.identity) return true;
  const auto known_fields = nlohmann::json::parse(identity);
  const auto fields = nlohmann::json::parse(report.identity);
  return std::ranges::all_of(kIdentityKeys, [&](const std::string& key) {
    if (!known_fields.contains(key) || !fields.contains(key)) return true;
    const std::string known = known_fields[key].dump();
    if (known.find("\ufffd") == std::string::npos) return true;
    const auto prefix_end = std::ranges::find_if(
        known, [](unsigned char byte) { return byte > INT8_MAX || byte == '\\'; });
    const std::string value = fields[key].dump();
    return value.starts_with(std::string_view(known.begin(), prefix_end)) &&
           (fields.contains(key + "_hex") || value.find("\ufffd") != std::string::npos);
  });
}

bool SessionHistory::Entry::is_resumed_by(const SessionReport& report, Time proven_time) const {
  if (report.status != SessionStatus::kInterim) return false;
  if (state == State::kDisplaced) return proven_time > evidence.last_time;
  if (state == State::kStopped) return proven_time > end_time;
  return std::min(proven_time, report.listener_time.value_or(kNever)) > end_time;
}

// Without a Start, evidence.first_time assumes that the session has never changed its address. That
// keeps a stale session from displacing `other`, but does not prove that `other` is the later one.
bool SessionHistory::Entry::may_have_acquired_after(const Entry& other) const {
  return start_datagram_hash == 0 && end_time != Time{} &&
         end_time >= std::max(other.evidence.last_time,
                              other.state == State::kStopped ? other.end_time : Time{});
}

// Any request may omit attributes of the identity.
void SessionHistory::Entry::merge_identity(const SessionReport& report) {
  if (identity == report.identity) return;
  auto fields = nlohmann::json::parse(report.identity);
  auto known_fields = nlohmann::json::parse(identity.empty() ? "{}" : identity);
  const IdentityHashes hashes = hash_identity(report.identity);
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    if (identity_hashes[index] != 0 || hashes[index] == 0) continue;
    identity_hashes[index] = hashes[index];
    known_fields.erase(kIdentityKeys[index]);  // An imported value that has lost bytes.
  }
  fields.merge_patch(known_fields);
  identity = fields.dump();
}

bool SessionHistory::Entry::advance_revision(const SessionReport& report) {
  const std::array<std::uint64_t, 3> fields{
      static_cast<std::uint64_t>(report.status),
      static_cast<std::uint64_t>(report.get_session_time().count()), report.request_hash};
  const std::uint32_t hash = hash_bytes(get_text_bytes(report.plan), hash_value(fields)) | 1U;
  // A plan that returns within one second has the attributes of an earlier request. A repetition
  // would have a delay, be the same datagram, or arrive after that second.
  const auto datagram_hash = static_cast<std::uint32_t>(report.datagram_hash);
  const bool is_original = report.has_zero_delay && report.listener_time > request_time &&
                           report.listener_time < request_time + kTimestampResolution &&
                           std::ranges::count(datagram_hashes, datagram_hash) == 0;
  const bool is_known = !is_original && std::ranges::count(request_hashes, hash) != 0;
  const bool is_last = request_hashes.front() == hash;
  const ReportRevision next(report);
  const bool is_newest = !is_last && next.supersedes(revision, is_known);
  const bool has_newest_plan =
      !is_last && !report.plan.empty() && next.supersedes(plan_revision, is_known);
  if (!(report.plan.empty() ? is_newest : has_newest_plan)) return false;
  if (is_newest) revision = next;
  if (has_newest_plan) {
    plan_revision = next;
    plans = list_plans(report);
  }
  std::shift_right(request_hashes.begin(), request_hashes.end(), 1);
  request_hashes.front() = hash;
  std::shift_right(datagram_hashes.begin(), datagram_hashes.end(), 1);
  datagram_hashes.front() = datagram_hash;
  request_time = report.listener_time.value_or(Time{});
  return true;
}

SessionEffect SessionHistory::add_report(const SessionReport& report,
                                         const HoldingEvidence* client_reset,
                                         bool may_have_stopped) {
  // A follow-up only completes an end. Later sessions may have started since then.
  const auto ended = std::ranges::find(entries_, hash_arrival(report), &Entry::end_arrival_hash);
  if (report.status == SessionStatus::kStop && ended != entries_.end()) {
    return !ended->is_candidate() && std::exchange(ended->is_owner, false)
               ? SessionEffect::kHandover
               : SessionEffect::kNone;
  }
  if (is_stop_of_previous_session(report)) return SessionEffect::kNone;
  EventTime time = get_reconciled_time(report);
  Entry* entry = find_entry(report);
  bool is_new = entry == nullptr;
  const bool was_ended = !is_new && !entry->is_candidate();
  bool may_be_repeated = false;
  if (is_new) {
    entry = &entries_.emplace_back();
  } else {
    if (entry->is_of_previous_session(report, time)) {
      if (may_follow_late_start(*entry, report) && !is_withheld(entry->identity))
        entry->identity.insert(0, 1, kWithheldPrefix);
      return SessionEffect::kNone;
    }
    const Time proven_time =
        get_proven_time(report, time, std::min(entry->start_time, entry->latest_start_time));
    const bool is_own_start = entry->is_own_late_start(report);
    const bool is_reused = !is_own_start && entry->is_reused_by(report, proven_time);
    may_be_repeated = !is_own_start && !is_reused && !report.has_timestamp &&
                      entry->may_be_reused_by(report, time);
    is_new = is_reused || may_be_repeated;
    if (is_new) {
      may_have_stopped |= entry->may_precede_second_stop(report);
      // An entry without an ID keeps the ownership, so that the new session inherits nothing.
      entry->id = 0;
      entry->state = State::kStopped;
      entry = &entries_.emplace_back();
      entry->reuse_time = may_be_repeated ? time.earliest : proven_time - report.get_session_time();
      if (may_be_repeated) time.earliest = proven_time;  // So it displaces no recent session.
    } else {
      if (entry->is_resumed_by(report, proven_time)) entry->state = State::kCandidate;
      // A Start that its Stop has overtaken is the first evidence of the session's time.
      if (entry->start_time != kNever && report.status != SessionStatus::kStop) {
        time.earliest = proven_time;
      } else if (is_own_start) {
        time.earliest = entry->evidence.last_time == Time{}
                            ? get_earliest_repeated_time(report)
                            : std::min(time.earliest, entry->evidence.last_time);
      }
    }
  }
  if (is_new) {
    entry->id = report.session_id;
    apply_earlier_ends(*entry, report, client_reset);
  }
  if (is_new || entry->is_candidate()) {
    // A session that may have ended gets the plan, but only a later report gives it the identity.
    const bool may_have_ended =
        (entry->identity.empty() || entry->identity.starts_with(kWithheldPrefix)) &&
        (may_have_stopped || may_precede_release(report));
    entry->merge_identity(report);
    if (may_have_ended) entry->identity.insert(0, 1, kWithheldPrefix);
  }
  if (report.status == SessionStatus::kStop) return stop_session(*entry, report, time);
  const bool is_start = report.status == SessionStatus::kStart;
  if (is_start && entry->start_datagram_hash == 0)
    entry->start_datagram_hash = report.datagram_hash;

  if (time.earliest > entry->evidence.last_time) {
    entry->update_time = entry->dispute_time = Time{};
    entry->client = report.client;
    entry->has_client = true;
    for (Entry& other : entries_) {
      // A session that has probably left the address disputes no later report.
      if (entry->is_candidate() && (is_new || !was_ended) && &other != entry &&
          other.is_candidate() && other.identity.starts_with(kMovedPrefix) &&
          time.earliest > other.evidence.last_time) {
        other.state = State::kDisplaced;
      }
      // After a clock was set back no timestamp displaces a session, so its silence does.
      if (other.is_candidate() && other.dispute_time != Time{} &&
          report.listener_time > other.dispute_time + kRetention &&
          has_clock_conflict(report, other.evidence)) {
        other.state = State::kDisplaced;
      }
    }
  }
  entry->start_time = std::min(entry->start_time, time.earliest - report.get_session_time());
  entry->latest_start_time =
      std::min(entry->latest_start_time, get_event_time(report).latest - report.get_session_time());
  if (is_new && entry->is_candidate() && !is_start) entry->end_time = time.latest;
  if (is_new) time.latest = get_latest_acquisition_time(report, time);
  entry->evidence.add_report(report, time);
  displace_candidates();
  if (!entry->is_candidate()) return SessionEffect::kNone;
  if (may_be_stale(*entry, report) && !is_withheld(entry->identity))
    entry->identity.insert(0, 1, kMovedPrefix);
  return update_owner(*entry, report,
                      is_new && is_start && (!may_be_repeated || count_candidates() == 1));
}

SessionEffect SessionHistory::add_report_with_stops(const SessionReport& report,
                                                    std::span<const EarlyStop> stops,
                                                    bool may_have_stopped,
                                                    const HoldingEvidence* client_reset) {
  for (const EarlyStop& stop : stops) add_early_stop(stop, report, client_reset);
  const std::size_t entry_count = entries_.size();
  const SessionEffect effect = add_report(report, client_reset, may_have_stopped);
  if (entries_.size() == entry_count) return effect;
  // If only `report` shows that the ID was reused, add_early_stop has matched the previous session.
  Entry& entry = entries_.back();
  for (const EarlyStop& early_stop : stops) {
    const SessionReport stop = early_stop.make_report(report);
    if (entry.is_candidate() && get_event_time(report).latest < get_event_time(stop).earliest &&
        stop_session(entry, stop, get_reconciled_time(stop)) == SessionEffect::kHandover) {
      entry.is_owner = true;
      entry.end_arrival_hash = hash_arrival(report);
    }
  }
  return effect;
}

void SessionHistory::add_early_stop(const EarlyStop& stop, const SessionReport& report,
                                    const HoldingEvidence* client_reset) {
  // The Stop has spared each candidate on its arrival.
  if (const Entry* known = find_entry(report); known != nullptr && known->is_candidate()) return;
  const SessionEffect effect = add_report(stop.make_report(report), client_reset);
  if (Entry* entry = find_entry(report); entry != nullptr && effect == SessionEffect::kHandover) {
    entry->is_owner = true;
    entry->end_arrival_hash = hash_arrival(report);
  }
}

// Ends a new session whose report was overtaken by a release command or by its client's reset.
void SessionHistory::apply_earlier_ends(Entry& entry, const SessionReport& report,
                                        const HoldingEvidence* client_reset) {
  if (client_reset != nullptr && (is_report_before(report, *client_reset) ||
                                  (report.listener_time < client_reset->first_listener_time &&
                                   get_event_time(report).earliest <= client_reset->first_time))) {
    entry.state = State::kClientReset;
    entry.end_time = client_reset->first_listener_time;
  }
  for (const Entry& other : entries_) {
    if (other.id == 0 && other.state == State::kReleased &&
        is_report_before_release(report, other.end_time)) {
      entry.state = State::kReleased;
      entry.end_time = other.end_time;
    }
  }
}

// Returns whether the report may be an unchanged repetition from before a release command.
bool SessionHistory::may_precede_release(const SessionReport& report) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    if (entry.id != 0 || entry.state != State::kReleased) return false;
    if (is_undated(report)) return get_earliest_repeated_time(report) < entry.end_time;
    return get_event_time(report).latest < entry.end_time && report.has_zero_delay &&
           report.listener_time < get_event_time(report).latest + kMaxUnstatedDelay;
  });
}

// Returns whether `report` may be the first of a dual-stack session that has displaced a younger
// one. That session may instead be the holder. The directory knows whether this one has moved.
bool SessionHistory::may_be_stale(const Entry& entry, const SessionReport& report) const {
  return report.is_dual_stack && report.status == SessionStatus::kInterim &&
         entry.start_datagram_hash == 0 && get_earliest_repeated_time(report) <= entry.end_time &&
         std::ranges::any_of(entries_, [&](const Entry& other) {
           return other.state == State::kDisplaced &&
                  other.evidence.last_time > entry.latest_start_time + kTimestampResolution;
         });
}

// Two sessions that each had the address before the other both remain: either the address has
// returned to the first, or a client still reports a session that has lost it.
void SessionHistory::displace_candidates() {
  for (Entry& entry : entries_) {
    const auto is_successor = [&](const Entry& other) {
      // As in stop_session, for a report that the Stop of a later session has overtaken.
      const bool has_outlasted = other.state == State::kStopped && other.start_time != kNever &&
                                 entry.evidence.first_time < other.start_time &&
                                 entry.evidence.last_time < other.end_time;
      const bool is_later = entry.evidence.starts_before(other.evidence) &&
                            !other.evidence.starts_before(entry.evidence);
      return (has_outlasted || is_later) && !entry.may_have_acquired_after(other);
    };
    if (entry.is_candidate() && std::ranges::any_of(entries_, is_successor)) {
      entry.state = State::kDisplaced;
    }
  }
}

SessionEffect SessionHistory::stop_session(Entry& entry, const SessionReport& report,
                                           const EventTime& time) {
  // A client can stop a stale session long after its successor's start. So a Stop proves only that
  // the session had the address at some time after its own start.
  const bool is_repeated = entry.state == State::kStopped;
  const Time start_time = report.has_session_time && !is_repeated
                              ? time.earliest - report.get_session_time() - kTimestampResolution
                              : Time{};
  const bool had_claim = entry.is_candidate() && entry.start_time != kNever;
  entry.evidence.add_report(report, {std::min(start_time, entry.start_time), time.latest});
  displace_candidates();
  if (is_repeated) {
    // An AddressChange has no datagram. The session may have returned since then.
    const bool follows_move = entry.datagram_hashes.front() == 0;
    if (follows_move)
      entry.datagram_hashes.front() = static_cast<std::uint32_t>(report.datagram_hash);
    if (report.has_timestamp || follows_move)
      entry.end_time = std::max(entry.end_time, time.latest);
    if (!report.has_timestamp &&
        entry.datagram_hashes.front() != static_cast<std::uint32_t>(report.datagram_hash)) {
      entry.request_time = std::max(entry.request_time, time.latest);
    }
    return std::exchange(entry.is_owner, false) ? SessionEffect::kHandover : SessionEffect::kNone;
  }
  const bool is_late = entry.state == State::kDisplaced ||
                       (entry.state == State::kReleased &&
                        is_report_before(report, HoldingEvidence::from_instant(entry.end_time)));
  entry.state = State::kStopped;
  entry.end_time = time.latest;
  // So no report with a shorter Acct-Session-Time is dated after this Stop.
  entry.latest_start_time =
      std::min(entry.latest_start_time, time.latest - report.get_session_time());
  entry.datagram_hashes.front() = static_cast<std::uint32_t>(report.datagram_hash);
  entry.update_time = Time{};
  // If it has outlasted the first report of another candidate, it may have been the successor. With
  // an equal ID it may also be the same session, whose Stop spells the identity differently.
  for (Entry& other : entries_) {
    if ((had_claim || other.id == entry.id) && other.is_candidate() &&
        (time.earliest > other.evidence.first_time || has_clock_conflict(report, other.evidence))) {
      other.state = State::kDisplaced;
    }
  }
  if (!entry.is_owner && (is_late || count_candidates() != 0 ||
                          (had_claim && std::ranges::any_of(entries_, &Entry::is_owner)))) {
    return SessionEffect::kNone;
  }
  for (Entry& other : entries_) other.is_owner = false;
  return SessionEffect::kHandover;
}

// Among several candidates, the last Start to arrive gets the flows and the plan.
SessionEffect SessionHistory::update_owner(Entry& entry, const SessionReport& report,
                                           bool is_new_start) {
  const bool is_newest = entry.advance_revision(report);
  if (entry.is_owner) {
    if (is_newest && !report.plan.empty()) entry.is_plan_applied = true;
    return is_newest ? SessionEffect::kUpdate : SessionEffect::kNone;
  }
  if (!is_new_start && count_candidates() > 1) return SessionEffect::kNone;
  const bool has_owner = std::ranges::any_of(entries_, &Entry::is_owner);
  for (Entry& other : entries_) other.is_owner = &other == &entry;
  entry.is_plan_applied = entry.plans == list_plans(report);
  // A session whose start was never reported already has state of its own.
  return is_new_start || has_owner ? SessionEffect::kHandover : SessionEffect::kUpdate;
}

SessionHistory::Entry* SessionHistory::find_entry_with_lost_plan() {
  const auto owner = std::ranges::find_if(entries_, &Entry::is_owner);
  if (owner != entries_.end()) {
    return owner->is_candidate() && !owner->is_plan_applied ? &*owner : nullptr;
  }
  return count_candidates() == 1 ? &*std::ranges::find_if(entries_, &Entry::is_candidate) : nullptr;
}

std::vector<std::string> SessionHistory::list_lost_plans() {
  const Entry* entry = find_entry_with_lost_plan();
  return entry != nullptr ? entry->plans : std::vector<std::string>{};
}

bool SessionHistory::restore_plan(const SessionReport& report) {
  Entry* entry = find_entry_with_lost_plan();
  if (entry == nullptr || entry->plans != list_plans(report)) return false;
  entry->is_owner = entry->is_plan_applied = true;
  return true;
}

bool SessionHistory::may_follow_address_change(const SessionReport& report) {
  const Entry* entry = find_entry(report);
  return entry != nullptr && entry->start_datagram_hash == 0 &&
         get_earliest_repeated_time(report) <= entry->end_time;
}

std::optional<SessionEvent> SessionHistory::find_last_event(const SessionReport& report,
                                                            bool needs_common_attribute) {
  const Entry* entry = find_entry(report);
  if (entry == nullptr || (!entry->is_candidate() && !entry->is_owner) ||
      entry->client.differs_from(report.client) ||
      (needs_common_attribute &&
       !have_common_attribute(entry->identity_hashes, hash_identity(report.identity)))) {
    return std::nullopt;
  }
  return entry->revision.make_event(entry->evidence);
}

std::optional<SessionEffect> SessionHistory::apply_address_change(const SessionReport& stop,
                                                                  const AddressChange& change) {
  // Reports of this address may have been stamped since the directory requested the change.
  const std::optional<SessionEvent> event = find_last_event(stop, change.is_certain);
  if (!event) return std::nullopt;
  Entry& entry = *find_entry(stop);
  if (change.is_withdrawn) {
    if (!entry.identity.starts_with(kMovedPrefix)) return std::nullopt;
    entry.identity.erase(0, 1);
    return SessionEffect::kNone;
  }
  // An entry that a session with its ID has resumed can still have its previous session's event.
  const bool has_same_start =
      get_possible_start_time(*event).overlaps(get_possible_start_time(change.event));
  const bool is_later = precedes_event(*event, change.event);
  if (!may_follow_event(change, *event) || !(has_same_start || is_later)) return std::nullopt;
  if (change.is_certain && has_same_start && is_later) return add_report(stop, nullptr);
  if (!entry.is_candidate() || is_withheld(entry.identity)) return std::nullopt;
  entry.identity.insert(0, 1, kMovedPrefix);
  return SessionEffect::kNone;
}

bool SessionHistory::is_stopped_after(const SessionReport& report) {
  const Entry* entry = find_entry(report);
  return entry != nullptr && entry->state == State::kStopped &&
         get_reconciled_time(report).latest < entry->end_time;
}

bool SessionHistory::is_displaced(const SessionReport& report) {
  const Entry* entry = find_entry(report);
  return entry != nullptr && entry->state != State::kStopped &&
         (!entry->is_candidate() || count_candidates() > 1);
}

bool SessionHistory::may_precede_successor(const SessionReport& report) {
  const Entry* own = find_entry(report);
  const Time time = get_possible_event_time(report).earliest;
  return is_displaced(report) && std::ranges::any_of(entries_, [&](const Entry& other) {
           return &other != own && other.start_time != kNever &&
                  other.evidence.first_listener_time > time;
         });
}

std::optional<Time> SessionHistory::find_late_stop_time(const SessionReport& report, Time now) {
  const std::optional<Time> stated_time = find_late_event_time(report, now);
  if (report.status != SessionStatus::kStop || report.has_timestamp || !report.has_session_time)
    return stated_time;
  const Entry* entry = find_entry(report);
  if (entry == nullptr || entry->start_time == kNever) return stated_time;
  const Time earliest = entry->start_time + report.get_session_time();
  const Time latest = entry->latest_start_time + report.get_session_time() + kTimestampResolution;
  if (now - latest <= kMinReportedLateness) return stated_time;
  // The Start may have been repeated unchanged too.
  return std::min(
      {earliest, get_possible_event_time(report).earliest, stated_time.value_or(kNever)});
}

std::optional<Time> SessionHistory::find_overlap_end(const SessionReport& report,
                                                     const SessionHistory& updated, Time since) {
  const Entry* known = find_entry(report);
  const bool follows_its_stop =
      known != nullptr && known->start_time == kNever && report.status != SessionStatus::kStop;
  const Time start_time = get_event_time(report).latest - report.get_session_time();
  // Its first report may have had no Acct-Session-Time, or have been an unchanged repetition.
  const bool has_earlier_start = known != nullptr && known->start_time != kNever &&
                                 start_time + kMinReportedLateness < known->latest_start_time;
  if (updated.entries_.size() == entries_.size() && !follows_its_stop && !has_earlier_start)
    return std::nullopt;
  bool has_overlap = false;
  Time end_time = kNever;
  for (const Entry& entry : entries_) {
    if (entry.start_time == kNever) continue;  // It has never had the identity.
    if (entry.evidence.first_time > start_time &&
        (!is_undated(report) || entry.latest_start_time > start_time)) {
      end_time = std::min(end_time, entry.evidence.first_listener_time);
    } else if (entry.is_candidate()) {
      // The `stop` event of a sole candidate dates its end, but an undated Stop may not end it.
      has_overlap |= count_candidates() > 1 || (is_undated(report) && &entry != known &&
                                                updated.get_identity() == entry.identity);
    } else {
      // The identity has lasted until the Stop's stamp, whose delay may have had no event.
      has_overlap |= entry.state != State::kStopped || entry.id == 0 ||
                     entry.end_time > start_time || entry.update_time > since;
    }
  }
  return has_overlap ? std::optional(end_time) : std::nullopt;
}

std::optional<Time> SessionHistory::find_stop_overlap_end(const SessionReport& stop) {
  if (!is_undated(stop) || needs_follow_up(stop)) return std::nullopt;
  const Entry* known = find_entry(stop);
  const EventTime time = get_event_time(stop);
  const bool is_first_stop = known == nullptr ? stop.scope == SessionScope::kAddress
                                              : known->state != State::kStopped &&
                                                    !known->is_of_previous_session(stop, time);
  if (!is_first_stop) return std::nullopt;
  const Time start_time = std::min(time.latest - stop.get_session_time(),
                                   known != nullptr ? known->latest_start_time : kNever);
  const Time stop_time = stop.has_session_time ? start_time + stop.get_session_time() : time.latest;
  bool has_overlap = false;
  Time end_time = kNever;
  for (const Entry& other : entries_) {
    if (&other == known || other.start_time == kNever) continue;
    if (other.latest_start_time - kMaxUnstatedDelay >= start_time) {
      end_time = std::min(end_time, other.evidence.first_listener_time);
    } else if (other.state != State::kStopped ||
               other.end_time > start_time + kMinReportedLateness) {
      // Either `stop` ends a stale session, or the other one is earlier and its Start was late.
      has_overlap |= other.latest_start_time + kTimestampResolution > start_time &&
                     other.latest_start_time + kMinReportedLateness < stop_time;
    }
  }
  return has_overlap ? std::optional(end_time) : std::nullopt;
}

bool SessionHistory::needs_follow_up(const SessionReport& report) const {
  return std::ranges::count(entries_, hash_arrival(report), &Entry::end_arrival_hash) != 0;
}

// An ended session remains so while a follow-up is outstanding, since its listener may fail.
bool SessionHistory::is_stoppable(const Entry& entry) {
  return entry.is_candidate() || entry.is_owner ||
         (entry.end_arrival_hash != 0 && !list_lost_plans().empty());
}

bool SessionHistory::stop_session_without_address(const SessionReport& report) {
  Entry* entry = find_entry(report);
  const EventTime time = get_reconciled_time(report);
  if (entry == nullptr || !is_stoppable(*entry) || time.latest < entry->evidence.last_time ||
      is_stop_of_previous_session(report) || entry->is_of_previous_session(report, time) ||
      entry->client.differs_from(report.client)) {
    return false;
  }
  entry->is_owner = stop_session(*entry, report, time) == SessionEffect::kHandover;
  entry->end_arrival_hash = hash_arrival(report);
  return true;
}

bool SessionHistory::end_sessions(const SessionReport& report,
                                  const std::optional<HoldingEvidence>& reset) {
  if (report.scope != SessionScope::kClient) return stop_session_without_address(report);
  const auto is_of_client = [&](const Entry& entry) {
    // As in apply_earlier_ends, since this record may be a follow-up or a repetition.
    const bool is_later = reset && entry.id != 0 &&
                          entry.evidence.first_listener_time > reset->first_listener_time &&
                          std::max(entry.evidence.first_time, entry.end_time) >= reset->last_time;
    return !is_later && entry.is_candidate() &&
           (!entry.has_client || entry.client.is_same_as(report.client));
  };
  if (std::ranges::none_of(entries_, [&](const Entry& entry) {
        return is_of_client(entry) && !is_report_before(report, entry.evidence);
      })) {
    return false;
  }
  // Candidates have no known order, so a reset that may follow one of them decides nothing.
  const Time time = get_event_time(report).latest;
  const Time listener_time = report.listener_time.value_or(time);
  for (Entry& entry : entries_) {
    if (!is_of_client(entry)) continue;
    entry.state = State::kClientReset;
    entry.end_time =
        has_clock_conflict(report, entry.evidence) ? listener_time : std::min(time, listener_time);
  }
  // The session that remains of a tie must not inherit the owner's flows and plan.
  const auto owner = std::ranges::find_if(entries_, &Entry::is_owner);
  if (owner != entries_.end() && owner->state == State::kClientReset && count_candidates() == 1) {
    owner->end_arrival_hash = hash_arrival(report);
  }
  return true;
}

void SessionHistory::release_address(Time time) {
  std::erase_if(entries_, [](const Entry& entry) {
    return entry.id == 0 && entry.state == State::kReleased;
  });
  entries_.emplace_back();  // For the sessions whose reports have not arrived yet.
  for (Entry& entry : entries_) {
    entry.is_owner = false;
    if (entry.state == State::kStopped) continue;
    entry.state = State::kReleased;
    entry.end_time = time;
  }
}

void SessionHistory::evict_entries(Time now) {
  const bool is_disputed = count_candidates() > 1;
  for (Entry& entry : entries_) {
    if (entry.update_time == Time{}) entry.update_time = now;
    if (is_disputed && entry.dispute_time == Time{}) entry.dispute_time = now;
  }
  for (auto entry = entries_.begin();
       entry != entries_.end() && entries_.size() > kMinRetainedSessionCount;) {
    const bool is_expired =
        !entry->is_candidate() && !entry->is_owner && entry->update_time + kRetention <= now;
    entry = is_expired ? entries_.erase(entry) : entry + 1;
  }
  // The oldest entries become one candidate without an identity. So a repeated report of theirs,
  // which would look new, names nobody.
  while (entries_.size() > kMaxRetainedSessionCount) {
    Entry merged;
    merged.evidence.first_time = Time{};
    for (const Entry& entry : std::span(entries_).first(2)) {
      const Time time =
          entry.state == State::kReleased ? entry.end_time : entry.evidence.first_time;
      merged.evidence.first_time = std::max(merged.evidence.first_time, time);
      merged.is_owner |= entry.is_owner;
    }
    entries_.erase(entries_.begin());
    entries_.front() = merged;
    displace_candidates();
  }
}

std::size_t SessionHistory::count_candidates() const {
  return std::ranges::count_if(entries_, &Entry::is_candidate);
}

std::string SessionHistory::get_identity() const {
  if (count_candidates() != 1) return "";
  const std::string& identity = std::ranges::find_if(entries_, &Entry::is_candidate)->identity;
  return is_withheld(identity) ? "" : identity;
}

std::vector<std::uint64_t> SessionHistory::list_candidate_ids() const {
  std::vector<std::uint64_t> ids;
  for (const Entry& entry : entries_) {
    if (entry.is_candidate()) ids.push_back(entry.id);
  }
  return ids;
}

std::vector<std::uint64_t> SessionHistory::list_stoppable_ids() {
  std::vector<std::uint64_t> ids;
  for (const Entry& entry : entries_) {
    if (is_stoppable(entry) || (entry.id != 0 && entry.state != State::kStopped))
      ids.push_back(entry.id);
  }
  return ids;
}

}  // namespace chainkeeper::nat
