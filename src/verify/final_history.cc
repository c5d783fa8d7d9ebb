#include "verify/final_history.h"

#include <fmt/core.h>

namespace chainkeeper {

void read_final_history(HistoryCollector& collector, const std::vector<StampPosition>& positions,
                        const std::function<void(const std::function<bool()>&)>& wait_until,
                        Duration progress_timeout, const std::function<MonotonicTime()>& get_time) {
  collector.read_final_state(positions);
  std::uint64_t progress_count = collector.get_progress_count();
  MonotonicTime progress_time = get_time();
  wait_until([&] {
    if (collector.poll()) return true;
    const MonotonicTime now = get_time();
    if (collector.get_progress_count() != progress_count) {
      progress_count = collector.get_progress_count();
      progress_time = now;
    } else if (now - progress_time > progress_timeout) {
      throw HistoryTimeoutError(fmt::format("{} did not arrive in {} s", collector.describe_wait(),
                                            to_seconds(progress_timeout)));
    }
    return false;
  });
}

}  // namespace chainkeeper
