#pragma once

#include <algorithm>
#include <map>

#include "base/monotonic_time.h"
#include "base/node_id.h"

namespace chainkeeper {

// Every store node may monitor its link to the same client. The client's answers name an interval
// at which all those nodes together send it one heartbeat per kIntervalPerSender.
class PingBudget {
 public:
  void record_sender(const SocketAddress& sender, MonotonicTime now) {
    ping_times_[sender] = now;
    if (now < next_expiry_time_) return;
    const Duration retention = kMinRetention + 2 * get_interval();
    next_expiry_time_ = now + kMinRetention;
    std::erase_if(ping_times_, [&](const auto& entry) { return now - entry.second > retention; });
  }

  Duration get_interval() const {
    return std::max(static_cast<int>(ping_times_.size()), 1) * kIntervalPerSender;
  }

 private:
  static constexpr Duration kIntervalPerSender = 2ms;
  static constexpr Duration kMinRetention = 500ms;

  std::map<SocketAddress, MonotonicTime> ping_times_;
  MonotonicTime next_expiry_time_;
};

}  // namespace chainkeeper
