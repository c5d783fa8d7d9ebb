// Where a batch spent its time. The values travel with its outcomes, and affect no decision.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Consecutive steps in the life of a batch, as its leader measures them.
enum class BatchStep : std::uint8_t {
  kGather,    // From its first record to the proposal of its stamp.
  kStamp,     // Until a majority has the stamp.
  kDispatch,  // To and from its instances, with the wait behind other batches.
  kProcess,   // In the functions.
  kShards,    // In an instance, waiting for shared operations.
  kCommit,    // Until a majority has the results, and the leader has applied them.
  kRelease,   // Waiting for the disks, or for the edge's window.
};
inline constexpr std::size_t kBatchStepCount = 7;

// All are 0 for a batch that an earlier leader stamped.
struct BatchDelays {
  Duration get_delay(BatchStep step) const {
    return std::chrono::microseconds{microseconds[static_cast<std::size_t>(step)]};
  }

  // The sum stays between 0 and 71 minutes.
  void add_delay(BatchStep step, Duration delay) {
    std::uint32_t& value = microseconds[static_cast<std::size_t>(step)];
    value = std::clamp<std::int64_t>(value + delay / 1us, 0, UINT32_MAX);
  }

  std::array<std::uint32_t, kBatchStepCount> microseconds{};
};

}  // namespace chainkeeper
