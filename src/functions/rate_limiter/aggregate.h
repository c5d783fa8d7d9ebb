// The division of an aggregate's burst between its shard and the partitions.
//
// A partition holds a reserve of unused tokens, and the shard's bucket is smaller than the burst by
// the reserves of all partitions. So the aggregate keeps its bound without any expiry or refund.
#pragma once

#include <algorithm>
#include <cstdint>

#include "chainkeeper/time.h"
#include "chainkeeper/token_bucket.h"
#include "refill.h"

namespace chainkeeper::rate_limiter {

inline constexpr std::uint64_t kMtuByteCount = 1500;  // The smallest burst.

// Below this share of its burst, the shard fills every reserve to the same fraction.
inline constexpr std::uint64_t kRationingDivisor = 8;

// The reserves and the level of rationing are shares of at most 1 s of the rate, since rationing
// lasts until they have refilled.
inline std::uint64_t get_rationed_burst(const RateLimit& limit) {
  return std::min(limit.burst_byte_count, limit.bits_per_second / 8);
}

// Arrivals lose nothing while the shard does not ration. In 32nds of the burst, the reserves take 7
// from the shard's bucket, and let the requests run ahead of the packets by 7. Rationing starts at
// 4 or less, `max_lateness` costs 2, and the ledger's slots cost 2. That leaves 10 for the
// arrivals.
struct Aggregate {
  Aggregate(const RateLimit& limit, std::uint32_t partition_count)
      : shard_limit(limit), max_lateness(get_refill_duration(limit) / 16) {
    const std::uint64_t burst = get_rationed_burst(limit);
    if (burst < get_min_windowed_burst(partition_count)) return;
    const std::uint64_t reserve = burst / 32 * 7 / get_reserve_count(partition_count);
    max_packet_byte_count = std::max(kMtuByteCount, reserve / 8);
    window_byte_count = reserve - max_packet_byte_count;
    shard_limit.burst_byte_count -= reserve * partition_count;
  }

  // Few partitions would otherwise get reserves that are too large to be rationed evenly.
  static std::uint64_t get_reserve_count(std::uint32_t partition_count) {
    return std::max(partition_count, 16U);
  }

  // From this burst on, a reserve holds three packets.
  static std::uint64_t get_min_windowed_burst(std::uint32_t partition_count) {
    return 21'000 * get_reserve_count(partition_count);
  }

  RateLimit shard_limit;
  // A packet that has arrived this long before an earlier one needs tokens of its own time.
  Duration max_lateness;
  // The bytes of the packets that share one grant. Zero if each packet needs a request.
  std::uint64_t window_byte_count = 0;
  // Of a packet that can share a grant. It also bounds the tokens that dropped packets leave.
  std::uint64_t max_packet_byte_count = 0;
};

}  // namespace chainkeeper::rate_limiter
