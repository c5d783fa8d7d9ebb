#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace chainkeeper {

// An IPv4 address and port in host byte order. A node uses the same port for TCP and UDP.
struct SocketAddress {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;
};

// Nodes that listen on one IP address are on one host.
enum class HostIp : std::uint32_t {};

// Identifies one run of a process. A restarted process has a new incarnation, and is a new node.
struct NodeId {
  std::uint64_t incarnation = 0;  // Random and not zero, except in the empty ID.
  SocketAddress address;

  bool is_empty() const { return incarnation == 0; }
  HostIp get_host() const { return HostIp{address.ip}; }

  friend auto operator<=>(const NodeId&, const NodeId&) = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeId& id) {
    return Hash::combine(std::move(hash), id.incarnation);
  }
};

// Parses "HOST:PORT", where HOST is an IPv4 address or a name that resolves to one.
std::optional<SocketAddress> resolve_socket_address(std::string_view text);

std::string to_string(const SocketAddress& address);
std::string to_string(const NodeId& id);

// Returns 64 bits from the operating system's random source, never zero.
std::uint64_t generate_random_id();

}  // namespace chainkeeper
