// What the times in session reports prove about their order.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/session.h"

namespace chainkeeper::nat {

// A failover causes shorter delays.
inline constexpr Duration kMinReportedLateness = std::chrono::milliseconds(500);

// An undated request is assumed to be at most this old. It is the default retransmission duration
// of RFC 5080 section 2.2.1.
inline constexpr Duration kMaxUnstatedDelay = std::chrono::seconds(30);

// A start that Acct-Session-Time gives is uncertain by this much, since all times are rounded.
inline constexpr Duration kMaxStartTimeError = std::chrono::milliseconds(2100);

// The bounds of the time of a report's event. With a timestamp they are on the client's clock.
struct EventTime {
  Time earliest;
  Time latest;

  bool overlaps(const EventTime& other) const {
    return earliest <= other.latest && other.earliest <= latest;
  }
};

EventTime get_event_time(const SessionReport& report);

// Returns whether nothing in the report distinguishes it from an unchanged repetition: it has no
// Event-Timestamp, and its Acct-Delay-Time is 0 or absent.
bool is_undated(const SessionReport& report);

// Like get_event_time, but an undated report may be a repetition.
EventTime get_possible_event_time(const SessionReport& report);

// Returns the earliest time of a report's event, if that was provably over 500 ms before `now`, the
// time of its stamp. Packets of the next holder may have overtaken such a report.
std::optional<Time> find_late_event_time(const SessionReport& report, Time now);

// Proves that a session had its address at or before `first_time`, and at or after `last_time`.
struct HoldingEvidence {
  Time first_time = kNever;
  Time last_time;
  // The same bounds on the listener's clock.
  Time first_listener_time = kNever;
  Time last_listener_time;

  static HoldingEvidence from_instant(Time time) { return {time, time, time, time}; }
  void add_report(const SessionReport& report, const EventTime& time);
  bool starts_before(const HoldingEvidence& other) const { return first_time < other.last_time; }
};

// Returns whether the timestamp is so old that the client's clock may have been set back.
bool has_lagging_timestamp(const SessionReport& report);

// Widens `time` until it proves no order against `evidence` that the listener's clock contradicts.
EventTime reconcile_clocks(const SessionReport& report, EventTime time,
                           const HoldingEvidence& evidence);

// Returns whether the client's clock is too slow, or the request too recent, for its timestamp to
// add anything to its Acct-Delay-Time on the listener's clock.
bool is_dated_by_delay(const SessionReport& report);

// The position of a report among those of its session.
class ReportRevision {
 public:
  ReportRevision() = default;  // Older than every report.
  explicit ReportRevision(const SessionReport& report);

  // `is_known` tells whether a report with the same attributes has arrived before.
  bool supersedes(const ReportRevision& other, bool is_known) const;

  // Returns an event that is no earlier than the report's. `evidence` is that of its session.
  SessionEvent make_event(const HoldingEvidence& evidence) const;

 private:
  Time event_time_;  // The latest.
  std::uint32_t session_seconds_ = 0;
  bool is_interim_ = false;
  bool has_session_time_ = false;
  bool has_timestamp_ = false;
  bool has_delay_ = false;
};

// Returns the earliest time of a report's event if its client repeats requests unchanged.
Time get_earliest_repeated_time(const SessionReport& report);

// Returns the earliest time of a report that may be a repetition. `start_time` is the earliest time
// of its session's start.
Time get_proven_time(const SessionReport& report, const EventTime& time, Time start_time);

// Returns the bounds of the start of the event's session. Those of one session overlap.
EventTime get_possible_start_time(const SessionEvent& event);

// Returns whether `first` provably precedes `second`, if both are of one session.
bool precedes_event(const SessionEvent& first, const SessionEvent& second);

// Returns whether `change` puts an address in doubt whose last report has `event`.
bool may_follow_event(const AddressChange& change, const SessionEvent& event);

}  // namespace chainkeeper::nat
