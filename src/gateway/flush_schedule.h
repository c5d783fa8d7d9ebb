#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/monotonic_time.h"
#include "base/smoothed_delay.h"

namespace chainkeeper {

// Decides when the records of each partition leave. A batch costs the cluster as much as a hundred
// packets, so under a steady load the flushes are as far apart as the latency target allows: by
// that target less twice the partition's round trip. After a pause, a few need not wait for that.
// A small frame delays the next by only its part of that spacing, so packets wait only at a rate at
// which the wait collects a large frame.
//
// Two flushes are always at least one interval apart, and keep the edge's frame spacing. A small
// frame also waits for the outcomes of the previous one, as in Nagle's algorithm (RFC 896). See
// journal/gateway-light-load.md.
class FlushSchedule {
 public:
  static constexpr std::uint32_t kMinLargeFrameRecordCount = 32;
  static constexpr int kMaxSmallFrameIntervalCount = 4;
  static constexpr int kMaxUnpacedFlushCount = 8;

  FlushSchedule(std::uint32_t partition_count, Duration interval, Duration latency_target)
      : interval_(interval), latency_target_(latency_target), frames_(partition_count) {}

  void add_record(std::uint32_t partition) {
    if (frames_[partition].record_count++ > 0) return;
    open_partitions_.push_back({partition});
    deadline_ = {};
  }

  // Call it for each outcome, and then end_sample if it returns true.
  bool add_outcome(std::uint32_t partition) {
    std::uint64_t& count = frames_[partition].sample_outcome_count;
    return count != 0 && --count == 0;
  }

  void end_sample(std::uint32_t partition, MonotonicTime now) {
    OpenFrame& frame = frames_[partition];
    frame.round_trip_time = smooth_delay(
        frame.round_trip_time, std::min(now - frame.sample_time, latency_target_), /*weight=*/8);
  }

  // Returns the time of the next call of flush_due_partitions, unless a record or an outcome comes.
  MonotonicTime get_deadline() const { return deadline_; }

  // `Edge` has the get_in_flight_count, get_next_flush_time and flush_partitions of EdgeClient.
  template <typename Edge>
  void flush_due_partitions(MonotonicTime now, Edge& edge) {
    deadline_ = MonotonicTime::max();
    due_partitions_.clear();
    std::erase_if(open_partitions_, [&](OpenPartition& open) {
      const MonotonicTime due_time =
          now < open.earliest_time ? open.earliest_time : find_due_time(open, edge);
      if (now < due_time) {
        deadline_ = std::min(deadline_, due_time);
        return false;
      }
      record_flush(frames_[open.partition], edge.get_in_flight_count(open.partition), now);
      due_partitions_.push_back(open.partition);
      return true;
    });
    edge.flush_partitions(due_partitions_);
  }

 private:
  struct OpenFrame {
    MonotonicTime previous_flush_time;
    MonotonicTime paced_time;
    std::uint32_t record_count = 0;
    // A sample lasts from a flush to the next outcome that is not of an earlier flush.
    std::uint64_t sample_outcome_count = 0;  // Until then; 0 without a sample.
    MonotonicTime sample_time;
    Duration round_trip_time{};  // Smoothed.
  };

  struct OpenPartition {
    std::uint32_t partition = 0;
    MonotonicTime earliest_time;  // No record or outcome makes it due before.
  };

  template <typename Edge>
  MonotonicTime find_due_time(OpenPartition& open, const Edge& edge) const {
    const OpenFrame& frame = frames_[open.partition];
    open.earliest_time = std::max({frame.paced_time, frame.previous_flush_time + interval_,
                                   edge.get_next_flush_time(open.partition)});
    const bool awaits_outcomes = frame.record_count < kMinLargeFrameRecordCount &&
                                 edge.get_in_flight_count(open.partition) > 0;
    if (!awaits_outcomes) return open.earliest_time;
    return std::max(open.earliest_time,
                    frame.previous_flush_time + interval_ * kMaxSmallFrameIntervalCount);
  }

  // `earlier_count` records of the partition are in flight.
  void record_flush(OpenFrame& frame, std::uint64_t earlier_count, MonotonicTime now) const {
    if (earlier_count == 0 || frame.sample_outcome_count == 0) {
      frame.sample_outcome_count = earlier_count + 1;
      frame.sample_time = now;
    }
    const Duration spacing =
        std::max(latency_target_ - 2 * frame.round_trip_time, Duration::zero());
    frame.paced_time = std::max(frame.paced_time, now - (kMaxUnpacedFlushCount - 1) * spacing) +
                       spacing * std::min(frame.record_count, kMinLargeFrameRecordCount) /
                           kMinLargeFrameRecordCount;
    frame.previous_flush_time = now;
    frame.record_count = 0;
  }

  Duration interval_;
  Duration latency_target_;
  std::vector<OpenFrame> frames_;               // By partition.
  std::vector<OpenPartition> open_partitions_;  // Those whose frame has a record.
  std::vector<std::uint32_t> due_partitions_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace chainkeeper
