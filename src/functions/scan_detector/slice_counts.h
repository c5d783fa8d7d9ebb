// Counts of events by time, in constant space and in any order of the times.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>

#include "chainkeeper/time.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// Covers the kSliceCount slices that end with that of the latest event. Counts saturate.
class SliceCounts {
 public:
  static constexpr std::int64_t kSlicesPerWindow = 60;
  static constexpr std::int64_t kSliceCount = 110;

  SliceCounts() = default;
  explicit SliceCounts(Milliseconds window) : window_(window) {}

  Milliseconds get_window() const { return window_; }
  std::int64_t get_index(Time time) const { return time.time_since_epoch() / get_slice_duration(); }
  Time get_start(std::int64_t index) const { return Time{index * get_slice_duration()}; }
  std::int64_t get_last_index() const { return last_index_; }

  // Returns whether no event at or after `time` has been forgotten.
  bool covers(Time time) const { return get_index(time) > last_index_ - kSliceCount; }

  void add_events(Time time, std::uint32_t count = 1) {
    const std::int64_t index = get_index(time);
    for (std::int64_t next = std::max(last_index_, index - kSliceCount) + 1; next <= index; ++next)
      counts_[next % kSliceCount] = 0;
    last_index_ = std::max(last_index_, index);
    if (index < get_first_index()) return;
    std::uint16_t& total = counts_[index % kSliceCount];
    total = std::min<std::uint32_t>(total + count, std::numeric_limits<std::uint16_t>::max());
  }

  void remove_event(Time time) {
    const std::int64_t index = get_index(time);
    if (count_slices(index, index) > 0) --counts_[index % kSliceCount];
  }

  // Both bounds are inclusive.
  std::uint32_t count_slices(std::int64_t first_index, std::int64_t last_index) const {
    std::uint32_t total = 0;
    for (std::int64_t index = std::max(first_index, get_first_index());
         index <= std::min(last_index, last_index_); ++index) {
      total += counts_[index % kSliceCount];
    }
    return total;
  }

  // Includes the whole slices of `start` and `end`.
  std::uint32_t count_events(Time start, Time end) const {
    return count_slices(get_index(start), get_index(end));
  }

  // Returns these events in the slices of `window`. Each moves to the end of its slice, or to
  // `now`.
  SliceCounts convert_slices(Milliseconds window, Time now) const {
    SliceCounts result(window);
    for (std::int64_t index = get_first_index(); index <= last_index_; ++index) {
      result.add_events(std::min(get_start(index + 1) - Duration{1}, now),
                        counts_[index % kSliceCount]);
    }
    return result;
  }

 private:
  Duration get_slice_duration() const {
    return std::max(Duration{window_} / kSlicesPerWindow, Duration{1});
  }
  std::int64_t get_first_index() const {
    return std::max<std::int64_t>(last_index_ - kSliceCount + 1, 0);
  }

  std::int64_t last_index_ = 0;
  Milliseconds window_{};
  std::array<std::uint16_t, kSliceCount> counts_{};  // By index modulo kSliceCount.
};

}  // namespace chainkeeper::scan_detector
