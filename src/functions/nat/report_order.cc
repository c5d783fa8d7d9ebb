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

SessionEvent ReportRevision::make_event(const HoldingEvidence& evidence) const {
  SessionEvent event{.listener_time = event_time_,
                     .revision = session_seconds_,
                     .status = is_interim_ ? SessionStatus::kInterim : SessionStatus::kStart,
                     .has_zero_delay = has_delay_,
                     .has_timestamp = has_timestamp_,
                     .has_delay = has_delay_,
                     .has_session_time = has_session_time_};
  if (has_timestamp_) {
    event.listener_time = evidence.last_listener_time + kMaxDelayError;
  } else if (!has_session_time_ && evidence.last_time > event_time_ - kMaxDelayError) {
    // Of equal reports only the first has a revision. The others count by their earliest time.
    event.listener_time = evidence.last_time + kMaxUnstatedDelay;
  }
  event.start_time = std::chrono::floor<std::chrono::seconds>(event_time_) -
                     SessionReport::from_event(event).get_session_time();
  return event;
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

EventTime get_possible_start_time(const SessionEvent& event) {
  const SessionReport report = SessionReport::from_event(event);
  const EventTime time = get_possible_event_time(report);
  if (event.status == SessionStatus::kStart) return time;
  if (!event.has_session_time) return {Time{}, time.latest};
  // A stale session's Stop is common after a reconnect, so a Stop must match more closely.
  const Duration error =
      event.status == SessionStatus::kStop ? std::chrono::seconds(1) : kMaxStartTimeError;
  return {time.earliest - report.get_session_time() - error,
          std::min(time.latest, time.latest - report.get_session_time() + error)};
}

bool precedes_event(const SessionEvent& first, const SessionEvent& second) {
  const SessionReport first_report = SessionReport::from_event(first);
  const SessionReport second_report = SessionReport::from_event(second);
  const Time first_time = get_event_time(first_report).latest;
  const EventTime second_time = get_possible_event_time(second_report);
  const auto has_age = [](const SessionEvent& event) {
    return event.status == SessionStatus::kStart || event.has_session_time;
  };
  if (!has_age(first) || !has_age(second)) {
    const bool has_clock_conflict =
        first.has_delay && first.listener_time > second.listener_time + kMaxDelayError;
    return first_time < second_time.earliest && !has_clock_conflict;
  }
  const Duration age_lead = second_report.get_session_time() - first_report.get_session_time();
  if (age_lead < Duration::zero()) return false;
  if (first_time < second_time.earliest) return true;
  if (age_lead == Duration::zero()) return false;
  // They may be of adjacent sessions with one ID, unless both kinds of time agree.
  const Duration lead = second_time.latest - first_time;
  const bool are_updates =
      first.status == SessionStatus::kInterim && second.status == SessionStatus::kInterim;
  return lead > Duration::zero() &&
         (are_updates || std::chrono::abs(lead - age_lead) <= kMaxDelayError);
}

bool may_follow_event(const AddressChange& change, const SessionEvent& event) {
  if (change.is_exclusive) return !precedes_event(change.event, event);
  // A doubt needs no proof that both are of one session.
  const bool has_longer_session_time =
      change.event.has_session_time &&
      (event.has_session_time || event.status == SessionStatus::kStart) &&
      change.event.revision > event.revision;
  return has_longer_session_time || precedes_event(event, change.event);
}

}  // namespace chainkeeper::nat
