#include "session_table.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

// The row of an ended session recognizes late reports for this long.
constexpr Duration kEndedSessionTimeout = std::chrono::minutes(10);

}  // namespace

void SessionTable::Session::add_ended_id(std::uint64_t ended_id) {
  std::shift_right(ended_ids.begin(), ended_ids.end(), 1);
  ended_ids.front() = ended_id;
}

SessionTable::SessionTable(TableSetup& setup, const NatConfig& config)
    : sessions_(setup, "sessions", {.max_row_count = config.max_sessions_per_partition}),
      identities_(setup, "session_identities"),
      active_count_(setup, "session_count") {
  sessions_.set_describer([this](HostId subscriber, const Session&, Time, Json& key, Json& value) {
    if (!is_active(subscriber)) return;
    key = to_string(subscriber);
    add_identity(subscriber, value);
  });
}

SessionEffect SessionTable::admit_report(const SessionReport& report) {
  if (!Json::accept(report.identity)) throw InputError("the session's identity is not JSON");
  const HostId subscriber = get_host_id(report.subscriber);
  const bool is_stop = report.status == SessionStatus::kStop;
  const auto session = sessions_.find(subscriber);
  if (!session && sessions_.is_full()) {
    throw InputError(
        fmt::format("the partition has {} sessions, the limit of max_sessions_per_partition",
                    sessions_.get_row_count()));
  }
  if (session && session->id == report.session_id) {
    if (session->is_stopped != 0) return SessionEffect::kNone;
    if (is_stop) return SessionEffect::kHandover;
    return report.revision > session->revision ? SessionEffect::kUpdate : SessionEffect::kNone;
  }
  if (session && (report.start_time < session->start_time ||
                  std::ranges::count(session->ended_ids, report.session_id) != 0)) {
    return SessionEffect::kNone;
  }
  if (is_stop && is_active(subscriber)) {
    session->add_ended_id(report.session_id);  // It may have overtaken its start.
    return SessionEffect::kNone;
  }
  // A session whose start was never reported already has state of its own.
  return report.status == SessionStatus::kInterim && !is_active(subscriber)
             ? SessionEffect::kUpdate
             : SessionEffect::kHandover;
}

void SessionTable::apply_report(const SessionReport& report, Context& context) {
  const HostId subscriber = get_host_id(report.subscriber);
  const auto session = sessions_.find_or_insert(subscriber);
  if (session->id != report.session_id) {
    session->add_ended_id(std::exchange(session->id, report.session_id));
    session->start_time = report.start_time;
  }
  const bool is_stop = report.status == SessionStatus::kStop;
  session->revision = report.revision;
  session->is_stopped = is_stop ? 1 : 0;
  session.set_deadline(is_stop ? context.get_time() + kEndedSessionTimeout : kNever);
  if (is_stop || is_active(subscriber)) return;
  identities_.write(subscriber, get_text_bytes(report.identity));
  ++*active_count_.find_or_insert(0);
  emit_session_event("start", subscriber, context);
}

void SessionTable::end_session(HostId subscriber, Context& context) {
  if (!is_active(subscriber)) return;
  emit_session_event("stop", subscriber, context);
  identities_.erase(subscriber);
  --*active_count_.find(0);
  sessions_.find(subscriber).set_deadline(context.get_time() + kEndedSessionTimeout);
}

std::uint64_t SessionTable::get_active_count() const {
  const std::uint64_t* count = active_count_.peek(0);
  return count != nullptr ? *count : 0;
}

void SessionTable::add_identity(HostId subscriber, Json& fields) const {
  std::vector<char> identity;
  identities_.read(subscriber, identity);
  if (!identity.empty()) fields["identity"] = Json::parse(identity);
}

void SessionTable::emit_session_event(std::string_view action, HostId subscriber,
                                      Context& context) const {
  Json fields;
  fields["action"] = action;
  fields["subscriber_ip"] = to_string(subscriber);
  add_identity(subscriber, fields);
  context.emit_record("session", fields);
}

}  // namespace chainkeeper::nat
