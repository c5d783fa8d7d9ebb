// A host key in one word, for compact rows and operations.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "chainkeeper/address.h"

namespace chainkeeper {

// An IPv6 /64, or an IPv4 address in the low half of kFirstIpv4HostId. Within one IP version the
// order is that of the addresses. IPv4 takes the range of ffff:ffff::/32, which is multicast and so
// identifies no host (RFC 4291 section 2.7); addresses in that range share one HostId.
enum class HostId : std::uint64_t {};

inline constexpr std::uint64_t kFirstIpv4HostId = 0xffffffff00000000U;

inline HostId get_host_id(const IpAddress& address) {
  if (address.is_ipv4()) return HostId{kFirstIpv4HostId | address.to_ipv4()};
  const auto network = __builtin_bswap64(load_unaligned<std::uint64_t>(address.bytes.data()));
  return HostId{std::min(network, kFirstIpv4HostId - 1)};
}

inline IpAddress get_host_key(HostId host) {
  const auto value = static_cast<std::uint64_t>(host);
  if (value >= kFirstIpv4HostId) {
    return IpAddress::from_ipv4(static_cast<std::uint32_t>(value));
  }
  IpAddress network;
  store_unaligned(network.bytes.data(), __builtin_bswap64(value));
  return network;
}

inline std::string to_string(HostId host) { return format_host_key(get_host_key(host)); }

// Like get_host_id, but equal for all /64s of one subscriber. Other hosts keep their HostId.
inline HostId get_subscriber_id(const AddressPlan& plan, const IpAddress& address) {
  if (plan.subscriber_ranges.empty()) [[likely]]
    return get_host_id(address);
  return get_host_id(plan.get_subscriber_key(address));
}

inline std::string format_subscriber(const AddressPlan& plan, HostId subscriber) {
  return plan.format_subscriber(get_host_key(subscriber));
}

// An inclusive range of hosts.
struct HostRange {
  HostId first{};
  HostId last{};

  bool contains(HostId host) const { return first <= host && host <= last; }

  friend auto operator<=>(const HostRange&, const HostRange&) = default;
};

// Returns the hosts that have an address in `prefix`.
inline HostRange get_host_range(const Prefix& prefix) {
  IpAddress last = prefix.address;
  for (unsigned bit = prefix.length; bit < 128; ++bit) {
    last.bytes[bit / 8] |= static_cast<std::uint8_t>(0x80U >> (bit % 8));
  }
  return {get_host_id(prefix.address), get_host_id(last)};
}

// Returns the IPv4 address, or all /64s, of the subscriber that has `address`.
inline HostRange get_subscriber_hosts(const AddressPlan& plan, const IpAddress& address) {
  return get_host_range(plan.get_subscriber_prefix(address));
}

}  // namespace chainkeeper
