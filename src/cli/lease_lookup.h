// The look-up of a lease or a session, for `events` and for the API.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "collector/identity_lookup.h"

namespace chainkeeper {

inline constexpr int kExitUnknownSubscriber = 3;

struct LeaseQuestion {
  std::optional<IpAddress> public_address;
  std::optional<IpAddress> subscriber_address;
  std::optional<std::string> imsi;
  std::optional<std::uint16_t> port;
  std::optional<Time> time;
  std::optional<Time> since;
  std::optional<Time> until;

  bool is_lookup() const { return public_address || subscriber_address || imsi || port || time; }
};

struct LeaseAnswer {
  std::vector<Holding> holdings;
  std::vector<std::string> messages;  // What the files cannot determine, or that nobody had it.
  int exit_status = 0;
};

// Throws InputError, which names the flags of `events`. Only the times matter unless is_lookup.
void check_lease_question(const LeaseQuestion& question);

// Requires check_lease_question. Throws InputError for a missing directory or a damaged file.
LeaseAnswer look_up_lease(const std::vector<std::filesystem::path>& directories,
                          const LeaseQuestion& question);

}  // namespace chainkeeper
