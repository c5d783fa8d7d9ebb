#include "backlog_evidence.h"

#include <algorithm>

#include "chainkeeper/context.h"

namespace chainkeeper::scan_detector {
namespace {

constexpr int kBacklogSliceCount = 32;  // Per window.
constexpr std::uint32_t kMaxForgottenSourceCount = 1'000'000;
constexpr std::chrono::hours kRetention{1};
constexpr std::uint32_t kMaxOldSourceCount = 250'000;
constexpr std::chrono::days kOldAnswerRetention{1};

}  // namespace

BacklogEvidence::BacklogEvidence(TableSetup& setup)
    : targets_(setup, "late_targets"),
      slices_(setup, "late_target_counts"),
      answers_(setup, "forgotten_answers", {.max_row_count = kMaxForgottenSourceCount}),
      unknown_answer_time_(setup, "unknown_answer_time"),
      old_answers_(setup, "old_answers", {.max_row_count = kMaxOldSourceCount}) {
  targets_.set_group_function([](const TargetKey& key) { return key.source; });
  targets_.set_expiry_handler([this](const auto& target, Context&) {
    remove_target({target.get_key().source, *target});
  });
  answers_.set_expiry_handler([this](const auto& answers, Context& context) {
    record_old_answers(answers.get_key(), *answers, context.get_time());
  });
  old_answers_.set_expiry_handler(
      [this](const auto& answers, Context&) { record_unknown_answers(answers->last_time); });
}

std::uint16_t BacklogEvidence::record_failure(const RecordFailure& failure, Time now) {
  const Duration window = failure.parameters.window;
  const Duration slice = window / kBacklogSliceCount;
  const Time time = std::clamp(failure.partition_time, Time{}, now);
  if (slice == Duration::zero()) return 0;
  const bool is_late = now - time > slice;
  const std::size_t row_limit = failure.max_target_row_count;
  const SliceKey key{failure.source, time - time.time_since_epoch() % slice};
  auto target = targets_.find({failure.source, failure.target});
  if (target) {
    remove_target({failure.source, *target});
  } else {
    if (targets_.get_row_count() >= (is_late ? row_limit : row_limit / 2)) return 0;
    target = targets_.insert({failure.source, failure.target});
  }
  *target = key.start;
  // The shorter retention keeps capacity for the latest targets.
  const bool is_sparse = targets_.get_row_count() <= row_limit / 8;
  target.set_deadline(now + window + (is_sparse ? kRetention : window));
  ++*slices_.find_or_insert(key);
  return is_late ? count_targets(key, slice) : 0;
}

std::optional<Time> BacklogEvidence::withdraw_target(HostId source, const Target& target) {
  const auto row = targets_.find({source, target});
  if (!row) return std::nullopt;
  const Time slice_start = *row;
  remove_target({source, slice_start});
  row.erase();
  return slice_start;
}

void BacklogEvidence::discard_targets(HostId source) {
  targets_.visit_group(source, [&](const auto& target) {
    remove_target({source, *target});
    target.erase();
  });
}

void BacklogEvidence::record_forgotten_answers(HostId source, std::uint64_t answer_count,
                                               Time last_time, Time now) {
  if (answer_count == 0) return;
  const auto answers = answers_.find_or_insert(source);
  if (!answers) return record_unknown_answers(last_time);
  *answers = {answers->count + answer_count, last_time};
  answers.set_deadline(now + kRetention);
}

std::optional<std::uint64_t> BacklogEvidence::count_forgotten_answers(HostId source,
                                                                      Time start) const {
  const Time* unknown_time = unknown_answer_time_.peek({});
  if (unknown_time != nullptr && *unknown_time >= start) return std::nullopt;
  const Answers* answers = answers_.peek(source);
  const Answers* old_answers = old_answers_.peek(source);
  return (answers == nullptr ? 0 : answers->count) +
         (old_answers == nullptr || old_answers->last_time < start ? 0 : old_answers->count);
}

std::uint16_t BacklogEvidence::count_targets(const SliceKey& key, Duration slice) const {
  std::array<std::uint32_t, 2 * kBacklogSliceCount - 1> counts{};
  std::uint32_t window_count = 0;
  std::uint32_t max_count = 0;
  for (int index = 0; index < std::ssize(counts); ++index) {
    const Time start = key.start + (index + 1 - kBacklogSliceCount) * slice;
    if (const std::uint32_t* count = slices_.peek({key.source, start})) counts[index] = *count;
    window_count += counts[index];
    if (index >= kBacklogSliceCount) window_count -= counts[index - kBacklogSliceCount];
    max_count = std::max(max_count, window_count);
  }
  return std::min<std::uint32_t>(max_count, kMaxTargetsPerSource);
}

void BacklogEvidence::remove_target(const SliceKey& key) {
  if (const auto count = slices_.find(key); count && --*count == 0) count.erase();
}

void BacklogEvidence::record_old_answers(HostId source, const Answers& answers, Time now) {
  const auto row = old_answers_.find_or_insert(source);
  if (!row) return record_unknown_answers(answers.last_time);
  *row = {row->count + answers.count, answers.last_time};
  row.set_deadline(now + kOldAnswerRetention);
}

void BacklogEvidence::record_unknown_answers(Time last_time) {
  Time& time = *unknown_answer_time_.find_or_insert({});
  time = std::max(time, last_time);
}

}  // namespace chainkeeper::scan_detector
