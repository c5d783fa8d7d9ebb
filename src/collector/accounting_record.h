// An archived RADIUS request, and what it shows about the time of its event.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "chainkeeper/address.h"
#include "chainkeeper/table.h"
#include "chainkeeper/time.h"
#include "collector/port_history.h"

namespace chainkeeper {

inline constexpr std::string_view kAccountingEvent = "accounting";

// Acct-Session-Time is the difference of two times that are rounded down.
inline constexpr Duration kSessionTimeError = std::chrono::seconds(1);
// An older timestamp may show a clock that was set back, so it orders no two sessions.
inline constexpr Duration kMaxOrderedLateness = std::chrono::seconds(300);

// The attributes of a person or of a client. The requests of one session can have different ones.
using AttributeMap = boost::container::flat_map<std::string, std::string, std::less<>>;

// Returns whether each attribute that both have is equal.
bool are_compatible(const AttributeMap& left, const AttributeMap& right);
// Also requires an attribute in common.
bool is_same_person(const AttributeMap& left, const AttributeMap& right);

enum class RequestKind : std::uint8_t { kStart, kInterim, kStop, kClientReset, kRelease };

// NOLINTNEXTLINE(bugprone-exception-escape): moving a flat_set with one allocator does not throw.
struct AccountingRecord {
  RequestKind kind = RequestKind::kStart;
  boost::container::flat_set<std::string> addresses;
  std::string session_id;
  AttributeMap client;
  AttributeMap identity;
  std::optional<Duration> session_time;
  bool is_last_bearer = false;
  bool has_unique_id = false;
  // It is no request, but the owner that an archive without requests reports. It proves nothing.
  bool is_reported = false;

  // What the request has named of an IPv6 subscriber. It is empty for all of it, or if unknown.
  std::vector<Prefix> reported_prefixes;
  bool may_name_part = false;  // The record is of an IPv6 subscriber, and has no such field.
  // It names a part of another session's prefix, without the address that is looked up.
  bool is_overlapping = false;

  std::string cluster_id;
  std::uint32_t partition = 0;
  // The files have every request with a stamp in this interval. It contains `stamp_time`, or is
  // empty.
  TimeInterval complete;
  Time session_end = kNever;  // The time of its session's Stop.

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
// for other events, which before these types were reserved can be another function's.
std::optional<AccountingRecord> parse_accounting_record(const Json& event);

// Joins the records of each request, dates them, and removes the repetitions that add nothing.
// The result is in stamp order.
std::vector<AccountingRecord> date_requests(std::vector<AccountingRecord> records);

}  // namespace chainkeeper
