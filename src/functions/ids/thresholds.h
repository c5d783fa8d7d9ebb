// The shared state of `threshold` and `detection_filter`, which count matches in all partitions.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "chainkeeper/shared.h"
#include "events.h"
#include "rule.h"

namespace chainkeeper::ids {

// The operations that block flows and those that test them must see one table.
inline constexpr std::uint64_t kBlockedFlowsShardKey = 0;

struct ThresholdKey {
  std::uint64_t signature_key = 0;
  std::array<IpAddress, 2> addresses;  // Zero where the rule does not track them.
  std::uint64_t flow_id = 0;
};

// Counts a match. The result is nonzero if the rule acts on it.
struct CountMatch {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint8_t;

  ThresholdKey key;
  EventSubject subject;
  // The packet's time, so that a window does not depend on when the shard sees the operation.
  std::int64_t time_nanoseconds = 0;
  std::uint32_t count = 0;
  std::uint32_t window_seconds = 0;
  std::uint32_t block_seconds = 0;  // If nonzero, acting on the match blocks the flow.
  Threshold::Type type = Threshold::Type::kLimit;
  std::uint8_t is_drop_rule = 0;
  std::uint8_t is_silent = 0;
  std::uint8_t reserved = 0;

  std::uint64_t get_shard_key() const {
    return block_seconds != 0 ? kBlockedFlowsShardKey : hash_value(key);
  }
};

// The result is nonzero if a CountMatch has blocked the flow. Extends the block.
struct TestFlowBlock {
  static constexpr std::uint8_t kCode = 2;
  using Result = std::uint8_t;

  std::uint64_t flow_id = 0;
  std::uint32_t block_seconds = 0;
  std::uint32_t reserved = 0;

  std::uint64_t get_shard_key() const { return kBlockedFlowsShardKey; }
};

// `rule` has a threshold.
CountMatch make_count_match(const Rule& rule, const EventSubject& subject, Time time);

std::unique_ptr<SharedState> create_threshold_state(SharedSetup& setup);

}  // namespace chainkeeper::ids
