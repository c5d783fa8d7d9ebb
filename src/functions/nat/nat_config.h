// The configuration of the NAT.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper::nat {

inline constexpr std::uint32_t kFirstPublicPort = 1024;
inline constexpr std::uint32_t kPublicPortCount = 65536 - kFirstPublicPort;

// The IPv4 members of a prefix list, in a form that is cheap to test for each packet.
class Ipv4PrefixSet {
 public:
  void add_prefixes(std::span<const Prefix> prefixes);

  bool contains(std::uint32_t address) const {
    return std::ranges::any_of(networks_, [address](const Network& network) {
      return (address & network.mask) == network.address;
    });
  }

 private:
  struct Network {
    std::uint32_t address = 0;
    std::uint32_t mask = 0;
  };

  std::vector<Network> networks_;
};

struct IdleTimeouts {
  Duration udp{};
  Duration dns{};
  Duration tcp_established{};
  Duration tcp_transitory{};
  Duration icmp{};
};

struct NatConfig {
  AddressPlan plan;
  Ipv4PrefixSet subscriber_addresses;
  Ipv4PrefixSet public_addresses;
  Ipv4PrefixSet bypass_addresses;
  Ipv4PrefixSet drained_addresses;
  std::uint64_t usable_address_count = 0;  // Of the whole pool, without drained addresses.

  IdleTimeouts timeouts;
  Duration block_reuse_delay{};
  Duration fragment_timeout{};
  bool has_address_dependent_filtering = false;

  std::uint16_t port_block_size = 0;
  std::uint16_t min_path_mtu = 0;
  std::uint32_t reserved_blocks_per_address = 0;
  std::uint32_t pool_alarm_percent = 0;
  std::uint32_t max_blocks_per_subscriber = 0;
  std::uint32_t max_flows_per_subscriber = 0;
  std::uint32_t max_mappings_per_second = 0;  // 0 means no limit.
  std::uint32_t max_fragmented_datagrams_per_subscriber = 0;
  std::uint32_t max_flows_per_partition = 0;
  std::uint32_t max_subscribers_per_partition = 0;
  std::uint32_t max_fragmented_datagrams_per_partition = 0;

  std::uint32_t get_blocks_per_address() const { return kPublicPortCount / port_block_size; }

  // Returns the pool addresses of `partition` that are not drained.
  std::vector<std::uint32_t> get_usable_addresses(std::uint32_t partition) const;
};

// Throws InputError. In the result, each partition has a usable address.
NatConfig load_config(ConfigReader& reader, const AddressPlan& plan);

}  // namespace chainkeeper::nat
