#include "store/dispatch/instance_link.h"

#include <algorithm>

#include "protocol/probe_queue.h"

namespace chainkeeper {
namespace {

// A standby has one probe in flight, or an answer would be compared with a later probe's
// checkpoint.
constexpr Duration kStandbyProbeTimeout = 100ms;
constexpr Duration kIdleProbeInterval = 500ms;

}  // namespace

InstanceLink::InstanceLink(LeaderContext& context, std::size_t segment_index, const NodeId& id)
    : context_(context),
      segment_index_(segment_index),
      id_(id),
      cache_(context, segment_index, id),
      health_(context.store.now),
      pauses_(context.store.peers, id) {}

bool InstanceLink::is_ready_to_hedge() const {
  return is_warm() && health_.is_ready(context_.store.now);
}

bool InstanceLink::awaits_first_position() const {
  return health_.awaits_first_answer(context_.store.now) && context_.store.peers.is_alive(id_);
}

std::optional<BatchIndex> InstanceLink::get_followed_batch() const {
  if (!cache_.needs_deltas()) return std::nullopt;
  return cache_.get_finished_batch();
}

void InstanceLink::activate(BatchIndex accepted_batch) {
  is_active_ = true;
  work_start_time_ = context_.store.now;
  window_.rewind(cache_.get_finished_batch(), accepted_batch);
  send_deltas();
}

void InstanceLink::deactivate() {
  is_active_ = false;
  window_ = {};
  pauses_.reset();
}

void InstanceLink::detach() {
  context_.store.transport.send_message(id_, DetachInstance{cache_.make_header()});
}

void InstanceLink::handle_position(const InstancePosition& position, BatchIndex accepted_batch) {
  build_ = position.build;
  if (position.attempt != cache_.get_attempt() ||
      position.processed_batch > context_.state.get_stamped().batch ||
      position.finished_batch > position.processed_batch) {
    return;
  }
  if (!cache_.check_position(position, is_urgent_)) return health_.record_answer(std::nullopt);

  gets_shard_replies_ = position.gets_shard_replies;
  if (!is_warm() || position.has_gap || has_lost_result(position.finished_batch, accepted_batch)) {
    cache_.rewind(position.finished_batch);
    if (is_active_) window_.rewind(position.finished_batch, accepted_batch);
  }
  record_finished(position.finished_batch);
  window_.record_processed(position.processed_batch);
  health_.record_answer(cache_.get_finished_batch(), position.is_cut_from_shard);
}

// Results are sent in order, and before a position, so a missing one is lost.
bool InstanceLink::has_lost_result(BatchIndex finished_batch, BatchIndex accepted_batch) const {
  return std::min(finished_batch, window_.get_dispatched_batch()) > accepted_batch;
}

void InstanceLink::handle_result(const BatchResult& result) {
  window_.record_result_times(result.process_time, result.shard_time);
  record_finished(result.batch);
}

void InstanceLink::record_finished(BatchIndex batch) {
  if (!is_warm()) return;
  if (!window_.is_empty() && batch > cache_.get_finished_batch()) {
    pauses_.record_progress(context_.store.now - get_wait_start());
  }
  cache_.record_finished(batch);
  window_.record_finished(batch);
}

MonotonicTime InstanceLink::poll(BatchIndex accepted_batch, bool is_urgent) {
  is_urgent_ = is_urgent;
  if (!context_.store.peers.is_alive(id_)) {
    cache_.forget_position();
    health_.record_link_failure();
    return MonotonicTime::max();
  }
  cache_.poll(is_active_, is_urgent);
  const MonotonicTime deadline = detect_pause();
  const MonotonicTime probe_time = get_next_probe_time(accepted_batch);
  if (context_.store.now < probe_time) return std::min(deadline, probe_time);
  send_probe();
  return std::min(deadline, context_.store.now + InstanceHealth::kProbeInterval);
}

std::optional<BatchIndex> InstanceLink::get_next_batch() const {
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  const BatchIndex batch = std::max(window_.get_dispatched_batch(), checkpoint) + 1;
  if (!is_warm() || cache_.get_followed_batch() < checkpoint || !window_.has_capacity_for(batch)) {
    return std::nullopt;
  }
  return batch;
}

void InstanceLink::dispatch(ProcessBatch& message, std::size_t record_count) {
  message.header = cache_.make_header();
  // The result's format depends on it, and must be the same in each attempt.
  message.header.protocol_version =
      context_.state.get_pending_batch(message.batch).protocol_version;
  const BatchIndex finished_batch = cache_.get_finished_batch();
  if (window_.is_empty() && message.batch > finished_batch) work_start_time_ = context_.store.now;
  window_.add_batch(message.batch, message.input.size(), record_count, finished_batch,
                    context_.store.now);
  context_.store.transport.send_message(id_, message);
}

bool InstanceLink::is_stalled() const {
  if (window_.is_empty()) return false;
  if (health_.is_cut_from_shard()) return true;
  const Duration timeout = context_.store.options.node.timeouts.stall_timeout;
  return window_.is_stalled(context_.store.now, context_.store.peers.get_stride(id_) * timeout,
                            gets_shard_replies_);
}

MonotonicTime InstanceLink::detect_pause() {
  if (window_.is_empty()) {
    pauses_.reset();
    return MonotonicTime::max();
  }
  const bool was_paused = pauses_.is_paused();
  const MonotonicTime deadline = pauses_.poll(get_wait_start(), context_.store.now);
  // It sends no results for the batches that it takes from deltas.
  if (was_paused && !pauses_.is_paused()) health_.request_probe();
  return deadline;
}

MonotonicTime InstanceLink::get_next_probe_time(BatchIndex accepted_batch) const {
  const std::optional<MonotonicTime> probe_time = health_.get_probe_time();
  if (!probe_time) return context_.store.now;
  if (is_active_ && probed_membership_index_ != context_.raft.get_membership().index) {
    return context_.store.now;
  }
  // An active instance that returns every result needs no other probes.
  const MonotonicTime last_time =
      is_active_ && !health_.is_cut_from_shard() &&
              !has_lost_result(cache_.get_finished_batch(), accepted_batch)
          ? std::max(*probe_time, get_wait_start())
          : *probe_time;
  const BatchIndex dispatched_batch = window_.get_dispatched_batch();
  const bool is_idle = is_warm() && !health_.awaits_answer() &&
                       (is_active_ || health_.is_caught_up()) &&
                       cache_.get_finished_batch() >= context_.state.get_checkpoint().batch &&
                       std::min(cache_.get_finished_batch(), accepted_batch) >= dispatched_batch;
  if (is_idle) return last_time + kIdleProbeInterval;
  const Duration interval = (is_urgent_ && !is_active_ ? 1 : context_.store.peers.get_stride(id_)) *
                            InstanceHealth::kProbeInterval;
  if (!is_warm() || is_active_) {
    const Duration wait = is_warm() ? last_time - get_wait_start() : 0s;
    return last_time + get_probe_interval(interval, wait);
  }
  if (health_.awaits_answer()) return last_time + std::max(kStandbyProbeTimeout, 2 * interval);
  // A probe shares a write with the deltas, if there are any.
  const Duration turn_delay =
      is_urgent_ || context_.store.is_standby_update_due ? 0s : context_.store.deferral_interval;
  return last_time + turn_delay +
         std::max(interval, is_urgent_ ? 0s : 2 * context_.store.deferral_interval);
}

void InstanceLink::send_probe() {
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  if (is_warm()) send_deltas();
  const Chain& chain = context_.state.get_chain();
  const Membership& membership = context_.raft.get_membership();
  probed_membership_index_ = membership.index;
  window_.record_probe(context_.store.now);
  health_.record_probe(checkpoint.batch, context_.store.now);
  context_.store.transport.send_message(
      id_,
      ProbeInstance{cache_.make_header(), chain.list_functions(chain.segments[segment_index_]),
                    checkpoint.config_version, is_warm() ? cache_.get_followed_batch() : 0,
                    is_warm() ? window_.get_dispatched_batch() : 0, is_urgent_, membership.voters});
}

}  // namespace chainkeeper
