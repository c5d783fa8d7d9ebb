// Joins leases with the people whom the accounting records name.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/address.h"
#include "collector/identity_timeline.h"
#include "collector/port_lookup.h"

namespace chainkeeper {

// A time during which packets of one subscriber address left with one identity.
struct Holding : IdentityInterval {
  std::string subscriber;
  std::string public_address;      // Empty without a lease.
  std::optional<PortLease> lease;  // It contains the interval. Without one, this is a session.
  bool is_open = false;            // The files end at `end`.
  // Only from look_up_imsi: the part of `subscriber` that the session has.
  std::optional<Prefix> reported_prefix;
};

struct LookupAnswer {
  std::vector<Holding> holdings;                   // Sorted by their starts.
  std::vector<UnknownInterval> unknown_intervals;  // Likewise.
};

// Each of these throws InputError for a missing directory or a damaged file.

// Nobody had the port at a time that is in no holding and in no unknown interval. An address
// outside the pools leaves untranslated, and has the answer of look_up_subscriber.
LookupAnswer look_up_port(const std::vector<std::filesystem::path>& directories,
                          const PortQuery& query);

// Returns the sessions of an address. Every other time of `range` is unknown,
// since the requests of a session can be lost.
LookupAnswer look_up_subscriber(const std::vector<std::filesystem::path>& directories,
                                const IpAddress& address, const TimeInterval& range);

// Returns the sessions and the leases that name `imsi`. The unknown intervals are those of their
// ports, and those in which missing files can hide one.
LookupAnswer look_up_imsi(const std::vector<std::filesystem::path>& directories,
                          const std::string& imsi, const TimeInterval& range);

}  // namespace chainkeeper
