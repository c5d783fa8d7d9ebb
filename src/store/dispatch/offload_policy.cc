#include "store/dispatch/offload_policy.h"

#include <algorithm>
#include <utility>

#include "protocol/data_messages.h"

namespace chainkeeper {
namespace {

// The change of the share per second and percent of error. The loop's delay is about 50 ms.
constexpr double kGain = 0.1;
constexpr Duration kMaxStep = 100ms;
constexpr int kMinOwnerPercent = 50;
constexpr int kMarginPercent = 3;
// With a smaller difference of the utilizations, a wait only idles both instances.
constexpr int kUrgentExcessPercent = 15;
constexpr double kMaxCredit = 2;

}  // namespace

bool OffloadPolicy::is_switch_urgent(bool is_offloading) const {
  return (is_offloading ? -excess_percent_ : excess_percent_) >= kUrgentExcessPercent;
}

void OffloadPolicy::record_batch(bool is_offloaded, int owner_percent, int standby_percent,
                                 MonotonicTime now) {
  const Duration step = std::min(now - std::exchange(batch_time_, now), kMaxStep);
  excess_percent_ = owner_percent - standby_percent;
  const int error = std::min({excess_percent_ - kMarginPercent, owner_percent - kMinOwnerPercent,
                              kSaturatedPercent - standby_percent});
  share_ = std::clamp(share_ + kGain * error * to_seconds(step), 0.0, 1.0);
  const double credit = credit_ + share_ - (is_offloaded ? 1 : 0);
  credit_ = share_ == 0 ? 0 : std::clamp(credit, -kMaxCredit, kMaxCredit);
}

}  // namespace chainkeeper
