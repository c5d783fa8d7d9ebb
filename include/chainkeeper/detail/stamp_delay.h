// A live stamp time stores the partition's queueing delay in its four lowest bits, and in the next
// two its EdgeLoss. So both are logged, replayed and verified with the time, and cost no byte.
#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>

#include "chainkeeper/edge_loss.h"
#include "chainkeeper/time.h"

namespace chainkeeper::detail {

// The code 0 stands for a delay below kMinStampDelay, and n for one below 2^n times that.
inline constexpr std::int64_t kStampDelayMask = 15;
inline constexpr std::int64_t kStampLossFlag = 16;
inline constexpr std::int64_t kStampHairpinFlag = 32;  // Defined only with kStampLossFlag.
inline constexpr Duration kMinStampDelay = std::chrono::microseconds{15'625};

// Returns the first time from `time` on that stores `delay` and `loss`.
inline Time encode_stamp_delay(Time time, Duration delay, EdgeLoss loss = EdgeLoss::kNone) {
  const auto unit_count = static_cast<std::uint64_t>(std::max(delay, {}) / kMinStampDelay);
  const auto code =
      std::min(static_cast<std::int64_t>(std::bit_width(unit_count)), kStampDelayMask) |
      (loss != EdgeLoss::kNone ? kStampLossFlag : 0) |
      (loss == EdgeLoss::kHairpinPackets ? kStampHairpinFlag : 0);
  const std::int64_t mask =
      kStampDelayMask | kStampLossFlag | (loss != EdgeLoss::kNone ? kStampHairpinFlag : 0);
  return time + Duration{(code - time.time_since_epoch().count()) & mask};
}

inline Duration decode_stamp_delay(Time time) {
  const std::int64_t code = time.time_since_epoch().count() & kStampDelayMask;
  return code == 0 ? Duration::zero() : kMinStampDelay * (std::int64_t{1} << code);
}

inline EdgeLoss decode_stamp_loss(Time time) {
  const std::int64_t bits = time.time_since_epoch().count();
  if ((bits & kStampLossFlag) == 0) return EdgeLoss::kNone;
  return (bits & kStampHairpinFlag) != 0 ? EdgeLoss::kHairpinPackets : EdgeLoss::kAnyPackets;
}

}  // namespace chainkeeper::detail
