// Who had a subscriber address, according to its archived requests.
//
// A person is proven only between two requests of one of their sessions. So the loss, the
// repetition and the order of requests can withhold a name, but cannot create one.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "collector/accounting_record.h"
#include "collector/port_history.h"

namespace chainkeeper {

// In ascending order of strength.
enum class Evidence : std::uint8_t {
  kNone,
  kReported,     // The owner that an archive without requests has logged.
  kUnconfirmed,  // The last known holder. No request shows that they had left.
  kProven,
};

struct IdentityInterval : TimeInterval {
  Evidence evidence = Evidence::kNone;
  AttributeMap identity;
  Time confirmed_until;  // Only for kUnconfirmed.
  // Only of a claim: the time of the request with which it begins, at most seconds before `start`.
  Time held_since;
};

// `requests` are a result of date_requests: those of `address`, the other ones of the same
// sessions, and the clients' resets. Returns one interval for each uninterrupted time in which one
// kind of evidence names one identity. They can overlap.
std::vector<IdentityInterval> list_identity_claims(const std::vector<AccountingRecord>& requests,
                                                   const std::string& address);

// Returns sorted intervals that contain every time once. Each has the strongest evidence of
// `claims`, or none if those claims name several people.
std::vector<IdentityInterval> resolve_claims(const std::vector<IdentityInterval>& claims);

}  // namespace chainkeeper
