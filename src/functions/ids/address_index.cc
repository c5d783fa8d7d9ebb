#include "address_index.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::ids {

bool AddressIndex::is_selective(const NumberSet& addresses) {
  __uint128_t ipv4_count = 0;
  for (const auto& interval : addresses.intervals) {
    if (interval.overlaps(kIpv4Addresses))
      ipv4_count += interval.intersect(kIpv4Addresses).get_size();
  }
  return ipv4_count <= kIpv4Addresses.get_size() / 16 && (addresses.count_values() >> 112U) == 0;
}

void AddressIndex::add_rule(const NumberSet& addresses, std::uint32_t rule_index) {
  for (const auto& interval : addresses.intervals) {
    int host_bit_count = 0;
    while (((interval.get_size() - 1) >> host_bit_count) != 0) host_bit_count += 4;
    if (std::ranges::count(host_bit_counts_, host_bit_count) == 0)
      host_bit_counts_.push_back(host_bit_count);
    pending_entries_.push_back({make_key(interval.begin, host_bit_count), rule_index});
    pending_entries_.push_back({make_key(interval.end - 1, host_bit_count), rule_index});
  }
}

void AddressIndex::compile() { index_ = KeyIndex(std::exchange(pending_entries_, {})); }

}  // namespace chainkeeper::ids
