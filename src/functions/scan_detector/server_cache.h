// A lossy summary of the UDP flows that each server has answered, in constant space.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <utility>

#include "chainkeeper/table.h"

namespace chainkeeper::scan_detector {

// A set-associative cache. A new server replaces the one of its set with the fewest flows, because
// only a server with many flows can send enough late replies to be blocked.
class ServerCache {
 public:
  using FlowBits = std::array<std::uint64_t, 4>;  // One bit for each flow, by a hash.

  static constexpr std::size_t kSetCount = 4096;
  static constexpr std::chrono::hours kLifetime{24};

  explicit ServerCache(TableSetup& setup) : sets_(setup, "udp_server_cache") {}

  static void set_bit(FlowBits& bits, std::size_t index) {
    bits[index / 64] |= std::uint64_t{1} << (index % 64);
  }

  // `server` is an IPv4 address and a port.
  void add_flows(std::uint64_t server, const FlowBits& bits, Time now) {
    // Rounding saves most writes.
    const Time end_time = std::chrono::ceil<std::chrono::minutes>(now + kLifetime);
    const auto set = sets_.find_or_insert(get_set_index(server), end_time);
    set.set_deadline(std::max(set.get_deadline(), end_time));
    Entry* entry = std::ranges::find(*set, server, &Entry::server);
    if (entry == set->end()) {
      entry = std::ranges::min_element(*set, {}, [now](const Entry& candidate) {
        return std::pair(candidate.count_flows(now), candidate.end_time);
      });
    }
    if (entry->server != server || entry->end_time <= now) *entry = {server};
    entry->end_time = end_time;
    for (std::size_t index = 0; index < bits.size(); ++index) entry->bits[index] |= bits[index];
  }

  bool has_flow(std::uint64_t server, std::size_t bit_index, Time now) const {
    const Set* set = sets_.peek(get_set_index(server));
    return set != nullptr && std::ranges::any_of(*set, [&](const Entry& entry) {
             return entry.server == server && now < entry.end_time &&
                    (entry.bits[bit_index / 64] >> (bit_index % 64) & 1U) != 0;
           });
  }

 private:
  struct Entry {
    std::uint64_t server = 0;
    Time end_time;
    FlowBits bits{};

    int count_flows(Time now) const {
      int count = 0;
      for (const std::uint64_t word : bits) count += std::popcount(word);
      return now < end_time ? count : 0;
    }
  };

  using Set = std::array<Entry, 4>;

  static std::uint64_t get_set_index(std::uint64_t server) {
    return hash_value(server) % kSetCount;
  }

  Table<std::uint64_t, Set> sets_;
};

}  // namespace chainkeeper::scan_detector
