// Orders the addresses of each session. They are in any partitions, so one partition, which the
// session's ID selects, gets an AddressClaim for each report.
#pragma once

#include <cstdint>
#include <vector>

#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "chainkeeper/session.h"
#include "chainkeeper/table.h"
#include "session_history.h"

namespace chainkeeper::nat {

// A row may expire or be evicted while its session lasts. An AddressSearch then restores it.
class SessionDirectory {
 public:
  // So many follow-ups with a SessionEvent fit the outcome of one record.
  static constexpr std::size_t kMaxFollowUpCount = 24;

  SessionDirectory(TableSetup& setup, std::uint32_t max_session_count);

  // Requests an AddressChange for each address that the session may have left. Every claim repeats
  // those, since the listener may fail before a follow-up.
  void add_claim(const SessionReport& report, const AddressClaim& claim, Context& context);

 private:
  struct Key {
    std::uint64_t session_id = 0;
    std::uint64_t index = 0;
  };

  // The reports of one session that name one address.
  struct Assignment {
    HostId subscriber{};
    EventTime session_start;
    Time first_event_time;  // The latest time of the first report to arrive.
    SessionEvent last_event;
    SessionClient client;
    SessionHistory::IdentityHashes identity_hashes{};
    bool has_start = false;
    bool is_exclusive = false;     // See SessionReport::is_exclusive.
    std::uint16_t start_hash = 0;  // Equal for the addresses of one Start. 0 if it is unknown.

    bool is_stopped() const { return last_event.status == SessionStatus::kStop; }
    bool may_have_same_user(const Assignment& other) const;
    bool is_continued_by(const Assignment& next) const;
    bool has_same_session(const Assignment& other) const;
    bool may_be_replaced_by(const Assignment& other) const;
    bool competes_with(const Assignment& other) const;
    void merge_assignment(const Assignment& next);
    // Returns nothing unless `other` shows that the session may have left `subscriber`.
    std::optional<AddressChange> find_change(const Assignment& other) const;
  };

  struct StoredAssignment : Assignment {
    Key key;
    Time deadline;
  };

  // Newest first. Sets the `start_hash` of each row that has a Start and lacks it.
  std::vector<StoredAssignment> list_assignments(std::uint64_t session_id);
  static bool may_end_before(const Assignment& assignment, const SessionEvent& next,
                             const std::vector<StoredAssignment>& known);
  static bool may_be_late(const Assignment& assignment, const std::vector<StoredAssignment>& known);
  static bool has_earlier_start(const Assignment& assignment, const Assignment& later,
                                const std::vector<StoredAssignment>& known);
  // Returns whether the Stop of `stopped` also had the address of `assignment`.
  static bool is_named_by_stop(const Assignment& assignment, const Assignment& stopped,
                               const std::vector<StoredAssignment>& known);
  // Adds a row if `key` is null. Returns false if there was no room, or only after an eviction.
  bool store_assignment(std::uint64_t session_id, const Assignment& assignment, const Key* key,
                        const std::vector<StoredAssignment>& known, Time now);
  void retain_omitted_addresses(const Assignment& assignment,
                                const std::vector<StoredAssignment>& known, Time now);
  Time get_idle_deadline(Time now) const;

  std::uint32_t max_row_count_;
  Table<Key, Assignment> assignments_;
};

}  // namespace chainkeeper::nat
