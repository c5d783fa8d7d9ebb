#include "session_owner.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

// A larger difference shows a wrong clock, which must not make an address ignore its requests.
constexpr std::int64_t kMaxTimeErrorSeconds = 300;

std::uint32_t to_unix_seconds(Time time) {
  return std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count();
}

std::uint32_t subtract_seconds(std::uint32_t time, std::optional<std::uint32_t> seconds) {
  return time - std::min(time, seconds.value_or(0));
}

}  // namespace

bool SessionOwner::Request::precedes_time(std::int64_t time) const {
  return change_time < time && (was_sent_earlier || time - change_time <= kMaxTimeErrorSeconds);
}

SessionOwner SessionOwner::import_session(std::uint64_t session_id, const Json& identity) {
  // The oldest saved state has U+FFFD for bytes that were not UTF-8. No request has that value.
  Json exact_identity = Json::object();
  for (const auto& [key, value] : identity.items()) {
    if (value.get<std::string>().find("\ufffd") == std::string::npos) exact_identity[key] = value;
  }
  SessionOwner owner;
  owner.store_session({make_session(session_id, exact_identity)}, State::kOpen);
  owner.identity_ = StoredIdentity(identity);
  return owner;
}

SessionEffect SessionOwner::apply_report(const SessionReport& report, const RequestHistory& history,
                                         Duration max_unstated_delay) {
  const Json identity = Json::parse(report.identity);
  Json owner_identity = get_identity();
  std::uint32_t time = subtract_seconds(to_unix_seconds(report.arrival_time), report.delay_seconds);
  const bool has_timestamp =
      report.event_timestamp && *report.event_timestamp <= time + kMaxTimeErrorSeconds;
  if (has_timestamp) time = *report.event_timestamp;

  Request request{make_session(report.session_id, identity)};
  request.change_time = time;
  request.start_time = subtract_seconds(time, report.session_seconds);
  request.was_sent_earlier = history.precedes_last_change(report);
  request.is_late = request.precedes_time(request_time_) ||
                    (time == request_time_ && request.start_time < request_start_time_);
  request.is_bearer = identity.contains("imsi") && owner_identity.contains("imsi") &&
                      identity["imsi"] == owner_identity["imsi"];
  request.known = find_session(request);
  if (request.known != nullptr) {
    const std::chrono::seconds age(std::int64_t{time} - request.known->change_time);
    request.may_repeat_change =
        age <= max_unstated_delay &&
        (age.count() >= 0 || request.precedes_time(request.known->change_time));
  }
  // Without a time of their own, all Interim-Updates of a session are equal.
  request.repeats_interim =
      history.equals_last_interim(report) &&
      (report.event_timestamp || report.session_seconds ||
       (request.is_known_as(State::kOpen) &&
        std::chrono::seconds(std::int64_t{time} - request_time_) <= max_unstated_delay));

  const SessionEffect effect =
      report.status == SessionStatus::kStart     ? apply_start(request, has_timestamp)
      : report.status == SessionStatus::kInterim ? apply_interim(request)
                                                 : apply_stop(request, report.is_last_bearer);
  if (effect == SessionEffect::kNone) return effect;
  if (!request.is_late) {
    request_time_ = time;
    request_start_time_ = request.start_time;
  }
  if (effect != SessionEffect::kUpdate) owner_identity = Json::object();
  if (has_owner()) owner_identity.update(identity);
  identity_ = StoredIdentity(owner_identity);
  return effect;
}

SessionEffect SessionOwner::apply_start(const Request& request, bool has_timestamp) {
  if (const Session* known = request.known) {
    const bool is_repeated = has_timestamp ? request.precedes_time(known->change_time) ||
                                                 request.change_time == known->start_time
                                           : request.may_repeat_change;
    if (is_repeated) return SessionEffect::kNone;
  }
  if (request.is_late) {
    // Otherwise the Stop of a bearer that has overtaken this one would end the flows.
    if (request.is_bearer) store_session(request, State::kOpen);
    return SessionEffect::kNone;
  }
  return open_session(request) ? SessionEffect::kUpdate : SessionEffect::kHandover;
}

SessionEffect SessionOwner::apply_interim(const Request& request) {
  if (request.repeats_interim) return SessionEffect::kNone;
  if (request.is_known_as(State::kOpen)) {
    const bool is_older = request.precedes_time(request_time_) ||
                          (request.change_time == request_time_ && request.was_sent_earlier);
    return is_older ? SessionEffect::kNone : SessionEffect::kUpdate;
  }
  if (request.is_late || (request.is_known_as(State::kStopped) && request.may_repeat_change))
    return SessionEffect::kNone;
  return open_session(request) ? SessionEffect::kUpdate : SessionEffect::kTakeover;
}

SessionEffect SessionOwner::apply_stop(const Request& request, bool is_last_bearer) {
  const bool is_open = request.is_known_as(State::kOpen);
  const bool is_repeated = is_open
                               ? request.precedes_time(request.known->start_time)
                               : request.is_known_as(State::kStopped) && request.may_repeat_change;
  if (is_repeated) return SessionEffect::kNone;
  store_session(request, State::kStopped);
  if (is_last_bearer && (is_open || (request.is_bearer && !request.is_late))) {
    // The subscriber may have attached again before this Stop was delivered.
    end_sessions(State::kStopped, request.change_time, [&](const Session& session) {
      return !request.precedes_time(session.start_time);
    });
  }
  return has_owner() || (!is_open && request.is_late) ? SessionEffect::kNone
                                                      : SessionEffect::kHandover;
}

bool SessionOwner::open_session(const Request& request) {
  const bool is_of_owner = request.is_bearer || request.is_known_as(State::kOpen);
  if (!is_of_owner) end_sessions(State::kDisplaced, request.change_time);
  store_session(request, State::kOpen);
  return is_of_owner;
}

// It evicts the session that has ended first, or else the youngest bearer.
void SessionOwner::store_session(const Request& request, State state) {
  const auto get_eviction_rank = [](const Session& session) {
    const std::int64_t time = session.change_time;
    return std::pair(session.state == State::kOpen, session.state == State::kOpen ? -time : time);
  };
  Session& session = request.known != nullptr
                         ? *request.known
                         : *std::ranges::min_element(sessions_, {}, get_eviction_rank);
  if (request.known == nullptr && session.state == State::kOpen && state != State::kOpen) return;
  // A Stop may omit the identity.
  const auto hashes =
      state == State::kStopped && request.known ? session.identity_hashes : request.identity_hashes;
  session = {request.id, hashes, state, request.start_time, request.change_time};
}

void SessionOwner::stop_sessions(Time time) {
  end_sessions(State::kStopped, to_unix_seconds(time));
  identity_ = {};
}

void SessionOwner::end_sessions(State state, std::uint32_t time, const SessionFilter& is_selected) {
  for (Session& session : sessions_) {
    if (session.state != State::kOpen || (is_selected && !is_selected(session))) continue;
    session.state = state;
    session.change_time = time;
  }
}

bool SessionOwner::has_owner() const {
  return std::ranges::count(sessions_, State::kOpen, &Session::state) != 0;
}

std::uint64_t SessionOwner::hash_owner() const {
  if (!get_imsi().empty()) return hash_bytes(get_text_bytes(get_imsi()));
  const auto* session = std::ranges::find(sessions_, State::kOpen, &Session::state);
  return session != sessions_.end() ? hash_value(std::array{session->id, session->start_time}) : 0;
}

SessionOwner::Session SessionOwner::make_session(std::uint64_t session_id, const Json& identity) {
  Session session{.id = static_cast<std::uint32_t>(session_id)};
  for (std::size_t index = 0; index < session.identity_hashes.size(); ++index) {
    const std::string value = identity.value(StoredIdentity::kKeys[index], "");
    if (!value.empty()) session.identity_hashes[index] = hash_bytes(get_text_bytes(value)) | 1U;
  }
  return session;
}

// Prefers an open session.
SessionOwner::Session* SessionOwner::find_session(const Session& key) {
  const auto are_compatible = [](std::uint16_t left, std::uint16_t right) {
    return left == right || left == 0 || right == 0;
  };
  Session* found = nullptr;
  for (Session& session : sessions_) {
    if (session.id == key.id && session.state > (found ? found->state : State::kUnused) &&
        std::ranges::equal(session.identity_hashes, key.identity_hashes, are_compatible)) {
      found = &session;
    }
  }
  return found;
}

Json SessionOwner::get_identity() const { return identity_.to_json(); }

}  // namespace chainkeeper::nat
