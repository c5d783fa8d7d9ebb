#include "session_table.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace chainkeeper::nat {
namespace {

constexpr Duration kVacancyRetention = std::chrono::minutes(10);
constexpr std::string_view kAccountingRecord = "accounting";

void emit_session_record(std::string_view action, const std::string& subscriber,
                         const Json& identity, Context& context) {
  if (identity.is_null()) return;
  context.emit_record(
      "session",
      {{"action", action}, {"subscriber_ip", subscriber}, {"reported_identity", identity}});
}

}  // namespace

SessionTable::SessionTable(TableSetup& setup, const NatConfig& config)
    : config_(config),
      owners_(setup, kOwnerTableName, {.is_durable = true}),
      vacancies_(setup, kVacancyTableName, {.expiry = Expiry::kDeferred, .is_durable = true}),
      histories_(setup, kHistoryTableName, {.expiry = Expiry::kDeferred, .is_durable = true}),
      former_owners_(
          setup, "session_sweep", owners_,
          detail::make_former_subscriber_visitor(
              config.plan, [this](HostId host, Context&) { owners_.find(host).erase(); })) {
  owners_.set_describer(
      [this](HostId subscriber, const SessionOwner& row, Time, Json& key, Json& value) {
        key = format_subscriber(config_.plan, subscriber);
        value = {{"identity", row.get_identity()}};
      });
}

SessionEffect SessionTable::admit_report(const SessionReport& report, Context& context) {
  // The request then gets no response, and its client repeats it.
  if (report.subscriber != config_.plan.get_subscriber_key(report.subscriber)) {
    throw InputError(fmt::format("the listener does not yet know the range of {}",
                                 to_string(report.subscriber)));
  }
  for (const Prefix& prefix : report.ignored_prefixes.value) {
    if (prefix.length < config_.plan.get_subscriber_prefix(prefix.address).length) continue;
    throw InputError(
        fmt::format("the listener does not yet know the range of {}", to_string(prefix)));
  }
  archive_request(report, context);
  const HostId subscriber = get_host_id(report.subscriber);
  const SessionOwner* stored = peek_row(subscriber);
  // An address that a reload has removed follows its requests while it has a row.
  if (!report.has_address() ||
      (stored == nullptr && !config_.plan.is_subscriber(report.subscriber)))
    return SessionEffect::kNone;
  SessionReport bounded = report;
  // A listener whose clock is ahead must not make the address ignore the other listeners.
  if (context.has_live_clock())
    bounded.arrival_time = std::min(report.arrival_time, context.get_time());
  const RequestHistory* stored_history = histories_.peek(subscriber);
  const RequestHistory history = stored_history != nullptr ? *stored_history : RequestHistory{};
  if (history.get_release_time() > detail::get_command_cutoff(report, context))
    return SessionEffect::kNone;
  // The last change has ended the sessions, and their row has expired since.
  if (stored == nullptr &&
      (history.precedes_last_change(bounded) ||
       history.repeats_last_session(bounded, config_.max_unstated_delay, kVacancyRetention))) {
    return SessionEffect::kNone;
  }
  if (stored == nullptr && get_session_count() >= config_.max_sessions_per_partition) {
    throw InputError(
        fmt::format("the partition has {} sessions, the limit of max_sessions_per_partition",
                    get_session_count()));
  }
  SessionOwner row = stored != nullptr ? *stored : SessionOwner{};
  const SessionEffect effect = row.apply_report(bounded, history, config_.max_unstated_delay);
  if (effect == SessionEffect::kNone) {
    write_row(subscriber, row, context);
  } else {
    admitted_row_ = row;
    open_history(subscriber, context.get_time()).add_request(bounded);
  }
  return effect;
}

// The shorter retention bounds the table at twice max_sessions_per_partition.
RequestHistory& SessionTable::open_history(HostId subscriber, Time now) {
  const auto row = histories_.find_or_insert(subscriber, now);
  const bool has_capacity = histories_.get_row_count() <= config_.max_sessions_per_partition;
  row.set_deadline(std::max(row.get_deadline(),
                            now + (has_capacity ? detail::kMaxRequestWait : kVacancyRetention)));
  return *row;
}

void SessionTable::commit_report(const SessionReport& report, Context& context) {
  write_row(get_host_id(report.subscriber), std::exchange(admitted_row_, {}).value(), context);
}

void SessionTable::release_address(HostId subscriber, Context& context) {
  if (admitted_row_) return;
  context.emit_record(
      kAccountingRecord,
      {{"status", "release"}, {"subscriber_ip", format_subscriber(config_.plan, subscriber)}});
  if (context.has_live_clock())
    open_history(subscriber, context.get_time()).set_release_time(context.get_time());
  if (const SessionOwner* stored = owners_.peek(subscriber)) {
    SessionOwner row = *stored;
    row.stop_sessions(context.get_time());
    write_row(subscriber, row, context);
  }
}

void SessionTable::add_identity(HostId subscriber, Json& fields) const {
  if (const SessionOwner* row = owners_.peek(subscriber))
    fields["reported_identity"] = row->get_identity();
}

std::uint64_t SessionTable::hash_owner(HostId subscriber) const {
  const SessionOwner* row = owners_.peek(subscriber);
  return row != nullptr ? row->hash_owner() | 1U : 0;
}

std::uint32_t SessionTable::scan_owners(const SubscriberScan& scan,
                                        std::vector<SubscriberCount>& counts) const {
  return owners_.scan_slots(scan.first_slot, scan.slot_count,
                            [&](HostId subscriber, const SessionOwner& owner, Time) {
                              if (owner.get_imsi() == scan.imsi) counts.push_back({subscriber, 1});
                            });
}

const SessionOwner* SessionTable::peek_row(HostId subscriber) const {
  const SessionOwner* row = owners_.peek(subscriber);
  return row != nullptr ? row : vacancies_.peek(subscriber);
}

void SessionTable::write_row(HostId subscriber, const SessionOwner& row, Context& context) {
  const SessionOwner* previous = owners_.peek(subscriber);
  const Json previous_identity = previous != nullptr ? previous->get_identity() : Json();
  const Json identity = row.has_owner() ? row.get_identity() : Json();
  if (identity != previous_identity) {
    const std::string name = format_subscriber(config_.plan, subscriber);
    emit_session_record("stop", name, previous_identity, context);
    emit_session_record("start", name, identity, context);
  }
  if (const auto other = (row.has_owner() ? vacancies_ : owners_).find(subscriber)) other.erase();
  const auto stored = (row.has_owner() ? owners_ : vacancies_).find_or_insert(subscriber);
  *stored = row;
  if (!row.has_owner()) stored.set_deadline(context.get_time() + kVacancyRetention);
}

// The record has the assumptions about its client, so that a look-up needs only the files.
void SessionTable::archive_request(const SessionReport& report, Context& context) const {
  using FractionalSeconds = std::chrono::duration<double>;
  constexpr std::array kStatusNames{"start", "interim", "stop"};
  const bool is_reset = !report.has_address() && report.session_name.empty();
  Json fields;
  fields["status"] =
      is_reset ? "client_reset" : kStatusNames.at(static_cast<std::size_t>(report.status));
  if (report.has_address())
    fields["subscriber_ip"] = config_.plan.format_subscriber(report.subscriber);
  for (const Prefix& prefix : report.reported_prefixes.value)
    fields["reported_prefixes"].push_back(to_string(prefix));
  fields["session_id"] = report.session_name;
  fields["client"] = Json::parse(report.client);
  fields["request_identity"] = Json::parse(report.identity);
  fields["arrival"] = format_time(report.arrival_time);
  if (report.event_timestamp) fields["event_timestamp"] = *report.event_timestamp;
  if (report.delay_seconds) fields["delay"] = *report.delay_seconds;
  if (report.session_seconds) fields["session_time"] = *report.session_seconds;
  if (report.is_last_bearer) fields["last_bearer"] = true;
  fields["clock_tolerance"] = FractionalSeconds(config_.clock_tolerance).count();
  fields["max_unstated_delay"] = FractionalSeconds(config_.max_unstated_delay).count();
  if (config_.has_unique_session_ids) fields["unique_session_id"] = true;
  context.emit_record(kAccountingRecord, fields);
}

}  // namespace chainkeeper::nat
