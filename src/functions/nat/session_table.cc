#include "session_table.h"

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

constexpr std::string_view kSessionTableName = "sessions";
constexpr std::string_view kCandidateTableName = "session_candidates";
constexpr std::uint32_t kMaxClientResetCount = 4096;
// Every partition stores each Stop without an address, so this is small.
constexpr std::uint32_t kMaxEarlyStopCount = 4096;
constexpr std::size_t kEvictedEarlyStopCount = 256;  // For each scan of the full table.
constexpr std::size_t kMaxFollowUpCount = 64;  // The further addresses lose only their identity.
// A record of a client's reset visits whole groups of sessions until it has this many rows.
constexpr std::size_t kMinResetRowCount = 256;
constexpr std::uint16_t kSessionGroupCount = 16'384;

void emit_session_event(std::string_view action, HostId subscriber, const std::string& identity,
                        Context& context, std::optional<Time> late_since = {},
                        Time late_until = kNever) {
  Json fields{{"action", action},
              {"subscriber_ip", to_string(subscriber)},
              {"identity", Json::parse(identity)}};
  if (late_since) fields["late_since"] = format_time(std::max(*late_since, Time{}));
  if (late_until != kNever) fields["late_until"] = format_time(late_until);
  context.emit_record("session", fields);
}

// Returns the earliest time of the start of the report's session, if that was over 500 ms ago.
std::optional<Time> find_late_start_time(const SessionReport& report, Time now) {
  const Duration session_time = report.get_session_time();
  const std::optional<Time> time = find_late_event_time(report, now + session_time);
  return time ? std::optional(*time - session_time) : std::nullopt;
}

// Its 20 bits bound the table. Equal keys only withhold more identities.
std::uint32_t get_unmatched_stop_key(std::uint64_t session_id) { return session_id >> 44U; }

void request_claim(const SessionReport& report, bool may_have_moved, Context& context) {
  if (!report.listener_time) return;
  context.request_follow_up(
      {.subscriber = report.subscriber,
       .step = AddressClaim{report.get_event(), report.is_exclusive, may_have_moved}});
}

}  // namespace

SessionTable::SessionTable(TableSetup& setup, const NatConfig& config)
    : sessions_(setup, kSessionTableName, {.max_row_count = config.max_sessions_per_partition}),
      identities_(setup, "session_identities"),
      active_count_(setup, "session_count"),
      has_ipv6_subscribers_(
          std::ranges::any_of(config.plan.subscriber_prefixes,
                              [](const Prefix& prefix) { return !prefix.address.is_ipv4(); })) {
  sessions_.set_describer([this](HostId subscriber, const Session&, Time, Json& key, Json& value) {
    if (!is_active(subscriber)) return;
    key = to_string(subscriber);
    add_identity(subscriber, value);
  });
}

void SessionTable::declare_histories(TableSetup& setup, BlockEventEmitter emit_block_events) {
  emit_block_events_ = std::move(emit_block_events);
  histories_.emplace(setup, "session_histories");
  candidates_.emplace(setup, kCandidateTableName);
  client_resets_.emplace(setup, "session_client_resets", TableOptions{kMaxClientResetCount});
  early_stops_.emplace(setup, "session_early_stops", TableOptions{kMaxEarlyStopCount});
  sessions_.set_group_function(
      [](HostId subscriber) { return hash_value(subscriber) % kSessionGroupCount; });
  candidates_->set_group_function([](const CandidateKey& key) { return key.session_id; });
  early_stops_->set_group_function([](const EarlyStopKey& key) { return key.session_id; });
  sessions_.set_expiry_handler([this](Table<HostId, Session>::Row row, Context&) {
    for (const std::uint64_t id : read_history(row.get_key()).list_stoppable_ids()) {
      if (const auto candidate = candidates_->find({id, row.get_key()})) candidate.erase();
    }
    histories_->erase(row.get_key());
  });
}

void SessionTable::declare_client_tables(TableSetup& setup) {
  evicted_stops_.emplace(setup, "session_evicted_stops", TableOptions{kMaxClientResetCount});
  incomplete_resets_.emplace(setup, "session_incomplete_resets",
                             TableOptions{kMaxClientResetCount});
  early_stops_->set_expiry_handler([this](auto row, Context&) { record_evicted_stop(*row); });
}

void SessionTable::declare_directory(TableSetup& setup, const NatConfig& config) {
  directory_.emplace(setup, config.max_sessions_per_partition);
  unmatched_stop_times_.emplace(setup, "session_unmatched_stop_times");
}

void SessionTable::index_imported_sessions(SavedTables& partition) {
  Table<CandidateKey, std::uint8_t> candidates(partition, kCandidateTableName);
  partition.visit_rows(kSessionTableName, [&](ByteView key, ByteView value) {
    const auto session = load_unaligned<Session>(value.data());
    if (session.id != 0)
      candidates.find_or_insert({session.id, load_unaligned<HostId>(key.data())});
  });
}

SessionEffect SessionTable::admit_report(const SessionReport& report) {
  if (!Json::accept(report.identity)) throw InputError("the session's identity is not JSON");
  if (report.scope != SessionScope::kAddress) return SessionEffect::kNone;
  const HostId subscriber = get_host_id(report.subscriber);
  if (report.is_foreign && sessions_.peek(subscriber) == nullptr) return SessionEffect::kNone;
  if (report.restores_plan) {
    SessionHistory history = read_history(subscriber);
    if (!history.restore_plan(report)) return SessionEffect::kNone;
    admitted_history_ = std::move(history);
    admitted_report_ = report;
    return SessionEffect::kUpdate;
  }
  if (const auto* change = std::get_if<AddressChange>(&report.step)) {
    SessionHistory history = read_history(subscriber);
    const std::optional<SessionEffect> effect = history.apply_address_change(report, *change);
    if (!effect) return SessionEffect::kNone;
    admitted_history_ = std::move(history);
    admitted_report_ = report;
    return *effect;
  }
  if (sessions_.peek(subscriber) == nullptr && sessions_.is_full()) {
    throw InputError(
        fmt::format("the partition has {} sessions, the limit of max_sessions_per_partition",
                    sessions_.get_row_count()));
  }
  SessionHistory history = read_history(subscriber);
  const HoldingEvidence* client_reset = client_resets_->peek(report.client);
  // The result must not depend on whether the reset has reached this address's group.
  if (const IncompleteReset* incomplete = incomplete_resets_->peek(report.client);
      incomplete != nullptr && client_reset != nullptr) {
    SessionReport reset = incomplete->stop.make_report(report);
    reset.scope = SessionScope::kClient;
    history.end_sessions(reset, *client_reset);
  }
  std::vector<SessionHistory::EarlyStop> stops;
  if (report.status != SessionStatus::kStop && early_stops_->get_row_count() != 0) {
    early_stops_->visit_group(report.session_id, [&](auto stop) {
      if (stop->ends_session(report)) stops.push_back(*stop);
    });
  }
  const SessionEffect effect =
      history.add_report_with_stops(report, stops, may_precede_evicted_stop(report), client_reset);
  admitted_history_ = std::move(history);
  admitted_report_ = report;
  return effect;
}

void SessionTable::apply_report(const SessionReport& report, Context& context) {
  if (const auto* claim = std::get_if<AddressClaim>(&report.step))
    return directory_->add_claim(report, *claim, context);
  if (report.scope == SessionScope::kDirectory) return answer_address_search(report, context);
  if (report.scope != SessionScope::kAddress) return apply_report_without_address(report, context);
  if (!admitted_history_) {
    report_overtaken_change(report, context);
    // A network whose IPv6 prefixes are all foreign must not search for each restored session.
    if (report.is_foreign && !std::holds_alternative<AddressChange>(report.step)) {
      request_claim(report, /*may_have_moved=*/report.subscriber.is_ipv4() ? report.is_exclusive
                                                                           : has_ipv6_subscribers_,
                    context);
    }
    return;
  }
  const HostId subscriber = get_host_id(report.subscriber);
  if (const auto* change = std::get_if<AddressChange>(&report.step);
      change != nullptr && change->is_withdrawn) {
    // A third address may still compete with this one.
    context.request_follow_up({.subscriber = report.subscriber,
                               .step = AddressClaim{change->event, change->is_exclusive}});
    return write_history(subscriber, std::exchange(admitted_history_, {}).value(),
                         /*late_since=*/std::nullopt, context);
  }
  if (auto plans = admitted_history_->list_lost_plans(); !plans.empty()) {
    context.request_follow_up({report.subscriber, std::move(plans)});
  }
  if (report.status != SessionStatus::kStop && admitted_history_->needs_follow_up(report)) {
    context.request_follow_up({report.subscriber});
  }
  if (report.status != SessionStatus::kStop && !report.restores_plan &&
      early_stops_->get_row_count() != 0) {
    early_stops_->visit_group(report.session_id, [&](auto stop) {
      if (!stop->ends_session(report)) return;
      report_overtaken_stop(stop->make_report(report), context);
      report_overtaken_start(stop->make_report(report), *admitted_history_, context);
    });
  }
  report_overtaken_stop(report, context);
  report_overtaken_start(report, *admitted_history_, context);
  const auto is_candidate = [&](const SessionHistory& history) {
    return std::ranges::count(history.list_candidate_ids(), report.session_id) != 0;
  };
  const bool is_new_candidate =
      is_candidate(*admitted_history_) && !is_candidate(read_history(subscriber));
  if (const auto* change = std::get_if<AddressChange>(&report.step); change == nullptr) {
    request_claim(report, is_new_candidate || admitted_history_->may_follow_address_change(report),
                  context);
  } else if (change->event.status == SessionStatus::kStop && !is_candidate(*admitted_history_)) {
    // To recognize a reconnect, the directory must know that the Stop has ended this address too.
    request_claim(report, /*may_have_moved=*/false, context);
  }
  write_history(subscriber, std::exchange(admitted_history_, {}).value(),
                find_late_change_time(report, /*is_handover=*/false, context.get_time()), context);
  if (is_new_candidate && !is_active(subscriber)) {
    emit_session_event("conflict", subscriber, report.identity, context);
  }
}

std::vector<HostId> SessionTable::list_addresses(std::uint64_t session_id) {
  std::vector<HostId> subscribers;
  candidates_->visit_group(session_id,
                           [&](auto row) { subscribers.push_back(row.get_key().subscriber); });
  return subscribers;
}

void SessionTable::answer_address_search(const SessionReport& report, Context& context) {
  const std::vector<HostId> subscribers = list_addresses(report.session_id);
  // An ID with more addresses does not identify a session.
  if (subscribers.size() > kMaxFollowUpCount) return;
  std::size_t claim_count = 0;
  for (const HostId subscriber : subscribers) {
    const IpAddress address = get_host_key(subscriber);
    if (address == report.subscriber) continue;
    const std::optional<SessionEvent> event =
        read_history(subscriber).find_last_event(report, /*needs_common_attribute=*/true);
    if (event && ++claim_count <= SessionDirectory::kMaxFollowUpCount) {
      context.request_follow_up(
          {.subscriber = address,
           .step = AddressClaim{.event = *event, .is_exclusive = address.is_ipv4()}});
    }
  }
}

// Another report or a release has ended the identity, but this Stop may date its end earlier.
void SessionTable::report_overtaken_stop(const SessionReport& report, Context& context) const {
  if (report.status != SessionStatus::kStop) return;
  const HostId subscriber = get_host_id(report.subscriber);
  SessionHistory history = read_history(subscriber);
  std::optional<Time> since = history.find_late_stop_time(report, context.get_time());
  // Nothing dates such a Stop, but its successor's report has overtaken it.
  if (!since && is_undated(report) && !report.has_session_time &&
      history.may_precede_successor(report)) {
    since = get_possible_event_time(report).earliest;
  }
  if (since && history.is_displaced(report)) {
    emit_session_event("late_stop", subscriber, report.identity, context, since);
  }
  if (const std::optional<Time> until = history.find_stop_overlap_end(report)) {
    emit_session_event("late_start", subscriber, report.identity, context,
                       get_possible_event_time(report).earliest - report.get_session_time(),
                       *until);
  }
}

// A later report has ended the identity, but the session may have left the address at this one.
void SessionTable::report_overtaken_change(const SessionReport& report, Context& context) const {
  const auto* change = std::get_if<AddressChange>(&report.step);
  const HostId subscriber = get_host_id(report.subscriber);
  if (change == nullptr || change->is_withdrawn) return;
  SessionHistory history = read_history(subscriber);
  if (!history.is_stopped_after(report) && !history.may_precede_successor(report)) return;
  emit_session_event("late_stop", subscriber, report.identity, context,
                     find_late_change_time(report, /*is_handover=*/false, context.get_time()));
}

// The identities that have ended since this session's start may have named its packets.
void SessionTable::report_overtaken_start(const SessionReport& report,
                                          const SessionHistory& updated, Context& context) const {
  const std::optional<Time> since = find_late_start_time(report, context.get_time());
  if (!since || report.restores_plan) return;
  const HostId subscriber = get_host_id(report.subscriber);
  const std::optional<Time> until =
      read_history(subscriber).find_overlap_end(report, updated, *since);
  if (until > since)
    emit_session_event("late_start", subscriber, report.identity, context, since, *until);
}

void SessionTable::apply_report_without_address(const SessionReport& report, Context& context) {
  const std::optional<HoldingEvidence> reset = report.scope == SessionScope::kClient
                                                   ? store_client_reset(report, context.get_time())
                                                   : std::nullopt;
  std::size_t follow_up_count = 0;
  const auto end_sessions = [&](HostId subscriber) {
    SessionHistory history = read_history(subscriber);
    if (report.scope == SessionScope::kSession) {
      SessionReport stop = report;
      stop.subscriber = get_host_key(subscriber);
      report_overtaken_stop(stop, context);
      if (is_undated(stop)) report_overtaken_start(stop, history, context);
    }
    const std::optional<Time> late_since = history.find_late_stop_time(report, context.get_time());
    if (!history.end_sessions(report, reset)) return;
    // The other functions need the address.
    if (history.needs_follow_up(report) && ++follow_up_count <= kMaxFollowUpCount) {
      context.request_follow_up({get_host_key(subscriber)});
    }
    write_history(subscriber, std::move(history), late_since, context);
  };
  const auto visit_row = [&](Table<HostId, Session>::Row row) { end_sessions(row.get_key()); };
  if (report.scope == SessionScope::kClient) {
    if (reset) visit_reset_groups(report, visit_row, context);
    return;
  }
  // A dated Stop has already spared each known session for good.
  if (report.scope == SessionScope::kUnmatchedSession && !is_undated(report))
    return store_early_stop(report, /*is_applied=*/false, context.get_time());
  std::ranges::for_each(list_addresses(report.session_id), end_sessions);
  if (follow_up_count == 0 && repeats_applied_stop(report))
    context.request_follow_up({.step = RepeatedStop{}});
  store_early_stop(report, /*is_applied=*/follow_up_count > 0, context.get_time());
}

bool SessionTable::repeats_applied_stop(const SessionReport& report) {
  if (!report.is_ambiguous_stop()) return false;
  const auto stop = SessionHistory::EarlyStop::from_report(report);
  bool is_repeated = false;
  early_stops_->visit_group(report.session_id, [&](auto row) {
    const bool has_same_fields = row->revision == stop.revision &&
                                 row->identity_hashes == stop.identity_hashes &&
                                 row->client.is_same_as(stop.client);
    is_repeated |= row->is_applied &&
                   stop.listener_time <= row->listener_time + kMaxUnstatedDelay &&
                   (has_same_fields || row.get_key().datagram_hash == report.datagram_hash);
  });
  return is_repeated;
}

std::optional<HoldingEvidence> SessionTable::store_client_reset(const SessionReport& report,
                                                                Time now) {
  HoldingEvidence reset;
  reset.add_report(report, get_event_time(report));
  const auto row = client_resets_->find_or_insert(report.client);
  if (!row) return reset;
  // Acct-Delay-Time is rounded down, so it dates a repetition under one second after the original.
  const Duration lag = reset.first_time - row->first_time;
  const bool is_repeated =
      lag == Duration::zero() || (!report.has_timestamp && !is_undated(report) &&
                                  lag > Duration::zero() && lag < std::chrono::seconds(1));
  if (is_repeated) {
    const bool is_complete =
        report.first_group == 0 && incomplete_resets_->peek(report.client) == nullptr;
    return is_complete ? std::nullopt : std::optional(*row);
  }
  if (row->first_time == kNever || row->first_listener_time < reset.first_listener_time)
    *row = reset;
  row.set_deadline(now + SessionHistory::kRetention);
  return reset;
}

void SessionTable::visit_reset_groups(const SessionReport& report, const RowVisitor& visit,
                                      Context& context) {
  std::uint16_t group = report.first_group;
  if (sessions_.get_row_count() <= kMinResetRowCount) {
    sessions_.visit_rows_if([](const Session&) { return true; }, visit);
    group = kSessionGroupCount;
  }
  for (std::size_t row_count = 0; group < kSessionGroupCount && row_count < kMinResetRowCount;
       ++group) {
    sessions_.visit_group(group, [&](auto row) {
      ++row_count;
      visit(row);
    });
  }
  if (group < kSessionGroupCount) {
    context.request_follow_up({.next_group = group});
    if (report.first_group > 0) return;
    if (const auto row = incomplete_resets_->find_or_insert(report.client)) {
      *row = {report.request_hash, SessionHistory::EarlyStop::from_report(report)};
      row.set_deadline(context.get_time() + SessionHistory::kRetention);
    }
  } else if (const auto row = incomplete_resets_->find(report.client);
             row && row->request_hash == report.request_hash) {
    row.erase();
  }
}

void SessionTable::store_early_stop(const SessionReport& report, bool is_applied, Time now) {
  const EarlyStopKey key{report.session_id, report.datagram_hash};
  if (const auto row = early_stops_->find(key)) {  // Its first arrival dates it best.
    row->is_applied |= is_applied;
    row->is_unmatched |= report.scope == SessionScope::kUnmatchedSession;
    return;
  }
  if (early_stops_->is_full()) {
    std::vector<std::pair<Time, EarlyStopKey>> rows;  // With their deadlines.
    early_stops_->visit_rows_if(
        [](const SessionHistory::EarlyStop&) { return true; },
        [&](auto row) { rows.emplace_back(row.get_deadline(), row.get_key()); });
    std::ranges::partial_sort(rows, rows.begin() + kEvictedEarlyStopCount);
    rows.resize(kEvictedEarlyStopCount);
    for (const auto& [deadline, oldest_key] : rows) {
      const auto row = early_stops_->find(oldest_key);
      record_evicted_stop(*row);
      if (row->is_unmatched && !row->has_timestamp) {
        const auto time =
            unmatched_stop_times_->find_or_insert(get_unmatched_stop_key(oldest_key.session_id));
        *time = std::max(*time, row->listener_time);
        time.set_deadline(now + 2 * kMaxUnstatedDelay);  // The Start may also wait in a listener.
      }
      row.erase();
    }
  }
  const auto row = early_stops_->insert(key, now + SessionHistory::kRetention);
  *row = SessionHistory::EarlyStop::from_report(report);
  row->is_applied = is_applied;
}

void SessionTable::record_evicted_stop(const SessionHistory::EarlyStop& stop) {
  const auto row = evicted_stops_->find_or_insert(stop.client);
  if (row && row->listener_time <= stop.listener_time) *row = stop;
}

bool SessionTable::may_precede_evicted_stop(const SessionReport& report) const {
  const SessionHistory::EarlyStop* stop = evicted_stops_->peek(report.client);
  const Time* time = unmatched_stop_times_->peek(get_unmatched_stop_key(report.session_id));
  return (stop != nullptr && stop->follows_report(report)) ||
         (time != nullptr && is_undated(report) && get_earliest_repeated_time(report) < *time);
}

void SessionTable::end_session(HostId subscriber, Context& context) {
  set_identity(subscriber, "",
               admitted_history_ ? find_late_change_time(admitted_report_, /*is_handover=*/true,
                                                         context.get_time())
                                 : std::nullopt,
               context);
  if (admitted_history_ || (sessions_.peek(subscriber) == nullptr && sessions_.is_full())) return;
  SessionHistory history = read_history(subscriber);
  history.release_address(context.get_time());
  write_history(subscriber, std::move(history), /*late_since=*/std::nullopt, context);
}

// Returns the earliest time at which the current identity may have lost the address to `report`.
std::optional<Time> SessionTable::find_late_change_time(const SessionReport& report,
                                                        bool is_handover, Time now) const {
  if (report.restores_plan) return std::nullopt;
  if (std::holds_alternative<AddressChange>(report.step) && !is_handover)
    return std::min(get_possible_event_time(report).earliest, now);
  SessionHistory history = read_history(get_host_id(report.subscriber));
  const std::vector<std::uint64_t> ids = history.list_candidate_ids();
  if (std::ranges::count(ids, report.session_id) != 0) {
    if (report.status != SessionStatus::kInterim) return history.find_late_stop_time(report, now);
    if (!is_handover) return std::nullopt;  // It can only complete the holder's identity.
  }
  // Another session has had the address since its start, whose request may be lost.
  return find_late_start_time(report, now);
}

SessionHistory SessionTable::read_history(HostId subscriber) const {
  std::vector<std::uint8_t> encoded;
  histories_->read(subscriber, encoded);
  SessionHistory history(encoded);
  const Session* session = sessions_.peek(subscriber);
  if (session == nullptr || session->id == 0) return history;
  const Time earlier_time = session->start_time - std::chrono::seconds(1);
  for (const std::uint64_t id : session->ended_ids) {
    if (id != 0) history.import_session(id, earlier_time, session->start_time, "");
  }
  // The revision is a Unix time if the request had no Acct-Session-Time.
  const std::chrono::seconds revision(session->revision);
  const Time last_time =
      Time(revision) >= session->start_time ? Time(revision) : session->start_time + revision;
  history.import_session(session->id, session->start_time, last_time, read_identity(subscriber));
  return history;
}

void SessionTable::write_history(HostId subscriber, SessionHistory history,
                                 std::optional<Time> late_since, Context& context) {
  history.evict_entries(context.get_time());
  const std::vector<std::uint64_t> ids = history.list_stoppable_ids();
  for (const std::uint64_t id : read_history(subscriber).list_stoppable_ids()) {
    if (std::ranges::count(ids, id) != 0) continue;
    if (const auto row = candidates_->find({id, subscriber})) row.erase();
  }
  for (const std::uint64_t id : ids) candidates_->find_or_insert({id, subscriber});
  histories_->write(subscriber, history.encode_entries());
  const auto session = sessions_.find_or_insert(subscriber);
  *session = {};
  session.set_deadline(history.list_candidate_ids().empty()
                           ? context.get_time() + SessionHistory::kRetention
                           : kNever);
  set_identity(subscriber, history.get_identity(), late_since, context);
}

// A lease has one identity. So a change starts a new lease of each of the subscriber's blocks.
void SessionTable::set_identity(HostId subscriber, const std::string& identity,
                                std::optional<Time> late_since, Context& context) {
  const std::string previous = read_identity(subscriber);
  if (identity == previous) return;
  const IpAddress address = get_host_key(subscriber);
  if (address.is_ipv4()) emit_block_events_("release", address.to_ipv4(), context);
  identities_.write(subscriber, get_text_bytes(identity));
  if (!previous.empty()) {
    --*active_count_.find(0);
    emit_session_event("stop", subscriber, previous, context, late_since);
  }
  if (!identity.empty()) {
    ++*active_count_.find_or_insert(0);
    emit_session_event("start", subscriber, identity, context);
  }
  if (address.is_ipv4()) emit_block_events_("allocate", address.to_ipv4(), context);
}

std::uint64_t SessionTable::get_active_count() const {
  const std::uint64_t* count = active_count_.peek(0);
  return count != nullptr ? *count : 0;
}

std::string SessionTable::read_identity(HostId subscriber) const {
  std::vector<char> identity;
  identities_.read(subscriber, identity);
  return {identity.begin(), identity.end()};
}

void SessionTable::add_identity(HostId subscriber, Json& fields) const {
  if (is_active(subscriber)) fields["identity"] = Json::parse(read_identity(subscriber));
}

}  // namespace chainkeeper::nat
