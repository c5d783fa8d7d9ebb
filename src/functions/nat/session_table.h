// Archives each accounting request, and keeps the reported owner of each subscriber address.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "chainkeeper/context.h"
#include "chainkeeper/detail/range_tracker.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/session.h"
#include "chainkeeper/subscriber_scan.h"
#include "nat_config.h"
#include "session_owner.h"

namespace chainkeeper::nat {

// No packet reads these tables, unless it allocates or releases a port block.
class SessionTable {
 public:
  static constexpr std::string_view kOwnerTableName = "sessions";
  static constexpr std::string_view kVacancyTableName = "ended_sessions";
  static constexpr std::string_view kHistoryTableName = "request_histories";
  using OwnerTable = Table<HostId, SessionOwner>;

  SessionTable(TableSetup& setup, const NatConfig& config);

  // Throws InputError if the table is full. commit_report must follow any effect but kNone at the
  // same stamp, so that a release between the two calls still logs the previous owner.
  SessionEffect admit_report(const SessionReport& report, Context& context);
  void commit_report(const SessionReport& report, Context& context);

  // Ends the sessions for `subscriber release`. It does nothing between those two calls.
  void release_address(HostId subscriber, Context& context);

  // Writes no record, since that would name the larger subscriber.
  void erase_former_subscribers(Context& context) { former_owners_.start(context); }

  std::size_t get_active_count() const { return owners_.get_row_count(); }
  std::size_t get_session_count() const { return get_active_count() + vacancies_.get_row_count(); }

  // Sets `fields["reported_identity"]` if `subscriber` has an owner.
  void add_identity(HostId subscriber, Json& fields) const;
  // Returns 0 if `subscriber` has no owner. It changes only in commit_report and release_address.
  std::uint64_t hash_owner(HostId subscriber) const;
  // Function::scan_subscribers for ScanSubject::kImsi.
  std::uint32_t scan_owners(const SubscriberScan& scan, std::vector<SubscriberCount>& counts) const;

 private:
  const SessionOwner* peek_row(HostId subscriber) const;
  void write_row(HostId subscriber, const SessionOwner& row, Context& context);
  RequestHistory& open_history(HostId subscriber, Time now);
  void archive_request(const SessionReport& report, Context& context) const;

  const NatConfig& config_;
  // An address has a row in at most one of these two.
  OwnerTable owners_;
  OwnerTable vacancies_;  // Addresses without an owner, which still recognize late requests.
  // A row outlasts the address's vacancy, since a listener can be cut off for longer.
  Table<HostId, RequestHistory> histories_;
  TableSweep<HostId, SessionOwner> former_owners_;
  std::optional<SessionOwner> admitted_row_;  // Empty between two records.
};

}  // namespace chainkeeper::nat
