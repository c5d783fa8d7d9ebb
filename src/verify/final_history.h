#pragma once

#include <functional>
#include <stdexcept>
#include <vector>

#include "net/socket_transport.h"
#include "verify/history_collector.h"

namespace chainkeeper {

class HistoryTimeoutError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Completes the history of `collector`, whose client `wait_until` drives. Throws
// HistoryTimeoutError if neither an event nor a snapshot arrives for `progress_timeout`.
void read_final_history(HistoryCollector& collector, const std::vector<StampPosition>& positions,
                        const std::function<void(const std::function<bool()>&)>& wait_until,
                        Duration progress_timeout = 60s,
                        const std::function<MonotonicTime()>& get_time = get_monotonic_time);

}  // namespace chainkeeper
