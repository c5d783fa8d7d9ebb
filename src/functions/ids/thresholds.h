// The state that rules share among partitions: the counts of `threshold` and `detection_filter`,
// the bits of `xbits` and `hostbits`, and the flows that such rules have blocked.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "chainkeeper/host_id.h"
#include "chainkeeper/shared.h"
#include "events.h"
#include "rule.h"

namespace chainkeeper::ids {

// Blocked flows and host bits are in one shard, so that one operation can use both.
inline constexpr std::uint64_t kCommonShardKey = 0;

// For the matches of one rule in one packet: tests its host bits, changes them, and counts the
// matches against its threshold.
struct CountMatches {
  static constexpr std::uint8_t kCode = 1;

  struct Result {
    std::uint32_t alert_count = 0;
    std::uint32_t applies_action = 0;
  };

  std::uint64_t signature_key = 0;
  IpAddress source_address;
  IpAddress destination_address;
  std::uint64_t flow_id = 0;
  // The packet's time, so that a window does not depend on when the shard sees the operation.
  std::int64_t time_nanoseconds = 0;
  std::array<HostBit, kMaxHostBitCount> host_bits{};
  Threshold threshold;  // Its count is 0 if the rule has none.
  std::uint32_t match_count = 0;
  std::uint32_t flow_seconds = 0;  // At least as long as the row of an idle flow lasts.
  std::uint16_t host_bit_count = 0;
  std::uint16_t decides_verdict = 0;
  std::uint32_t blocks_flow = 0;  // If the action applies.

  std::uint64_t get_shard_key() const;
};

// The result is nonzero if a CountMatches has blocked the flow. Extends the block.
struct TestFlowBlock {
  static constexpr std::uint8_t kCode = 2;
  using Result = std::uint8_t;

  std::uint64_t flow_id = 0;
  std::uint32_t flow_seconds = 0;
  std::uint32_t reserved = 0;

  std::uint64_t get_shard_key() const { return kCommonShardKey; }
};

// Ends the counts and bits that one shard has for the addresses of `host`.
struct ReleaseHost {
  static constexpr std::uint8_t kCode = 3;
  using Result = std::uint8_t;

  HostId host{};
  std::uint32_t state_seconds = 0;  // The longest lifetime of a count or a bit.
  std::uint32_t shard_index = 0;

  std::uint64_t get_shard_key() const { return shard_index; }
};

// Likewise for all /64s of a /48 to /63. The previous state version lacks it.
struct ReleaseHostRange {
  static constexpr std::uint8_t kCode = 5;
  using Result = std::uint8_t;

  HostRange hosts;
  std::uint32_t state_seconds = 0;
  std::uint32_t shard_index = 0;

  std::uint64_t get_shard_key() const { return shard_index; }
};

// For the matches of one rule on one of the two passes of a packet between subscribers. The result
// is the number of those that the other pass has not reported.
struct CountHairpinMatches {
  static constexpr std::uint8_t kCode = 4;
  using Result = std::uint32_t;

  std::uint64_t key = 0;  // A hash of the rule and the direction of a connection.
  std::uint32_t match_count = 0;
  std::uint32_t flow_seconds = 0;
  std::uint64_t is_outbound = 0;

  std::uint64_t get_shard_key() const { return key; }
};

std::unique_ptr<SharedState> create_threshold_state(SharedSetup& setup);

}  // namespace chainkeeper::ids
