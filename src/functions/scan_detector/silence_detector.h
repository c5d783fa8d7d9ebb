// Detects a total outage, which needs no earlier answers: several subscribers keep failing, and no
// subscriber gets any reply.
#pragma once

#include <cstdint>

#include "chainkeeper/time.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

struct SilenceSample {
  Time first_reply_time = kNever;
  Time last_reply_time;
  Time first_failed_attempt_time = kNever;
  HostId min_failing_source{~std::uint64_t{0}};
  HostId max_failing_source{};

  SilenceSample& operator+=(const SilenceSample& other);
  bool has_several_failing_sources() const { return min_failing_source < max_failing_source; }
};

class SilenceDetector {
 public:
  void add_sample(const SilenceSample& sample, Time time, Duration slice_duration);

  // Returns the latest outage.
  const Outage& get_outage() const { return outage_; }

 private:
  Time last_reply_time_;
  Time last_failure_time_;
  Time silence_start_ = kNever;  // The first of the failed attempts since the last reply.
  SilenceSample failures_;       // Since the last confirmation.
  Time confirmation_time_;
  std::uint64_t confirmation_count_ = 0;  // Each takes failures of several subscribers.
  Outage outage_;
};

}  // namespace chainkeeper::scan_detector
