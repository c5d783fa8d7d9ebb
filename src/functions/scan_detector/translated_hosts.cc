#include "translated_hosts.h"

#include <algorithm>
#include <functional>

#include <fmt/core.h>

namespace chainkeeper::scan_detector {
namespace {

constexpr Prefix kTeredoPrefix{{{0x20, 0x01}}, 32};  // RFC 4380 section 2.6.

}  // namespace

TranslatedHosts::TranslatedHosts(ConfigReader& config)
    : nat64_prefixes_(config.get_prefixes("nat64_prefixes")) {
  for (const Prefix& prefix : nat64_prefixes_) {
    if (!is_valid_nat64_prefix(prefix)) {
      config.reject("nat64_prefixes",
                    fmt::format("{} is not an IPv6 prefix of length 32, 40, 48, 56, 64 or 96",
                                to_string(prefix)));
    }
  }
  nat64_prefixes_.push_back(kWellKnownNat64Prefix);
  std::ranges::stable_sort(nat64_prefixes_, std::greater{}, &Prefix::length);
}

std::optional<IpAddress> TranslatedHosts::find_ipv4_address(const IpAddress& address) const {
  for (const Prefix& prefix : nat64_prefixes_) {
    if (prefix.contains(address)) return extract_ipv4_address(address, prefix.length);
  }
  // RFC 4380 section 4: the last 32 bits are the client's address, with each bit inverted.
  if (kTeredoPrefix.contains(address)) {
    return IpAddress::from_ipv4(~load_big_endian32(address.bytes.data() + 12));
  }
  return std::nullopt;
}

}  // namespace chainkeeper::scan_detector
