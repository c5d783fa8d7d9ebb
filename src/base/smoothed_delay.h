#pragma once

#include <algorithm>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Returns `mean` moved by 1 / `weight` towards `sample`. A pause or a failover is one long sample
// that says nothing about the next, so its effect is bounded.
inline Duration smooth_delay(Duration mean, Duration sample, int weight) {
  return mean + (std::min(sample, 2 * mean + 1ms) - mean) / weight;
}

}  // namespace chainkeeper
