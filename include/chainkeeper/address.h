// IP addresses, prefixes and the address plan of a chain.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// An IPv6 address, or an IPv4 address in its IPv4-mapped form (RFC 4291 section 2.5.5.2).
struct IpAddress {
  std::array<std::uint8_t, 16> bytes{};

  // `address` is in host byte order.
  static IpAddress from_ipv4(std::uint32_t address) {
    IpAddress result;
    store_unaligned(result.bytes.data() + 8,
                    (std::uint64_t{__builtin_bswap32(address)} << 32U) | 0xffff0000U);
    return result;
  }

  bool is_ipv4() const {
    return load_unaligned<std::uint64_t>(bytes.data()) == 0 &&
           load_unaligned<std::uint32_t>(bytes.data() + 8) == 0xffff0000U;
  }

  // Returns the address in host byte order. Requires is_ipv4().
  std::uint32_t to_ipv4() const { return load_big_endian32(bytes.data() + 12); }

  __uint128_t to_integer() const {
    const auto high = __builtin_bswap64(load_unaligned<std::uint64_t>(bytes.data()));
    const auto low = __builtin_bswap64(load_unaligned<std::uint64_t>(bytes.data() + 8));
    return (static_cast<__uint128_t>(high) << 64U) | low;
  }

  friend bool operator==(const IpAddress& left, const IpAddress& right) {
    return std::memcmp(left.bytes.data(), right.bytes.data(), 16) == 0;
  }
  friend auto operator<=>(const IpAddress&, const IpAddress&) = default;
};

struct Prefix {
  IpAddress address;        // The bits after `length` are zero.
  std::uint8_t length = 0;  // Counts bits of the 16-byte form: an IPv4 /24 has length 120.

  // An IPv6 prefix, even ::/0, contains no IPv4 address.
  bool contains(const IpAddress& candidate) const {
    if (length < 96 && candidate.is_ipv4()) return false;
    return length == 0 || ((address.to_integer() ^ candidate.to_integer()) >> (128U - length)) == 0;
  }

  friend auto operator<=>(const Prefix&, const Prefix&) = default;
};

// A list of prefixes whose lookups take logarithmic time.
class PrefixSet {
 public:
  using Source = std::vector<Prefix>;

  PrefixSet() = default;
  PrefixSet(std::vector<Prefix> prefixes);  // NOLINT(google-explicit-constructor)
  PrefixSet(std::initializer_list<Prefix> prefixes) : PrefixSet(std::vector(prefixes)) {}

  bool contains(const IpAddress& address) const;
  // `ipv4_address` is in host byte order.
  bool contains(std::uint32_t ipv4_address) const { return has_value(ipv4_ranges_, ipv4_address); }

  // The prefixes in their original order.
  operator const std::vector<Prefix>&() const { return prefixes_; }  // NOLINT(google-explicit-*)
  auto begin() const { return prefixes_.begin(); }
  auto end() const { return prefixes_.end(); }
  std::size_t size() const { return prefixes_.size(); }
  bool empty() const { return prefixes_.empty(); }
  const Prefix& front() const { return prefixes_.front(); }
  const Prefix& operator[](std::size_t index) const { return prefixes_[index]; }

 private:
  // Inclusive, disjoint and sorted.
  template <typename Integer>
  using Ranges = std::vector<std::pair<Integer, Integer>>;

  template <typename Integer>
  static bool has_value(const Ranges<Integer>& ranges, Integer value) {
    if (ranges.empty()) return false;
    const auto* range = ranges.data();
    for (std::size_t count = ranges.size(); count > 1; count -= count / 2) {
      range += range[count / 2].first <= value ? count / 2 : 0;
    }
    return value - range->first <= range->second - range->first;
  }

  std::vector<Prefix> prefixes_;
  Ranges<std::uint32_t> ipv4_ranges_;
  Ranges<__uint128_t> ipv6_ranges_;
};

std::optional<IpAddress> parse_address(std::string_view text);

// Accepts "address/length" or a single address, and clears the host bits.
std::optional<Prefix> parse_prefix(std::string_view text);

std::string to_string(const IpAddress& address);
std::string to_string(const Prefix& prefix);

// Returns the identity of the host that uses `address`: the IPv4 address, or the IPv6 /64.
inline IpAddress get_host_key(IpAddress address) {
  if (!address.is_ipv4()) std::memset(address.bytes.data() + 8, 0, 8);
  return address;
}

// Formats a host key: "100.64.0.7" or "2001:db8::/64".
std::string format_host_key(const IpAddress& host_key);

// RFC 6052 section 2.1.
inline constexpr Prefix kWellKnownNat64Prefix{{{0x00, 0x64, 0xff, 0x9b}}, 96};

// Returns whether `prefix` is IPv6 and has a length of 32, 40, 48, 56, 64 or 96.
bool is_valid_nat64_prefix(const Prefix& prefix);

// RFC 6052 section 2.2: the IPv4 address follows the prefix, and skips bits 64 to 71. Both are safe
// with any prefix length.
IpAddress embed_ipv4_address(const Prefix& prefix, std::uint32_t ipv4_address);
IpAddress extract_ipv4_address(const IpAddress& address, std::uint8_t prefix_length);

inline constexpr std::uint8_t kMinSubscriberPrefixLength = 48;

// IPv6 addresses whose subscribers each have a prefix of this length, from 48 to 64.
struct SubscriberRange {
  Prefix prefix;
  std::uint8_t subscriber_prefix_length = 64;
};

// Returns the prefix of `length` bits that contains `address`.
Prefix make_prefix(const IpAddress& address, std::uint8_t length);

// The addresses of a chain, and the partition that owns each.
struct AddressPlan {
  std::uint32_t partition_count = 1;
  PrefixSet subscriber_prefixes;
  // Disjoint IPv4 prefixes. The addresses of each go round the partitions.
  std::vector<Prefix> public_prefixes;
  // Disjoint IPv6 prefixes under which subscribers address IPv4 hosts. They contain no subscriber.
  std::vector<Prefix> nat64_prefixes;
  // A gateway fragments a larger NAT64 packet that had no DF flag (RFC 7915 section 4.1).
  std::uint32_t min_ipv6_mtu = 1280;
  // The partition of each public prefix's first address, modulo partition_count. A prefix without
  // an entry continues the round of its predecessor.
  std::vector<std::uint32_t> first_partitions;
  // Disjoint. Any other IPv6 subscriber is a /64.
  std::vector<SubscriberRange> subscriber_ranges;

  // Returns the addresses of the subscriber or host that has `address`.
  Prefix get_subscriber_prefix(const IpAddress& address) const;
  // Returns the first of them, which identifies it.
  IpAddress get_subscriber_key(const IpAddress& address) const {
    if (subscriber_ranges.empty()) [[likely]]
      return get_host_key(address);
    return get_subscriber_prefix(address).address;
  }
  // Returns "100.64.0.7" or "2001:db8:0:100::/56".
  std::string format_subscriber(const IpAddress& address) const;

  // Calls `void(const IpAddress& host_key)` for the IPv4 address, or for each /64, of a subscriber.
  // A /48 has 65,536 of them, so use Table::visit_groups to find its rows.
  template <typename Visitor>
  void visit_host_keys(const IpAddress& subscriber, Visitor visit) const {
    const Prefix prefix = get_subscriber_prefix(subscriber);
    if (prefix.length >= 64) return visit(prefix.address);
    IpAddress key = prefix.address;
    for (std::uint32_t index = 0; index < 1U << (64U - prefix.length); ++index) {
      store_big_endian16(&key.bytes[6], load_big_endian16(&prefix.address.bytes[6]) + index);
      visit(key);
    }
  }

  bool is_subscriber(const IpAddress& address) const {
    return subscriber_prefixes.contains(address) && find_nat64_prefix(address) == nullptr;
  }

  const Prefix* find_nat64_prefix(const IpAddress& address) const {
    for (const Prefix& prefix : nat64_prefixes) {
      if (prefix.contains(address)) return &prefix;
    }
    return nullptr;
  }

  // Returns the partition of the second pass of an outbound packet to `destination`, or nothing if
  // it leaves on the outside.
  std::optional<std::uint32_t> find_receiver_partition(IpAddress destination) const;

  // Returns nothing unless `address` is a pool address. The index modulo partition_count is its
  // partition.
  std::optional<std::uint32_t> find_public_index(const IpAddress& address) const;

  // Returns the partition of a packet whose local address, as it arrives, is `local_address`.
  std::uint32_t get_partition(const IpAddress& local_address) const;

  // Returns the pool addresses of `partition` in pool order, in host byte order.
  std::vector<std::uint32_t> get_public_addresses(std::uint32_t partition) const;
};

}  // namespace chainkeeper
