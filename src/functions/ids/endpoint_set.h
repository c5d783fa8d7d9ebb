// The addresses and ports of rule headers.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "chainkeeper/address.h"
#include "interval_set.h"

namespace chainkeeper::ids {

// Addresses as 128-bit numbers, or ports.
using NumberSet = IntervalSet<__uint128_t>;

inline constexpr __uint128_t kAddressLimit = ~__uint128_t{0};
inline constexpr Interval<__uint128_t> kIpv4Addresses{0xffff'0000'0000, 0x1'0000'0000'0000};
inline constexpr std::uint32_t kPortLimit = 65536;

// The all-ones address counts as its predecessor, so that every interval has an end.
inline __uint128_t to_number(const IpAddress& address) {
  const auto high = __builtin_bswap64(load_unaligned<std::uint64_t>(address.bytes.data()));
  const auto low = __builtin_bswap64(load_unaligned<std::uint64_t>(address.bytes.data() + 8));
  return std::min((static_cast<__uint128_t>(high) << 64U) | low, kAddressLimit - 1);
}

NumberSet make_address_set(const std::vector<Prefix>& prefixes);

struct EndpointSet {
  std::shared_ptr<const NumberSet> addresses;
  std::shared_ptr<const NumberSet> ports;

  bool contains(__uint128_t address, std::uint16_t port) const {
    return ports->contains(port) && addresses->contains(address);
  }
};

// Throws UnsupportedRule if no packet can have addresses from both sets.
void check_address_families(const EndpointSet& source, const EndpointSet& destination);

// Parses lists, ranges, negations and variables. Rules with equal text share one set.
class EndpointParser {
 public:
  using Variables = std::map<std::string, std::string, std::less<>>;

  // `variables` has names without "$". It overrides the default variables.
  EndpointParser(const std::vector<Prefix>& subscriber_prefixes, Variables variables);

  // Throws RuleSyntaxError, or UnsupportedRule if a set is empty.
  EndpointSet parse_endpoint(std::string_view addresses, std::string_view ports);

  // Returns whether `text`, which has been parsed, or one of its variables contains a "!".
  bool has_negation(std::string_view text);

  // Throws RuleSyntaxError unless the variable `name` is a set of addresses or of ports.
  void check_variable(const std::string& name);

 private:
  enum class Domain : std::uint8_t { kAddress, kPort };

  std::shared_ptr<const NumberSet> parse_cached(std::string_view text, Domain domain, int depth);
  NumberSet parse_expression(std::string_view text, Domain domain, int depth);
  NumberSet parse_list(std::string_view text, Domain domain, int depth);
  std::string_view expand_variable(std::string_view text) const;

  Variables variables_;
  std::map<std::string, bool, std::less<>> has_negation_by_variable_;
  std::map<std::pair<Domain, std::string>, std::shared_ptr<const NumberSet>> cache_;
};

}  // namespace chainkeeper::ids
