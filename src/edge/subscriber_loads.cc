#include "edge/subscriber_loads.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kTickDuration = 32ms;

void decay_costs(SubscriberLoad& load, MonotonicTime now) {
  const auto tick = static_cast<std::uint32_t>(now.time_since_epoch() / kTickDuration);
  const auto tick_count = static_cast<std::int32_t>(tick - std::exchange(load.update_tick, tick));
  if (tick_count <= 0) return;
  const auto get_factor = [&](Duration period) {
    return std::exp(
        static_cast<float>(-tick_count * to_seconds(kTickDuration) / to_seconds(period)));
  };
  load.baseline_cost *= get_factor(SubscriberLoad::kBaselinePeriod);
  const float recent_factor = get_factor(SubscriberLoad::kRecentPeriod);
  load.uncongested_cost *= recent_factor;
  load.recent_cost *= recent_factor;
  for (float& cost : load.sparse_costs) cost *= recent_factor;
}

}  // namespace

SubscriberLoad* SubscriberLoads::find(SubscriberHash subscriber, MonotonicTime now) {
  for (SubscriberLoad& load : sets_[subscriber % kSetCount].loads) {
    if (load.subscriber != subscriber) continue;
    decay_costs(load, now);
    return &load;
  }
  return nullptr;
}

SubscriberLoad& SubscriberLoads::find_or_insert(SubscriberHash subscriber, MonotonicTime now) {
  if (SubscriberLoad* load = find(subscriber, now)) return *load;
  auto& loads = sets_[subscriber % kSetCount].loads;
  for (SubscriberLoad& load : loads) decay_costs(load, now);
  SubscriberLoad& evicted = *std::ranges::min_element(
      loads, {}, [](const SubscriberLoad& load) { return load.baseline_cost + load.recent_cost; });
  return evicted = {subscriber, evicted.update_tick};
}

}  // namespace chainkeeper
