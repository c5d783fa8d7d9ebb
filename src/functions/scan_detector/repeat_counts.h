// A target counts in the slice of its last failure. This table adds it to the windows that end
// before that slice, and contain an earlier failure. A delay lets those be judged late.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string_view>

#include "chainkeeper/host_id.h"
#include "chainkeeper/table.h"
#include "slice_counts.h"

namespace chainkeeper::scan_detector {

class RepeatCounts {
 public:
  // Bit N is set if a target counts in the window that ends N + 1 slices before its last failure.
  // SliceCounts covers no window that ends earlier than these.
  using WindowMask = std::uint64_t;
  static constexpr std::int64_t kMaskBitCount = 64;
  static_assert(SliceCounts::kSliceCount - SliceCounts::kSlicesPerWindow <= kMaskBitCount);

  // A window has `slice_count` slices.
  RepeatCounts(TableSetup& setup, std::string_view table_name, std::int64_t slice_count)
      : counts_(setup, table_name, {.phase = Phase::kComplete, .expiry = Expiry::kDeferred}),
        slice_count_(slice_count) {}

  std::int64_t get_slice_count() const { return slice_count_; }

  // Adds a failure at `time` to a target whose last one so far is at `last_time`, or zero.
  void add_failure(HostId source, WindowMask& mask, Time last_time, Time time,
                   const SliceCounts& slices, Time deadline) {
    if (last_time == Time{}) return;
    const std::int64_t first_index = slices.get_index(std::min(last_time, time));
    const std::int64_t last_index = slices.get_index(std::max(last_time, time));
    if (first_index == last_index) return;
    if (time > last_time)
      mask = last_index - first_index < kMaskBitCount ? mask << (last_index - first_index) : 0;
    const auto counts = counts_.find_or_insert(source, deadline);
    counts.set_deadline(deadline);
    if (counts->get_window() != slices.get_window()) *counts = SliceCounts(slices.get_window());
    for (std::int64_t index = std::max(first_index, last_index - kMaskBitCount);
         index < std::min(first_index + slice_count_, last_index); ++index) {
      const WindowMask bit = WindowMask{1} << (last_index - 1 - index);
      if ((mask & bit) == 0) counts->add_events(slices.get_start(index));
      mask |= bit;
    }
  }

  void remove_target(HostId source, WindowMask mask, Time last_time) {
    if (mask == 0) return;
    const auto counts = counts_.find(source);
    for (; counts && mask != 0; mask &= mask - 1) {
      counts->remove_event(
          counts->get_start(counts->get_index(last_time) - 1 - std::countr_zero(mask)));
    }
  }

  void remove_source(HostId source) {
    if (const auto counts = counts_.find(source)) counts.erase();
  }

  std::uint32_t count_targets(HostId source, std::int64_t end_index) const {
    const SliceCounts* counts = counts_.peek(source);
    return counts == nullptr ? 0 : counts->count_slices(end_index, end_index);
  }

 private:
  Table<HostId, SliceCounts> counts_;  // By the last slice of the window.
  std::int64_t slice_count_;
};

}  // namespace chainkeeper::scan_detector
