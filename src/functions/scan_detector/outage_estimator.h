// Tells an outage from scanners, for a group of subscribers that share a path.
//
// Scanners add failures, and take no answers away. An outage does both: the answer rate collapses,
// and then the subscribers that used to get answers fail. Congestion counts as an outage if many of
// the timeouts get a late answer.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "chainkeeper/time.h"
#include "operations.h"
#include "silence_detector.h"

namespace chainkeeper::scan_detector {

// Outcomes are counted in slices of this length.
inline Duration get_slice_duration(Milliseconds attempt_timeout) {
  return std::max<Duration>(attempt_timeout, Milliseconds{1}) / 12 * 4;
}

// Outcomes within one slice. Each subscriber counts at most once per slice in each source count.
struct OutcomeSample {
  Time first_answer_time = kNever;
  Time last_failed_attempt_time;
  std::uint32_t answer_count = 0;
  std::uint32_t late_answer_count = 0;
  std::uint32_t failure_count = 0;
  std::uint32_t served_source_count = 0;     // Answered, with no failure since the previous answer.
  std::uint32_t failing_source_count = 0;    // With a failure of FailureClass::kUsual.
  std::uint32_t reputable_source_count = 0;  // Of the failing ones: those usually answered.

  OutcomeSample& operator+=(const OutcomeSample& other);
};

class OutageEstimator {
 public:
  // A sample from before the current slice counts in the current one.
  void add_sample(const OutcomeSample& sample, Time time, Duration slice_duration);

  // Returns the latest outage. While it lasts, its end is shortly after the last failed attempt.
  const Outage& get_outage() const { return outage_; }

  // Returns when the row may expire if no sample follows.
  Time get_deadline(Duration slice_duration) const;

 private:
  void close_slice(Duration slice_duration);
  void extend_outage(Duration slice_duration);

  OutcomeSample sample_;  // Of the current slice.
  Time slice_end_;
  Time previous_first_answer_time_ = kNever;
  std::uint32_t previous_served_source_count_ = 0;
  std::uint32_t was_congested_ = 0;  // In the previous slice.
  std::int64_t baseline_ = 0;        // The usual answers per slice, in fixed point.
  Time collapse_start_ = kNever;     // Every slice since then had few answers or congestion.
  Outage outage_;
};

template <typename Value>
using ByIpVersion = std::array<Value, 2>;

// The version is that of the upstream, and so of the target. With NAT64 the subscriber has another.
inline std::size_t get_ip_version_index(bool is_ipv4) { return is_ipv4 ? 0 : 1; }

// Adds one partition's outcomes to the estimators of the whole cluster.
struct ReportOutcomes {
  static constexpr std::uint8_t kCode = 10;
  using Result = ByIpVersion<Outage>;

  ByIpVersion<OutcomeSample> samples;
  ByIpVersion<SilenceSample> silence_samples;
  Time partition_time;
  Milliseconds attempt_timeout{};
  std::uint32_t reserved = 0;

  static std::uint64_t get_shard_key() { return 0; }
};

}  // namespace chainkeeper::scan_detector
