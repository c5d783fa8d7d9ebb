// The current holder of each subscriber address, as the access network has reported it.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "chainkeeper/blob_table.h"
#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/session.h"
#include "nat_config.h"

namespace chainkeeper::nat {

// No packet reads these tables, unless it allocates or releases a port block.
class SessionTable {
 public:
  SessionTable(TableSetup& setup, const NatConfig& config);

  // Throws InputError, and then changes nothing, if the table is full or the identity is invalid.
  SessionEffect admit_report(const SessionReport& report);

  // Requires that admit_report has given `report` an effect, and end_session after kHandover.
  void apply_report(const SessionReport& report, Context& context);

  void end_session(HostId subscriber, Context& context);

  bool is_active(HostId subscriber) const { return identities_.get_byte_count(subscriber) != 0; }
  std::uint64_t get_active_count() const;
  // With the ended sessions that it still remembers.
  std::size_t get_session_count() const { return sessions_.get_row_count(); }

  // Sets `fields["identity"]` if `subscriber` has an active session.
  void add_identity(HostId subscriber, Json& fields) const;

 private:
  struct Session {
    std::uint64_t id = 0;
    Time start_time;
    std::uint32_t revision = 0;
    std::uint32_t is_stopped = 0;
    // Start times have whole seconds, so they cannot order the most recent sessions. Newest first.
    std::array<std::uint64_t, 4> ended_ids{};

    void add_ended_id(std::uint64_t ended_id);
  };

  void emit_session_event(std::string_view action, HostId subscriber, Context& context) const;

  Table<HostId, Session> sessions_;
  BlobTable<HostId> identities_;                     // Of the active sessions.
  Table<std::uint8_t, std::uint64_t> active_count_;  // One row, with key 0.
};

}  // namespace chainkeeper::nat
