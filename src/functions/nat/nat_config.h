// The configuration of the NAT.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "chainkeeper/config.h"

namespace chainkeeper::nat {

inline constexpr std::uint32_t kFirstPublicPort = 1024;
inline constexpr std::uint32_t kPublicPortCount = 65536 - kFirstPublicPort;

struct IdleTimeouts {
  Duration udp{};
  Duration dns{};
  Duration tcp_established{};
  Duration tcp_transitory{};
  Duration icmp{};

  friend bool operator==(const IdleTimeouts&, const IdleTimeouts&) = default;
};

// The public addresses and the limits of some subscribers.
struct PoolConfig {
  std::string name;
  std::uint8_t index = 0;  // In NatConfig::pools.
  PrefixSet addresses;
  std::uint64_t usable_address_count = 0;  // In all partitions, without drained addresses.
  std::uint16_t port_block_size = 512;
  std::uint32_t reserved_blocks_per_address = 0;
  std::uint32_t pool_alarm_percent = 80;
  std::uint32_t max_blocks_per_subscriber = 4;
  std::uint32_t max_flows_per_subscriber = 8192;
  std::uint32_t max_mappings_per_second = 0;  // 0 means no limit.

  std::uint32_t get_blocks_per_address() const { return kPublicPortCount / port_block_size; }
};

enum class PlanHash : std::uint64_t {};

inline PlanHash hash_plan_name(std::string_view name) {
  return PlanHash{hash_bytes(get_text_bytes(name), name.size())};
}

struct NatConfig {
  AddressPlan plan;
  PrefixSet public_addresses;
  PrefixSet bypass_addresses;
  PrefixSet drained_addresses;
  std::optional<Duration> drain_timeout;

  std::vector<PoolConfig> pools;  // The first is the function's own, for all other subscribers.
  ChainPlans chain_plans;
  std::set<PlanHash> chain_plan_hashes;  // Of all names in `chain_plans`.
  std::map<PlanHash, std::uint8_t> pool_indexes_by_plan;
  std::vector<std::pair<Prefix, std::uint8_t>> pool_indexes_by_prefix;  // The longest first.

  IdleTimeouts timeouts;
  Duration block_reuse_delay{};
  // No lease starts for this long after the restore of an outdated set. At the default,
  // block_reuse_delay, the blocks that were leased after the set get their rest too. See
  // journal/backup.md.
  Duration restore_quarantine{};
  Duration fragment_timeout{};
  bool has_address_dependent_filtering = false;

  // What the port look-up assumes of the RADIUS clients.
  Duration clock_tolerance{};     // By which an Event-Timestamp can be ahead.
  Duration max_unstated_delay{};  // Of a request without one, beyond its Acct-Delay-Time.
  bool has_unique_session_ids = false;

  std::uint16_t min_path_mtu = 0;
  std::uint16_t tcp_mss = 0;  // For an IPv4 subscriber. 0 means no limit.
  std::uint32_t max_flows_per_mapping = 0;
  std::uint32_t max_fragmented_datagrams_per_subscriber = 0;
  // Replaces it for incomplete datagrams while the table is at most an eighth full. Its default
  // exceeds the number of datagrams whose later fragments a gateway can hold for one subscriber.
  std::uint32_t sparse_table_datagram_quota = 0;
  std::uint32_t max_flows_per_partition = 0;
  std::uint32_t max_subscribers_per_partition = 0;
  std::uint32_t max_sessions_per_partition = 0;
  std::uint32_t max_fragmented_datagrams_per_partition = 0;

  Time get_drain_deadline(Time start_time, Time now) const {
    return drain_timeout ? std::max(now, start_time + *drain_timeout) : kNever;
  }

  // Returns whether a public address is drained or removed.
  bool is_retired(std::uint32_t address) const {
    return drained_addresses.contains(address) || !public_addresses.contains(address);
  }

  // Returns the first pool for a removed address.
  const PoolConfig& get_address_pool(std::uint32_t address) const;

  // Returns the addresses of `pool` in `partition` that are not drained.
  std::vector<std::uint32_t> get_usable_addresses(const PoolConfig& pool,
                                                  std::uint32_t partition) const;
};

// Throws InputError. In the result, each partition has a usable address of each pool that has
// subscribers.
NatConfig load_config(ConfigReader& reader, const AddressPlan& plan);

}  // namespace chainkeeper::nat
