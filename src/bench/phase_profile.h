// The latency of a trial's batches, divided into phases.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/batch_delays.h"
#include "traffic/summary.h"

namespace chainkeeper::bench {

// Has one sample per frame of outcomes: the first packet, which has waited longest.
class PhaseProfile {
 public:
  // `edge_delay` is the part of `latency` before the edge sent the packet.
  void add_batch(Duration latency, Duration edge_delay, const BatchDelays& delays, bool is_late);
  void merge(const PhaseProfile& other);

  // Returns the quantiles of each phase, and its part in the late batches.
  Json describe_phases() const;
  // Returns the phase whose mean in the late batches exceeds its mean in the others most.
  std::string_view find_late_phase() const;

 private:
  // The edge, each BatchStep, the rest of the latency, and the whole.
  static constexpr std::size_t kPhaseCount = kBatchStepCount + 3;

  struct Phase {
    DurationHistogram</*PrecisionBits=*/4> delays;
    Duration sum{};
    Duration late_sum{};
  };

  std::array<Phase, kPhaseCount> phases_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t late_count_ = 0;
};

// `phases` is a result of PhaseProfile::describe_phases.
std::string format_phases(const Json& phases);

}  // namespace chainkeeper::bench
