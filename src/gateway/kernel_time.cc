#include "gateway/kernel_time.h"

#include <algorithm>
#include <atomic>
#include <chrono>

namespace chainkeeper {

void KernelTimeConverter::read_clocks() {
  // The kernel slews both clocks alike, so only a step changes their offset.
  constexpr Duration kMaxMeasurementError = 20us;
  static std::atomic<Duration> shared_offset;
  offset_ = shared_offset;
  while (true) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    read_time_ = std::chrono::steady_clock::now();
    const Duration measured_offset = wall_time - read_time_.time_since_epoch();
    const Duration error = read_time_ - start_time;
    if (std::chrono::abs(measured_offset - offset_) <= error + kMaxMeasurementError) return;
    if (error > kMaxMeasurementError) continue;  // The thread was interrupted.
    if (shared_offset.compare_exchange_strong(offset_, measured_offset)) offset_ = measured_offset;
  }
}

MonotonicTime KernelTimeConverter::convert_timestamp(const timespec& timestamp) {
  const MonotonicTime time{std::chrono::seconds{timestamp.tv_sec} + Duration{timestamp.tv_nsec} -
                           offset_};
  previous_result_ = std::clamp(time, previous_result_, read_time_);
  return previous_result_;
}

}  // namespace chainkeeper
