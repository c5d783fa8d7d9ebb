// Which connections among store nodes and instances are encrypted, as all other traffic is.
#pragma once

#include <cstdint>
#include <string>

#include "base/node_id.h"

namespace chainkeeper {

// Encryption costs about 100 ns per kB at each end (journal/link-encryption.md). Set the variable
// to 0 only if IPsec or WireGuard protects the links between hosts.
inline constexpr const char* kAuthenticatePacketsVariable = "CHAINKEEPER_AUTHENTICATE_PACKETS";

enum class PacketAuthentication : std::uint8_t { kNever, kBetweenHosts, kAlways };

// Throws InputError unless the variable is unset, empty, 0 or 1.
PacketAuthentication get_packet_authentication();

// Returns whether traffic between the two addresses can be on a wire.
bool are_on_different_hosts(const SocketAddress& first, const SocketAddress& second);

bool is_link_authenticated(PacketAuthentication setting, const SocketAddress& first,
                           const SocketAddress& second);

// `subject` is the process that has opted out.
std::string describe_authentication_mismatch(std::string_view subject);

}  // namespace chainkeeper
