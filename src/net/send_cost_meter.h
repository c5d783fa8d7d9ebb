#pragma once

#include <algorithm>
#include <cstddef>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Sums the time of the system calls that send the datagrams of edges and leaders, less the part
// that their bytes explain. Fewer and larger messages would save that time. It is elapsed time, so
// it includes a tunnel or a receiver that preempts the sender.
class SendCostMeter {
 public:
  // Call it after the system call, which began at `start_time`.
  void record_send(MonotonicTime start_time, std::size_t byte_count) {
    const Duration duration = std::min(std::chrono::steady_clock::now() - start_time, kMaxDuration);
    cost_ += duration * kCallCostBytes / (kCallCostBytes + static_cast<Duration::rep>(byte_count));
  }

  Duration get_cost() const { return cost_; }

 private:
  static constexpr Duration kMaxDuration = 250us;          // The rest of a longer call is a pause.
  static constexpr Duration::rep kCallCostBytes = 16'384;  // These take as long as an empty call.

  Duration cost_{};
};

}  // namespace chainkeeper
