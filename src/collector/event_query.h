// Searches the files of an EventArchive.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

// Parses RFC 3339 with a zone, or an EVE timestamp. Throws InputError.
Time parse_time(std::string_view text);

class AddressMatcher {
 public:
  explicit AddressMatcher(const IpAddress& address);

  // Returns whether `text` has the address, or the /64 of an IPv6 one, and not as part of another.
  bool is_mentioned(std::string_view text) const;

 private:
  std::string address_text_;
  std::string host_text_;  // Empty for IPv4.
};

// An absent field matches every event.
struct EventFilter {
  std::optional<std::string> event_type;
  std::optional<IpAddress> address;
  std::optional<Time> since;
  std::optional<Time> until;  // Exclusive.
};

// Both functions throw InputError for a missing directory or a damaged line.

// Calls `visit` with each matching line, without its newline, in the order of collection.
void visit_events(const std::filesystem::path& directory, const EventFilter& filter,
                  const std::function<void(std::string_view line)>& visit);

// A time during which a subscriber had a block of public ports.
struct PortLease {
  std::string subscriber;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  Time start;
  std::optional<Time> end;  // Exclusive. Absent if no release has been collected.
  // The block was lost in a restart or a recovery, so `end` is only an upper bound.
  bool is_end_inferred = false;

  bool contains(Time time) const { return start <= time && (!end || time < *end); }
};

// Returns the leases that include a public address and port, oldest first.
std::vector<PortLease> find_port_leases(const std::filesystem::path& directory,
                                        const IpAddress& public_address, std::uint16_t port);

}  // namespace chainkeeper
