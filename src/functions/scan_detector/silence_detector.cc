#include "silence_detector.h"

#include <algorithm>

namespace chainkeeper::scan_detector {
namespace {

// They are at least a slice apart, so simultaneous bursts are no outage.
constexpr std::uint64_t kMinConfirmationCount = 3;
// Without a failure for this many slices, the silence is that of an idle network.
constexpr int kMaxFailureGapCount = 8;

}  // namespace

SilenceSample& SilenceSample::operator+=(const SilenceSample& other) {
  first_reply_time = std::min(first_reply_time, other.first_reply_time);
  last_reply_time = std::max(last_reply_time, other.last_reply_time);
  first_failed_attempt_time = std::min(first_failed_attempt_time, other.first_failed_attempt_time);
  min_failing_source = std::min(min_failing_source, other.min_failing_source);
  max_failing_source = std::max(max_failing_source, other.max_failing_source);
  return *this;
}

void SilenceDetector::add_sample(const SilenceSample& sample, Time time, Duration slice_duration) {
  time = std::clamp(time, Time{}, kNever);
  const bool has_ended = sample.last_reply_time >= silence_start_;
  const bool is_idle = time > last_failure_time_ + kMaxFailureGapCount * slice_duration;
  if (has_ended && !is_idle && confirmation_count_ >= kMinConfirmationCount) {
    outage_.end = sample.first_reply_time;
  }
  if (has_ended || is_idle) {
    silence_start_ = kNever;
    failures_ = {};
    confirmation_count_ = 0;
  }
  last_reply_time_ = std::max(last_reply_time_, sample.last_reply_time);
  if (sample.first_failed_attempt_time == kNever ||
      sample.first_failed_attempt_time <= last_reply_time_) {
    return;
  }

  last_failure_time_ = std::max(last_failure_time_, time);
  silence_start_ = std::min(silence_start_, sample.first_failed_attempt_time);
  failures_ += sample;
  if (failures_.has_several_failing_sources() && time >= confirmation_time_ + slice_duration) {
    failures_ = {};
    confirmation_time_ = time;
    ++confirmation_count_;
  }
  if (confirmation_count_ >= kMinConfirmationCount) {
    outage_ = {silence_start_, last_failure_time_ + slice_duration};
  }
}

}  // namespace chainkeeper::scan_detector
