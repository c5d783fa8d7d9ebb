// The time that packets have recently spent inside the cluster.
#pragma once

#include <algorithm>
#include <chrono>

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class QueueingDelay {
 public:
  QueueingDelay(TableSetup& setup, const Settings& settings)
      : settings_(settings), round_trip_(setup, "queueing_delay") {}

  // Requires the context of a packet.
  void record_delay(const Context& context) {
    const Duration delay = context.get_queueing_delay();
    if (delay == Duration::zero()) [[likely]]
      return;
    const Time deadline = std::chrono::ceil<std::chrono::seconds>(context.get_time() + 2 * delay +
                                                                  settings_.attempt_timeout);
    const auto round_trip = round_trip_.find_or_insert({}, deadline);
    *round_trip = std::max(*round_trip, 2 * delay);
    round_trip.set_deadline(std::max(round_trip.get_deadline(), deadline));
  }

  // Returns how long a pending attempt and its answer may have waited together.
  Duration get_round_trip() const {
    const Duration* round_trip = round_trip_.peek({});
    return round_trip == nullptr ? Duration::zero() : *round_trip;
  }

 private:
  const Settings& settings_;
  Table<bool, Duration> round_trip_;  // One row.
};

}  // namespace chainkeeper::scan_detector
