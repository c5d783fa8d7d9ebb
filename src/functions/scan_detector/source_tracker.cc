#include "source_tracker.h"

#include <algorithm>
#include <limits>
#include <utility>

#include <nlohmann/json.hpp>

#include "chainkeeper/context.h"

namespace chainkeeper::scan_detector {
namespace {

// A shard ignores the phase.
constexpr TableOptions kSourceTableOptions{.phase = Phase::kComplete};

const char* get_kind_name(BlockKind kind) {
  if (kind == BlockKind::kAlert) return "alert";
  return kind == BlockKind::kAutomatic ? "automatic" : "manual";
}

// The last quarter of the target table is reserved for sources that are at least halfway to the
// threshold, so that a flood of other sources cannot stop their detection.
std::size_t get_target_row_limit(const RecordFailure& operation, std::uint32_t target_count) {
  const std::size_t limit = operation.max_target_row_count;
  return 2 * target_count >= operation.rule.threshold ? limit : limit - limit / 4;
}

// Spreads the removal of sources that appeared together over a sixteenth of the window. Removing
// 400,000 rows at once stops the shard for 300 ms.
Duration get_removal_delay(HostId host, Duration window) {
  constexpr std::int64_t kStepCount = 4096;
  // The low bits of the hash select the shard.
  return window / 16 / kStepCount *
         static_cast<std::int64_t>((hash_value(host) >> 32U) % kStepCount);
}

}  // namespace

Duration SourceTracker::Source::get_remaining_block_time(Enforcement enforcement, Time now) const {
  const BlockKind kind = get_block_kind(now);
  const bool is_enforced =
      (kind == BlockKind::kManual && enforcement != Enforcement::kNone) ||
      (kind == BlockKind::kAutomatic && enforcement == Enforcement::kAllBlocks);
  return is_enforced && is_provisional == 0 ? block_end - now : Duration::zero();
}

SourceTracker::SourceTracker(TableSetup& setup, PresumedAnswers& presumed_answers,
                             BacklogEvidence* backlog)
    : presumed_answers_(presumed_answers),
      backlog_(backlog),
      sources_(setup, "sources", kSourceTableOptions),
      targets_(setup, "targets", kSourceTableOptions),
      samples_(setup, "samples", kSourceTableOptions),
      blocks_(setup, "blocks", kSourceTableOptions),
      refused_attempts_(setup),
      recent_detections_(setup, "recent_detections", kSourceTableOptions) {
  targets_.set_group_function([](const TargetKey& key) { return key.source; });
  set_expiry_handlers();
  set_describers();
}

void SourceTracker::set_expiry_handlers() {
  // A partition can lag the shard by any time. Its outcome sets a deadline again.
  sources_.set_expiry_handler([this](SourceRow source, Context& context) {
    if (source->has_pending_attempts()) return source.set_deadline(kNever);
    // The answers still count for the failures in a backlog, until these are a window old too.
    if (source->answered_count != 0)
      source.set_deadline(source->idle_deadline + source->window +
                          get_removal_delay(source.get_key(), source->window));
    if (source.get_deadline() <= context.get_time()) forget_answers(source, context.get_time());
  });
  targets_.set_expiry_handler([this](const auto& target, Context&) {
    const SourceRow source = sources_.find(target.get_key().source);
    if (source && source->generation == *target) --source->target_count;
  });
}

void SourceTracker::set_describers() {
  sources_.set_describer([](HostId host, const Source& source, Time now, Json& key, Json& value) {
    if (source.is_forgotten(now)) return;
    key = to_string(host);
    value = {{"attempts", source.attempt_count},
             {"answered", source.answered_count},
             {"failed", source.failed_count},
             {"refused", source.refused_count},
             {"blocked",
              source.get_remaining_block_time(Enforcement::kAllBlocks, now) > Duration::zero()}};
  });
  blocks_.set_describer([](HostId host, const Block& block, Time now, Json& key, Json& value) {
    if (now >= block.end) return;
    key = to_string(host);
    value = {{"kind", get_kind_name(block.kind)},
             {"start", format_time(block.start)},
             {"end", format_time(block.end)}};
  });
}

// A reload can have changed the allowlist or the mode since the detection.
template <typename Operation>
std::optional<Detection> SourceTracker::confirm_detection(DetectionRow recent,
                                                          const Operation& operation, Time now) {
  if (recent->detection.event_kind == EventKind::kNone) return std::nullopt;
  const bool has_loss = recent->attempt_time < operation.loss_time;
  if (has_loss) presume_answers(sources_.find(recent.get_key()), now);
  if (operation.enforcement == Enforcement::kNone || has_loss) {
    return withdraw_detection(recent, EventKind::kWithdrawnByOutage, now);
  }
  if (operation.watermark < recent->report_time) return std::nullopt;
  recent->detection.rule.block_kind =
      operation.enforcement == Enforcement::kAllBlocks ? BlockKind::kAutomatic : BlockKind::kAlert;
  return report_detection(recent, now);
}

std::optional<Refusal> SourceTracker::execute(const BeginAttempt& operation, Time now) {
  const bool is_tracked = operation.is_tracked != 0;
  const SourceRow source = is_tracked
                               ? find_or_add_source(operation.source, operation.parameters, now)
                               : sources_.find(operation.source);
  if (!source) return std::nullopt;
  std::optional<Detection> detection;
  if (source->get_block_kind(now) != BlockKind::kNone) {
    const DetectionRow recent = recent_detections_.find(operation.source);
    if (recent) detection = confirm_detection(recent, operation, now);
  }
  const Duration block_time = source->get_remaining_block_time(operation.enforcement, now);
  const bool is_refused = block_time > Duration::zero();
  if (is_tracked || is_refused) ++source->attempt_count;
  if (is_refused) ++source->refused_count;
  if (is_tracked && is_refused) refused_attempts_.insert({operation.sequence, operation.partition});
  if (source->get_block_kind(now) == BlockKind::kNone) return std::nullopt;
  return Refusal{block_time, detection.value_or(Detection{})};
}

std::optional<bool> SourceTracker::execute(const RecordAnswer& operation, Time now) {
  const SourceRow source = find_pending_source(operation.source, operation.attempt, now);
  if (!source) return std::nullopt;
  ++source->answered_count;
  source->add_answer(operation.partition_time, now);
  return std::nullopt;
}

std::optional<Detection> SourceTracker::execute(const RecordFailure& operation, Time now) {
  const bool is_new_attempt = operation.is_new_attempt != 0;
  const SourceRow source = is_new_attempt
                               ? find_or_add_source(operation.source, operation.parameters, now)
                               : find_pending_source(operation.source, operation.attempt, now);
  if (!source) return std::nullopt;
  if (is_new_attempt) ++source->attempt_count;
  ++source->failed_count;
  if (operation.is_lost != 0) {
    presumed_answers_.add_answers(operation.source, 1, operation.partition_time, source->window,
                                  now);
  }
  if (operation.rule.block_kind == BlockKind::kNone) return std::nullopt;
  if (source->get_block_kind(now) < operation.rule.block_kind) {
    record_target(source, operation, now);
    return detect_scan(source, operation, now);
  }
  // A failure never extends a block. It matters only if a late answer can follow it, or if its
  // target outlasts the block.
  const DetectionRow recent =
      is_new_attempt ? DetectionRow{} : recent_detections_.find(operation.source);
  if (!recent && now + source->window <= source->block_end) return std::nullopt;
  if (record_target(source, operation, now) && recent) ++recent->target_count;
  return std::nullopt;
}

std::optional<bool> SourceTracker::execute(const RecordRefusal& operation, Time now) {
  if (const SourceRow source = find_or_add_source(operation.source, operation.parameters, now)) {
    ++source->attempt_count;
    ++source->refused_count;
  }
  return std::nullopt;
}

std::optional<Duration> SourceTracker::execute(const QueryBlock& operation, Time now) {
  const Source* source = sources_.peek(operation.source);
  if (source == nullptr) return std::nullopt;
  return source->get_remaining_block_time(operation.enforcement, now);
}

std::optional<bool> SourceTracker::execute(const SetBlock& operation, Time now) {
  if (operation.duration == Milliseconds::zero()) return lift_block(operation.source, now);
  const SourceRow source = find_or_add_source(operation.source, operation.parameters, now);
  if (source) start_block(source, BlockKind::kManual, operation.duration, now);
  return static_cast<bool>(source);
}

// Once the event is out, only the ratio ends the block: a scan's few slow targets must not.
std::optional<Detection> SourceTracker::execute(const WithdrawTarget& operation, Time now) {
  const SourceRow source = sources_.find(operation.source);
  const auto target = targets_.find({operation.source, operation.target});
  const std::optional<Time> failure_time =
      backlog_ == nullptr ? std::nullopt
                          : backlog_->withdraw_target(operation.source, operation.target);
  if (!source) return std::nullopt;
  const bool has_target = target && *target == source->generation;
  if (operation.is_delayed != 0) {
    source->add_answer(operation.partition_time, now);
    if (!has_target) presumed_answers_.remove_answer(operation.source);
  }
  if (has_target) {
    target.erase();
    --source->target_count;
  } else if (!failure_time || *failure_time + source->window <= operation.partition_time) {
    return std::nullopt;
  }
  const DetectionRow recent = recent_detections_.find(operation.source);
  if (!recent) return std::nullopt;
  const DetectionRule& rule = recent->detection.rule;
  const bool is_reported = recent->detection.event_kind == EventKind::kNone;
  if (rule.exceeds_ratio(--recent->target_count, ++recent->answer_count) &&
      (is_reported || recent->target_count >= rule.threshold)) {
    return std::nullopt;
  }
  return withdraw_detection(recent, EventKind::kWithdrawnByAnswers, now);
}

std::optional<Detection> SourceTracker::execute(const ReviewBlock& operation, Time now) {
  if (operation.discards_targets != 0) {
    const SourceRow source = sources_.find(operation.source);
    if (source && source->get_block_kind(now) == BlockKind::kNone) {
      presume_answers(source, now);
      discard_targets(source);
    }
  }
  const DetectionRow recent = recent_detections_.find(operation.source);
  if (!recent) return std::nullopt;
  const auto has_caused_block = [&](const Outage& outage) {
    return outage.contains(recent->attempt_time);
  };
  if (std::ranges::any_of(operation.outages, has_caused_block)) {
    return withdraw_detection(recent, EventKind::kWithdrawnByOutage, now);
  }
  // The event may have to wait for longer than the block lasts.
  if (recent->detection.event_kind != EventKind::kNone) {
    recent.set_deadline(std::max(recent.get_deadline(),
                                 now + 2 * get_max_review_interval(operation.watermark, now)));
  }
  return confirm_detection(recent, operation, now);
}

std::optional<bool> SourceTracker::execute(const ImportBlock& operation, Time now) {
  const SourceRow source = find_or_add_source(
      operation.source, {operation.window, std::numeric_limits<std::uint32_t>::max()}, now);
  if (source && now < operation.end && source->get_block_kind(now) < operation.kind) {
    const Time start = std::clamp(operation.start, Time{}, now);
    start_block(source, operation.kind, std::min(operation.end, kNever) - start, start);
  }
  return std::nullopt;
}

std::optional<ImportBlock> SourceTracker::execute(const TakeBlock& operation, Time now) {
  const SourceRow source = sources_.find(operation.source);
  const Block* block = blocks_.peek(operation.source);
  if (!source || block == nullptr) return std::nullopt;
  const ImportBlock result{
      {operation.source}, block->start, block->end, source->window, block->kind};
  lift_block(operation.source, now);
  return result;
}

void SourceTracker::forget_source(HostId host, Time now) {
  // An event that waits for the partition's next packet can outlast its source's row.
  if (const DetectionRow recent = recent_detections_.find(host)) recent.erase();
  presumed_answers_.forget_source(host);
  const SourceRow source = sources_.find(host);
  if (!source) return;
  end_block(source, now);
  discard_targets(source);
  targets_.visit_group(host, [](const auto& target) { target.erase(); });
  source.erase();
}

SourceTracker::SourceRow SourceTracker::find_or_add_source(HostId host,
                                                           const SourceParameters& parameters,
                                                           Time now) {
  SourceRow source = sources_.find(host);
  if (!source) {
    if (sources_.get_row_count() >= parameters.max_row_count) return {};
    source = sources_.insert(host, now + parameters.window);
  } else if (source->is_forgotten(now)) {
    forget_answers(source, now);
    *source = {.answers = source->answers};
  }
  source->window = parameters.window;
  refresh_source(source, now);
  return source;
}

SourceTracker::SourceRow SourceTracker::find_pending_source(HostId host, AttemptId attempt,
                                                            Time now) {
  if (refused_attempts_.erase(attempt)) return {};
  const SourceRow source = sources_.find(host);
  // Without a pending attempt, this one began while the source table was full.
  if (!source || !source->has_pending_attempts()) return {};
  refresh_source(source, now);
  return source;
}

void SourceTracker::refresh_source(SourceRow source, Time now) {
  source->idle_deadline = std::max(source->idle_deadline, now + source->window);
  source.set_deadline(source->get_end() + get_removal_delay(source.get_key(), source->window));
}

bool SourceTracker::record_target(SourceRow source, const RecordFailure& operation, Time now) {
  const TargetKey key{operation.source, operation.target};
  const Time deadline = std::clamp(operation.partition_time, Time{}, now) + source->window;
  if (deadline <= now) return false;
  auto target = targets_.find(key);
  const bool is_new = !target || *target != source->generation;
  if (is_new) {
    if (source->target_count == kMaxTargetsPerSource) return false;
    if (!target) {
      if (targets_.get_row_count() >= get_target_row_limit(operation, source->target_count))
        return false;
      target = targets_.insert(key, deadline);
    }
    *target = source->generation;
    ++source->target_count;
  }
  target.set_deadline(is_new ? deadline : std::max(deadline, target.get_deadline()));
  return is_new;
}

SourceTracker::Samples SourceTracker::record_sample(SourceRow source, const Target& target,
                                                    Time now) {
  const auto samples = samples_.find_or_insert(source.get_key(), now + source->window);
  samples.set_deadline(now + source->window);
  // Overwrites an equal sample, or else the oldest, and moves it to the front.
  const auto replaced = std::find(samples->begin(), samples->end() - 1, target);
  *replaced = target;
  std::rotate(samples->begin(), replaced, replaced + 1);
  return *samples;
}

void SourceTracker::forget_answers(SourceRow source, Time now) {
  if (backlog_ == nullptr) return;
  backlog_->record_forgotten_answers(source.get_key(), source->answered_count,
                                     source->idle_deadline - source->window, now);
}

std::optional<SourceTracker::WindowCounts> SourceTracker::find_scan_window(
    SourceRow source, const RecordFailure& operation, std::uint16_t late_target_count,
    Time now) const {
  const DetectionRule& rule = operation.rule;
  const Time time = std::clamp(operation.partition_time, Time{}, now);
  const auto count_presumed_answers = [&](std::uint16_t target_count) {
    return presumed_answers_.count_answers(operation.source, target_count, rule.threshold, time,
                                           source->window);
  };
  if (source->target_count >= rule.threshold) {
    const std::uint32_t answer_count = source->answers.count_answers(time, source->window) +
                                       count_presumed_answers(source->target_count);
    const auto usual_count = std::max<std::uint32_t>(answer_count, operation.missing_answer_count);
    if (rule.exceeds_ratio(source->target_count, usual_count))
      return WindowCounts{source->target_count, answer_count};
  }
  if (late_target_count == 0 || late_target_count < rule.threshold) return std::nullopt;
  // The times of the earlier answers are no longer known, so all of them count. Only `answers` has
  // the late ones.
  const auto forgotten_count =
      backlog_->count_forgotten_answers(operation.source, time - source->window);
  if (!forgotten_count) return std::nullopt;
  const auto real_count =
      std::max<std::uint64_t>(*forgotten_count + source->answered_count,
                              source->answers.count_answers(time, source->window));
  const auto answer_count = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(real_count + count_presumed_answers(late_target_count), UINT32_MAX));
  if (!rule.exceeds_ratio(late_target_count, answer_count)) return std::nullopt;
  return WindowCounts{late_target_count, answer_count};
}

std::optional<Detection> SourceTracker::detect_scan(SourceRow source,
                                                    const RecordFailure& operation, Time now) {
  const std::uint16_t late_target_count =
      backlog_ == nullptr ? 0 : backlog_->record_failure(operation, now);
  if (std::max(source->target_count, late_target_count) + kSampleTargetCount <=
      operation.rule.threshold)
    return std::nullopt;
  const Samples samples = record_sample(source, operation.target, now);
  const auto counts = find_scan_window(source, operation, late_target_count, now);
  if (!counts) return std::nullopt;
  const auto [target_count, answer_count] = *counts;
  source->block_kind = operation.rule.block_kind;
  source->block_end = std::clamp(operation.report_time, now, now + kMaxEdgeLossReportDelay) +
                      operation.rule.block_duration;
  source->is_provisional = 1;
  refresh_source(source, now);
  const DetectionRow recent = recent_detections_.find_or_insert(source.get_key());
  recent.set_deadline(source->get_end());
  *recent = {.detection = {.attempt_count = source->attempt_count,
                           .answered_count = source->answered_count,
                           .failed_count = source->failed_count,
                           .refused_count = source->refused_count,
                           .rule = operation.rule,
                           .window = operation.parameters.window,
                           .window_answer_count = answer_count,
                           .window_target_count = target_count,
                           .samples = samples,
                           .event_kind = EventKind::kScan},
             .attempt_time = operation.attempt_time,
             .report_time = operation.report_time,
             .target_count = target_count,
             .answer_count = answer_count};
  return operation.report_time == Time{} ? report_detection(recent, now) : std::nullopt;
}

// Starts the block of a detection that has no event yet.
std::optional<Detection> SourceTracker::report_detection(DetectionRow recent, Time now) {
  const Detection detection = recent->detection;
  const SourceRow source = sources_.find(recent.get_key());
  if (source && source->is_provisional != 0) {
    start_block(source, detection.rule.block_kind, detection.rule.block_duration, now);
  }
  recent->detection.event_kind = EventKind::kNone;
  recent.set_deadline(std::min<Time>(recent.get_deadline(), now + detection.window));
  return detection;
}

// Returns the detection if its `scan` event needs a correction.
std::optional<Detection> SourceTracker::withdraw_detection(DetectionRow recent,
                                                           EventKind event_kind, Time now) {
  Detection detection = recent->detection;
  const bool is_reported = std::exchange(detection.event_kind, event_kind) == EventKind::kNone;
  const SourceRow source = sources_.find(recent.get_key());
  recent.erase();
  // The block may have expired, or a manual one may have replaced it.
  if (!source || source->get_block_kind(now) != detection.rule.block_kind) return std::nullopt;
  end_block(source, now);
  if (is_reported || event_kind == EventKind::kWithdrawnByOutage) discard_targets(source);
  return is_reported ? std::optional(detection) : std::nullopt;
}

void SourceTracker::start_block(SourceRow source, BlockKind kind, Duration duration, Time now) {
  source->block_kind = kind;
  source->is_provisional = 0;
  source->block_end = now + duration;
  refresh_source(source, now);
  const auto block = blocks_.find_or_insert(source.get_key(), source->block_end);
  *block = {.start = now, .end = source->block_end, .kind = kind};
  block.set_deadline(source->block_end);
}

bool SourceTracker::lift_block(HostId host, Time now) {
  const SourceRow source = sources_.find(host);
  if (!source || source->get_block_kind(now) == BlockKind::kNone) return false;
  end_block(source, now);
  discard_targets(source);
  return true;
}

void SourceTracker::end_block(SourceRow source, Time now) {
  source->block_end = now;
  refresh_source(source, now);
  if (const auto block = blocks_.find(source.get_key())) block.erase();
  if (const DetectionRow recent = recent_detections_.find(source.get_key())) recent.erase();
}

// Without the loss, these targets might have answered and so offset the source's later failures.
void SourceTracker::presume_answers(SourceRow source, Time now) {
  if (!source || source->target_count == 0) return;
  presumed_answers_.add_answers(source.get_key(), source->target_count, now, source->window, now);
}

// With the old targets, the next failure would start a block again.
void SourceTracker::discard_targets(SourceRow source) {
  if (backlog_ != nullptr) backlog_->discard_targets(source.get_key());
  ++source->generation;
  source->target_count = 0;
  if (const auto samples = samples_.find(source.get_key())) samples.erase();
}

}  // namespace chainkeeper::scan_detector
