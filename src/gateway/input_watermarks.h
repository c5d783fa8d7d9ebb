#pragma once

#include <atomic>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper {

// A thread's watermark is a time up to which it has read and handed off all packets of its
// descriptors. Each thread sets its own, and any thread reads their minimum.
class InputWatermarks {
 public:
  explicit InputWatermarks(std::size_t thread_count) : threads_(thread_count) {}

  // Call it before the threads start.
  void set_descriptors(std::size_t thread_index, const std::vector<int>& descriptors) {
    threads_[thread_index].descriptors = descriptors;
  }

  void set_watermark(std::size_t thread_index, MonotonicTime time) {
    threads_[thread_index].watermark = time;
  }

  // While `is_waiting`, the thread reads nothing and has handed off all that it has read. Its
  // watermark then follows the clock until a descriptor is readable, so nobody needs to wake it.
  void set_waiting(std::size_t thread_index, bool is_waiting) {
    threads_[thread_index].is_waiting = is_waiting;
  }

  // Every packet that has arrived before the result is in a HandoffQueue, or past it.
  MonotonicTime find_watermark() const;

 private:
  struct alignas(64) ThreadInput {
    std::vector<int> descriptors;
    std::atomic<MonotonicTime> watermark = MonotonicTime::min();
    std::atomic<bool> is_waiting = false;
  };

  std::vector<ThreadInput> threads_;
};

}  // namespace chainkeeper
