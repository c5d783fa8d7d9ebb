// An overload: traffic that a few more subscribers add during part of a trial, and its effect.
// The returns of `reattach` are one too.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "traffic/summary.h"

namespace chainkeeper::bench {

enum class OverloadPhase : std::uint8_t { kBefore, kDuring, kRecovery, kAfter, kExpiry };

struct OverloadPlan {
  double packets_per_second = 0;
  // Both count from the start of the trial.
  Duration start{};
  Duration end{};
  // Only for `reattach`, which has no rate: the idle time after which a returning flow ends.
  std::optional<Duration> flow_lifetime;
  bool ends_trial = false;  // The trial does not await the end of those flows.

  // The recovery is the second after the end.
  OverloadPhase get_phase(Duration offset) const {
    if (offset < end) return offset < start ? OverloadPhase::kBefore : OverloadPhase::kDuring;
    if (flow_lifetime && offset >= start + *flow_lifetime) return OverloadPhase::kExpiry;
    return offset < end + 1s ? OverloadPhase::kRecovery : OverloadPhase::kAfter;
  }

  Duration get_return_offset(std::uint32_t rank, std::uint32_t subscriber_count) const {
    return start +
           std::chrono::duration_cast<Duration>((end - start) * 1.0 * rank / subscriber_count);
  }

  // Returns the length of a trial of `reattach`. The scan detector forgets a flow up to a quarter
  // of its timeout late, and the IDS keeps a closed one for 10 s.
  Duration get_reattach_duration() const {
    if (ends_trial) return end;
    return end + *flow_lifetime * 5 / 4 + std::min<Duration>(*flow_lifetime, 10s);
  }
};

class OverloadResult {
 public:
  TrafficTotals& get_added() { return get_totals(0); }
  TrafficTotals& get_starts() { return get_totals(1); }  // The RADIUS requests of `reattach`.
  // Returns the totals of the workload's own packets that were due in `phase`.
  TrafficTotals& get_others(OverloadPhase phase) {
    return get_totals(2 + static_cast<std::size_t>(phase));
  }
  void merge(const OverloadResult& other);

 private:
  TrafficTotals& get_totals(std::size_t index) {
    totals_.resize(7);
    return totals_[index];
  }

  std::vector<TrafficTotals> totals_;  // They are large, and most trials need none.
};

Json describe_overload(const OverloadPlan& plan, OverloadResult result);

// Formats the result of describe_overload for a person.
std::string format_overload(const Json& overload);

}  // namespace chainkeeper::bench
