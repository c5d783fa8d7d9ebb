// The values that the parts of the NAT exchange. Addresses are IPv4 in host byte order. On the
// inside they can also be the aliases of IPv6 hosts; see AliasTable.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "chainkeeper/address.h"

namespace chainkeeper::nat {

enum class DropReason : std::uint8_t {
  kNoMapping,
  kFiltered,
  kSpoofedSource,
  kPrivateDestination,
  kUnsupportedProtocol,
  kBadIcmpChecksum,
  kUnknownFragment,
  kFragmentQuota,
  // From here on, a limit refused a new flow.
  kPortQuota,
  kFlowQuota,
  kMappingRate,
  kAddressFull,
  // The next three limits belong to the partition.
  kPoolExhausted,
  kTableFull,
  kRestoreQuarantine,
  kAddressQuota,
  kPrefixConflict,
  kWrongPartition,  // No limit.
  kNone,
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(DropReason::kNone)>
    kDropReasonNames{
        "no_mapping",           "filtered",          "spoofed_source",     "private_destination",
        "unsupported_protocol", "bad_icmp_checksum", "unknown_fragment",   "fragment_quota",
        "port_quota",           "flow_quota",        "mapping_rate",       "address_full",
        "pool_exhausted",       "table_full",        "restore_quarantine", "address_quota",
        "prefix_conflict",      "wrong_partition"};

// Aliases take 224.0.0.0/4, which is multicast and so the address of no subscriber.
inline constexpr std::uint32_t kFirstAlias = 0xe0000000;
inline constexpr std::uint32_t kAliasCount = 1U << 28U;
inline constexpr std::uint32_t kAliasHostMask = 0xff;

constexpr bool is_alias(std::uint32_t address) { return address - kFirstAlias < kAliasCount; }

// Returns the key of the blocks and quotas of an inside address.
constexpr std::uint32_t get_subscriber_address(std::uint32_t address) {
  return is_alias(address) ? address & ~kAliasHostMask : address;
}

// One end of a mapping. The protocol separates the port spaces (RFC 7857 section 5).
struct TransportAddress {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  std::uint8_t protocol = 0;
  std::uint8_t reserved = 0;
};

struct PublicFlowKey {
  TransportAddress public_end;
  std::uint32_t remote_address = 0;
  std::uint32_t remote_port = 0;

  PublicFlowKey get_peer_key() const { return {public_end, remote_address, 0}; }
};

// The new local end of a packet, or the reason to drop it.
struct Translation {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  DropReason drop_reason = DropReason::kNone;

  static Translation from_drop(DropReason reason) { return {.drop_reason = reason}; }

  bool is_dropped() const { return drop_reason != DropReason::kNone; }
  bool is_refused_at_limit() const {
    return drop_reason >= DropReason::kPortQuota && drop_reason <= DropReason::kPrefixConflict;
  }
};

inline std::string format_ipv4(std::uint32_t address) {
  return to_string(IpAddress::from_ipv4(address));
}

}  // namespace chainkeeper::nat
