// An overload: traffic that a few more subscribers add during part of a trial, and its effect.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "traffic/summary.h"

namespace chainkeeper::bench {

enum class OverloadPhase : std::uint8_t { kBefore, kDuring, kRecovery, kAfter };

struct OverloadPlan {
  double packets_per_second = 0;
  // Both count from the start of the trial.
  Duration start{};
  Duration end{};

  // The recovery is the second after the end.
  OverloadPhase get_phase(Duration offset) const {
    if (offset < end) return offset < start ? OverloadPhase::kBefore : OverloadPhase::kDuring;
    return offset < end + 1s ? OverloadPhase::kRecovery : OverloadPhase::kAfter;
  }
};

class OverloadResult {
 public:
  TrafficTotals& get_added() { return get_totals(0); }
  // Returns the totals of the workload's own packets that were due in `phase`.
  TrafficTotals& get_others(OverloadPhase phase) {
    return get_totals(1 + static_cast<std::size_t>(phase));
  }
  void merge(const OverloadResult& other);

 private:
  TrafficTotals& get_totals(std::size_t index) {
    totals_.resize(5);
    return totals_[index];
  }

  std::vector<TrafficTotals> totals_;  // They are large, and most trials need none.
};

Json describe_overload(const OverloadPlan& plan, OverloadResult result);

// Formats the result of describe_overload for a person.
std::string format_overload(const Json& overload);

}  // namespace chainkeeper::bench
