// The event types and keys that the archive interprets. A function must not imitate them.
#pragma once

#include <string_view>

#include "chainkeeper/table.h"

namespace chainkeeper {

// The event_type that says who has sent a command.
inline constexpr std::string_view kAuditEvent = "audit";

// Throws std::logic_error if `event_type`, or a key of the object `fields`, is reserved. With
// `owns_leases`, the types of the NAT's records are allowed.
void check_function_event(std::string_view event_type, const Json& fields, bool owns_leases);

}  // namespace chainkeeper
