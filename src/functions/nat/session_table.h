// The current holder of each subscriber address, as the access network has reported it.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "chainkeeper/blob_table.h"
#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/migration.h"
#include "chainkeeper/session.h"
#include "nat_config.h"
#include "session_directory.h"
#include "session_history.h"

namespace chainkeeper::nat {

// No packet reads these tables, unless it allocates or releases a port block.
class SessionTable {
 public:
  // Emits a `nat_block` record with `action` for each block of an IPv4 subscriber.
  using BlockEventEmitter =
      std::function<void(std::string_view action, std::uint32_t address, Context&)>;

  SessionTable(TableSetup& setup, const NatConfig& config);
  // Completes the construction. Saved state requires these tables to follow the older ones.
  void declare_histories(TableSetup& setup, BlockEventEmitter emit_block_events);
  void declare_client_tables(TableSetup& setup);
  void declare_directory(TableSetup& setup, const NatConfig& config);

  // Adds each session without a history to `candidates_`. State versions below 2 omit those.
  static void index_imported_sessions(SavedTables& partition);

  // Changes no table. Throws InputError if the table is full or the identity is invalid.
  SessionEffect admit_report(const SessionReport& report);

  // Must follow each admit_report that returns, at the same stamp.
  void apply_report(const SessionReport& report, Context& context);

  // Between those two calls it is part of a handover. Otherwise it is a release command.
  void end_session(HostId subscriber, Context& context);

  bool is_active(HostId subscriber) const { return identities_.get_byte_count(subscriber) != 0; }
  std::uint64_t get_active_count() const;
  // With the ended sessions that it still remembers.
  std::size_t get_session_count() const { return sessions_.get_row_count(); }

  // Sets `fields["identity"]` if `subscriber` has an active session.
  void add_identity(HostId subscriber, Json& fields) const;

 private:
  // The row has the address's deadline. Its value is zero, except in restored state of commit
  // 2b51db1, where it replaces the history until the address's next change.
  struct Session {
    std::uint64_t id = 0;
    Time start_time;
    std::uint32_t revision = 0;
    std::uint32_t is_stopped = 0;
    std::array<std::uint64_t, 4> ended_ids{};  // Newest first.
  };

  using RowVisitor = std::function<void(Table<HostId, Session>::Row)>;

  struct CandidateKey {
    std::uint64_t session_id = 0;
    HostId subscriber{};
  };

  struct EarlyStopKey {
    std::uint64_t session_id = 0;
    std::uint64_t datagram_hash = 0;

    auto operator<=>(const EarlyStopKey&) const = default;
  };

  // A client's reset that has not reached the last group.
  struct IncompleteReset {
    std::uint64_t request_hash = 0;
    SessionHistory::EarlyStop stop;
  };

  std::optional<Time> find_late_change_time(const SessionReport& report, bool is_handover,
                                            Time now) const;
  void report_overtaken_stop(const SessionReport& report, Context& context) const;
  void report_overtaken_change(const SessionReport& report, Context& context) const;
  void report_overtaken_start(const SessionReport& report, const SessionHistory& updated,
                              Context& context) const;
  std::string read_identity(HostId subscriber) const;
  SessionHistory read_history(HostId subscriber) const;
  // These two take the result of find_late_event_time as `late_since`.
  void write_history(HostId subscriber, SessionHistory history, std::optional<Time> late_since,
                     Context& context);
  void set_identity(HostId subscriber, const std::string& identity, std::optional<Time> late_since,
                    Context& context);
  std::vector<HostId> list_addresses(std::uint64_t session_id);
  void answer_address_search(const SessionReport& report, Context& context);
  void apply_report_without_address(const SessionReport& report, Context& context);
  // Returns the times of the reset's first arrival, or nothing if it has been applied completely.
  std::optional<HoldingEvidence> store_client_reset(const SessionReport& report, Time now);
  // Visits some groups from report.first_group on, and requests a follow-up for the others.
  void visit_reset_groups(const SessionReport& report, const RowVisitor& visit, Context& context);
  // Evicts the oldest rows of early_stops_ if it is full.
  void store_early_stop(const SessionReport& report, bool is_applied, Time now);
  bool repeats_applied_stop(const SessionReport& report);
  void record_evicted_stop(const SessionHistory::EarlyStop& stop);
  bool may_precede_evicted_stop(const SessionReport& report) const;

  Table<HostId, Session> sessions_;
  BlobTable<HostId> identities_;                     // Of the active sessions.
  Table<std::uint8_t, std::uint64_t> active_count_;  // Key 0: identities. Key 1 is unused.
  bool has_ipv6_subscribers_;
  std::optional<BlobTable<HostId>> histories_;
  std::optional<Table<CandidateKey, std::uint8_t>> candidates_;  // See list_stoppable_ids.
  std::optional<Table<SessionClient, HoldingEvidence>> client_resets_;
  std::optional<Table<EarlyStopKey, SessionHistory::EarlyStop>> early_stops_;
  // Each client's latest Stop that early_stops_ has lost.
  std::optional<Table<SessionClient, SessionHistory::EarlyStop>> evicted_stops_;
  std::optional<Table<SessionClient, IncompleteReset>> incomplete_resets_;
  std::optional<SessionDirectory> directory_;
  // The latest listener_time of the evicted Stops that matched no session, by bits of their IDs.
  std::optional<Table<std::uint32_t, Time>> unmatched_stop_times_;
  BlockEventEmitter emit_block_events_;
  std::optional<SessionHistory> admitted_history_;  // Empty between two records.
  SessionReport admitted_report_;                   // Valid with admitted_history_.
};

}  // namespace chainkeeper::nat
