#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper {

// A keyed hash of a subscriber's host key.
using SubscriberHash = std::uint32_t;

// A cost is an estimate of the cluster's CPU time in microseconds, and a load is a cost per second.
struct SubscriberLoad {
  // `baseline_cost` decays exponentially with the first time constant, the others with the second.
  static constexpr Duration kBaselinePeriod = 10s;
  static constexpr Duration kRecentPeriod = 2s;

  SubscriberHash subscriber = 0;
  std::uint32_t update_tick = 0;
  float baseline_cost = 0;               // Of its traffic before any shedding.
  float uncongested_cost = 0;            // Of its traffic outside any episode.
  float recent_cost = 0;                 // Of the packets that were processed or shed in `episode`.
  std::array<float, 2> sparse_costs{};   // The part that sparse flows offered, by direction.
  std::uint16_t episode = 0;             // See OverloadController::get_episode.
  std::uint16_t mean_reported_cost = 0;  // Of the last few packets; see Context::report_cost.
  std::uint16_t mean_sparse_reported_cost = 0;  // The same for its sparse flows, in congestion.
};

// A set-associative table of fixed size. A new subscriber evicts the least loaded one of its set.
class SubscriberLoads {
 public:
  // Both decay the sums of the result up to `now`.
  SubscriberLoad* find(SubscriberHash subscriber, MonotonicTime now);
  SubscriberLoad& find_or_insert(SubscriberHash subscriber, MonotonicTime now);

 private:
  static constexpr std::size_t kSetCount = 1U << 16U;

  struct alignas(64) Set {
    std::array<SubscriberLoad, 4> loads;
  };

  std::vector<Set> sets_ = std::vector<Set>(kSetCount);
};

}  // namespace chainkeeper
