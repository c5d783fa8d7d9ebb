// RADIUS Accounting-Request packets and their responses (RFC 2866).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/session.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxRadiusPacketBytes = 4096;

// The values are the attributes' types.
enum class PlanAttribute : std::uint8_t { kFilterId = 11, kClass = 25, kCalledStationId = 30 };

struct RadiusOptions {
  std::string secret;
  PlanAttribute plan_attribute = PlanAttribute::kFilterId;
};

struct AccountingRequest {
  // One for each subscriber that it names, or else one without an address. None for a status type
  // that concerns no session.
  std::vector<SessionReport> reports;
  std::vector<std::uint8_t> response;
  std::vector<Prefix> ignored_prefixes;  // By the plan, each has several subscribers.
};

// Returns nothing if the Request Authenticator is not that of `options.secret`. `arrival_time` is
// the wall clock. Throws DecodeError for a malformed request.
std::optional<AccountingRequest> parse_accounting_request(ByteView datagram,
                                                          const RadiusOptions& options,
                                                          Time arrival_time,
                                                          const AddressPlan& plan = {});

// Replaces the Authenticator field of `packet` by the MD5 of `packet` and `secret`. Before the call
// it has zeros in a request, and the request's value in a response (RFC 2866 section 3).
void sign_radius_packet(MutableByteView packet, std::string_view secret);

}  // namespace chainkeeper
