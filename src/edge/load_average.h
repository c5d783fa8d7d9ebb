#pragma once

#include "base/monotonic_time.h"

namespace chainkeeper {

// What an edge has sent to a partition and received from it, in seconds of cost.
struct LoadTotals {
  double sent_base_cost = 0;
  double delivered_base_cost = 0;
  double reported_cost = 0;
  double outcome_count = 0;
};

// Exponentially decaying sums of LoadTotals. A stall changes neither the offered load nor the
// ratios.
class LoadAverage {
 public:
  explicit LoadAverage(Duration period) : period_seconds_(to_seconds(period)) {}

  void add_totals(const LoadTotals& totals, Duration elapsed) {
    const double factor = period_seconds_ / (period_seconds_ + to_seconds(elapsed));
    for (const auto field : {&LoadTotals::sent_base_cost, &LoadTotals::delivered_base_cost,
                             &LoadTotals::reported_cost, &LoadTotals::outcome_count}) {
      sums_.*field = (sums_.*field + totals.*field) * factor + kMinSum;
    }
  }

  // Returns the sent cost per time, with the reported cost that the outcomes suggest.
  double get_load() const {
    return sums_.sent_base_cost * (1 + sums_.reported_cost / sums_.delivered_base_cost) /
           period_seconds_;
  }
  Duration get_mean_reported_cost() const {
    return std::chrono::duration_cast<Duration>(1s * sums_.reported_cost /
                                                (1 + sums_.outcome_count));
  }

 private:
  static constexpr double kMinSum = 1e-18;  // Avoids divisions by 0, and subnormal numbers.

  double period_seconds_;
  LoadTotals sums_{.delivered_base_cost = kMinSum};
};

}  // namespace chainkeeper
