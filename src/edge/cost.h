#pragma once

#include <cstddef>

#include "base/monotonic_time.h"

namespace chainkeeper {

// A *cost* is an estimate of the cluster's CPU time: this, plus Outcome::reported_cost.
constexpr Duration get_base_cost(std::size_t byte_count) { return 1us + Duration{byte_count}; }

inline Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace chainkeeper
