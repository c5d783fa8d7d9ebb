#include "report_order.h"

#include <algorithm>
#include <chrono>

namespace chainkeeper::nat {
namespace {

// Acct-Delay-Time has whole seconds, and omits the transit time.
constexpr Duration kMaxDelayError = std::chrono::milliseconds(1100);
// A timestamp that is older on arrival may come from a clock that was set back.
constexpr Duration kMaxTimestampLag = std::chrono::seconds(300);

}  // namespace

EventTime get_event_time(const SessionReport& report) {
  if (!report.has_timestamp && report.listener_time) {
    return {*report.listener_time - (report.has_delay ? kMaxDelayError : kMaxUnstatedDelay),
            *report.listener_time};
  }
  const Time time = report.start_time + report.get_session_time();
  return {time, time + std::chrono::seconds(1) - Duration(1)};
}

bool is_undated(const SessionReport& report) {
  return !report.has_timestamp && (!report.has_delay || report.has_zero_delay);
}

EventTime get_possible_event_time(const SessionReport& report) {
  const EventTime time = get_event_time(report);
  return {is_undated(report) ? get_earliest_repeated_time(report) : time.earliest, time.latest};
}

std::optional<Time> find_late_event_time(const SessionReport& report, Time now) {
  if (!report.listener_time) return std::nullopt;
  EventTime time = get_event_time(report);
  if ((report.has_delay && !report.has_zero_delay) || *report.listener_time < time.latest) {
    // The earlier bound counts, since a client may repeat a request without increasing its delay.
    time = {std::min(time.earliest, *report.listener_time - kMaxDelayError),
            std::min(time.latest, *report.listener_time)};
  }
  if (now - time.latest <= kMinReportedLateness) return std::nullopt;
  return time.earliest;
}

void HoldingEvidence::add_report(const SessionReport& report, const EventTime& time) {
  first_time = std::min(first_time, time.latest);
  first_listener_time = std::min(first_listener_time, report.listener_time.value_or(kNever));
  if (time.earliest <= last_time) return;
  last_time = time.earliest;
  if (report.has_delay && report.listener_time && report.status != SessionStatus::kStop) {
    last_listener_time =
        report.has_timestamp ? *report.listener_time - kMaxDelayError : time.earliest;
  }
}

bool has_lagging_timestamp(const SessionReport& report) {
  return report.listener_time > get_event_time(report).latest + kMaxTimestampLag;
}

EventTime reconcile_clocks(const SessionReport& report, EventTime time,
                           const HoldingEvidence& evidence) {
  if (!report.listener_time) return time;
  // An imported session has no listener time. Only a delay can date a report before its import.
  const bool uses_client_time =
      evidence.first_listener_time == Time{} && report.has_delay && !report.has_zero_delay;
  const Duration lead = *report.listener_time -
                        (uses_client_time ? evidence.first_time : evidence.first_listener_time);
  if ((report.has_delay && lead > kMaxDelayError) ||
      (has_lagging_timestamp(report) && lead > Duration::zero())) {
    time.latest = std::max(time.latest, evidence.last_time);
  }
  if (*report.listener_time < evidence.last_listener_time) {
    time.earliest = std::min(time.earliest, evidence.first_time);
  }
  return time;
}

bool is_dated_by_delay(const SessionReport& report) {
  return report.has_delay && report.listener_time &&
         (report.has_zero_delay ||
          *report.listener_time - get_event_time(report).latest > kMaxDelayError);
}

ReportRevision::ReportRevision(const SessionReport& report)
    : event_time_(get_event_time(report).latest),
      session_seconds_(report.revision),
      is_interim_(report.status == SessionStatus::kInterim),
      has_session_time_(report.has_session_time),
      has_timestamp_(report.has_timestamp),
      has_delay_(report.has_delay) {}

bool ReportRevision::supersedes(const ReportRevision& other, bool is_known) const {
  if (other.event_time_ == Time{}) return true;
  if (!is_interim_ || !other.is_interim_) return is_interim_;
  const bool has_session_times = has_session_time_ && other.has_session_time_;
  // Without either attribute, a change back to an earlier plan looks like a repetition.
  if (is_known && (has_timestamp_ || has_session_time_)) return false;
  // A client can set back its clock or its session time, so an increase of either one counts.
  if (has_session_times && session_seconds_ > other.session_seconds_) return true;
  const bool is_shorter = has_session_times && session_seconds_ < other.session_seconds_;
  const Duration lead = event_time_ - other.event_time_;
  if (has_timestamp_ && other.has_timestamp_) {
    return lead > Duration::zero() || (lead == Duration::zero() && !is_shorter);
  }
  // Some clients repeat a request without increasing its delay.
  if (is_shorter) return (has_timestamp_ || has_delay_) && lead > kMaxUnstatedDelay;
  return lead > -kMaxDelayError;
}

Time get_earliest_repeated_time(const SessionReport& report) {
  const EventTime time = get_event_time(report);
  return report.has_timestamp ? time.earliest : time.latest - kMaxUnstatedDelay;
}

Time get_proven_time(const SessionReport& report, const EventTime& time, Time start_time) {
  if (report.has_timestamp) return time.earliest;
  const Time arrival_bound = get_earliest_repeated_time(report);
  if (report.status != SessionStatus::kStart && !report.has_session_time) return arrival_bound;
  const Time session_bound = std::min(time.earliest, start_time + report.get_session_time());
  return report.has_delay ? std::max(session_bound, arrival_bound) : session_bound;
}

}  // namespace chainkeeper::nat
