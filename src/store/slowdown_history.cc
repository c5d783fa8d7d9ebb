#include "store/slowdown_history.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// By then Slowdown::descheduled_percent has followed over 80% of a change.
constexpr Duration kSettlingTime = 700ms;
constexpr Duration kMinMeasurementDuration = 1s;
constexpr Duration kMeasurementRetention = 60s;

}  // namespace

void SlowdownHistory::record_sample(const NodeId& node, const Slowdown& slowdown,
                                    MonotonicTime now) {
  if (!start_time_ || node != node_) {
    node_ = node;
    start_time_ = now;
    std::erase_if(measurements_, [&](const auto& entry) {
      return entry.first == node || now - entry.second.time >= kMeasurementRetention;
    });
  }
  const std::uint8_t percent = slowdown.descheduled_percent;
  Measurement& measurement = measurements_[node];
  measurement.last_descheduled_percent = percent;
  measurement.time = now;
  if (now - *start_time_ < kSettlingTime) return;
  measurement.min_descheduled_percent =
      std::min(measurement.min_descheduled_percent.value_or(percent), percent);
}

bool SlowdownHistory::may_return_work(const Slowdown& source, const NodeId& target_node,
                                      const Slowdown& target, int usual_percent,
                                      MonotonicTime now) const {
  if (!target.has_penalty) return true;
  if (start_time_ && now - *start_time_ < kMinMeasurementDuration) return false;
  const Slowdown predicted = predict_slowdown(target_node, target, now);
  return source.may_return_work_to(predicted) ||
         std::max<int>(predicted.descheduled_percent, kSlowPercent) <
             get_tolerated_percent(usual_percent);
}

Slowdown SlowdownHistory::predict_slowdown(const NodeId& node, Slowdown slowdown,
                                           MonotonicTime now) const {
  const auto found = measurements_.find(node);
  if (found == measurements_.end() || now - found->second.time >= kMeasurementRetention)
    return slowdown;
  const Measurement& measurement = found->second;
  const std::uint8_t last_percent = measurement.last_descheduled_percent;
  const std::uint8_t percent = slowdown.has_penalty
                                   ? last_percent
                                   : measurement.min_descheduled_percent.value_or(last_percent);
  if (percent >= kSlowPercent)
    slowdown.descheduled_percent = std::max(slowdown.descheduled_percent, percent);
  return slowdown;
}

}  // namespace chainkeeper
