// A trial: traffic at one rate, until every packet has its outcome.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/overload.h"
#include "bench/packet_stream.h"
#include "bench/phase_profile.h"
#include "traffic/summary.h"

namespace chainkeeper::bench {

// A trial meets the limit if it loses no packet, and at most kMaxLateShare are later than this.
inline constexpr Duration kLatencyLimit = std::chrono::milliseconds{5};
inline constexpr double kMaxLateShare = 0.01;

// Traffic of this length brings the handshakes in flight and the buffers to their steady state.
inline constexpr Duration kWarmUpDuration = std::chrono::milliseconds{500};

struct TrialPlan {
  double packets_per_second = 0;
  Duration duration{};
  bool stops_on_failure = false;  // Ends the trial once it can no longer meet the limit.
  std::optional<OverloadPlan> overload;
};

struct LatePackets {
  std::uint64_t packet_count = 0;
  Duration max_latency{};

  void merge(const LatePackets& other) {
    packet_count += other.packet_count;
    max_latency = std::max(max_latency, other.max_latency);
  }
};

// The late packets that were due in one second of a trial, by partition.
using LateSecond = std::map<std::uint32_t, LatePackets>;

struct TrialResult {
  StreamCounters sent;
  // `offered_count` includes the packets that were due and never queued, because the cluster was
  // behind. `duration` lasts until the last outcome.
  TrafficTotals traffic;
  std::uint64_t late_count = 0;
  std::vector<LateSecond> late_seconds;  // Up to the last second that has a late packet.
  OverloadResult overload;
  PhaseProfile phases;

  // `offset` is the time from the start of the trial at which the packet was due.
  void add_late_packet(std::uint32_t partition, Duration offset, Duration latency);

  // Sets `sent`, which includes the shed packets, and the totals that follow from it, once every
  // packet has its outcome.
  void set_sent(const StreamCounters& counters, std::uint64_t unsent_count);

  // Adds a result of other partitions in the same interval.
  void merge(const TrialResult& other);

  bool meets_limit() const;
};

// Prints one line to standard error.
// Names the phase and the partition that have the largest part in the late packets.
std::string describe_late_packets(const TrialResult& result);

void print_trial(const TrialPlan& plan, const TrialResult& result, std::string_view suffix = {});

}  // namespace chainkeeper::bench
