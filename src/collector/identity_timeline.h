// Who had a subscriber address at each time, according to the claims of its requests.
#pragma once

#include <cstdint>
#include <optional>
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
  kDisputed,  // Only of a claim: the person may share the address, so nobody else is named.
};

struct IdentityInterval : TimeInterval {
  Evidence evidence = Evidence::kNone;
  AttributeMap identity;
  Time confirmed_until;  // Only for kUnconfirmed.
  // Only of a claim: the time of the request with which it begins, at most seconds before `start`.
  Time held_since;
  // Only of a claim: when the last other person before it had left. It is kNever without a Stop,
  // and empty if the requests show no such person.
  std::optional<Time> predecessor_end;
};

// Returns sorted intervals that contain every time once. Each has the strongest evidence of
// `claims`, or none if those claims name several people.
std::vector<IdentityInterval> resolve_claims(const std::vector<IdentityInterval>& claims);

}  // namespace chainkeeper
