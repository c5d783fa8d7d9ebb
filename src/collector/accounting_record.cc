#include "collector/accounting_record.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <tuple>

#include <nlohmann/json.hpp>

#include "chainkeeper/config.h"
#include "collector/event_line.h"
#include "collector/event_query.h"
#include "collector/sort_by_key.h"

namespace chainkeeper {
namespace {

// Clients subtract times that they have rounded down to whole seconds.
constexpr Duration kRequestTimeResolution = std::chrono::seconds(1);

Duration parse_seconds(const Json& event, const char* key) {
  const double seconds = std::clamp<double>(event.value(key, 0.0), 0, UINT32_MAX);
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

bool has_string(const Json& event, const char* key) {
  const auto found = event.find(key);
  return found != event.end() && found->is_string();
}

bool has_attributes(const Json& event, const char* key) {
  const auto found = event.find(key);
  return found != event.end() && found->is_object() &&
         std::all_of(found->begin(), found->end(), std::mem_fn(&Json::is_string));
}

AttributeMap parse_attributes(const Json& object) {
  AttributeMap attributes;
  attributes.reserve(object.size());
  for (const auto& [name, value] : object.get_ref<const Json::object_t&>())
    attributes.emplace(name, value.get_ref<const std::string&>());
  return attributes;
}

AttributeMap parse_attributes(const Json& event, const char* key) {
  const auto found = event.find(key);
  return found == event.end() ? AttributeMap{} : parse_attributes(*found);
}

void parse_subscriber_address(const Json& event, AccountingRecord& record) {
  if (!event.contains("subscriber_ip")) return;
  const auto& subscriber = event.at("subscriber_ip").get_ref<const std::string&>();
  record.addresses = {subscriber};
  const auto prefixes = event.find("reported_prefixes");
  record.may_name_part = prefixes == event.end() && subscriber.find(':') != std::string::npos;
  if (prefixes == event.end() || std::count(prefixes->begin(), prefixes->end(), subscriber) > 0)
    return;
  for (const Json& text : *prefixes) {
    const std::optional<Prefix> prefix = parse_prefix(text.get<std::string>());
    if (!prefix) throw InputError("an event file has the invalid prefix " + text.dump());
    record.reported_prefixes.push_back(*prefix);
  }
}

std::optional<AccountingRecord> parse_reported_change(const Json& event) {
  if (!has_string(event, "action") || !has_string(event, "subscriber_ip") ||
      !has_attributes(event, "identity") || event.at("action") == "conflict") {
    return std::nullopt;
  }
  const Json& action = event.at("action");
  AccountingRecord record = AccountingRecord::from_reported_change(
      action == "start" ? RequestKind::kStart : RequestKind::kStop, event.at("subscriber_ip"),
      action == "late_start" ? Json::object() : event.at("identity"),
      parse_time_field(event, "timestamp"));
  if (event.contains("late_since")) record.stated = parse_time_field(event, "late_since");
  return record;
}

Time subtract_delay(Time arrival_time, Duration delay) {
  return std::max(arrival_time - std::max(delay, Duration::zero()), Time{});
}

// A wrong clock of the listener's host must not narrow the bounds, so each takes the safer clock.
Time get_earliest_arrival(const AccountingRecord& record) {
  return std::min(record.arrival_time, record.stamp_time);
}

bool shows_clock_lead(const AccountingRecord& record) {
  return record.timestamp >
         subtract_delay(get_earliest_arrival(record), record.delay - kRequestTimeResolution) +
             record.clock_tolerance;
}

void date_request(AccountingRecord& record) {
  record.latest = subtract_delay(record.stamp_time, record.delay - kRequestTimeResolution);
  record.stated =
      record.timestamp.value_or(subtract_delay(get_earliest_arrival(record), record.delay));
  record.earliest =
      record.stated - (record.timestamp ? record.clock_tolerance
                                        : kRequestTimeResolution + record.max_unstated_delay);
}

// A request has one record for each of its addresses, and several collectors can have each.
void join_records(std::vector<AccountingRecord>& records) {
  const auto get_key = [](const AccountingRecord& record) {
    return std::tie(record.arrival_time, record.kind, record.session_id, record.identity,
                    record.client, record.timestamp, record.session_time, record.delay);
  };
  sort_by_key(records, get_key);
  std::size_t count = 0;
  for (AccountingRecord& record : records) {
    if (count == 0 || get_key(records[count - 1]) != get_key(record)) {
      if (AccountingRecord& target = records[count++]; &target != &record)
        target = std::move(record);
      continue;
    }
    AccountingRecord& request = records[count - 1];
    request.addresses.merge(record.addresses);
    request.may_name_part |= record.may_name_part;
    request.is_overlapping |= record.is_overlapping;
    request.stamp_time = std::min(request.stamp_time, record.stamp_time);
  }
  records.resize(count);
}

}  // namespace

bool are_compatible(const AttributeMap& left, const AttributeMap& right) {
  return std::ranges::all_of(left, [&](const auto& attribute) {
    const auto found = right.find(attribute.first);
    return found == right.end() || found->second == attribute.second;
  });
}

bool is_same_person(const AttributeMap& left, const AttributeMap& right) {
  return are_compatible(left, right) && std::ranges::any_of(left, [&](const auto& attribute) {
           return right.contains(attribute.first);
         });
}

AccountingRecord AccountingRecord::from_reported_change(RequestKind kind,
                                                        const std::string& address,
                                                        const Json& identity, Time time) {
  // One stamp can have a stop, and then a start with more attributes.
  if (kind == RequestKind::kStop) time -= Duration{1};
  return {.kind = kind,
          .addresses = {address},
          .identity = parse_attributes(identity),
          .is_reported = true,
          .earliest = time,
          .latest = time,
          .stated = time,
          .stamp_time = time,
          .arrival_time = time};
}

std::optional<AccountingRecord> parse_accounting_record(const Json& event) {
  constexpr std::array<std::string_view, 5> kStatusNames{"start", "interim", "stop", "client_reset",
                                                         "release"};
  if (event.at("event_type") == kSessionEvent) return parse_reported_change(event);
  if (event.at("event_type") != kAccountingEvent || !has_string(event, "status"))
    return std::nullopt;
  const bool is_release = event.at("status") == "release" && has_string(event, "subscriber_ip");
  if (!is_release && !has_attributes(event, "request_identity")) return std::nullopt;
  const auto* status = std::ranges::find(kStatusNames, event.value("status", ""));
  if (status == kStatusNames.end()) return std::nullopt;
  AccountingRecord record{.kind = static_cast<RequestKind>(status - kStatusNames.begin()),
                          .session_id = event.value("session_id", ""),
                          .client = parse_attributes(event, "client"),
                          .identity = parse_attributes(event, "request_identity"),
                          .is_last_bearer = event.value("last_bearer", false),
                          .has_unique_id = event.value("unique_session_id", false),
                          .stamp_time = parse_time_field(event, "timestamp"),
                          .delay = parse_seconds(event, "delay"),
                          .clock_tolerance = parse_seconds(event, "clock_tolerance"),
                          .max_unstated_delay = parse_seconds(event, "max_unstated_delay")};
  record.arrival_time =
      event.contains("arrival") ? parse_time_field(event, "arrival") : record.stamp_time;
  parse_subscriber_address(event, record);
  if (event.contains("session_time")) record.session_time = parse_seconds(event, "session_time");
  if (event.contains("event_timestamp"))
    record.timestamp = Time(parse_seconds(event, "event_timestamp"));
  return record;
}

std::vector<AccountingRecord> date_requests(std::vector<AccountingRecord> records) {
  join_records(records);
  std::set<AttributeMap> leading_clients;
  for (const AccountingRecord& record : records) {
    if (shows_clock_lead(record)) leading_clients.insert(record.client);
  }
  sort_by_key(records, &AccountingRecord::stamp_time);
  using Content =
      std::tuple<std::optional<Time>, std::optional<Duration>, RequestKind, const std::string&,
                 const AttributeMap&, const decltype(AccountingRecord::addresses)&>;
  std::map<Content, Time> first_times;
  std::vector<bool> is_repeated;
  for (AccountingRecord& record : records) {
    const Content content{record.timestamp,  record.session_time, record.kind,
                          record.session_id, record.identity,     record.addresses};
    is_repeated.push_back(false);
    const bool is_distinct =
        record.timestamp || record.session_time || record.kind == RequestKind::kStart;
    const bool had_timestamp = record.timestamp.has_value();
    if (leading_clients.contains(record.client)) record.timestamp.reset();
    if (!record.is_reported) date_request(record);
    if (record.shows_holder() && is_distinct && !record.is_reported) {
      const auto [first, is_new] = first_times.try_emplace(content, record.latest);
      is_repeated.back() = !is_new && (had_timestamp || record.earliest <= first->second);
      if (!is_repeated.back()) first->second = record.latest;
    }
  }
  first_times.clear();
  const AccountingRecord* const first = records.data();
  std::erase_if(records, [&](const AccountingRecord& record) -> bool {
    return is_repeated[&record - first];
  });
  return records;
}

}  // namespace chainkeeper
