// Searches the files of an EventArchive.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/table.h"
#include "chainkeeper/time.h"
#include "config/units.h"

namespace chainkeeper {

// Throws InputError.
Time parse_time_field(const Json& object, const char* key);

// Returns each name that the subscriber with `address` can have in an event, the longest prefix
// first.
std::vector<std::string> list_subscriber_names(const IpAddress& address);

class AddressMatcher {
 public:
  explicit AddressMatcher(const IpAddress& address);

  // Returns whether `text` has the address, or an IPv6 subscriber that contains it, and not as part
  // of another.
  bool is_mentioned(std::string_view text) const;

 private:
  std::string address_text_;
  std::vector<std::string> subscriber_texts_;  // Empty for IPv4.
};

// An absent field matches every event.
struct EventFilter {
  std::optional<std::string> event_type;
  std::optional<IpAddress> address;
  std::optional<Time> since;
  std::optional<Time> until;  // Exclusive.
};

// Calls `visit` once with each matching event, without its newline: from the collectors'
// directories `roots`, in the order of collection. The lines that serve only a port look-up match
// only by their type. Throws InputError for a missing directory or a damaged line.
void visit_events(const std::vector<std::filesystem::path>& roots, const EventFilter& filter,
                  const std::function<void(std::string_view line)>& visit);

}  // namespace chainkeeper
