#include "source_tracker.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "chainkeeper/context.h"

namespace chainkeeper::scan_detector {
namespace {

const char* get_kind_name(BlockKind kind) {
  if (kind == BlockKind::kAlert) return "alert";
  return kind == BlockKind::kAutomatic ? "automatic" : "manual";
}

// The last quarter of the target table is reserved for sources that are at least halfway to the
// threshold, so that a flood of other sources cannot stop their detection.
std::size_t get_target_row_limit(const RecordFailure& operation, std::uint32_t target_count) {
  const std::size_t limit = operation.max_target_row_count;
  return 2 * target_count >= operation.threshold ? limit : limit - limit / 4;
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

std::optional<BlockStatus> SourceTracker::Source::find_enforced_block(Enforcement enforcement,
                                                                      Time now) const {
  const BlockKind kind = get_block_kind(now);
  const bool is_enforced =
      (kind == BlockKind::kManual && enforcement != Enforcement::kNone) ||
      (kind == BlockKind::kAutomatic && enforcement == Enforcement::kAllBlocks);
  if (!is_enforced) return std::nullopt;
  return BlockStatus{block_end - now};
}

SourceTracker::SourceTracker(SharedSetup& setup)
    : sources_(setup, "sources"),
      targets_(setup, "targets"),
      samples_(setup, "samples"),
      blocks_(setup, "blocks"),
      refused_attempts_(setup, "refused_attempts") {
  add_operations(setup);
  add_prefetchers(setup);
  set_expiry_handlers();
  set_describers();
}

void SourceTracker::add_operations(SharedSetup& setup) {
  const auto handler = [this](const auto& operation, Time now) { return execute(operation, now); };
  setup.add_operation<BeginAttempt>(handler);
  setup.add_operation<RecordAnswer>(handler);
  setup.add_operation<RecordFailure>(handler);
  setup.add_operation<RecordRefusal>(handler);
  setup.add_operation<QueryBlock>(handler);
  setup.add_operation<SetBlock>(handler);
}

void SourceTracker::add_prefetchers(SharedSetup& setup) {
  const auto prefetch_source = [this](const SourceOperation& operation) {
    sources_.prefetch(operation.source);
  };
  setup.add_prefetcher<BeginAttempt>(prefetch_source);
  setup.add_prefetcher<RecordRefusal>(prefetch_source);
  setup.add_prefetcher<QueryBlock>(prefetch_source);
  setup.add_prefetcher<RecordAnswer>([this](const RecordAnswer& operation) {
    sources_.prefetch(operation.source);
    refused_attempts_.prefetch(operation.attempt);
  });
  setup.add_prefetcher<RecordFailure>([this](const RecordFailure& operation) {
    sources_.prefetch(operation.source);
    targets_.prefetch({operation.source, operation.target});
    refused_attempts_.prefetch(operation.attempt);
  });
}

void SourceTracker::set_expiry_handlers() {
  // A partition can lag the shard by any time. Its outcome sets a deadline again.
  sources_.set_expiry_handler([](SourceRow source, Context&) {
    if (source->has_pending_attempts()) source.set_deadline(kNever);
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
             {"blocked", source.get_block_kind(now) >= BlockKind::kAutomatic}};
  });
  blocks_.set_describer([](HostId host, const Block& block, Time, Json& key, Json& value) {
    key = to_string(host);
    value = {{"kind", get_kind_name(block.kind)},
             {"start", format_time(block.start)},
             {"end", format_time(block.end)}};
  });
}

std::optional<BlockStatus> SourceTracker::execute(const BeginAttempt& operation, Time now) {
  const bool is_tracked = operation.is_tracked != 0;
  const SourceRow source = is_tracked
                               ? find_or_add_source(operation.source, operation.parameters, now)
                               : sources_.find(operation.source);
  if (!source) return std::nullopt;
  const std::optional<BlockStatus> block = source->find_enforced_block(operation.enforcement, now);
  if (is_tracked || block) ++source->attempt_count;
  if (block) ++source->refused_count;
  if (is_tracked && block) refused_attempts_.insert({operation.sequence, operation.partition});
  return block;
}

std::optional<bool> SourceTracker::execute(const RecordAnswer& operation, Time now) {
  const SourceRow source = find_pending_source(operation.source, operation.attempt, now);
  if (!source) return std::nullopt;
  ++source->answered_count;
  source->answers.add_answer(now, source->window);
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
  // A failure never extends a block. It matters only if its target outlasts the block.
  const bool is_blocked = source->get_block_kind(now) >= operation.block_kind;
  if (operation.block_kind == BlockKind::kNone ||
      (is_blocked && now + source->window <= source->block_end)) {
    return std::nullopt;
  }
  record_target(source, operation, now);
  return is_blocked ? std::nullopt : detect_scan(source, operation, now);
}

std::optional<bool> SourceTracker::execute(const RecordRefusal& operation, Time now) {
  if (const SourceRow source = find_or_add_source(operation.source, operation.parameters, now)) {
    ++source->attempt_count;
    ++source->refused_count;
  }
  return std::nullopt;
}

std::optional<BlockStatus> SourceTracker::execute(const QueryBlock& operation, Time now) {
  const Source* source = sources_.peek(operation.source);
  return source == nullptr ? std::nullopt : source->find_enforced_block(operation.enforcement, now);
}

std::optional<bool> SourceTracker::execute(const SetBlock& operation, Time now) {
  if (operation.duration == Milliseconds::zero()) return lift_block(operation.source, now);
  const SourceRow source = find_or_add_source(operation.source, operation.parameters, now);
  if (source) start_block(source, BlockKind::kManual, operation.duration, now);
  return static_cast<bool>(source);
}

SourceTracker::SourceRow SourceTracker::find_or_add_source(HostId host,
                                                           const SourceParameters& parameters,
                                                           Time now) {
  SourceRow source = sources_.find(host);
  if (!source) {
    if (sources_.get_row_count() >= parameters.max_row_count) return {};
    source = sources_.insert(host, now + parameters.window);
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
  if (!source || !source->has_pending_attempts()) return {};
  refresh_source(source, now);
  return source;
}

void SourceTracker::refresh_source(SourceRow source, Time now) {
  source->idle_deadline = std::max(source->idle_deadline, now + source->window);
  source.set_deadline(source->get_end() + get_removal_delay(source.get_key(), source->window));
}

void SourceTracker::record_target(SourceRow source, const RecordFailure& operation, Time now) {
  const TargetKey key{operation.source, operation.target};
  const Time deadline = now + source->window;
  auto target = targets_.find(key);
  if (!target || *target != source->generation) {
    if (source->target_count == kMaxTargetsPerSource) return;
    if (!target) {
      if (targets_.get_row_count() >= get_target_row_limit(operation, source->target_count)) return;
      target = targets_.insert(key, deadline);
    }
    *target = source->generation;
    ++source->target_count;
  }
  target.set_deadline(deadline);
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

std::optional<Detection> SourceTracker::detect_scan(SourceRow source,
                                                    const RecordFailure& operation, Time now) {
  if (source->target_count + kSampleTargetCount <= operation.threshold) return std::nullopt;
  const Samples samples = record_sample(source, operation.target, now);
  if (source->target_count < operation.threshold) return std::nullopt;
  const std::uint32_t answer_count = source->answers.count_answers(now, source->window);
  if (source->target_count <= answer_count) return std::nullopt;
  start_block(source, operation.block_kind, operation.block_duration, now);
  return Detection{.attempt_count = source->attempt_count,
                   .answered_count = source->answered_count,
                   .failed_count = source->failed_count,
                   .refused_count = source->refused_count,
                   .window_answer_count = answer_count,
                   .window_target_count = source->target_count,
                   .samples = samples};
}

void SourceTracker::start_block(SourceRow source, BlockKind kind, Duration duration, Time now) {
  source->block_kind = kind;
  source->block_end = now + duration;
  refresh_source(source, now);
  const auto block = blocks_.find_or_insert(source.get_key(), source->block_end);
  *block = {.start = now, .end = source->block_end, .kind = kind};
  block.set_deadline(source->block_end);
}

bool SourceTracker::lift_block(HostId host, Time now) {
  const SourceRow source = sources_.find(host);
  if (!source || source->get_block_kind(now) == BlockKind::kNone) return false;
  source->block_end = now;
  // With the old targets, the next failure would start a block again.
  ++source->generation;
  source->target_count = 0;
  refresh_source(source, now);
  if (const auto samples = samples_.find(host)) samples.erase();
  if (const auto block = blocks_.find(host)) block.erase();
  return true;
}

}  // namespace chainkeeper::scan_detector
