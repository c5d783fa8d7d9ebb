#include "net/packet_authentication.h"

#include <netinet/in.h>

#include <cstdlib>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {

PacketAuthentication get_packet_authentication() {
  const char* variable = std::getenv(kAuthenticatePacketsVariable);
  const std::string_view value = variable != nullptr ? variable : "";
  if (value.empty()) return PacketAuthentication::kBetweenHosts;
  if (value == "0") return PacketAuthentication::kNever;
  if (value == "1") return PacketAuthentication::kAlways;
  throw InputError(
      fmt::format("${} is \"{}\", expected 0 or 1", kAuthenticatePacketsVariable, value));
}

bool are_on_different_hosts(const SocketAddress& first, const SocketAddress& second) {
  return first.ip != second.ip &&
         (first.ip >> 24U != IN_LOOPBACKNET || second.ip >> 24U != IN_LOOPBACKNET);
}

bool is_link_authenticated(PacketAuthentication setting, const SocketAddress& first,
                           const SocketAddress& second) {
  return setting == PacketAuthentication::kAlways ||
         (setting == PacketAuthentication::kBetweenHosts && are_on_different_hosts(first, second));
}

std::string describe_authentication_mismatch(std::string_view subject) {
  return fmt::format("only {} has {}=0; set it for every node, or for none", subject,
                     kAuthenticatePacketsVariable);
}

}  // namespace chainkeeper
