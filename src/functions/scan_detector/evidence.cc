#include "evidence.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <utility>

#include "chainkeeper/context.h"

namespace chainkeeper::scan_detector {
namespace {

// A shard ignores the phase.
constexpr TableOptions kExactOptions{.phase = Phase::kComplete};
constexpr TableOptions kSummaryOptions{.phase = Phase::kComplete, .expiry = Expiry::kDeferred};

constexpr std::uint16_t kBucketCount = 4096;
constexpr std::uint16_t kAllTargetsKey = kBucketCount;
constexpr std::uint16_t kLongerWindowKey = 3 * kBucketCount + 1;
constexpr std::uint32_t kMaxPartialScanCount = 65'536;
constexpr std::chrono::hours kPartialScanRetention{24};

// Rounding saves most writes of a deadline.
Time get_retention_end(Milliseconds window, Time now) {
  return std::chrono::ceil<std::chrono::seconds>(now + window + kMaxOutcomeDelay);
}

std::uint16_t get_source_bucket(HostId source) {
  return (hash_value(source) >> 32U) % kBucketCount;  // The low bits select the shard.
}

std::uint16_t get_partial_scan_key(HostId source) {
  return kAllTargetsKey + 1 + get_source_bucket(source);
}

std::uint16_t get_untracked_source_key(HostId source) {
  return get_partial_scan_key(source) + kBucketCount;
}

// The last quarter of the target table is reserved for sources that are at least halfway to the
// threshold, so that a flood of other sources cannot stop their detection.
std::size_t get_target_row_limit(const RecordFailure& failure, std::uint32_t target_count) {
  const std::size_t limit = failure.max_target_row_count;
  return 2 * target_count >= failure.rule.threshold ? limit : limit - limit / 4;
}

bool exceeds_ratio(const ScanQuery& query, std::uint32_t target_count, std::uint64_t answer_count) {
  return query.rule.exceeds_ratio(
      target_count, std::max<std::uint64_t>(answer_count, query.missing_answer_count));
}

}  // namespace

Evidence::Evidence(TableSetup& setup)
    : answers_(setup, "answers", kSummaryOptions),
      unknown_attempts_(setup, "unknown_attempts", kSummaryOptions),
      targets_(setup, "targets", kExactOptions),
      failures_(setup, "failures", kSummaryOptions),
      suspicions_(setup, "suspicions", kSummaryOptions),
      forgotten_times_(setup, "forgotten_times", kExactOptions),
      partial_scans_(setup, "partial_scans",
                     {.max_row_count = kMaxPartialScanCount,
                      .phase = Phase::kComplete,
                      .expiry = Expiry::kDeferred}),
      repeated_failures_(setup, "repeated_failures", SliceCounts::kSlicesPerWindow),
      // With one more slice, the count includes every target of an exact window.
      repeated_suspicions_(setup, "repeated_suspicions", SliceCounts::kSlicesPerWindow + 1),
      losses_(setup) {
  targets_.set_group_function([](const TargetKey& key) { return key.source; });
  targets_.set_expiry_handler([this](TargetRow target, Context&) { expire_target(target); });
  const auto forget_answers = [this](SliceTable::Row slices, Context&) {
    raise_forgotten_time(get_source_bucket(slices.get_key()),
                         slices->get_start(slices->get_last_index() + 1) + slices->get_window());
  };
  answers_.set_expiry_handler(forget_answers);
  unknown_attempts_.set_expiry_handler(forget_answers);
  partial_scans_.set_expiry_handler([this](const auto& partial_scan, Context&) {
    forget_partial_scan(partial_scan.get_key(), partial_scan->end_time);
  });
}

bool Evidence::add_target(const RecordFailure& failure, Time now) {
  const Milliseconds window = failure.parameters.window;
  const TargetKey key{failure.source, failure.target};
  TargetRow target = targets_.find(key);
  if (!target) {
    const Failures* known = failures_.peek(failure.source);
    const std::uint32_t target_count = known == nullptr ? 0 : known->window_target_count;
    if (target_count >= kMaxTargetsPerSource ||
        targets_.get_row_count() >= get_target_row_limit(failure, target_count)) {
      return false;
    }
    target = targets_.insert(key, now + window);
  }
  const FailuresRow failures = open_failures(failure, now);
  if (target->generation != failures->generation) *target = {.generation = failures->generation};
  target->is_retained = targets_.get_row_count() <= failure.max_target_row_count / 2;
  const Time time = std::clamp(failure.time, Time{Duration{1}}, std::max(now, Time{Duration{1}}));
  record_suspicion(target, failures, time, failure.is_unknown != 0);

  bool is_new = false;
  if (failure.is_unknown == 0) {
    repeated_failures_.add_failure(failure.source, target->failure_windows, target->failure_time,
                                   time, failures->slices, failures.get_deadline());
  }
  if (failure.is_unknown == 0 && time > target->failure_time) {
    is_new = target->is_in_window == 0 &&
             (target->failure_time == Time{} || target->failure_time + window <= time);
    if (target->failure_time != Time{}) failures->slices.remove_event(target->failure_time);
    failures->slices.add_events(time);
    target->failure_time = time;
    if (time + window > now) {
      if (std::exchange(target->is_in_window, 1) == 0) ++failures->window_target_count;
      target.set_deadline(time + window);
    }
  }
  if (target->is_in_window == 0)
    target.set_deadline(target->is_retained != 0 ? failures.get_deadline() : now + window);
  return is_new;
}

bool Evidence::withdraw_target(HostId source, const Target& target, Time time) {
  const TargetRow row = targets_.find({source, target});
  const FailuresRow failures = row ? failures_.find(source) : FailuresRow{};
  if (!failures || row->generation != failures->generation) return false;
  const bool has_failed =
      row->is_in_window != 0 ||
      (row->failure_time != Time{} && row->failure_time + failures->slices.get_window() > time);
  remove_target(row, failures);
  row.erase();
  return has_failed;
}

void Evidence::discard_targets(HostId source) {
  if (const FailuresRow failures = failures_.find(source))
    *failures = {SliceCounts(failures->slices.get_window()), 0, failures->generation + 1};
  if (const auto suspicions = suspicions_.find(source)) suspicions.erase();
  remove_target_summaries(source);
}

void Evidence::remove_target_summaries(HostId source) {
  if (const auto partial_scan = partial_scans_.find(source)) partial_scan.erase();
  repeated_failures_.remove_source(source);
  repeated_suspicions_.remove_source(source);
}

void Evidence::forget_source(HostId source) {
  losses_.forget_source(source);
  remove_target_summaries(source);
  targets_.visit_group(source, [](TargetRow target) { target.erase(); });
  if (const FailuresRow failures = failures_.find(source)) failures.erase();
  for (SliceTable* table : {&answers_, &unknown_attempts_, &suspicions_}) {
    if (const auto slices = table->find(source)) slices.erase();
  }
}

void Evidence::record_untracked_source(HostId source, Time now) {
  raise_forgotten_time(get_untracked_source_key(source), now);
}

void Evidence::add_untracked_attempts(HostId source, Milliseconds window, Time now) {
  const Time* time = forgotten_times_.peek(get_untracked_source_key(source));
  if (time != nullptr && now < get_retention_end(window, *time))
    add_unknown_attempts(source, *time, std::numeric_limits<std::uint16_t>::max(), window, now);
}

void Evidence::record_longer_window(Time end_time) {
  raise_forgotten_time(kLongerWindowKey, std::min(end_time, kNever));
}

void Evidence::raise_forgotten_time(std::uint16_t key, Time time) {
  Time& stored_time = *forgotten_times_.find_or_insert(key);
  stored_time = std::max(stored_time, time);
}

std::uint32_t Evidence::count_targets(HostId source) const {
  const Failures* failures = failures_.peek(source);
  if (failures == nullptr) return 0;
  const SliceCounts* suspicions = suspicions_.peek(source);
  return std::max({failures->window_target_count, failures->slices.count_events({}, kNever),
                   suspicions == nullptr ? 0 : suspicions->count_events({}, kNever)});
}

bool Evidence::record_partial_scan(const ScanQuery& query, std::uint32_t target_count, Time now) {
  const bool has_half = 2 * target_count >= query.rule.threshold;
  const bool is_late = !has_all_targets(query);
  if (!has_half && !is_late) return false;
  const Time deadline = std::chrono::ceil<std::chrono::hours>(now + kPartialScanRetention);
  const auto partial_scan = partial_scans_.find_or_insert(query.source, deadline);
  const Time end_time = std::chrono::ceil<std::chrono::seconds>(query.time) + query.window;
  if (!partial_scan) {
    if (has_half) forget_partial_scan(query.source, end_time);
    return is_late;
  }
  partial_scan.set_deadline(deadline);
  if (has_half) partial_scan->end_time = std::max(partial_scan->end_time, end_time);
  if (!is_late) return false;
  const Time* forgotten_time = forgotten_times_.peek(get_partial_scan_key(query.source));
  return partial_scan->end_time > query.time ||
         (forgotten_time != nullptr && *forgotten_time > query.time) ||
         2 * ++partial_scan->late_failure_count >= query.rule.threshold;
}

// The sources of one hash share the row, so they can get an alert too many, and none too few.
void Evidence::forget_partial_scan(HostId source, Time end_time) {
  if (end_time != Time{}) raise_forgotten_time(get_partial_scan_key(source), end_time);
}

bool Evidence::has_all_targets(const ScanQuery& query) const {
  const Time* forgotten_time = forgotten_times_.peek(kAllTargetsKey);
  const Failures* failures = failures_.peek(query.source);
  return (forgotten_time == nullptr || *forgotten_time <= query.time) &&
         (failures == nullptr || failures->slices.covers(query.time - query.window));
}

template <typename Predicate>
std::optional<ScanWindow> Evidence::search_slices(const ScanQuery& query, const SliceCounts& slices,
                                                  const RepeatCounts& repeats,
                                                  Predicate is_scan) const {
  const std::int64_t slice_count = repeats.get_slice_count();
  const std::int64_t first_index = slices.get_index(query.time);
  const std::int64_t last_index = std::min(first_index + slice_count - 1, slices.get_last_index());
  for (std::int64_t index = first_index; index <= last_index; ++index) {
    const std::uint32_t repeat_count = repeats.count_targets(query.source, index);
    // Only a failure completes a scan.
    if (index != first_index && slices.count_slices(index, index) == 0 &&
        repeat_count <= repeats.count_targets(query.source, index - 1)) {
      continue;
    }
    const std::uint32_t target_count =
        slices.count_slices(index - slice_count + 1, index) + repeat_count;
    if (target_count < query.rule.threshold) continue;
    const Time start = slices.get_start(index) - query.window;
    const Time end = slices.get_start(index + 1) + (query.end_time - query.time);
    const ScanWindow window = count_window(query.source, target_count, start, end);
    if (is_scan(window)) return window;
  }
  return std::nullopt;
}

std::optional<ScanWindow> Evidence::find_proven_scan(const ScanQuery& query, Time now) const {
  const Failures* failures = failures_.peek(query.source);
  if (failures == nullptr ||
      (query.rule.is_version_4 != 0 && failures->slices.get_window() != query.window)) {
    return std::nullopt;
  }
  const auto is_scan = [&](const ScanWindow& window) {
    return exceeds_ratio(query, window.target_count,
                         std::uint64_t{window.answer_count} + window.unknown_count) &&
           has_all_answers(query, window);
  };
  // The window that ends now is exact. An earlier one has the resolution of a slice.
  if (failures->window_target_count >= query.rule.threshold) {
    const Time start = query.time - query.window;
    ScanWindow window = count_window(query.source, failures->window_target_count, start, kNever);
    window.end_time = std::max(query.end_time, now);
    if (is_scan(window)) return window;
  }
  if (query.time >= now) return std::nullopt;
  return search_slices(query, failures->slices, repeated_failures_, is_scan);
}

std::optional<ScanWindow> Evidence::find_possible_scan(const ScanQuery& query) const {
  const Failures* failures = failures_.peek(query.source);
  const SliceCounts* suspicions = suspicions_.peek(query.source);
  if (failures == nullptr) return std::nullopt;
  const auto is_scan = [&](const ScanWindow& window) {
    return exceeds_ratio(query, window.target_count, window.answer_count) &&
           (suspicions != nullptr || !has_all_answers(query, window) ||
            (query.rule.is_version_4 != 0 && window.unknown_count > 0));
  };
  return search_slices(query, suspicions == nullptr ? failures->slices : *suspicions,
                       repeated_suspicions_, is_scan);
}

void Evidence::add_events(SliceTable& table, HostId source, Time time, std::uint32_t count,
                          Milliseconds window, Time now) {
  const Time deadline = get_retention_end(window, now);
  const SliceTable::Row slices = table.find_or_insert(source, deadline);
  slices.set_deadline(deadline);
  if (slices->get_window() == Milliseconds::zero()) *slices = SliceCounts(window);
  if (slices->get_window() != window) *slices = slices->convert_slices(window, now);
  slices->add_events(time, count);
}

// After a reload of `window` the targets start from none, and so can only be too few.
Evidence::FailuresRow Evidence::open_failures(const RecordFailure& failure, Time now) {
  const HostId source = failure.source;
  const Milliseconds window = failure.parameters.window;
  const Time deadline = get_retention_end(window, now);
  const FailuresRow failures = failures_.find_or_insert(source, deadline);
  failures.set_deadline(std::max(failures.get_deadline(), deadline));
  if (failures->slices.get_window() != window) {
    if (failures->slices.get_window() != Milliseconds::zero())
      failure.rule.is_version_4 != 0 ? discard_targets(source) : remove_target_summaries(source);
    failures->slices = SliceCounts(window);
    if (const auto suspicions = suspicions_.find(source)) suspicions.erase();
  }
  return failures;
}

void Evidence::record_suspicion(TargetRow target, FailuresRow failures, Time time,
                                bool is_unknown) {
  SliceTable::Row suspicions = suspicions_.find(failures.get_key());
  if (is_unknown) {
    // Without an unknown attempt, each suspicion_time is the failure_time.
    if (!suspicions) {
      suspicions = suspicions_.insert(failures.get_key(), failures.get_deadline());
      *suspicions = failures->slices;
    }
    suspicions.set_deadline(failures.get_deadline());
  }
  repeated_suspicions_.add_failure(failures.get_key(), target->suspicion_windows,
                                   target->suspicion_time, time, failures->slices,
                                   failures.get_deadline());
  if (time <= target->suspicion_time) return;
  if (suspicions) {
    if (target->suspicion_time != Time{}) suspicions->remove_event(target->suspicion_time);
    suspicions->add_events(time);
  }
  target->suspicion_time = time;
}

void Evidence::expire_target(TargetRow target) {
  if (target->is_in_window == 0 && target->is_retained != 0) {
    const Time window_end =
        std::chrono::ceil<std::chrono::seconds>(target.get_deadline() - kMaxOutcomeDelay);
    const Time* forgotten_time = forgotten_times_.peek(kAllTargetsKey);
    if (forgotten_time == nullptr || *forgotten_time < window_end)
      *forgotten_times_.find_or_insert(kAllTargetsKey) = window_end;
  }
  const FailuresRow failures = failures_.find(target.get_key().source);
  if (!failures || target->generation != failures->generation) return;
  if (std::exchange(target->is_in_window, 0) != 0) {
    --failures->window_target_count;
    const Time window_end = target->suspicion_time + failures->slices.get_window();
    const Time deadline =
        std::min<Time>(target->is_retained != 0 ? window_end + kMaxOutcomeDelay : window_end,
                       failures.get_deadline());
    if (deadline > target.get_deadline()) return target.set_deadline(deadline);
  }
  remove_target(target, failures);
}

void Evidence::remove_target(TargetRow target, FailuresRow failures) {
  if (target->is_in_window != 0) --failures->window_target_count;
  repeated_failures_.remove_target(failures.get_key(), target->failure_windows,
                                   target->failure_time);
  repeated_suspicions_.remove_target(failures.get_key(), target->suspicion_windows,
                                     target->suspicion_time);
  if (target->failure_time != Time{}) failures->slices.remove_event(target->failure_time);
  if (const auto suspicions = suspicions_.find(failures.get_key()))
    suspicions->remove_event(target->suspicion_time);
}

bool Evidence::has_lost_answer(HostId source, AttemptClassMask class_mask, Time start,
                               Time end) const {
  return losses_.has_lost_answer(source, class_mask, start, end) ||
         losses_.has_lost_sender([&](const RecordLostSender& loss) {
           return (class_mask >> static_cast<unsigned>(loss.attempt_class) & 1U) != 0 &&
                  std::max(start, loss.start) <= std::min(end, loss.end) &&
                  targets_.peek({source, loss.target}) != nullptr;
         });
}

bool Evidence::has_all_answers(const ScanQuery& query, const ScanWindow& window) const {
  const Time start = window.start_time;
  if (losses_.has_loss(start, window.end_time) ||
      has_lost_answer(query.source, query.failed_class_mask, start, window.end_time)) {
    return false;
  }
  // The rows of a shorter window do not show how far back their answers went.
  const Time* change_time = forgotten_times_.peek(kLongerWindowKey);
  const bool had_shorter_window = change_time != nullptr && start < *change_time;
  const Time* forgotten_time = forgotten_times_.peek(get_source_bucket(query.source));
  if (forgotten_time != nullptr &&
      *forgotten_time > (had_shorter_window ? start : start + query.window)) {
    return false;
  }
  return std::ranges::all_of(
      std::array{&answers_, &unknown_attempts_}, [&](const SliceTable* table) {
        const SliceCounts* slices = table->peek(query.source);
        return slices == nullptr || (!had_shorter_window && slices->covers(start));
      });
}

ScanWindow Evidence::count_window(HostId source, std::uint32_t target_count, Time start,
                                  Time end) const {
  const auto count_events = [&](const SliceTable& table) {
    const SliceCounts* slices = table.peek(source);
    return slices == nullptr ? 0 : slices->count_events(start, end - Duration{1});
  };
  return {start, end,
          static_cast<std::uint16_t>(std::min<std::uint32_t>(target_count, kMaxTargetsPerSource)),
          count_events(answers_), count_events(unknown_attempts_)};
}

}  // namespace chainkeeper::scan_detector
