// Gives each IPv6 source of NAT64 a 32-bit alias, so that every other table of the NAT treats it as
// an IPv4 subscriber's address.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "chainkeeper/context.h"
#include "chainkeeper/host_id.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

// A *host* is one IPv6 address that sends through one NAT64 prefix. Its alias differs from that of
// its subscriber only in kAliasHostMask, so mappings are per host, and blocks and quotas are not.
//
// A host's alias exists while it has a mapping, and for `fragment_timeout` longer. A subscriber's
// exists while it has a host or a port block.
class AliasTable {
 public:
  struct Host {
    IpAddress address;
    Prefix prefix;
  };

  // Runs when a subscriber's alias has no host. It ends the alias's state and returns true, or
  // returns false while the alias has a port block.
  using ReleaseHandler = std::function<bool(std::uint32_t subscriber_alias, Context&)>;

  AliasTable(TableSetup& setup, const NatConfig& config, ReleaseHandler try_release);

  std::optional<std::uint32_t> find_host_alias(const Host& host) const {
    const std::uint32_t* alias = host_aliases_.peek(host);
    return alias != nullptr ? std::optional(*alias) : std::nullopt;
  }

  // Returns the new alias. With a drop reason, the address is that of the subscriber's refusals.
  Translation insert_host(const Host& host, Context& context);

  // Returns null if `alias` has expired.
  const Host* find_host(std::uint32_t alias) const {
    const Owner* owner = owners_.peek(alias);
    return owner != nullptr ? &owner->host : nullptr;
  }

  // Both take an IPv4 address or an alias, and the first does nothing for the former.
  void change_mapping_count(std::uint32_t address, int change, Time now) {
    if (is_alias(address)) [[unlikely]]
      change_reference_count(address, change, now);
  }
  HostId get_subscriber_id(std::uint32_t address) const;
  std::string format_subscriber(std::uint32_t address) const {
    return chainkeeper::format_subscriber(config_.plan, get_subscriber_id(address));
  }

  // Returns "100.64.0.7" or "[2001:db8::7]", which a port can follow, if `has_brackets`.
  std::string format_host(std::uint32_t address, bool has_brackets = false) const;

  // Both return the IPv4 address or the alias of `subscriber`. The second ignores the limits.
  std::optional<std::uint32_t> find_subscriber_address(HostId subscriber) const;
  std::uint32_t find_or_insert_subscriber(HostId subscriber, Context& context);

  void prefetch_host_alias(const Host& host) const { host_aliases_.prefetch(host); }
  void prefetch_host(std::uint32_t alias) const { owners_.prefetch(alias); }

 private:
  struct Owner {
    Host host;  // For a subscriber, its network and no prefix.
    std::array<std::uint8_t, 3> reserved{};
    std::uint32_t reference_count = 0;  // A host's mappings, or a subscriber's hosts.
  };

  using OwnerRow = Table<std::uint32_t, Owner>::Row;

  void change_reference_count(std::uint32_t alias, int change, Time now);
  void expire_alias(const OwnerRow& row, Context& context);

  const NatConfig& config_;
  ReleaseHandler try_release_;
  Table<std::uint32_t, Owner> owners_;  // By alias. A row without references has a deadline.
  Table<Host, std::uint32_t> host_aliases_;
  Table<HostId, std::uint32_t> subscriber_aliases_;
};

}  // namespace chainkeeper::nat
