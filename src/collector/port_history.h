// The answer of a port look-up.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "chainkeeper/time.h"

namespace chainkeeper {

// A reported delay ends with a gateway's acknowledgement, which can precede the departure of its
// last packets by this much.
inline constexpr Duration kMaxDepartureLag = std::chrono::milliseconds(50);

struct TimeInterval {
  Time start;
  Time end = kNever;  // Exclusive.

  bool contains(Time time) const { return start <= time && time < end; }
  bool overlaps(const TimeInterval& other) const { return start < other.end && other.start < end; }
  bool is_empty() const { return start >= end; }
  TimeInterval intersect(const TimeInterval& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  TimeInterval widen(Duration margin) const {
    return {std::max(start - margin, Time{}), std::min(end + margin, kNever)};
  }

  friend bool operator==(const TimeInterval&, const TimeInterval&) = default;
};

// Returns the union of `intervals`, in ascending order.
std::vector<TimeInterval> merge_intervals(std::vector<TimeInterval> intervals);
// Returns the times of `intervals` that are in none of `removed`, in ascending order.
std::vector<TimeInterval> subtract_intervals(std::vector<TimeInterval> intervals,
                                             std::vector<TimeInterval> removed);

// Records that edges got in this interval may have been stamped in another order.
struct EdgeWait : TimeInterval {
  Time first_stamp_time;  // None of them left earlier.
};

// A time during which a subscriber had a block of public ports.
struct PortLease : TimeInterval {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  std::string identity;                // A JSON object. Only an archive without requests has one.
  bool has_release = false;            // Otherwise the events are complete only up to `end`.
  bool is_open = false;                // It has no release, and the files end at `end`.
  bool is_verified = true;             // Otherwise it is from a file without line hashes.
  bool is_allocation_missing = false;  // It began before `start`, at a time that no file has.
  // The end of the subscriber's previous lease of these ports, if any.
  Time previous_end;
  // The clusters whose accounting records concern the same network as this lease.
  std::shared_ptr<const std::set<std::string>> cluster_ids;

  bool is_same_holder(const PortLease& other) const {
    return subscriber == other.subscriber && identity == other.identity;
  }
};

// The stamp time at which a lease ended or began, or may have. An unknown holder has no
// `subscriber`.
struct LeaseEnd {
  Time time;
  std::string subscriber;
  std::string identity;
};

// A time for which the events do not determine the holder.
struct UnknownInterval : TimeInterval {
  std::string cause;
};

// A stamp time during which the stamps were `offset` ahead of the hosts' wall clocks.
struct ClockOffsetInterval : TimeInterval {
  Duration offset{};
};

// Nobody had the port at a time that is in no lease and in no unknown interval.
struct PortHistory {
  // These two are sorted by their starts.
  std::vector<PortLease> leases;
  std::vector<UnknownInterval> unknown_intervals;
  std::vector<ClockOffsetInterval> clock_offsets;
  // A packet that left in one of these may have been stamped as early as its start.
  std::vector<TimeInterval> delays;
  // Likewise for a packet to another subscriber, whose second pass may be in any partition.
  std::vector<TimeInterval> hairpin_delays;
  // Those of `hairpin_delays` that are known to include a second pass.
  std::vector<TimeInterval> second_pass_delays;
  std::vector<EdgeWait> edge_waits;
  // The times that the files have of each cluster and generation. One ends at each save.
  std::vector<TimeInterval> lifetimes;
  // By the end of a lifetime: the end of the delay that the following `recover` has reported.
  std::map<Time, Time> recovery_delay_ends;
  // Only of live clusters, whose packets leave after their stamps.
  std::vector<LeaseEnd> lease_ends;
  std::vector<LeaseEnd> lease_starts;  // Likewise. One may follow the end of each run of the log.
  // Whether the files show that the address may have been in a pool at any queried time. Otherwise
  // every time without a lease is unknown.
  bool is_pool_address = false;

  // Nothing reports a delay after the end of its generation. One that may have lasted until then
  // continues for `edge_timeout`, after which a gateway sends none of that generation's packets.
  // If the next generation reports when the last of them has left, it ends then instead.
  void extend_open_delays(Duration edge_timeout);

  // Returns the ends of the leases whose packets may have left at `time` without a reported delay.
  std::vector<LeaseEnd> list_recent_lease_ends(Time time) const;

  // Returns the starts of the leases whose packets may have left at `time`, because stamp time can
  // be ahead by kMaxClockOffset without a report.
  std::vector<LeaseEnd> list_imminent_lease_starts(Time time) const;

  // Keeps what overlaps `range`. Leases keep their own start and end.
  void restrict_to_range(const TimeInterval& range);

  // Keeps what contains `time`: either leases of one subscriber, or unknown intervals.
  void restrict_to_time(Time time);
};

// Sorts `intervals` by their starts, and joins those of one cause that overlap or touch.
void merge_overlaps(std::vector<UnknownInterval>& intervals);

}  // namespace chainkeeper
