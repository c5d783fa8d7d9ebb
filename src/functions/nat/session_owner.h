// Decides from accounting requests whose plan an address has, and when its flows end.
//
// The order of requests is not always in the input, so a decision can be wrong. That costs one
// release, or the plan until the next Interim-Update. The port look-up reads the archived requests
// instead, and never this row.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string_view>

#include "chainkeeper/session.h"
#include "chainkeeper/stored_identity.h"
#include "request_history.h"

namespace chainkeeper::nat {

// The row of one address. It has an owner while a session is open. Several open sessions are the
// bearers of one IMSI (3GPP TS 29.061). Times are seconds since 1970.
class SessionOwner {
 public:
  // Returns the row of a session of which only the ID and the identity are known.
  static SessionOwner import_session(std::uint64_t session_id, const Json& identity);

  // A request without Event-Timestamp may repeat one that is up to `max_unstated_delay` older.
  SessionEffect apply_report(const SessionReport& report, const RequestHistory& history,
                             Duration max_unstated_delay);

  void stop_sessions(Time time);

  bool has_owner() const;
  // Hashes the IMSI, or else the one open session.
  std::uint64_t hash_owner() const;
  // It omits each attribute that does not fit the row.
  Json get_identity() const;
  std::string_view get_imsi() const { return identity_.get_imsi(); }

 private:
  enum class State : std::uint16_t { kUnused, kDisplaced, kStopped, kOpen };

  struct Session {
    std::uint32_t id = 0;
    // Clients reuse IDs, so the identity is part of the key. They are of the first three of
    // StoredIdentity::kKeys, and an absent attribute has 0.
    std::array<std::uint16_t, 3> identity_hashes{};
    State state = State::kUnused;
    std::uint32_t start_time = 0;
    std::uint32_t change_time = 0;  // Of `state`.
  };

  // A report, as the session that it would add.
  struct Request : Session {
    bool is_late = false;    // It precedes the last applied request.
    bool is_bearer = false;  // It has the owner's IMSI.
    Session* known = nullptr;
    bool may_repeat_change = false;  // `known` has changed within max_unstated_delay.
    bool was_sent_earlier = false;   // Than the last applied request; see RequestHistory.
    bool repeats_interim = false;

    // It is false if the request is dated so much earlier that the client's clock may have been
    // set back. That explains only a request that was sent since.
    bool precedes_time(std::int64_t time) const;

    bool is_known_as(State expected) const { return known != nullptr && known->state == expected; }
  };

  static Session make_session(std::uint64_t session_id, const Json& identity);
  Session* find_session(const Session& key);
  SessionEffect apply_start(const Request& request, bool has_timestamp);
  SessionEffect apply_interim(const Request& request);
  SessionEffect apply_stop(const Request& request, bool is_last_bearer);
  // Returns whether the request's session is of the owner. Otherwise it replaces the owner.
  bool open_session(const Request& request);
  void store_session(const Request& request, State state);
  using SessionFilter = std::function<bool(const Session&)>;
  void end_sessions(State state, std::uint32_t time, const SessionFilter& is_selected = nullptr);

  // The order key of the last applied request: its time, and its session's start.
  std::uint32_t request_time_ = 0;
  std::uint32_t request_start_time_ = 0;
  std::array<Session, 5> sessions_{};
  StoredIdentity identity_;
};

}  // namespace chainkeeper::nat
