#include "store/dispatch/cache_replicator.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr BatchIndex kMaxUnconfirmedDeltaCount = 2048;
// A standby that is behind must keep time for its active partitions. It gets deltas at twice the
// rate of commits, and this much more in each update.
constexpr std::size_t kCatchUpBytes = std::size_t{16} << 10U;
// Each open snapshot makes the store copy the pages that change, so few are open at once.
constexpr std::size_t kMaxSnapshotCount = 3;
// While the position is unknown, the deltas are retained for an outage of this length.
constexpr Duration kUnknownPositionRetention = 1s;

}  // namespace

CacheReplicator::CacheReplicator(LeaderContext& context, std::size_t segment_index,
                                 const NodeId& instance)
    : context_(context),
      segment_(context.state.get_chain().segments[segment_index]),
      instance_(instance),
      attempt_(context.allocate_attempt()),
      progress_time_(context.store.now) {}

bool CacheReplicator::needs_deltas() const {
  return state_ != State::kUnknown ||
         context_.store.now - progress_time_ <= kUnknownPositionRetention;
}

LeaderHeader CacheReplicator::make_header() const {
  return {context_.partition,
          context_.generation,
          context_.term,
          attempt_,
          context_.state.get_checkpoint().batch,
          context_.state.get_recovery_epoch(),
          context_.state.get_protocol_version()};
}

bool CacheReplicator::check_position(const InstancePosition& position, bool is_urgent) {
  if (position.state == CacheState::kUnavailable) {
    set_state(State::kUnknown);
    return false;
  }
  if (position.state == CacheState::kLoading && state_ == State::kLoading) return false;
  const BatchIndex last_batch =
      std::max(position.finished_batch, is_warm() && !position.has_gap ? followed_ : 0);
  if (position.state == CacheState::kLoaded && last_batch >= context_.state.get_retained_base()) {
    return true;
  }
  send_snapshot(is_urgent);
  return false;
}

void CacheReplicator::rewind(BatchIndex finished_batch) {
  attempt_ = context_.allocate_attempt();
  finished_ = followed_ = finished_batch;
  set_state(State::kWarm);
}

void CacheReplicator::record_finished(BatchIndex batch) {
  if (batch <= finished_) return;
  finished_ = batch;
  followed_ = std::max(followed_, batch);
  progress_time_ = context_.store.now;
}

void CacheReplicator::forget_position() {
  if (state_ != State::kUnknown) attempt_ = context_.allocate_attempt();
  set_state(State::kUnknown);
}

void CacheReplicator::send_deltas(bool is_paced) {
  if (followed_ < context_.state.get_retained_base()) return set_state(State::kUnknown);
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  const BatchIndex last = std::min(checkpoint, finished_ + kMaxUnconfirmedDeltaCount);
  const BatchIndex commit_count = checkpoint - std::exchange(paced_checkpoint_, checkpoint);
  const BatchIndex paced_last = is_paced ? followed_ + 2 * commit_count : last;
  for (std::size_t extra_byte_count = 0; followed_ < last && extra_byte_count < kCatchUpBytes;) {
    const RetainedBatch& batch = context_.state.get_retained_batch(++followed_);
    FollowBatch message{make_header(), followed_, batch.end_time};
    message.deltas.reserve(segment_.get_function_count());
    for (const SharedBytes& result : segment_.select_functions(batch.results)) {
      message.deltas.push_back(decode_from_bytes<FunctionResult>(result).deltas);
      if (followed_ > paced_last) extra_byte_count += result.size();
    }
    context_.store.transport.send_message(instance_, message);
  }
}

void CacheReplicator::poll(bool is_active, bool is_urgent) {
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  if (!is_warm()) paced_checkpoint_ = checkpoint;
  if (state_ == State::kLoading) {
    context_.store.snapshots.report_changes(
        snapshot_, is_urgent ? 1 : context_.state.get_retained_growth() - snapshot_growth_);
  }
  if (is_warm() && followed_ < checkpoint) {
    if (is_active || context_.store.is_standby_update_due) send_deltas(!is_active && !is_urgent);
    context_.store.has_standby_backlog |= followed_ < checkpoint;
  }
}

void CacheReplicator::set_state(State state) {
  if (std::exchange(state_, state) == state) return;
  progress_time_ = context_.store.now;
  context_.store.reports.record_change();
}

void CacheReplicator::send_snapshot(bool is_urgent) {
  StoreContext& store = context_.store;
  set_state(State::kUnknown);
  const bool is_busy = store.snapshots.get_offer_count() >= kMaxSnapshotCount ||
                       context_.state.has_deferred_deltas(segment_);
  if (is_busy && !is_urgent) return;
  Snapshot snapshot;
  context_.state.share_segment_pages(segment_, snapshot);
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  attempt_ = context_.allocate_attempt();
  finished_ = followed_ = checkpoint.batch;
  set_state(State::kLoading);
  snapshot_growth_ = context_.state.get_retained_growth();
  snapshot_ = store.snapshots.offer(std::move(snapshot), store.now);
  store.transport.send_message(
      instance_, LoadState{make_header(), checkpoint.config_version, snapshot_,
                           context_.state.get_shard_generations(),
                           is_urgent ? FetchPriority::kUrgent : FetchPriority::kBackground,
                           context_.state.get_chain().list_functions(segment_)});
}

}  // namespace chainkeeper
