#include "request_history.h"

#include <algorithm>

namespace chainkeeper::nat {

RequestHistory::Interim RequestHistory::describe_interim(const SessionReport& report) {
  std::uint64_t hash = hash_value(
      std::array{report.event_timestamp.value_or(0), report.session_seconds.value_or(0)});
  hash = hash_bytes(get_text_bytes(report.identity), hash);
  hash = hash_bytes(get_text_bytes(report.plan), hash);
  for (const std::string& plan : report.other_plans) hash = hash_bytes(get_text_bytes(plan), hash);
  return {static_cast<std::uint32_t>(report.session_id), static_cast<std::uint32_t>(hash) | 1U};
}

bool RequestHistory::equals_last_interim(const SessionReport& report) const {
  return report.status == SessionStatus::kInterim &&
         std::ranges::count(interims_, describe_interim(report)) != 0;
}

bool RequestHistory::repeats_last_session(const SessionReport& report, Duration max_unstated_delay,
                                          Duration retention) const {
  const Duration age = detail::get_first_send_time(report) - send_time_;
  if (static_cast<std::uint32_t>(report.session_id) != session_id_ || age > retention) return false;
  if (!report.event_timestamp || event_timestamp_ == 0) return age <= max_unstated_delay;
  // A Start in the second of the Stop can reuse the ID.
  return report.status == SessionStatus::kStart ? *report.event_timestamp < event_timestamp_
                                                : *report.event_timestamp <= event_timestamp_;
}

void RequestHistory::add_request(const SessionReport& report) {
  send_time_ = std::max(send_time_, detail::get_first_send_time(report));
  session_id_ = static_cast<std::uint32_t>(report.session_id);
  event_timestamp_ = report.event_timestamp.value_or(0);
  const Interim interim = describe_interim(report);
  auto* replaced = std::ranges::find(interims_, interim.session_id, &Interim::session_id);
  if (report.status != SessionStatus::kInterim) {
    // A Start can reuse the ID, and its Interim-Updates can then equal the earlier ones.
    if (replaced != interims_.end()) *replaced = {};
    return;
  }
  replaced = std::min(replaced, &interims_.back());
  std::shift_right(interims_.begin(), replaced + 1, 1);
  interims_.front() = interim;
}

}  // namespace chainkeeper::nat
