#pragma once

#include <string>

#include "../flow.h"

namespace chainkeeper::ids {

// For the alert of a payload rule, whose flow no parser may follow. Appends the details of
// the HTTP/1 head, TLS hello or DNS query that starts the inspected packet, unless the packet may
// have another such message.
void add_packet_details(const Inspection& inspection, std::string& details);

}  // namespace chainkeeper::ids
