// What the access network reports about the holder of a subscriber address.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

enum class SessionStatus : std::uint8_t { kStart, kInterim, kStop };

// A report with another scope than kAddress or kDirectory goes to each partition. It is a kStop
// without a `subscriber`.
enum class SessionScope : std::uint8_t {
  kAddress,
  kSession,  // Every address of the session.
  kClient,   // Every session of the client: Accounting-On or Accounting-Off.
  // Repeats a kSession report that no partition has applied. Its session's Start is then missing or
  // was late, so a session with its ID counts as that one unless it has provably started later.
  kUnmatchedSession,
  kDirectory,  // Its `step` is an AddressClaim or an AddressSearch.
};

// The packet gateway that has the session. A hash is 0 if the request lacks its attribute.
struct SessionClient {
  std::uint32_t name_hash = 0;
  std::uint32_t address_hash = 0;

  bool differs_from(const SessionClient& other) const {
    return (name_hash != 0 && other.name_hash != 0 && name_hash != other.name_hash) ||
           (address_hash != 0 && other.address_hash != 0 && address_hash != other.address_hash);
  }

  // Requires a common attribute, unless both have none.
  bool is_same_as(const SessionClient& other) const {
    const bool has_same_name = name_hash == other.name_hash;
    const bool has_same_address = address_hash == other.address_hash;
    return !differs_from(other) && ((has_same_name && (name_hash != 0 || has_same_address)) ||
                                    (has_same_address && address_hash != 0));
  }
};

// The fields of a SessionReport that date it.
struct SessionEvent {
  Time start_time;
  Time listener_time;
  std::uint32_t revision = 0;
  SessionStatus status = SessionStatus::kStart;
  bool has_zero_delay = false;
  bool has_timestamp = false;
  bool has_delay = false;
  bool has_session_time = false;
  std::array<std::uint8_t, 7> padding{};
};

// No report follows. An earlier copy of the current one has been applied.
struct RepeatedStop {};

// Tells the partition of the session's ID that the session had `subscriber` at `event`.
struct AddressClaim {
  SessionEvent event;
  bool is_exclusive = false;    // See SessionReport::is_exclusive.
  bool may_have_moved = false;  // The session may have got the address without a Start.
};

// Asks every partition for an AddressClaim of each other address of the session.
struct AddressSearch {};

// Tells the partition of `subscriber` that the session had another address at `event`.
struct AddressChange {
  SessionEvent event;
  bool is_exclusive = false;  // The session cannot have both addresses at once.
  bool is_certain = false;    // Otherwise only the identity ends, and the flows and the plan stay.
  // No other address competes with `subscriber`, so a doubt ends. `event` is then its last.
  bool is_withdrawn = false;
};

using SessionStep =
    std::variant<std::monostate, RepeatedStop, AddressClaim, AddressSearch, AddressChange>;

struct SessionReport {
  IpAddress subscriber;  // An IPv4 address or an IPv6 /64.
  SessionStatus status = SessionStatus::kStart;
  std::uint64_t session_id = 1;  // Never 0.
  Time start_time;               // The time of the event, minus the session time.
  std::uint32_t revision = 0;   // In seconds: the session time, or else the event's. A start has 0.
  std::string plan;             // Empty if the report names none.
  std::string identity = "{}";  // A JSON object, such as {"imsi":"001010000000007"}.
  std::vector<std::string> other_plans;  // The further values of the attribute that names `plan`.

  // The NAT orders reports with the remaining fields.
  SessionScope scope = SessionScope::kAddress;
  SessionClient client;
  std::optional<Time> listener_time;  // The arrival at the listener, minus Acct-Delay-Time.
  std::uint64_t request_hash = 0;     // Of the attributes that a retransmission does not change.
  std::uint64_t datagram_hash = 0;    // Also of the Identifier and of Acct-Delay-Time.
  // If set, this kInterim stems from a SessionFollowUp, and has only `subscriber` and the plans.
  bool restores_plan = false;
  // The address is outside subscriber_prefixes, so the report counts only if it still has sessions.
  bool is_foreign = false;
  bool has_zero_delay = false;
  bool has_timestamp = true;
  bool has_delay = false;
  bool has_session_time = true;
  // The request has IPv4 and IPv6, so the session may have got `subscriber` after its start.
  // A Stop is dual-stack only if it has a report for each IP version.
  bool is_dual_stack = false;
  std::uint16_t first_group = 0;  // See SessionFollowUp::next_group.
  // `subscriber` is the request's only IPv4 address, and so the session's (RFC 2866 section 5.13).
  bool is_exclusive = false;
  SessionStep step;  // That of the SessionFollowUp from which it stems.

  static SessionReport from_event(const SessionEvent& event) {
    SessionReport report;
    report.set_event(event);
    return report;
  }

  // Requires a `listener_time`.
  SessionEvent get_event() const {
    return {start_time,     listener_time.value(), revision,  status,
            has_zero_delay, has_timestamp,         has_delay, has_session_time};
  }

  void set_event(const SessionEvent& event) {
    start_time = event.start_time;
    listener_time = event.listener_time;
    revision = event.revision;
    status = event.status;
    has_zero_delay = event.has_zero_delay;
    has_timestamp = event.has_timestamp;
    has_delay = event.has_delay;
    has_session_time = event.has_session_time;
  }

  // Returns whether it is repeated as kUnmatchedSession if no partition requests a follow-up.
  bool is_ambiguous_stop() const {
    return scope == SessionScope::kSession && !(has_timestamp && has_session_time);
  }

  Duration get_session_time() const {
    return std::chrono::seconds(has_session_time ? revision : 0);
  }
};

// A further report that the listener submits before it responds; see Context::request_follow_up.
struct SessionFollowUp {
  IpAddress subscriber;
  // The plans to restore. Without any, the current report is repeated as `subscriber`'s kStop.
  std::vector<std::string> plans;
  // If positive, the current kClient report is instead repeated with this as its first_group. So
  // one record ends only some groups of the partition's sessions.
  std::uint16_t next_group = 0;
  SessionStep step;  // Without one, the report goes to the current partition.
};

enum class SessionEffect : std::uint8_t {
  kNone,      // The report is repeated or late.
  kUpdate,    // The holder keeps its state.
  kHandover,  // The state of the address ends.
};

}  // namespace chainkeeper
