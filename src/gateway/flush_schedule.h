#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper {

// Decides when the partly filled frame of each partition leaves: at most once per interval, and at
// once after a pause. A frame costs its leader two system calls whatever its size, so a small one
// also waits for the outcomes of the previous one, as in Nagle's algorithm (RFC 896).
class FlushSchedule {
 public:
  static constexpr std::uint32_t kMinLargeFrameRecordCount = 32;
  static constexpr int kMaxSmallFrameIntervalCount = 4;

  FlushSchedule(std::uint32_t partition_count, Duration interval)
      : interval_(interval), frames_(partition_count) {}

  void add_record(std::uint32_t partition) {
    if (frames_[partition].record_count++ > 0) return;
    open_partitions_.push_back(partition);
    deadline_ = {};
  }

  // Returns the time of the next call of flush_due_partitions, unless a record or an outcome comes.
  MonotonicTime get_deadline() const { return deadline_; }

  // `Edge` has the get_pending_count and flush_partition of EdgeClient.
  template <typename Edge>
  void flush_due_partitions(MonotonicTime now, Edge& edge) {
    deadline_ = MonotonicTime::max();
    std::erase_if(open_partitions_, [&](std::uint32_t partition) {
      OpenFrame& frame = frames_[partition];
      const bool awaits_outcomes = frame.record_count < kMinLargeFrameRecordCount &&
                                   edge.get_pending_count(partition) > frame.record_count;
      const MonotonicTime due_time =
          frame.previous_flush_time +
          interval_ * (awaits_outcomes ? kMaxSmallFrameIntervalCount : 1);
      if (now < due_time) {
        deadline_ = std::min(deadline_, due_time);
        return false;
      }
      edge.flush_partition(partition);
      frame = {now};
      return true;
    });
  }

 private:
  struct OpenFrame {
    MonotonicTime previous_flush_time;
    std::uint32_t record_count = 0;
  };

  Duration interval_;
  std::vector<OpenFrame> frames_;               // By partition.
  std::vector<std::uint32_t> open_partitions_;  // Those whose frame has a record.
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace chainkeeper
