#include "store/dispatch/instance_link.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr Duration kProbeInterval = 20ms;
// A standby has one probe in flight, or an answer would be compared with a later probe's
// checkpoint.
constexpr Duration kStandbyProbeTimeout = 100ms;
constexpr Duration kIdleProbeInterval = 500ms;
// A new leader waits this long for a preferred instance before it uses one that answered sooner.
constexpr Duration kFirstPositionTimeout = 10ms;
constexpr std::size_t kMaxUnfinishedBytes = std::size_t{4} << 20U;
constexpr std::size_t kMaxUnfinishedBatchCount = 512;
constexpr BatchIndex kMaxUnconfirmedDeltaCount = 2048;
// A standby that is behind must keep time for its active partitions. It gets deltas at twice the
// rate of commits, and this much more in each turn.
constexpr std::size_t kCatchUpBytes = std::size_t{16} << 10U;
// Each open snapshot makes the store copy the pages that change, so few are open at once.
constexpr std::size_t kMaxSnapshotCount = 3;
// Waiting for a shard is not a stall, unless it lasts so long that the instance may be cut off.
constexpr int kShardWaitFactor = 8;
constexpr Duration kMinPenalty = 1s;
constexpr Duration kMaxPenalty = 32s;

}  // namespace

InstanceLink::InstanceLink(LeaderContext& context, std::size_t function_index, const NodeId& id)
    : context_(context),
      function_index_(function_index),
      id_(id),
      epoch_(context.allocate_epoch()),
      creation_time_(context.store.now) {}

bool InstanceLink::is_ready_to_take_over() const {
  const MonotonicTime now = context_.store.now;
  const bool is_overdue =
      awaits_position_ && probe_time_ && now - *probe_time_ > kProbeInterval / 2;
  return is_warm() && is_caught_up_ && !is_overdue && now >= penalty_end_;
}

bool InstanceLink::awaits_first_position() const {
  return !has_answered_ && context_.store.now - creation_time_ < kFirstPositionTimeout &&
         context_.store.peers.is_alive(id_);
}

std::optional<BatchIndex> InstanceLink::get_followed_batch() const {
  // Until a link answers, its position is unknown, and the deltas are kept for a short outage.
  const bool is_absent = state_ == State::kUnknown &&
                         context_.store.now - progress_time_ > kMinPenalty &&
                         context_.store.now - creation_time_ > kMinPenalty;
  if (is_absent) return std::nullopt;
  return finished_;
}

void InstanceLink::activate(BatchIndex accepted_batch) {
  is_active_ = true;
  progress_time_ = context_.store.now;
  rewind_dispatch(accepted_batch);
  send_deltas();
}

void InstanceLink::deactivate() {
  is_active_ = false;
  dispatched_ = 0;
  unfinished_batches_.clear();
  unfinished_byte_count_ = 0;
}

void InstanceLink::penalize() {
  const MonotonicTime now = context_.store.now;
  // Failures during a penalty belong to the same incident.
  if (now < penalty_end_) return;
  penalty_ = now - penalty_end_ < kMaxPenalty ? std::clamp(2 * penalty_, kMinPenalty, kMaxPenalty)
                                              : kMinPenalty;
  penalty_end_ = now + penalty_;
}

void InstanceLink::detach() {
  context_.store.transport.send_message(id_, DetachInstance{make_header()});
}

void InstanceLink::handle_position(const InstancePosition& position, BatchIndex accepted_batch) {
  if (position.epoch != epoch_ || position.processed_batch > context_.state.get_stamped().batch ||
      position.finished_batch > position.processed_batch) {
    return;
  }
  const bool was_probed = std::exchange(awaits_position_, false);
  has_answered_ = true;
  if (position.state == CacheState::kUnavailable) return set_state(State::kUnknown);
  if (position.state == CacheState::kLoading && state_ == State::kLoading) return;
  if (position.state != CacheState::kLoaded ||
      std::max(position.finished_batch, is_warm() && !position.has_gap ? followed_ : 0) <
          context_.state.get_retained_base()) {
    return send_snapshot();
  }

  // Results precede the position on the connection, so a missing one is lost.
  const bool has_lost_result =
      is_active_ && position.finished_batch > accepted_batch && dispatched_ > accepted_batch;
  if (!is_warm() || position.has_gap || has_lost_result) {
    epoch_ = context_.allocate_epoch();
    finished_ = processed_ = followed_ = position.finished_batch;
    set_state(State::kWarm);
    if (is_active_) rewind_dispatch(accepted_batch);
  }
  note_finished(position.finished_batch);
  processed_ = std::max(processed_, position.processed_batch);
  is_caught_up_ = was_probed && finished_ >= probe_checkpoint_;
}

void InstanceLink::handle_result(BatchIndex batch) {
  if (is_warm()) note_finished(batch);
}

MonotonicTime InstanceLink::poll(BatchIndex accepted_batch, bool is_urgent) {
  is_urgent_ = is_urgent;
  if (!is_warm()) paced_checkpoint_ = context_.state.get_checkpoint().batch;
  if (!context_.store.peers.is_alive(id_)) {
    if (state_ != State::kUnknown) epoch_ = context_.allocate_epoch();
    set_state(State::kUnknown);
    probe_time_.reset();
    return MonotonicTime::max();
  }
  if (state_ == State::kLoading) {
    context_.store.snapshots.report_changes(
        snapshot_, is_urgent ? 1 : context_.state.get_retained_growth() - snapshot_growth_);
  }
  if (is_warm() && followed_ < context_.state.get_checkpoint().batch) {
    if (is_active_ || context_.store.is_standby_turn) send_deltas();
    context_.store.has_standby_backlog |= followed_ < context_.state.get_checkpoint().batch;
  }
  return send_probe_if_due(accepted_batch);
}

std::optional<BatchIndex> InstanceLink::get_next_batch() const {
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  const BatchIndex batch = std::max(dispatched_, checkpoint) + 1;
  const bool is_resend = !unfinished_batches_.empty() && batch <= unfinished_batches_.back().batch;
  const bool is_full = unfinished_byte_count_ >= kMaxUnfinishedBytes ||
                       unfinished_batches_.size() >= kMaxUnfinishedBatchCount;
  if (!is_warm() || followed_ < checkpoint || (is_full && !is_resend)) return std::nullopt;
  return batch;
}

void InstanceLink::dispatch(ProcessBatch& message) {
  message.header = make_header();
  dispatched_ = message.batch;
  if (message.batch >
      (unfinished_batches_.empty() ? finished_ : unfinished_batches_.back().batch)) {
    if (unfinished_batches_.empty()) progress_time_ = context_.store.now;
    unfinished_batches_.push_back({message.batch, message.input.size(), context_.store.now});
    unfinished_byte_count_ += message.input.size();
  }
  context_.store.transport.send_message(id_, message);
}

bool InstanceLink::is_stalled() const {
  if (unfinished_batches_.empty()) return false;
  const Duration timeout = context_.store.options.node.timeouts.stall_timeout;
  const Duration age = context_.store.now - unfinished_batches_.front().time;
  if (age < timeout) return false;
  if (age >= kShardWaitFactor * timeout) return true;
  const auto unprocessed =
      std::ranges::upper_bound(unfinished_batches_, processed_, {}, &DispatchedBatch::batch);
  return unprocessed != unfinished_batches_.end() &&
         context_.store.now - unprocessed->time >= timeout;
}

LeaderHeader InstanceLink::make_header() const {
  return {context_.partition,
          context_.generation,
          context_.term,
          epoch_,
          context_.state.get_checkpoint().batch,
          context_.state.get_recovery_epoch()};
}

void InstanceLink::set_state(State state) {
  if (std::exchange(state_, state) == state) return;
  is_caught_up_ = false;
  progress_time_ = context_.store.now;
  context_.store.reports.note_change();
}

void InstanceLink::note_finished(BatchIndex batch) {
  if (batch <= finished_) return;
  finished_ = batch;
  processed_ = std::max(processed_, batch);
  followed_ = std::max(followed_, batch);
  progress_time_ = context_.store.now;
  for (; !unfinished_batches_.empty() && unfinished_batches_.front().batch <= batch;
       unfinished_batches_.pop_front()) {
    unfinished_byte_count_ -= unfinished_batches_.front().byte_count;
  }
}

// The instance needs every batch after its own position, and the leader every result after its own.
void InstanceLink::rewind_dispatch(BatchIndex accepted_batch) {
  dispatched_ = std::min(finished_, accepted_batch);
  while (!unfinished_batches_.empty() && unfinished_batches_.front().batch <= finished_) {
    unfinished_byte_count_ -= unfinished_batches_.front().byte_count;
    unfinished_batches_.pop_front();
  }
}

void InstanceLink::send_snapshot() {
  StoreContext& store = context_.store;
  set_state(State::kUnknown);
  const bool is_busy = store.snapshots.get_offer_count() >= kMaxSnapshotCount ||
                       context_.state.get_tables(function_index_).has_deferred_deltas();
  if (is_busy && !is_urgent_) return;
  Snapshot snapshot;
  context_.state.share_function_pages(function_index_, snapshot);
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  epoch_ = context_.allocate_epoch();
  finished_ = processed_ = followed_ = checkpoint.batch;
  set_state(State::kLoading);
  snapshot_growth_ = context_.state.get_retained_growth();
  snapshot_ = store.snapshots.offer(std::move(snapshot), store.now);
  store.transport.send_message(
      id_, LoadState{make_header(), checkpoint.config_version, snapshot_,
                     context_.state.get_shard_generations(),
                     is_urgent_ ? FetchPriority::kUrgent : FetchPriority::kBackground});
}

void InstanceLink::send_deltas() {
  if (followed_ < context_.state.get_retained_base()) return set_state(State::kUnknown);
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  const BatchIndex last = std::min(checkpoint, finished_ + kMaxUnconfirmedDeltaCount);
  const BatchIndex commit_count = checkpoint - std::exchange(paced_checkpoint_, checkpoint);
  const BatchIndex paced_last = is_active_ || is_urgent_ ? last : followed_ + 2 * commit_count;
  for (std::size_t extra_byte_count = 0; followed_ < last && extra_byte_count < kCatchUpBytes;) {
    const RetainedBatch& batch = context_.state.get_retained_batch(++followed_);
    const auto result = decode_from_bytes<FunctionResult>(batch.results[function_index_]);
    context_.store.transport.send_message(
        id_, FollowBatch{make_header(), followed_, batch.end_time, result.deltas});
    if (followed_ > paced_last) extra_byte_count += batch.results[function_index_].size();
  }
}

MonotonicTime InstanceLink::send_probe_if_due(BatchIndex accepted_batch) {
  const MonotonicTime now = context_.store.now;
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  if (probe_time_) {
    // An active instance that returns results needs no probes.
    const MonotonicTime last_time =
        is_active_ ? std::max(*probe_time_, progress_time_) : *probe_time_;
    const bool is_idle = is_warm() && !awaits_position_ && (is_active_ || is_caught_up_) &&
                         finished_ >= std::max(checkpoint.batch, dispatched_) &&
                         (!is_active_ || accepted_batch >= dispatched_);
    const bool awaits_standby = is_warm() && !is_active_ && awaits_position_;
    const Duration busy_interval = awaits_standby ? kStandbyProbeTimeout : kProbeInterval;
    const MonotonicTime due_time = last_time + (is_idle ? kIdleProbeInterval : busy_interval);
    if (now < due_time) return due_time;
  }
  if (is_warm()) send_deltas();
  probe_time_ = now;
  if (!std::exchange(awaits_position_, true)) probe_checkpoint_ = checkpoint.batch;
  context_.store.transport.send_message(
      id_, ProbeInstance{make_header(), function_index_, checkpoint.config_version,
                         is_warm() ? followed_ : 0, is_warm() ? dispatched_ : 0, is_urgent_});
  return now + kProbeInterval;
}

}  // namespace chainkeeper
