#include "gateway/input_watermarks.h"

#include <poll.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include <absl/container/inlined_vector.h>

namespace chainkeeper {

MonotonicTime InputWatermarks::find_watermark() const {
  const MonotonicTime now = std::chrono::steady_clock::now();
  absl::InlinedVector<pollfd, 32> requests;
  absl::InlinedVector<const ThreadInput*, 16> waiting_threads;
  MonotonicTime result = now;
  for (const ThreadInput& thread : threads_) {
    if (!thread.is_waiting) {
      result = std::min(result, thread.watermark.load());
      continue;
    }
    waiting_threads.push_back(&thread);
    for (const int descriptor : thread.descriptors) requests.push_back({descriptor, POLLIN});
  }
  const bool has_failed = !requests.empty() && poll(requests.data(), requests.size(), 0) < 0;
  const pollfd* request = requests.data();
  for (const ThreadInput* thread : waiting_threads) {
    const pollfd* first = std::exchange(request, request + thread->descriptors.size());
    const bool has_input = std::any_of(
        first, request, [](const pollfd& item) { return (item.revents & POLLIN) != 0; });
    // The thread may have emptied its descriptors since the first test of `is_waiting`.
    if (has_failed || has_input || !thread->is_waiting)
      result = std::min(result, thread->watermark.load());
  }
  return result;
}

}  // namespace chainkeeper
