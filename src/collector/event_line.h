// The fields with which each line of a partition's log starts.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/table.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

inline constexpr Duration kTimestampResolution = std::chrono::microseconds(1);

// The event_type of the start and the end of a lease.
inline constexpr std::string_view kBlockEvent = "nat_block";
// The event_type of a lease that restored state holds. It neither starts nor ends one.
inline constexpr std::string_view kRestoredBlockEvent = "restored_nat_block";
// Likewise, but it comes once a day, and proves the holder also after a gap.
inline constexpr std::string_view kHeldBlockEvent = "held_nat_block";
inline constexpr std::string_view kSessionEvent = "session";
// Precedes kBlockEvent in the event_type of a line that repeats one after a `recover`. It is no new
// event, but a look-up needs it, because the recovery undid the first one.
inline constexpr std::string_view kRepeatPrefix = "repeated_";

// The views refer to the line.
struct EventPrefix {
  std::string_view timestamp;
  std::string_view event_type;  // With JSON's escapes.
  std::uint32_t partition = 0;
  std::uint64_t sequence = 0;
  std::string_view fields;  // The rest of the line.

  bool is_repeated_block() const {
    return event_type.starts_with(kRepeatPrefix) &&
           event_type.substr(kRepeatPrefix.size()) == kBlockEvent;
  }
};

// Returns nothing unless `line` starts as format_event writes it. It does not parse the rest.
std::optional<EventPrefix> peek_prefix(std::string_view line);

// Returns whether `event`, whose type ends with kBlockEvent, has the NAT's fields. Before these
// types were reserved, another function could use them.
bool is_lease_event(const Json& event);

// The index of a sealed file has the lines of is_late_session_end under this event_type too.
inline constexpr std::string_view kLateSessionEndType = "late session";
bool is_late_session_end(const EventPrefix& prefix);

// Returns the first sequence number whose effects the generation of a kPartitionRecoveredEvent does
// not take over from an earlier one.
std::uint64_t get_kept_sequence(const Json& recovery);

}  // namespace chainkeeper
