// The operations by which partitions get the tokens of an aggregate from its shard.
//
// A partition divides its packets into windows, and requests one grant for each. A request is a
// synchronous call, so no verdict depends on how long it takes.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "chainkeeper/time.h"
#include "chainkeeper/token_bucket.h"
#include "keys.h"

namespace chainkeeper::rate_limiter {

// A window ends after this time even if it is not full, so that rationing ends with the overload.
// The shard's bucket and the reserves need the rest of a second to refill.
inline constexpr std::chrono::milliseconds kWindowDuration{125};
inline constexpr std::chrono::seconds kMaxWindowDuration{1};  // Of the previous state version.

// What a change to the request's burst does to the shard's tokens; see GrantLedger::open_account.
enum class BurstChange : std::uint16_t {
  kUntracked,  // As in the previous state version.
  kKeepsTokens,
  kAddsIncrease,  // For an aggregate with windows.
};

struct AggregateOperation {
  PlanKey key;
  RateLimit shard_limit;
  Time arrival_time;  // For which the tokens count. Both times are on the partition's SteadyClock.
  Time stamp_time;
  Duration clock_step_sum{};
  // How long a subscriber's bucket takes to refill, and so can show the effect of a drop.
  Duration subscriber_refill_duration{};
  std::uint32_t partition = 0;
  std::uint16_t has_live_clock = 0;
  BurstChange burst_change = BurstChange::kUntracked;

  std::uint64_t get_shard_key() const { return hash_value(key); }
};

// What a subscriber's shadow bucket says of a packet.
struct Demand {
  // The shadow refuses it. The real bucket can admit it only with the tokens of earlier packets
  // that the aggregate has dropped.
  bool is_excess = false;
  bool starts_shadow = false;         // Nothing that a shard knows of this subscriber is valid.
  std::optional<TokenBucket> shadow;  // Before the packet. Absent for a late packet.
};

struct Grant {
  // The packets of the window earn these tokens in proportion to their bytes.
  std::uint64_t token_count = 0;
  std::uint64_t covers_excess = 0;  // Otherwise excess packets earn nothing, and are dropped.
};

// Starts a partition's next window. The tokens that the previous one has not earned carry over.
struct RequestGrant : AggregateOperation {
  static constexpr std::uint8_t kCode = 10;
  using Result = Grant;

  std::uint64_t window_byte_count = 0;
  std::uint64_t max_packet_byte_count = 0;
  // The packets of the previous window.
  std::uint64_t regular_byte_count = 0;
  std::uint64_t excess_byte_count = 0;
};

// Takes all tokens of one packet, or none.
struct RequestPacketTokens : AggregateOperation {
  static constexpr std::uint8_t kCode = 11;
  using Result = bool;

  HostId subscriber{};
  TokenBucket shadow;
  std::uint16_t byte_count = 0;
  std::uint16_t is_excess = 0;
  std::uint16_t starts_shadow = 0;
  std::uint16_t has_shadow = 0;
};

struct SetAggregateLimit : AggregateOperation {
  static constexpr std::uint8_t kCode = 12;
  using Result = bool;
};

// Returns the tokens that the first `byte_count` bytes of a window earn.
inline std::uint64_t count_earned_tokens(const Grant& grant, std::uint64_t window_byte_count,
                                         std::uint64_t byte_count) {
  if (byte_count >= window_byte_count) return grant.token_count;
  if (grant.token_count == window_byte_count) return byte_count;
  return static_cast<std::uint64_t>(__uint128_t{grant.token_count} * byte_count /
                                    window_byte_count);
}

}  // namespace chainkeeper::rate_limiter
