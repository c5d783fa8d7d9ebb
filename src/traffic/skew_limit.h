// A shard's time is the latest stamp time that it has seen. If one partition ran far ahead of
// another in capture time, the other's operations would meet expired rows and frozen token buckets.
// So a partition may be only a bounded skew ahead of the outcomes of every other partition.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "traffic/capture.h"

namespace chainkeeper {

// Returns the smallest skew that keeps the replay of `packets` fast: each interval of that length
// costs about one round trip through the cluster.
Duration choose_max_skew(std::span<const CapturedPacket> packets,
                         std::optional<double> packets_per_second);

// The times up to which each partition may be sent records, at one moment.
class SkewLimit {
 public:
  explicit SkewLimit(Duration max_skew) : max_skew_(max_skew) {}

  // `time` is that up to which the partition has run its packets and timers. `is_stalled` says that
  // its outcomes are overdue.
  void add_partition(std::uint32_t partition, Time time, bool is_stalled);

  Time get_packet_limit(std::uint32_t partition) const;

  // Ticks may also cross a gap in the capture, from `gap_start` to `gap_end`, in growing steps.
  Time get_tick_limit(std::uint32_t partition, Time gap_start, Time gap_end) const;

 private:
  struct PartitionTime {
    Time time = kNever;
    std::uint32_t partition = UINT32_MAX;
  };

  Time get_earliest_other_time(std::uint32_t partition) const {
    return partition == earliest_.partition ? second_earliest_.time : earliest_.time;
  }

  Duration max_skew_;
  PartitionTime earliest_;
  PartitionTime second_earliest_;
};

}  // namespace chainkeeper
