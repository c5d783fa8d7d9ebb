// What the access network reports about the holder of a subscriber address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

enum class SessionStatus : std::uint8_t { kStart, kInterim, kStop };

// IPv6 prefixes of a request.
struct ReportedPrefixes {
  // Protocol 8 has added them to SessionReport.
  static constexpr std::uint8_t kAddedVersion = 8;
  using Value = std::vector<Prefix>;

  bool has_default() const { return value.empty(); }

  Value value;  // Empty for IPv4, and in a cluster with an earlier protocol.
};

// One RADIUS accounting request, for one of its addresses.
struct SessionReport {
  // An IPv4 address or an IPv6 /64. Only the NAT sees a request without one, for which it is `::`.
  IpAddress subscriber;
  SessionStatus status = SessionStatus::kStart;
  std::uint64_t session_id = 1;          // A hash of `session_name`.
  std::string plan;                      // Empty if the request names none.
  std::string identity = "{}";           // A JSON object, such as {"imsi":"001010000000007"}.
  std::vector<std::string> other_plans;  // The further values of the attribute that names `plan`.
  // In process_session: the address had another owner or none, whose plan must not remain.
  bool has_new_owner = false;

  // Acct-Session-Id. Accounting-On and Accounting-Off are a kStop without it and without an
  // address.
  std::string session_name;
  std::string client = "{}";                     // A JSON object that names the packet gateway.
  Time arrival_time;                             // On the listener's clock.
  std::optional<std::uint32_t> event_timestamp;  // In seconds since 1970, on the client's clock.
  std::optional<std::uint32_t> delay_seconds;    // Acct-Delay-Time.
  std::optional<std::uint32_t> session_seconds;  // Acct-Session-Time.
  bool is_last_bearer = false;                   // 3GPP-Session-Stop-Indicator.
  // What the request has named of the subscriber's prefix: all of it, or parts such as one address.
  ReportedPrefixes reported_prefixes;
  // Those that a listener has left out, because each has several subscribers by a plan that may be
  // outdated. The NAT refuses the report unless its own plan agrees.
  ReportedPrefixes ignored_prefixes;

  bool has_address() const { return subscriber != IpAddress{}; }
};

enum class SessionEffect : std::uint8_t {
  kNone,      // The report is repeated or late, or ends one of several bearers.
  kUpdate,    // The owner stays.
  kTakeover,  // The owner changes, and the flows stay, since they may be the new owner's.
  kHandover,  // The state of the address ends.
};

}  // namespace chainkeeper
