// A lossy summary of the UDP flows that each server has answered, in constant space.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <span>
#include <utility>

#include "chainkeeper/table.h"

namespace chainkeeper::scan_detector {

// A set-associative cache. A new server replaces the one of its set with the fewest flows, because
// only a server with many flows can send enough late replies to be blocked. The replaced server
// moves to a Bloom filter of that day, and then matches with any flow.
class ServerCache {
 public:
  using FlowBits = std::array<std::uint64_t, 4>;  // One bit for each flow, by a hash.

  static constexpr std::size_t kSetCount = 4096;
  static constexpr std::chrono::hours kLifetime{24};

  explicit ServerCache(TableSetup& setup)
      : sets_(setup, "udp_server_cache"),
        evicted_servers_(setup, "evicted_udp_servers", {.expiry = Expiry::kDeferred}) {}

  static void set_bit(std::span<std::uint64_t> bits, std::size_t index) {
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
      if (now < entry->end_time) evict_server(entry->server, now);
    }
    if (entry->server != server || entry->end_time <= now) *entry = {server};
    entry->end_time = end_time;
    for (std::size_t index = 0; index < bits.size(); ++index) entry->bits[index] |= bits[index];
  }

  bool has_flow(std::uint64_t server, std::size_t bit_index, Time now) const {
    const Set* set = sets_.peek(get_set_index(server));
    if (set == nullptr) return false;  // It outlasts the flows of its evicted servers.
    return is_evicted(server, now) || std::ranges::any_of(*set, [&](const Entry& entry) {
             return entry.server == server && now < entry.end_time &&
                    has_bit(entry.bits, bit_index);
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
  using Filter = std::array<std::uint64_t, 16>;  // Of one set and one day.

  static bool has_bit(std::span<const std::uint64_t> bits, std::size_t index) {
    return (bits[index / 64] >> (index % 64) & 1U) != 0;
  }

  static std::uint64_t get_filter_key(std::uint64_t server, Time time) {
    return time.time_since_epoch() / kLifetime * kSetCount + get_set_index(server);
  }

  static std::array<std::size_t, 2> get_filter_indexes(std::uint64_t server) {
    constexpr std::size_t kBitCount = 8 * sizeof(Filter);
    const std::uint64_t hash = hash_value(server) / kSetCount;
    return {hash % kBitCount, hash / kBitCount % kBitCount};
  }

  void evict_server(std::uint64_t server, Time now) {
    const Time day_start = now - now.time_since_epoch() % kLifetime;
    Filter& filter =
        *evicted_servers_.find_or_insert(get_filter_key(server, now), day_start + 2 * kLifetime);
    for (const std::size_t index : get_filter_indexes(server)) set_bit(filter, index);
  }

  bool is_evicted(std::uint64_t server, Time now) const {
    return std::ranges::any_of(std::array<Time, 2>{now, now - kLifetime}, [&](Time time) {
      const Filter* filter = evicted_servers_.peek(get_filter_key(server, time));
      return filter != nullptr &&
             std::ranges::all_of(get_filter_indexes(server),
                                 [&](std::size_t index) { return has_bit(*filter, index); });
    });
  }

  static std::uint64_t get_set_index(std::uint64_t server) {
    return hash_value(server) % kSetCount;
  }

  Table<std::uint64_t, Set> sets_;
  Table<std::uint64_t, Filter> evicted_servers_;
};

}  // namespace chainkeeper::scan_detector
