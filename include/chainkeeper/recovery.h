#pragma once

#include <cstdint>

#include "chainkeeper/time.h"

namespace chainkeeper {

// What a partition has kept when it restarts after the loss of a majority of its replicas.
enum class RecoveryScope : std::uint8_t {
  kAllTables,      // From a surviving replica, which may lack the last batches.
  kDurableTables,  // From a disk. All other tables are empty.
};

// After a recovery from a disk the time advances in these steps, one batch each, before any packet.
// So process_recovery can divide its work among timers with these deadlines.
inline constexpr int kRecoveryStepCount = 64;
inline constexpr Duration kRecoveryStep = std::chrono::microseconds{1};

}  // namespace chainkeeper
