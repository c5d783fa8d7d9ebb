#include "translated_hosts.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include <fmt/core.h>

namespace chainkeeper::scan_detector {
namespace {

constexpr Prefix kWellKnownPrefix{{{0x00, 0x64, 0xff, 0x9b}}, 96};  // RFC 6052 section 2.1.
constexpr Prefix kTeredoPrefix{{{0x20, 0x01}}, 32};                 // RFC 4380 section 2.6.

// RFC 6052 section 2.2: the IPv4 address follows the prefix, and skips bits 64 to 71.
IpAddress extract_ipv4_address(const IpAddress& address, std::uint8_t prefix_length) {
  constexpr std::size_t kReservedByteIndex = 8;
  std::uint32_t ipv4_address = 0;
  std::size_t index = prefix_length / 8;
  for (int count = 0; count < 4; ++count, ++index) {
    if (index == kReservedByteIndex) ++index;
    ipv4_address = ipv4_address << 8U | address.bytes[index];
  }
  return IpAddress::from_ipv4(ipv4_address);
}

}  // namespace

TranslatedHosts::TranslatedHosts(ConfigReader& config)
    : nat64_prefixes_(config.get_prefixes("nat64_prefixes")) {
  constexpr std::array kPrefixLengths{32, 40, 48, 56, 64, 96};
  for (const Prefix& prefix : nat64_prefixes_) {
    if (prefix.address.is_ipv4() || std::ranges::count(kPrefixLengths, prefix.length) == 0) {
      config.reject("nat64_prefixes",
                    fmt::format("{} is not an IPv6 prefix of length 32, 40, 48, 56, 64 or 96",
                                to_string(prefix)));
    }
  }
  nat64_prefixes_.push_back(kWellKnownPrefix);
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
