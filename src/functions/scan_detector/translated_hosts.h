// The IPv4 hosts that appear with IPv6 addresses. All hosts behind one translator share a /64, so
// the /64 must not identify them.
#pragma once

#include <optional>
#include <vector>

#include "chainkeeper/address.h"
#include "chainkeeper/config.h"

namespace chainkeeper::scan_detector {

class TranslatedHosts {
 public:
  TranslatedHosts() = default;
  // Reads `nat64_prefixes`. Throws InputError.
  explicit TranslatedHosts(ConfigReader& config);

  // Returns the IPv4 address that `address` stands for, or else `address`.
  IpAddress resolve_address(const IpAddress& address) const {
    return address.is_ipv4() ? address : find_ipv4_address(address).value_or(address);
  }

 private:
  std::optional<IpAddress> find_ipv4_address(const IpAddress& address) const;

  std::vector<Prefix> nat64_prefixes_;  // The longest first.
};

}  // namespace chainkeeper::scan_detector
