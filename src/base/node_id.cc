#include "base/node_id.h"

#include <netdb.h>
#include <netinet/in.h>

#include <charconv>
#include <random>

#include <fmt/core.h>

#include "chainkeeper/address.h"

namespace chainkeeper {

std::optional<SocketAddress> resolve_socket_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  SocketAddress address;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc{} || parsed_end != end) return std::nullopt;

  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* results = nullptr;
  if (getaddrinfo(std::string(text.substr(0, colon)).c_str(), nullptr, &hints, &results) != 0) {
    return std::nullopt;
  }
  address.ip = ntohl(reinterpret_cast<const sockaddr_in*>(results->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(results);
  return address;
}

std::string to_string(const SocketAddress& address) {
  return fmt::format("{}:{}", to_string(IpAddress::from_ipv4(address.ip)), address.port);
}

std::string to_string(const NodeId& id) {
  return fmt::format("{}/{:016x}", to_string(id.address), id.incarnation);
}

std::uint64_t generate_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace chainkeeper
