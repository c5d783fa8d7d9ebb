#include "store/dispatch/crash_tracker.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr int kSuspendingCrashCount = 2;
constexpr Duration kMinSuspension = 100ms;
constexpr int kMaxSuspensionDoublings = 9;
constexpr BatchIndex kMaxSavedBatchCount = 16;
// An instance whose host still acknowledges after this long stays a suspect: a killed process
// closes its connections only after it has freed its memory.
constexpr Duration kSilenceTimeout = 200ms;
// A host that is silent for this long is cut off or without power. The errors that follow, as from
// a missing route or after a reboot, say nothing about the process.
constexpr Duration kHostSilenceTimeout = 300ms;
// After a reset or the end of a cut, a live process answers this soon after its host.
constexpr Duration kProcessAnswerTimeout = 50ms;
constexpr Duration kCrashCheckInterval = 5ms;
// Bounds the number of dead instances that get heartbeats.
constexpr Duration kReturnTimeout = 60s;
constexpr Duration kHangNoticeLifetime = 1s;

}  // namespace

CrashTracker::CrashTracker(LeaderContext& context, std::size_t segment_index)
    : context_(context),
      segment_index_(segment_index),
      first_batch_(context.state.get_checkpoint().batch + 1) {
  // A replica that has just joined the group may not have received a notice yet.
  if (const AlarmEntry* alarm = context.state.find_alarm(); alarm != nullptr && !alarm->is_halt) {
    suspension_start_ = context.store.now;
    suspension_ = 2 * kHangTimeout;
  }
  for (const HangHistory::Entry& hang : context.hangs.get_entries()) {
    if (context.store.now - hang.time < kReturnTimeout) record_hanging_batch(hang);
  }
}

void CrashTracker::record_failure(const NodeId& instance, BatchIndex first_batch,
                                  BatchIndex last_batch) {
  if (first_batch > last_batch) return;
  first_batch_ = first_batch;
  if (crash_count_ == 0) last_batch_ = last_batch;
  const FailedInstance entry{context_.store.now, context_.store.peers.get_heartbeat_count()};
  FailedInstance& failed = failed_instances_.emplace(instance, entry).first->second;
  // Otherwise the standby would get the suspected batches of all partitions at once.
  if (has_alarm()) count_crash(failed);
}

void CrashTracker::record_result(BatchIndex batch) {
  first_batch_ = batch + 1;
  if (batch != last_batch_) return;
  failed_instances_.clear();
  crash_count_ = 0;
  end_suspension();
}

// Suspensions that ended while there was no instance would not separate the partitions. Two crashes
// can be a coincidence, which must not delay the replacement.
void CrashTracker::record_replacement() {
  if (crash_count_ > kSuspendingCrashCount) suspension_start_ = context_.store.now;
}

void CrashTracker::record_crash_evidence(const NodeId& peer) {
  const auto found = failed_instances_.find(peer);
  if (found == failed_instances_.end() || found->second.evidence_time) return;
  found->second.evidence_time = context_.store.now;
  found->second.is_host_reachable = true;
}

void CrashTracker::record_hanging_batch(const HangHistory::Entry& hang) {
  if (!failed_instances_.contains(hang.instance)) {
    if (!needs_result(hang.notice)) return;
    record_failure(hang.instance, first_batch_, hang.notice.batch);
    record_crash_evidence(hang.instance);
  }
  failed_instances_.at(hang.instance).hang_end_time = hang.time + kHangNoticeLifetime;
}

// Returns whether this segment has yet to pass the batch of `notice`, with the same build.
bool CrashTracker::needs_result(const HangNotice& notice) const {
  const PartitionState& state = context_.state;
  const Chain& chain = state.get_chain();
  return notice.generation == context_.generation && notice.batch >= first_batch_ &&
         notice.batch <= state.get_last_batch_of_chain() &&
         notice.function_id == chain.functions[chain.segments[segment_index_].first_function].id &&
         notice.build == state.get_build(segment_index_);
}

void CrashTracker::poll() {
  if (failed_instances_.empty() || context_.store.now < next_check_time_) return;
  next_check_time_ = context_.store.now + kCrashCheckInterval;
  for (auto entry = failed_instances_.begin(); entry != failed_instances_.end();) {
    entry = check_instance(entry->first, entry->second) ? failed_instances_.erase(entry)
                                                        : std::next(entry);
  }
}

bool CrashTracker::is_suspended() const {
  if (context_.store.now < suspension_start_ + suspension_) return true;
  const auto is_hanging = [&](const auto& entry) {
    return context_.store.now < entry.second.hang_end_time;
  };
  if (has_alarm() && std::ranges::any_of(failed_instances_, is_hanging)) return true;
  const auto unconfirmed_count = std::ranges::count_if(failed_instances_, [](const auto& entry) {
    return entry.second.evidence_time && !entry.second.is_counted;
  });
  return unconfirmed_count > 0 && crash_count_ + unconfirmed_count >= kSuspendingCrashCount;
}

bool CrashTracker::has_alarm() const { return crash_count_ >= kSuspendingCrashCount; }

std::string CrashTracker::describe_crashes() const {
  return fmt::format("{} instances of {} crashed or hung on batches {} to {}", crash_count_,
                     context_.state.get_chain().segments[segment_index_].name, first_batch_,
                     last_batch_);
}

bool CrashTracker::check_instance(const NodeId& id, FailedInstance& instance) {
  const MonotonicTime now = context_.store.now;
  const Duration silence = now - instance.failure_time;
  if (!instance.is_host_reachable && silence >= kSilenceTimeout) {
    instance.is_host_reachable = context_.store.transport.get_stream_status(id).is_acknowledged;
    // No HangNotice can arrive, so a hang is indistinguishable from a pause.
    if (instance.is_host_reachable && context_.store.peers.are_datagrams_blocked(id)) {
      instance.evidence_time = now;
    }
  }
  if (context_.store.peers.has_answered_after(id, instance.heartbeat_count) ||
      (!instance.is_host_reachable && silence >= kHostSilenceTimeout)) {
    if (instance.is_counted) {
      --crash_count_;
      end_suspension();
    }
    return true;
  }
  if (now - instance.evidence_time.value_or(now) >= kProcessAnswerTimeout) count_crash(instance);
  return silence >= kReturnTimeout && now >= instance.hang_end_time;
}

void CrashTracker::count_crash(FailedInstance& instance) {
  if (std::exchange(instance.is_counted, true)) return;
  ++crash_count_;
  if (has_alarm()) suspend();
}

// Every partition of the crashed instances is a suspect. Each waits for a different time, so the
// unaffected ones pass their batches before or after the failing one crashes the next instance.
void CrashTracker::suspend() {
  const int doublings = std::min(crash_count_ - kSuspendingCrashCount, kMaxSuspensionDoublings);
  const Duration base = kMinSuspension * (1 << doublings);
  suspension_ =
      base + base * static_cast<int>(mix_hash(context_.partition, crash_count_) % 128) / 128;
  suspension_start_ = context_.store.now;
  context_.store.reports.record_change();
  spdlog::error("partition {} is suspended for {} ms: {}", context_.partition, suspension_ / 1ms,
                describe_crashes());
  const auto& save = context_.store.options.save_suspended_batch;
  const BatchIndex last = std::min(last_batch_, first_batch_ + kMaxSavedBatchCount - 1);
  for (BatchIndex batch = first_batch_; save && batch <= last; ++batch) {
    save(context_.partition, batch,
         context_.state.get_pending_batch(batch).stamp.records.get_view());
  }
}

void CrashTracker::end_suspension() {
  suspension_ = {};
  context_.store.reports.record_change();
}

}  // namespace chainkeeper
