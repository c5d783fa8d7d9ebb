#include "source_tracker.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <utility>

#include "chainkeeper/context.h"

namespace chainkeeper::scan_detector {
namespace {

// A shard ignores the phase.
constexpr TableOptions kSourceTableOptions{.phase = Phase::kComplete};

// A review ends a provisional block long before this, unless a recovery has lost its timer.
constexpr std::chrono::hours kMaxProvisionalDuration{1};

// Spreads the removal of sources that appeared together over a sixteenth of the window. Removing
// 400,000 rows at once stops the shard for 300 ms.
Duration get_removal_delay(HostId host, Duration window) {
  constexpr std::int64_t kStepCount = 4096;
  // The low bits of the hash select the shard.
  return window / 16 / kStepCount *
         static_cast<std::int64_t>((hash_value(host) >> 32U) % kStepCount);
}

}  // namespace

SourceTracker::SourceTracker(TableSetup& setup, const AddressPlan& plan)
    : sources_(setup, "sources", {.phase = Phase::kComplete, .expiry = Expiry::kDeferred}),
      evidence_(setup),
      samples_(setup, "samples", kSourceTableOptions),
      blocks_(setup, "blocks", kSourceTableOptions),
      manual_blocks_(setup, "manual_blocks", {.phase = Phase::kComplete, .is_durable = true}),
      refused_attempts_(setup),
      recent_detections_(setup, "recent_detections", kSourceTableOptions) {
  // An outcome can follow its attempt by any time, and then sets a deadline again.
  sources_.set_expiry_handler([](SourceRow source, Context&) {
    if (source->count_pending_attempts() > 0) source.set_deadline(kNever);
  });
  blocks_.set_group_function([](HostId host) { return host; });
  set_describers(plan);
}

// A reload can have changed the allowlist or the mode since the detection.
template <typename Operation>
std::optional<Detection> SourceTracker::confirm_detection(DetectionRow recent,
                                                          const Operation& operation, Time now) {
  if (!recent->is_reported() && operation.enforcement == Enforcement::kNone) {
    return withdraw_detection(recent, Withdrawal::kOutage, now);
  }
  const Source* source = sources_.peek(operation.source);
  if (source != nullptr && may_lack_answers(operation.source, *source))
    return cancel_detection(recent, now);
  if (recent->is_reported() || operation.complete_until < recent->report_time) return std::nullopt;
  recent->detection.rule.block_kind =
      operation.enforcement == Enforcement::kAllBlocks ? BlockKind::kAutomatic : BlockKind::kAlert;
  return report_detection(recent, now);
}

std::optional<Refusal> SourceTracker::execute(const BeginAttempt& operation, Time now) {
  const bool is_tracked = operation.is_tracked != 0;
  const SourceRow source = is_tracked
                               ? find_or_add_source(operation.source, operation.parameters, now)
                               : sources_.find(operation.source);
  if (!source && is_tracked && operation.is_version_4 != 0)
    evidence_.record_untracked_source(operation.source, now);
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
  if (!detection && source->get_block_kind(now) == BlockKind::kNone) return std::nullopt;
  return Refusal{block_time, detection.value_or(Detection{})};
}

std::optional<Detection> SourceTracker::execute(const RecordAnswer& operation, Time now) {
  const SourceRow source = find_pending_source(operation.source, operation.attempt, now);
  if (!source) return std::nullopt;
  ++source->answered_count;
  const Time time = std::clamp(operation.time, Time{}, now);
  evidence_.add_answers(operation.source, time, 1, source->window, now);
  return revise_detection(source, time, /*is_unknown=*/false, now);
}

std::optional<Detection> SourceTracker::execute(const RecordFailure& operation, Time now) {
  const bool is_new_attempt = operation.is_new_attempt != 0;
  const SourceRow source = is_new_attempt
                               ? find_or_add_source(operation.source, operation.parameters, now)
                               : find_pending_source(operation.source, operation.attempt, now);
  if (!source) return std::nullopt;
  if (is_new_attempt) ++source->attempt_count;
  ++source->failed_count;
  const bool is_evidence = operation.rule.block_kind != BlockKind::kNone;
  const bool has_block = source->get_block_kind(now) >= operation.rule.block_kind;
  if (operation.is_unknown != 0) {
    const Time time = std::clamp(operation.span.arrival_time, Time{}, now);
    const bool may_have_answer = operation.is_unanswered == 0;
    if (may_have_answer)
      evidence_.add_unknown_attempts(operation.source, time, 1, source->window, now);
    if (is_evidence) evidence_.add_target(operation, now);
    if (!has_block) return detect_scan(source, operation, now);
    return may_have_answer ? revise_detection(source, time, /*is_unknown=*/true, now)
                           : std::nullopt;
  }
  if (!is_evidence) return std::nullopt;
  source->has_hairpin_timeout |= operation.is_hairpin;
  if ((source->failed_class_mask & ~operation.class_mask) != 0 && !has_block &&
      !evidence_.has_targets(operation.source)) {
    source->failed_class_mask = 0;
  }
  source->failed_class_mask |= operation.class_mask;
  if (!has_block) {
    evidence_.add_target(operation, now);
    return detect_scan(source, operation, now);
  }
  if (may_lack_answers(operation.source, *source))
    return cancel_detection(recent_detections_.find(operation.source), now);
  // A failure never extends a block. It matters only if the block can be withdrawn, or if its
  // target outlasts the block.
  const DetectionRow recent =
      is_new_attempt ? DetectionRow{} : recent_detections_.find(operation.source);
  if (!recent && now + source->window <= source->block_end) return std::nullopt;
  if (evidence_.add_target(operation, now) && recent) ++recent->target_count;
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
  return get_block_time(operation.source, *source, operation.enforcement, now);
}

std::optional<bool> SourceTracker::execute(const SetBlock& operation, Time now) {
  if (operation.duration == Milliseconds::zero()) return lift_block(operation.source, now);
  const SourceRow source = find_or_add_source(operation.source, operation.parameters, now);
  if (source) start_block(source, BlockKind::kManual, operation.duration, now);
  return static_cast<bool>(source);
}

// Once the event is out, only the ratio ends the block: a scan's few slow targets must not.
std::optional<Detection> SourceTracker::execute(const WithdrawTarget& operation, Time now) {
  if (!evidence_.withdraw_target(operation.source, operation.target, operation.arrival_time))
    return std::nullopt;
  const DetectionRow recent = recent_detections_.find(operation.source);
  if (!recent || (recent->is_reported() &&
                  operation.arrival_time >= recent->report_time + recent->detection.window)) {
    return std::nullopt;
  }
  const DetectionRule& rule = recent->detection.rule;
  if (rule.exceeds_ratio(--recent->target_count,
                         recent->count_possible_answers() + ++recent->late_answer_count) &&
      (recent->is_reported() || recent->target_count >= rule.threshold)) {
    return std::nullopt;
  }
  const bool is_reported = recent->is_reported();
  const std::optional<Detection> result = withdraw_detection(recent, Withdrawal::kLateAnswers, now);
  // A late answer does not count in the window, so the next failure would start a block again.
  if (is_reported && result) discard_targets(operation.source);
  return result;
}

std::optional<Detection> SourceTracker::execute(const ReviewBlock& operation, Time now) {
  const DetectionRow recent = recent_detections_.find(operation.source);
  if (!recent) return std::nullopt;
  if (std::ranges::any_of(operation.outages,
                          [&](const Outage& outage) { return outage.overlaps(recent->span); })) {
    return withdraw_detection(recent, Withdrawal::kOutage, now);
  }
  return confirm_detection(recent, operation, now);
}

std::optional<Detection> SourceTracker::execute(const RecordUntrackedAttempt& operation, Time now) {
  const SourceRow source = find_or_add_source(operation.source, operation.parameters, now);
  if (!source) {
    evidence_.record_untracked_source(operation.source, now);
    return std::nullopt;
  }
  // A refused attempt has no answer.
  if (get_block_time(operation.source, *source, Enforcement::kAllBlocks, now) > Duration::zero())
    return std::nullopt;
  const Time time = std::clamp(operation.arrival_time, Time{}, now);
  evidence_.add_unknown_attempts(operation.source, time, 1, source->window, now);
  return revise_detection(source, time, /*is_unknown=*/true, now);
}

std::optional<bool> SourceTracker::execute(const RecordLongerWindow& operation, Time /*now*/) {
  evidence_.record_longer_window(operation.end_time);
  return std::nullopt;
}

std::optional<bool> SourceTracker::execute(const RecordLoss& operation, Time /*now*/) {
  evidence_.record_loss(operation);
  return std::nullopt;
}

// A source without a row has no failed attempt.
std::optional<bool> SourceTracker::execute(const RecordLostAnswers& operation, Time /*now*/) {
  if (operation.source == kAllSources || sources_.peek(operation.source) != nullptr)
    evidence_.record_loss(operation);
  return std::nullopt;
}

std::optional<bool> SourceTracker::execute(const RecordLostSender& operation, Time /*now*/) {
  evidence_.record_loss(operation);
  return std::nullopt;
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
  const bool is_proven = !may_lack_answers(operation.source, *source);
  lift_block(operation.source, now);
  return is_proven ? std::optional(result) : std::nullopt;
}

std::optional<bool> SourceTracker::execute(const EndFormerBlocks& operation, Time now) {
  blocks_.visit_groups(operation.hosts.first, operation.hosts.last, [&](const auto& block) {
    const HostId host = block.get_key();
    if ((static_cast<std::uint64_t>(host) & (operation.hosts_per_subscriber - 1)) != 0)
      lift_block(host, now);
  });
  return std::nullopt;
}

std::optional<ImportBlock> SourceTracker::find_manual_block(HostId host) const {
  const Block* block = manual_blocks_.peek(host);
  if (block == nullptr) return std::nullopt;
  return ImportBlock{{host}, block->start, block->end, block->window, BlockKind::kManual};
}

void SourceTracker::forget_source(HostId host, Time now) {
  if (const DetectionRow recent = recent_detections_.find(host)) recent.erase();
  if (const auto samples = samples_.find(host)) samples.erase();
  evidence_.forget_source(host);
  const SourceRow source = sources_.find(host);
  if (!source) return;
  end_block(source, now);
  source.erase();
}

bool SourceTracker::has_detected_target(HostId host, bool is_ipv4) const {
  const RecentDetection* recent = recent_detections_.peek(host);
  return recent != nullptr &&
         std::ranges::any_of(recent->detection.samples, [is_ipv4](const Target& target) {
           return target != Target{} && target.address.is_ipv4() == is_ipv4;
         });
}

void SourceTracker::restore_manual_blocks(Time now) {
  manual_blocks_.visit_rows_if(
      [](const Block&) { return true; },
      [&](const auto& block) {
        execute(
            ImportBlock{
                {block.get_key()}, block->start, block->end, block->window, BlockKind::kManual},
            now);
      });
}

SourceTracker::SourceRow SourceTracker::find_or_add_source(HostId host,
                                                           const SourceParameters& parameters,
                                                           Time now) {
  SourceRow source = sources_.find(host);
  if (!source) {
    if (sources_.get_row_count() >= parameters.max_row_count) return {};
    source = sources_.insert(host, now + parameters.window);
    evidence_.add_untracked_attempts(host, parameters.window, now);
  } else if (source->is_forgotten(now)) {
    *source = {};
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
  if (!source || source->count_pending_attempts() == 0) return {};
  refresh_source(source, now);
  return source;
}

void SourceTracker::refresh_source(SourceRow source, Time now) {
  source->idle_deadline = std::max(source->idle_deadline, now + source->window);
  source.set_deadline(source->get_end() + get_removal_delay(source.get_key(), source->window));
}

void SourceTracker::record_sample(SourceRow source, const Target& target, Time now) {
  const auto samples = samples_.find_or_insert(source.get_key(), now + source->window);
  samples.set_deadline(now + source->window);
  // Overwrites an equal sample, or else the oldest, and moves it to the front.
  const auto replaced = std::find(samples->begin(), samples->end() - 1, target);
  *replaced = target;
  std::rotate(samples->begin(), replaced, replaced + 1);
}

Detection SourceTracker::describe_window(SourceRow source, const ScanQuery& query,
                                         const ScanWindow& window, EventKind event_kind) const {
  const Samples* samples = samples_.peek(source.get_key());
  return {.attempt_count = source->attempt_count,
          .answered_count = source->answered_count,
          .failed_count = source->failed_count,
          .refused_count = source->refused_count,
          .rule = query.rule,
          .window = query.window,
          .window_answer_count = window.answer_count,
          .window_target_count = window.target_count,
          .samples = samples == nullptr ? Samples{} : *samples,
          .event_kind = event_kind,
          .window_unknown_count = window.unknown_count};
}

std::optional<Detection> SourceTracker::detect_scan(SourceRow source,
                                                    const RecordFailure& operation, Time now) {
  const Time time = std::clamp(operation.time, Time{}, now);
  const ScanQuery query{
      .source = operation.source,
      .time = time,
      .end_time = std::clamp(operation.end_time, time, time + kMaxProvisionalDuration),
      .rule = operation.rule,
      .window = operation.parameters.window,
      .missing_answer_count = operation.missing_answer_count,
      .failed_class_mask = source->failed_class_mask};
  const std::uint32_t target_count = evidence_.count_targets(operation.source);
  const bool may_lack_targets = evidence_.record_partial_scan(query, target_count, now);
  if (target_count + kSampleTargetCount <= operation.rule.threshold && !may_lack_targets)
    return std::nullopt;
  record_sample(source, operation.target, now);
  const std::optional<ScanWindow> window =
      operation.is_unknown != 0 ? std::nullopt : evidence_.find_proven_scan(query, now);
  if (!window) return detect_suspicion(source, query, may_lack_targets, now);

  source->block_kind = operation.rule.block_kind;
  source->block_end = now + kMaxProvisionalDuration;
  source->is_provisional = 1;
  refresh_source(source, now);
  const DetectionRow recent = recent_detections_.find_or_insert(source.get_key());
  recent.set_deadline(source->block_end);
  *recent = {.detection = describe_window(source, query, *window, EventKind::kScan),
             .time = query.time,
             .end_time = query.end_time,
             .span = operation.span,
             .report_time = operation.report_time,
             .window_end_time = window->end_time,
             .window_start_time = window->start_time,
             .target_count = window->target_count,
             .missing_answer_count = operation.missing_answer_count};
  const bool is_certain =
      operation.is_stalled != 0
          ? operation.rule.exceeds_ratio(window->target_count, recent->count_possible_answers() +
                                                                   source->count_pending_attempts())
          : operation.report_time == Time{};
  return is_certain ? report_detection(recent, now) : std::nullopt;
}

std::optional<Detection> SourceTracker::detect_suspicion(SourceRow source, const ScanQuery& query,
                                                         bool may_lack_targets, Time now) {
  if (now < source->suspicion_end) return std::nullopt;
  const std::optional<ScanWindow> window = evidence_.find_possible_scan(query);
  if (!window && !may_lack_targets) return std::nullopt;
  source->suspicion_end = now + query.rule.block_duration;
  return describe_window(source, query, window ? *window : evidence_.count_stored_outcomes(query),
                         EventKind::kSuspicion);
}

// The loss may have taken the answers that the detection waits for, so its targets become
// unknown.
std::optional<Detection> SourceTracker::cancel_detection(DetectionRow recent, Time now) {
  const HostId host = recent.get_key();
  Detection detection = recent->detection;
  evidence_.add_unknown_attempts(host, std::clamp(recent->span.arrival_time, Time{}, now),
                                 recent->target_count, detection.window, now);
  detection.window_unknown_count += recent->target_count;
  detection.event_kind = EventKind::kSuspicion;
  const std::optional<Detection> withdrawal = withdraw_detection(recent, Withdrawal::kLoss, now);
  if (withdrawal) detection.withdrawal = withdrawal->withdrawal;
  discard_targets(host);
  const SourceRow source = sources_.find(host);
  if (!source || now < source->suspicion_end) return withdrawal;
  source->suspicion_end = now + detection.rule.block_duration;
  return detection;
}

bool SourceTracker::may_lack_answers(HostId host, const Source& source) const {
  const RecentDetection* recent = recent_detections_.peek(host);
  if (recent == nullptr || source.block_kind == BlockKind::kManual) return false;
  // Late answers can end a block for one window after its event, even answers to rejected attempts.
  const Time end_time =
      recent->is_reported()
          ? std::max<Time>(recent->window_end_time, recent->report_time + recent->detection.window)
          : kNever;
  const LossHistory& losses = evidence_.get_losses();
  return losses.has_loss(recent->window_start_time, end_time) ||
         evidence_.has_lost_answer(host, source.failed_class_mask, recent->window_start_time,
                                   end_time) ||
         (source.has_hairpin_timeout != 0 &&
          losses.has_loss(recent->window_start_time, end_time, /*is_hairpin=*/true));
}

Duration SourceTracker::get_block_time(HostId host, const Source& source, Enforcement enforcement,
                                       Time now) const {
  const Duration time = source.get_remaining_block_time(enforcement, now);
  return time > Duration::zero() && may_lack_answers(host, source) ? Duration::zero() : time;
}

// Starts the block of a detection that has no event yet.
std::optional<Detection> SourceTracker::report_detection(DetectionRow recent, Time now) {
  const Detection detection = recent->detection;
  const SourceRow source = sources_.find(recent.get_key());
  if (source && source->is_provisional != 0) {
    start_block(source, detection.rule.block_kind, detection.rule.block_duration, now);
  }
  recent->detection.event_kind = EventKind::kNone;
  recent->report_time = now;
  // The block counts only while this row shows that no loss affects it.
  recent.set_deadline(
      now + std::max<Duration>(detection.window + kMaxOutcomeDelay, detection.rule.block_duration));
  return detection;
}

std::optional<Detection> SourceTracker::revise_detection(SourceRow source, Time time,
                                                         bool is_unknown, Time now) {
  if (source->get_block_kind(now) == BlockKind::kNone) [[likely]]
    return std::nullopt;
  const DetectionRow recent = recent_detections_.find(source.get_key());
  if (!recent || time >= recent->window_end_time) return std::nullopt;
  Detection& detection = recent->detection;
  ++(is_unknown ? detection.window_unknown_count : detection.window_answer_count);
  if (detection.rule.exceeds_ratio(detection.window_target_count, recent->count_possible_answers()))
    return std::nullopt;
  const ScanQuery query{source.get_key(),         recent->time,     recent->end_time,
                        detection.rule,           detection.window, recent->missing_answer_count,
                        source->failed_class_mask};
  if (const std::optional<ScanWindow> window = evidence_.find_proven_scan(query, now)) {
    detection = describe_window(source, query, *window, detection.event_kind);
    recent->window_start_time = window->start_time;
    recent->window_end_time = window->end_time;
    return std::nullopt;
  }
  const std::optional<Detection> withdrawal =
      withdraw_detection(recent, is_unknown ? Withdrawal::kLoss : Withdrawal::kLateAnswers, now);
  std::optional<Detection> suspicion =
      detect_suspicion(source, query, /*may_lack_targets=*/false, now);
  if (!suspicion) return withdrawal;
  if (withdrawal) suspicion->withdrawal = withdrawal->withdrawal;
  return suspicion;
}

// Returns a result if the detection's `scan` event needs a correction.
std::optional<Detection> SourceTracker::withdraw_detection(DetectionRow recent, Withdrawal reason,
                                                           Time now) {
  const HostId host = recent.get_key();
  const bool is_reported = recent->is_reported();
  const BlockKind block_kind = recent->detection.rule.block_kind;
  recent.erase();
  // The block may have expired, or a manual one may have replaced it.
  const SourceRow source = sources_.find(host);
  if (!source || source->get_block_kind(now) != block_kind) return std::nullopt;
  end_block(source, now);
  if (reason == Withdrawal::kOutage) discard_targets(host);
  return is_reported ? std::optional(Detection{.withdrawal = reason}) : std::nullopt;
}

void SourceTracker::start_block(SourceRow source, BlockKind kind, Duration duration, Time now) {
  source->block_kind = kind;
  source->is_provisional = 0;
  source->block_end = now + duration;
  refresh_source(source, now);
  const auto write_block = [&](Table<HostId, Block>& table) {
    const auto block = table.find_or_insert(source.get_key(), source->block_end);
    *block = {.start = now, .end = source->block_end, .kind = kind, .window = source->window};
    block.set_deadline(source->block_end);
  };
  write_block(blocks_);
  if (kind == BlockKind::kManual) write_block(manual_blocks_);
}

bool SourceTracker::lift_block(HostId host, Time now) {
  const SourceRow source = sources_.find(host);
  if (!source || source->get_block_kind(now) == BlockKind::kNone) return false;
  end_block(source, now);
  discard_targets(host);
  return true;
}

void SourceTracker::end_block(SourceRow source, Time now) {
  source->block_end = now;
  refresh_source(source, now);
  if (const auto block = blocks_.find(source.get_key())) block.erase();
  if (const auto block = manual_blocks_.find(source.get_key())) block.erase();
  if (const DetectionRow recent = recent_detections_.find(source.get_key())) recent.erase();
}

// With the old targets, the next failure would start a block again.
void SourceTracker::discard_targets(HostId source) {
  evidence_.discard_targets(source);
  if (const auto samples = samples_.find(source)) samples.erase();
}

}  // namespace chainkeeper::scan_detector
