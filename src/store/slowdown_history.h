#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/node_id.h"
#include "net/slowdown.h"

namespace chainkeeper {

// Remembers which nodes were slow for as long as they had one role, such as a group's leadership.
// With more busy processes than CPUs the work itself causes that, and an idle node looks healthy.
class SlowdownHistory {
 public:
  // `node` has the role at `now`, and reports `slowdown`.
  void record_sample(const NodeId& node, const Slowdown& slowdown, MonotonicTime now);

  // As Slowdown::may_return_work_to, for what `target_node` would report with the role. A penalty
  // for a tolerated share does not count, but each one waits until `source` is measured.
  bool may_return_work(const Slowdown& source, const NodeId& target_node, const Slowdown& target,
                       int usual_percent, MonotonicTime now) const;

  // Returns what `node`, which reports `slowdown`, would report if it had the role.
  Slowdown predict_slowdown(const NodeId& node, Slowdown slowdown, MonotonicTime now) const;

 private:
  struct Measurement {
    // The minimum, so that one pause has no effect. Absent if the node had the role only briefly.
    std::optional<std::uint8_t> min_descheduled_percent;
    std::uint8_t last_descheduled_percent = 0;
    MonotonicTime time;
  };

  NodeId node_;
  std::optional<MonotonicTime> start_time_;  // Since then node_ has the role.
  std::map<NodeId, Measurement> measurements_;
};

}  // namespace chainkeeper
