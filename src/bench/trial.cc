#include "bench/trial.h"

namespace chainkeeper::bench {

void TrialResult::set_sent(const StreamCounters& counters, std::uint64_t unsent_count) {
  sent = counters;
  traffic.offered_count = sent.packet_count + unsent_count;
  traffic.stamped_count = traffic.forwarded_count + traffic.dropped_count;
  traffic.byte_count = sent.byte_count;
}

void TrialResult::merge(const TrialResult& other) {
  sent += other.sent;
  traffic.merge(other.traffic);
  late_count += other.late_count;
}

bool TrialResult::meets_limit() const {
  return traffic.stamped_count == traffic.offered_count &&
         static_cast<double>(late_count) <= kMaxLateShare * static_cast<double>(sent.packet_count);
}

}  // namespace chainkeeper::bench
