// Finds the rules for an address among many that are for a few addresses each, as in a blocklist.
#pragma once

#include <cstdint>
#include <vector>

#include "endpoint_set.h"
#include "key_index.h"

namespace chainkeeper::ids {

// An interval is listed under the one or two prefixes that cover it, with a length that is a
// multiple of 4. A lookup tests one key for each length in use.
class AddressIndex {
 public:
  // Whether `addresses` has at most a 16th of IPv4, and as little of the IPv6 in use.
  static bool is_selective(const NumberSet& addresses);

  // Requires is_selective.
  void add_rule(const NumberSet& addresses, std::uint32_t rule_index);

  // Call once, after the last rule was added.
  void compile();

  // Appends the rules whose set contains `address`, and maybe others.
  void select_rules(__uint128_t address, std::vector<std::uint32_t>& rule_indexes) const {
    for (const int host_bit_count : host_bit_counts_) {
      for (const auto& entry : index_.find_entries(make_key(address, host_bit_count))) {
        rule_indexes.push_back(entry.value);
      }
    }
  }

 private:
  static std::uint64_t make_key(__uint128_t address, int host_bit_count) {
    address >>= host_bit_count;
    return static_cast<std::uint64_t>(address) +
           (static_cast<std::uint64_t>(address >> 64U) + host_bit_count) * 0xe7037ed1a0b428dbU;
  }

  std::vector<int> host_bit_counts_;
  KeyIndex index_;
  std::vector<KeyIndex::Entry> pending_entries_;  // Empty after compile().
};

}  // namespace chainkeeper::ids
