// An archived RADIUS request, and what it shows about the time of its event.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "chainkeeper/table.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

inline constexpr std::string_view kAccountingEvent = "accounting";

// The attributes of a person or of a client. The requests of one session can have different ones.
using AttributeMap = std::map<std::string, std::string>;

// Returns whether each attribute that both have is equal.
bool are_compatible(const AttributeMap& left, const AttributeMap& right);
// Also requires an attribute in common.
bool is_same_person(const AttributeMap& left, const AttributeMap& right);

enum class RequestKind : std::uint8_t { kStart, kInterim, kStop, kClientReset, kRelease };

struct AccountingRecord {
  RequestKind kind = RequestKind::kStart;
  std::set<std::string> addresses;
  std::string session_id;
  AttributeMap client;
  AttributeMap identity;
  std::optional<Duration> session_time;
  bool is_last_bearer = false;
  bool has_unique_id = false;
  // It is no request, but the owner that an archive without requests reports. It proves nothing.
  bool is_reported = false;

  // The event lies between these two. Only the cluster's clock gives `latest`.
  Time earliest;
  Time latest;
  Time stated;  // The best estimate.

  // The inputs of date_requests.
  Time stamp_time;
  Time arrival_time;  // On the listener's clock.
  std::optional<Time> timestamp;
  Duration delay{};
  Duration clock_tolerance{};
  Duration max_unstated_delay{};

  bool shows_holder() const { return kind == RequestKind::kStart || kind == RequestKind::kInterim; }

  static AccountingRecord from_reported_change(RequestKind kind, const std::string& address,
                                               const Json& identity, Time time);
};

// Reads an `accounting` event, or a `session` event of an archive without requests. Returns nothing
// for other events.
std::optional<AccountingRecord> parse_accounting_record(const Json& event);

// Joins the records of each request, dates them, and removes the repetitions that add nothing.
// The result is in stamp order.
std::vector<AccountingRecord> date_requests(std::vector<AccountingRecord> records);

}  // namespace chainkeeper
