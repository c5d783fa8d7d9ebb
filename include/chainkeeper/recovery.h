#pragma once

#include <cstdint>

namespace chainkeeper {

// What a partition has kept when it restarts after the loss of a majority of its replicas.
enum class RecoveryScope : std::uint8_t {
  kAllTables,      // From a surviving replica, which may lack the last batches.
  kDurableTables,  // From a disk. All other tables are empty.
};

}  // namespace chainkeeper
