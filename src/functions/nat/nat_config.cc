#include "nat_config.h"

#include <algorithm>
#include <chrono>
#include <span>

#include <fmt/format.h>

#include "pool_config.h"

namespace chainkeeper::nat {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kMaxCount = 1'000'000'000;

bool overlaps_any(const Prefix& prefix, const std::vector<Prefix>& others) {
  return std::ranges::any_of(others, [&](const Prefix& other) {
    return prefix.contains(other.address) || other.contains(prefix.address);
  });
}

Duration read_timeout(ConfigReader& reader, std::string_view key, Duration fallback) {
  const Duration timeout = reader.get_duration(key, fallback);
  if (timeout <= Duration::zero()) reader.reject(key, "the timeout must be greater than 0");
  return timeout;
}

// Carriers run with values below those of the RFCs, so such a value only gets a warning.
Duration warn_if_below(ConfigReader& reader, std::string_view key, Duration value,
                       std::chrono::seconds minimum, std::string_view requirement) {
  if (value < minimum) {
    reader.warn(key, fmt::format("{} requires at least {}s", requirement, minimum.count()));
  }
  return value;
}

void read_durations(ConfigReader& reader, NatConfig& config) {
  const auto read_idle_timeout = [&](std::string_view key, Duration fallback,
                                     std::chrono::seconds minimum, std::string_view requirement) {
    return warn_if_below(reader, key, read_timeout(reader, key, fallback), minimum, requirement);
  };
  IdleTimeouts& timeouts = config.timeouts;
  timeouts.udp = read_idle_timeout("udp_timeout", 300s, 120s, "RFC 4787 REQ-5");
  timeouts.dns = read_timeout(reader, "dns_timeout", std::min<Duration>(15s, timeouts.udp));
  timeouts.tcp_established =
      read_idle_timeout("tcp_established_timeout", 7440s, 7440s, "RFC 5382 REQ-5");
  timeouts.tcp_transitory =
      read_idle_timeout("tcp_transitory_timeout", 240s, 240s, "RFC 5382 REQ-5");
  timeouts.icmp = read_idle_timeout("icmp_timeout", 60s, 60s, "RFC 5508 REQ-2");
  config.fragment_timeout = read_timeout(reader, "fragment_timeout", 2s);
  config.block_reuse_delay =
      warn_if_below(reader, "block_reuse_delay", reader.get_duration("block_reuse_delay", 120s),
                    120s, "RFC 6888 REQ-8");
  config.restore_quarantine = reader.get_duration("restore_quarantine", config.block_reuse_delay);
}

void read_limits(ConfigReader& reader, NatConfig& config) {
  const auto read_count = [&](std::string_view key, std::uint32_t fallback,
                              std::uint32_t minimum = 1, std::uint32_t maximum = kMaxCount) {
    return static_cast<std::uint32_t>(reader.get_integer(key, fallback, minimum, maximum));
  };
  config.min_path_mtu = read_count("min_path_mtu", 576, 68, 65535);
  // It spares TCP the path MTU discovery, and is off because the NAT does not know the MTU. Set it
  // if the inside has less than 1,500 bytes (journal/switch-defaults.md).
  // RFC 9293 section 3.7.1: every host accepts 536 bytes.
  if (reader.has_key("tcp_mss")) config.tcp_mss = read_count("tcp_mss", 0, 536, 65495);
  config.max_flows_per_mapping = read_count("max_flows_per_mapping", 65535, 1, 65535);
  config.max_fragmented_datagrams_per_subscriber =
      read_count("max_fragmented_datagrams_per_subscriber", 512);
  config.sparse_table_datagram_quota = read_count("max_fragmented_datagrams_per_subscriber", 4096);
  config.max_flows_per_partition = read_count("max_flows_per_partition", 4'000'000);
  config.max_subscribers_per_partition = read_count("max_subscribers_per_partition", 500'000);
  config.max_sessions_per_partition = read_count("max_sessions_per_partition", 1'000'000);
  config.max_fragmented_datagrams_per_partition =
      read_count("max_fragmented_datagrams_per_partition", 65536);
}

void read_bypass_prefixes(ConfigReader& reader, NatConfig& config) {
  constexpr std::string_view kKey = "bypass_prefixes";
  const std::vector<Prefix> prefixes = reader.get_prefixes(kKey);
  for (const Prefix& prefix : prefixes) {
    if (!prefix.address.is_ipv4()) {
      reader.reject(kKey, fmt::format("{} is not an IPv4 prefix", to_string(prefix)));
    }
    if (overlaps_any(prefix, config.plan.public_prefixes)) {
      reader.reject(kKey, fmt::format("{} overlaps public_prefixes", to_string(prefix)));
    }
  }
  config.bypass_addresses = prefixes;
}

void read_drained_prefixes(ConfigReader& reader, NatConfig& config) {
  constexpr std::string_view kKey = "drained_prefixes";
  const std::vector<Prefix> prefixes = reader.get_prefixes(kKey);
  for (const Prefix& prefix : prefixes) {
    if (!overlaps_any(prefix, config.plan.public_prefixes)) {
      reader.reject(kKey, fmt::format("{} has no address of public_prefixes", to_string(prefix)));
    }
  }
  config.drained_addresses = prefixes;
  // It bounds a drain, and is off because it ends live connections. Set it if an address must be
  // free by a deadline (journal/pool-management.md).
  if (reader.has_key("drain_timeout"))
    config.drain_timeout = reader.get_duration("drain_timeout", {});
}

}  // namespace

const PoolConfig& NatConfig::get_address_pool(std::uint32_t address) const {
  for (const PoolConfig& pool : std::span(pools).subspan(1)) {
    if (pool.addresses.contains(address)) return pool;
  }
  return pools.front();
}

std::vector<std::uint32_t> NatConfig::get_usable_addresses(const PoolConfig& pool,
                                                           std::uint32_t partition) const {
  std::vector<std::uint32_t> addresses = plan.get_public_addresses(partition);
  std::erase_if(addresses, [&](std::uint32_t address) {
    return drained_addresses.contains(address) || !pool.addresses.contains(address);
  });
  return addresses;
}

NatConfig load_config(ConfigReader& reader, const AddressPlan& plan) {
  NatConfig config;
  config.plan = plan;
  config.public_addresses = plan.public_prefixes;
  // Address-dependent filtering refuses unsolicited packets, and is off because it hinders
  // peer-to-peer traffic (RFC 4787 REQ-8). Turn it on to shield subscribers
  // (journal/switch-defaults.md).
  config.has_address_dependent_filtering =
      reader.get_choice("filtering", {"endpoint_independent", "address_dependent"}) == 1;
  read_durations(reader, config);
  config.clock_tolerance = reader.get_duration("clock_tolerance", 500ms);
  // The default retransmission duration of RFC 5080 section 2.2.1.
  config.max_unstated_delay = reader.get_duration("max_unstated_delay", 30s);
  // It proves identities without Acct-Session-Time, and is off because a reused ID could then name
  // the wrong person. Turn it on if the client never reuses one (journal/proof-of-identity.md).
  config.has_unique_session_ids = reader.get_bool("unique_session_ids", false);
  read_limits(reader, config);
  read_bypass_prefixes(reader, config);
  read_drained_prefixes(reader, config);
  if (!plan.nat64_prefixes.empty() &&
      std::ranges::all_of(plan.subscriber_prefixes, &IpAddress::is_ipv4, &Prefix::address)) {
    reader.warn("nat64_prefixes", "network.subscriber_prefixes has no IPv6 prefix to use them");
  }
  read_pools(reader, config);
  return config;
}

}  // namespace chainkeeper::nat
