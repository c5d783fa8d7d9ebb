#include "traffic/skew_limit.h"

#include <algorithm>

#include "base/monotonic_time.h"

namespace chainkeeper {
namespace {

constexpr Duration kMinSkew = 1ms;

// Small against the timeouts of the built-in functions. It is also the lead that other partitions
// may gain while one is stalled.
constexpr Duration kTolerableSkew = 1s;

// The round trips that a replay may spend on a skew below kTolerableSkew.
constexpr double kTightRoundTripBudget = 256;

// A paced replay keeps at least this much of its sending time in flight.
constexpr double kMinPacedStretchSeconds = 0.01;

bool fits_stretches(std::span<const CapturedPacket> packets, Duration length, double max_count) {
  for (double count = 1; !packets.empty(); ++count) {
    if (count > max_count) return false;
    packets = {
        std::ranges::upper_bound(packets, packets.front().time + length, {}, &CapturedPacket::time),
        packets.end()};
  }
  return true;
}

}  // namespace

Duration choose_max_skew(std::span<const CapturedPacket> packets,
                         std::optional<double> packets_per_second) {
  double budget = kTightRoundTripBudget;
  if (packets_per_second) {
    const double seconds = static_cast<double>(packets.size()) / *packets_per_second;
    budget = std::min(budget, seconds / kMinPacedStretchSeconds);
  }
  Duration skew = kMinSkew;
  while (skew < kTolerableSkew && !fits_stretches(packets, skew, budget)) skew *= 2;
  return skew;
}

void SkewLimit::add_partition(std::uint32_t partition, Time time, bool is_stalled) {
  PartitionTime entry{is_stalled ? time + kTolerableSkew : time, partition};
  if (entry.time < earliest_.time) std::swap(entry, earliest_);
  if (entry.time < second_earliest_.time) second_earliest_ = entry;
}

Time SkewLimit::get_packet_limit(std::uint32_t partition) const {
  return get_earliest_other_time(partition) + max_skew_;
}

Time SkewLimit::get_tick_limit(std::uint32_t partition, Time gap_start, Time gap_end) const {
  const Time time = get_earliest_other_time(partition);
  const Duration step = std::max(kTolerableSkew, time - gap_start);
  return std::max(time + max_skew_, time + std::min(step, gap_end - time));
}

}  // namespace chainkeeper
