#include "outage_estimator.h"

namespace chainkeeper::scan_detector {
namespace {

constexpr std::uint32_t kMinSourcesToStart = 5;
constexpr std::uint32_t kMinSourcesToContinue = 2;
constexpr std::uint64_t kMinFailingPerServedSource = 4;
constexpr std::uint64_t kMaxFailuresPerLateAnswer = 5;  // More late answers than a scanner gets.

// These are in slices.
constexpr int kLateAnswerAgeCount = 4;  // Its own slice, and the timeout.
constexpr int kExtrapolationCount = 2;  // Covers the age of a partition's copy of the outage.
constexpr int kContinuationCount = 8;   // Longer than a failure takes to become known.
constexpr int kRelapseCount = 60;
constexpr int kIdleCount = 300;

constexpr std::int64_t kBaselineScale = std::int64_t{1} << 20;

// The baseline moves by one over these per slice.
constexpr std::int64_t kRiseDivisor = 4;
constexpr std::int64_t kFallDivisor = 64;
constexpr std::int64_t kOutageFallDivisor = 16384;

}  // namespace

OutcomeSample& OutcomeSample::operator+=(const OutcomeSample& other) {
  first_answer_time = std::min(first_answer_time, other.first_answer_time);
  last_failed_attempt_time = std::max(last_failed_attempt_time, other.last_failed_attempt_time);
  answer_count += other.answer_count;
  late_answer_count += other.late_answer_count;
  failure_count += other.failure_count;
  served_source_count += other.served_source_count;
  failing_source_count += other.failing_source_count;
  reputable_source_count += other.reputable_source_count;
  return *this;
}

void OutageEstimator::add_sample(const OutcomeSample& sample, Time time, Duration slice_duration) {
  time = std::clamp(time, Time{}, kNever);
  if (time >= get_deadline(slice_duration)) {
    *this = {};
    slice_end_ = time - time.time_since_epoch() % slice_duration + slice_duration;
  }
  while (time >= slice_end_) close_slice(slice_duration);
  sample_ += sample;
  sample_.last_failed_attempt_time = std::min(sample_.last_failed_attempt_time, slice_end_);
  extend_outage(slice_duration);
}

Time OutageEstimator::get_deadline(Duration slice_duration) const {
  return slice_end_ + kIdleCount * slice_duration;
}

void OutageEstimator::close_slice(Duration slice_duration) {
  const bool is_outage = slice_end_ < outage_.end + kContinuationCount * slice_duration;
  const std::int64_t answer_rate = sample_.answer_count * kBaselineScale;
  // Traffic may stay below the baseline after an outage.
  const bool has_resumed = is_outage && previous_first_answer_time_ == kNever &&
                           sample_.answer_count >= 2 * kMinSourcesToStart;
  const std::int64_t collapsed_rate = is_outage ? baseline_ / 4 * 3 : baseline_ / 2;
  const bool is_congested =
      sample_.failing_source_count >= kMinSourcesToStart &&
      sample_.failure_count < kMaxFailuresPerLateAnswer * sample_.late_answer_count;
  if (is_congested) {
    collapse_start_ = std::min(collapse_start_, slice_end_ - kLateAnswerAgeCount * slice_duration);
  } else if (answer_rate <= collapsed_rate && !has_resumed) {
    collapse_start_ = std::min(collapse_start_, slice_end_ - slice_duration);
  } else {
    collapse_start_ = kNever;
    outage_.end = std::min({outage_.end, previous_first_answer_time_, sample_.first_answer_time});
  }
  const std::int64_t fall_divisor = is_outage ? kOutageFallDivisor : kFallDivisor;
  baseline_ += (answer_rate - baseline_) / (answer_rate > baseline_ ? kRiseDivisor : fall_divisor);
  previous_first_answer_time_ = sample_.first_answer_time;
  previous_served_source_count_ = sample_.served_source_count;
  was_congested_ = is_congested;
  sample_ = {};
  slice_end_ += slice_duration;
}

void OutageEstimator::extend_outage(Duration slice_duration) {
  // The answers that a stall of the cluster has held back precede its timeouts, all at once.
  if (was_congested_ == 0 && sample_.answer_count * kBaselineScale > 2 * baseline_) return;
  if (sample_.last_failed_attempt_time < collapse_start_ ||
      sample_.failing_source_count <= kMinFailingPerServedSource * previous_served_source_count_) {
    return;
  }
  // The outage may have begun within the slice before the collapse.
  const Time start = collapse_start_ - slice_duration;
  const Duration age = slice_end_ - std::max(outage_.end, Time{});
  const bool continues = outage_.start == start && age < kContinuationCount * slice_duration &&
                         sample_.failing_source_count >= kMinSourcesToContinue;
  // An earlier outage, or congestion, has cost the subscribers their reputation.
  const bool is_relapse = outage_.end != Time{} && age < kRelapseCount * slice_duration;
  const std::uint32_t source_count = is_relapse || was_congested_ != 0
                                         ? sample_.failing_source_count
                                         : sample_.reputable_source_count;
  if (continues || source_count >= kMinSourcesToStart) {
    outage_ = {start, sample_.last_failed_attempt_time + kExtrapolationCount * slice_duration};
  }
}

}  // namespace chainkeeper::scan_detector
