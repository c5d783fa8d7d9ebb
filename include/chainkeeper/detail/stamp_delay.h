// A live stamp time stores the partition's queueing delay in its four lowest bits, and in the fifth
// whether an edge has lost packets. So both are logged, replayed and verified with the time, and
// cost no byte.
#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>

#include "chainkeeper/time.h"

namespace chainkeeper::detail {

// The code 0 stands for a delay below kMinStampDelay, and n for one below 2^n times that.
inline constexpr std::int64_t kStampDelayMask = 15;
inline constexpr std::int64_t kStampLossFlag = 16;
inline constexpr Duration kMinStampDelay = std::chrono::microseconds{15'625};

// Returns the first time from `time` on that stores `delay` and `has_loss`.
inline Time encode_stamp_delay(Time time, Duration delay, bool has_loss = false) {
  const auto unit_count = static_cast<std::uint64_t>(std::max(delay, {}) / kMinStampDelay);
  const auto code =
      std::min(static_cast<std::int64_t>(std::bit_width(unit_count)), kStampDelayMask) |
      (has_loss ? kStampLossFlag : 0);
  return time +
         Duration{(code - time.time_since_epoch().count()) & (kStampDelayMask | kStampLossFlag)};
}

inline Duration decode_stamp_delay(Time time) {
  const std::int64_t code = time.time_since_epoch().count() & kStampDelayMask;
  return code == 0 ? Duration::zero() : kMinStampDelay * (std::int64_t{1} << code);
}

inline bool decode_stamp_loss(Time time) {
  return (time.time_since_epoch().count() & kStampLossFlag) != 0;
}

}  // namespace chainkeeper::detail
