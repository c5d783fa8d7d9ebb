// The number of a source's answered attempts in a sliding window, in constant space.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>

#include "chainkeeper/time.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// An answer counts for at least the window, and for at most one slice longer. The error can delay a
// block and cannot cause one.
class AnswerWindow {
 public:
  void add_answers(std::uint16_t count, Time now, Duration window) {
    advance_slices(now, window);
    // No source has more targets, so saturation changes no decision at a ratio of 1 or more.
    counts_[0] = std::min<int>(counts_[0] + count, kMaxTargetsPerSource);
  }

  void remove_latest_answer() {
    auto* const slice =
        std::ranges::find_if(counts_, [](std::uint16_t count) { return count > 0; });
    if (slice != counts_.end()) --*slice;
  }

  std::uint32_t count_answers(Time now, Duration window) {
    advance_slices(now, window);
    return std::accumulate(counts_.begin(), counts_.end(), std::uint32_t{0});
  }

 private:
  static constexpr std::int64_t kSlicesPerWindow = 63;

  void advance_slices(Time now, Duration window) {
    if (now < slice_end_) return;
    const Duration slice = window / kSlicesPerWindow + Duration{1};
    const std::int64_t elapsed_count = (now - slice_end_) / slice + 1;
    if (elapsed_count > kSlicesPerWindow) {
      counts_ = {};
      slice_end_ = now + slice;
      return;
    }
    std::fill(counts_.begin(), std::shift_right(counts_.begin(), counts_.end(), elapsed_count), 0);
    slice_end_ += elapsed_count * slice;
  }

  Time slice_end_;
  std::array<std::uint16_t, kSlicesPerWindow + 1> counts_{};  // The current slice first.
};

}  // namespace chainkeeper::scan_detector
