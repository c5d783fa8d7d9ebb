// Decides who holds one address, from reports that arrive in any order and any number of times.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "chainkeeper/bytes.h"
#include "report_order.h"

namespace chainkeeper::nat {

// A session is a candidate until it ends, or another one provably had the address after it. The
// identity is known while there is exactly one candidate.
class SessionHistory {
 public:
  // Ended sessions recognize late reports for at least this long.
  static constexpr Duration kRetention = std::chrono::minutes(10);

  // Of imsi, calling_station_id and user_name, or 0 for an absent one.
  using IdentityHashes = std::array<std::uint32_t, 3>;

  // A Stop without an address. It may have overtaken the first report of one of its addresses.
  struct EarlyStop {
    Time start_time;
    Time listener_time;
    SessionClient client;
    IdentityHashes identity_hashes{};
    std::uint32_t revision = 0;
    bool has_zero_delay = false;
    bool has_timestamp = false;
    bool has_delay = false;
    bool has_session_time = false;
    bool is_unmatched = false;  // See SessionScope::kUnmatchedSession.
    bool is_applied = false;    // It has ended a session of this partition.
    std::array<std::uint8_t, 2> padding{};

    static EarlyStop from_report(const SessionReport& stop);
    // Returns the Stop with the address, the ID and the identity of `report`.
    SessionReport make_report(const SessionReport& report) const;
    // Returns whether `report`, which has the same ID, is an earlier one of the stopped session.
    bool ends_session(const SessionReport& report) const;
    // Returns whether `report`, of any session of the same client, states an earlier event time.
    bool follows_report(const SessionReport& report) const;
  };

  static IdentityHashes hash_identity(const std::string& identity);
  // Returns whether each attribute that both have is equal.
  static bool are_compatible(const IdentityHashes& left, const IdentityHashes& right);
  // Also true if neither has any. Otherwise they may be two users with one session ID.
  static bool have_common_attribute(const IdentityHashes& left, const IdentityHashes& right);

  SessionHistory() = default;
  explicit SessionHistory(ByteView encoded);
  std::vector<std::uint8_t> encode_entries() const;

  // Adds a session of saved state that has no history. It is a candidate if it has an `identity`.
  void import_session(std::uint64_t id, Time start_time, Time last_time, std::string identity);

  // Returns the effect on the address's flows and plan. `client_reset` is the last Accounting-On or
  // Accounting-Off of the report's client, or null. With `may_have_stopped`, it gives no identity.
  SessionEffect add_report(const SessionReport& report, const HoldingEvidence* client_reset,
                           bool may_have_stopped = false);

  // Like add_report, but also adds `stops` as if they had the address. ends_session(report) is true
  // of each. If one releases the address, that takes the follow-up of `report`.
  SessionEffect add_report_with_stops(const SessionReport& report, std::span<const EarlyStop> stops,
                                      bool may_have_stopped, const HoldingEvidence* client_reset);

  // Returns the plans of the session that has regained the address, until restore_plan.
  std::vector<std::string> list_lost_plans();
  // Returns false if `report` does not have exactly those plans.
  bool restore_plan(const SessionReport& report);

  // Returns whether end_sessions or add_early_stop needs `report` repeated as the address's Stop.
  bool needs_follow_up(const SessionReport& report) const;

  // Returns whether the session has no Start, and the added `report` is its Stop or may be its
  // first report. That stays true for a retransmission, since the listener may fail before a
  // follow-up.
  bool may_follow_address_change(const SessionReport& report);

  // Returns the last event of the report's session, if it is a candidate or has the address's
  // flows. With `needs_common_attribute`, an identity without one in common is another session's.
  std::optional<SessionEvent> find_last_event(const SessionReport& report,
                                              bool needs_common_attribute);

  // Applies `stop`, or withholds its session's identity, unless that session has a later report.
  // Returns nothing if the history is unchanged.
  std::optional<SessionEffect> apply_address_change(const SessionReport& stop,
                                                    const AddressChange& change);

  // Returns whether the report's session has lost the address or is disputed, and has not stopped.
  bool is_displaced(const SessionReport& report);

  // Returns whether is_displaced, and `report` may precede another session's first one.
  bool may_precede_successor(const SessionReport& report);

  // Returns whether the report's session has stopped, at a later time than that of `report`.
  bool is_stopped_after(const SessionReport& report);

  // Like find_late_event_time. Without a timestamp, it also dates the Stop `report` by its
  // session's start and its Acct-Session-Time, which shows an unchanged repetition.
  std::optional<Time> find_late_stop_time(const SessionReport& report, Time now);

  // If `report` first shows that a session may have started while an ended one had the identity,
  // returns the listener time of the next session's start, or kNever. `updated` has the report,
  // and `since` is the earliest time of its session's start.
  std::optional<Time> find_overlap_end(const SessionReport& report, const SessionHistory& updated,
                                       Time since);

  // Likewise if an undated `stop` first shows that an earlier session's Start may have been
  // repeated unchanged during the stopped session.
  std::optional<Time> find_stop_overlap_end(const SessionReport& stop);

  // Ends the sessions that a report without an address names. Returns false if there are none.
  // An ended owner keeps the flows and the plan until the report's follow-up.
  // `reset` has the times of a kClient report's first arrival. Later sessions are spared.
  bool end_sessions(const SessionReport& report, const std::optional<HoldingEvidence>& reset = {});

  // Ends every session, until it proves that it had the address after `time`.
  void release_address(Time time);

  void evict_entries(Time now);

  // Empty if it is unknown.
  std::string get_identity() const;
  std::vector<std::uint64_t> list_candidate_ids() const;
  // Returns the IDs of the sessions that a Stop without an address can end or date.
  std::vector<std::uint64_t> list_stoppable_ids();

 private:
  enum class State : std::uint8_t { kCandidate, kDisplaced, kStopped, kReleased, kClientReset };

  struct StoredEntry {
    std::uint64_t id = 0;  // 0 for a release command, and for the evicted sessions.
    HoldingEvidence evidence;
    Time start_time = kNever;  // The earliest.
    Time latest_start_time = kNever;
    Time end_time;      // The latest. Until then, that of a first report that is no Start.
    Time reuse_time;    // Earlier reports belong to a previous session with this ID.
    Time dispute_time;  // Set if another candidate has appeared since its last report.
    Time update_time;   // A stamp's. Zero until evict_entries.
    Time request_time;  // The listener_time of the first of request_hashes, or of a second Stop.
    std::uint64_t start_datagram_hash = 0;
    std::uint64_t end_arrival_hash = 0;  // Of the report whose follow-up completes its end.
    ReportRevision revision;
    ReportRevision plan_revision;                    // Of the reports that name a plan.
    std::array<std::uint32_t, 4> request_hashes{};   // Newest first.
    std::array<std::uint32_t, 4> datagram_hashes{};  // Likewise. A Stop replaces the first.
    IdentityHashes identity_hashes{};
    SessionClient client;
    State state = State::kCandidate;
    bool is_owner = false;  // The address has its flows and its plan.
    bool has_client = false;
    bool is_plan_applied = false;  // Only of an owner.
  };

  struct Entry : StoredEntry {
    std::string identity;            // Stored only for a candidate.
    std::vector<std::string> plans;  // Also stored for a displaced session.

    bool is_candidate() const { return state == State::kCandidate; }
    bool is_reused_by(const SessionReport& report, Time proven_time) const;
    bool may_be_reused_by(const SessionReport& report, const EventTime& time) const;
    bool may_precede_second_stop(const SessionReport& report) const;
    bool is_own_late_start(const SessionReport& report) const;
    bool is_of_previous_session(const SessionReport& report, const EventTime& time) const;
    bool matches_imported_identity(const SessionReport& report) const;
    bool is_resumed_by(const SessionReport& report, Time proven_time) const;
    bool may_have_acquired_after(const Entry& other) const;
    void merge_identity(const SessionReport& report);
    // Returns false for a repeated or late report.
    bool advance_revision(const SessionReport& report);
  };

  Entry* find_entry(const SessionReport& report);
  Entry* find_entry_with_lost_plan();
  bool is_stop_of_previous_session(const SessionReport& report) const;
  bool may_follow_late_start(const Entry& entry, const SessionReport& stop) const;
  bool is_stoppable(const Entry& entry);
  bool stop_session_without_address(const SessionReport& report);
  EventTime get_reconciled_time(const SessionReport& report) const;
  void apply_earlier_ends(Entry& entry, const SessionReport& report,
                          const HoldingEvidence* client_reset);
  void add_early_stop(const EarlyStop& stop, const SessionReport& report,
                      const HoldingEvidence* client_reset);
  bool may_precede_release(const SessionReport& report) const;
  bool may_be_stale(const Entry& entry, const SessionReport& report) const;
  void displace_candidates();
  SessionEffect stop_session(Entry& entry, const SessionReport& report, const EventTime& time);
  SessionEffect update_owner(Entry& entry, const SessionReport& report, bool is_new_start);
  std::size_t count_candidates() const;

  std::vector<Entry> entries_;  // In the order of their first arrival.
};

}  // namespace chainkeeper::nat
