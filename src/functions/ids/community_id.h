#pragma once

#include <optional>
#include <string>

#include "events.h"

namespace chainkeeper::ids {

// Returns version 1 of the Community ID with the seed 0, which Zeek, Suricata and Wireshark compute
// for either direction of the flow. Returns nothing if `subject` lacks the ports that it needs.
std::optional<std::string> compute_community_id(const EventSubject& subject);

}  // namespace chainkeeper::ids
