#include "store/dispatch/segment_router.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "raft/membership.h"

namespace chainkeeper {

SegmentRouter::SegmentRouter(LeaderContext& context, std::size_t segment_index)
    : context_(context),
      segment_index_(segment_index),
      accepted_batch_(context.state.get_checkpoint().batch),
      dispatched_batch_(context.state.get_last_batch_of_chain()),
      crashes_(context, segment_index) {}

BatchIndex SegmentRouter::get_followed_batch() const {
  BatchIndex batch = accepted_batch_;
  for (const auto& link : links_)
    batch = std::min(batch, link->get_followed_batch().value_or(batch));
  return batch;
}

void SegmentRouter::handle_position(const NodeId& from, const InstancePosition& position) {
  if (InstanceLink* link = find_link(from)) {
    link->handle_position(position, accepted_batch_);
  }
}

void SegmentRouter::handle_result(const NodeId& from, const BatchResult& result) {
  if (InstanceLink* link = find_link(from)) link->handle_result(result);
}

void SegmentRouter::handle_disconnect(const NodeId& peer) {
  if (hedge_ != nullptr && hedge_->get_id() == peer) {
    penalize_link(*hedge_);
    end_hedge();
  }
  if (active_ != nullptr && active_->get_id() == peer && dispatched_batch_ > accepted_batch_) {
    penalize_link(*active_);
    // A hedge keeps its batches, so that a crash on them counts too.
    has_lost_instance_ = hedge_ == nullptr;
    if (hedge_ != nullptr) record_failover(*hedge_, "failed");
    switch_to(hedge_);
  }
  crashes_.record_crash_evidence(peer);
}

void SegmentRouter::handle_hang(const NodeId& instance, const HangNotice& notice) {
  // The notice of a crash precedes the failure timeout.
  InstanceLink* link = find_link(instance);
  if (link != nullptr && link->has_unfinished_batches()) penalize_link(*link);
  crashes_.record_crash_evidence(instance);
  if (notice.partition) crashes_.record_hanging_batch({instance, notice, context_.store.now});
}

MonotonicTime SegmentRouter::poll() {
  crashes_.poll();
  update_links();
  MonotonicTime deadline = MonotonicTime::max();
  const bool is_urgent = active_ == nullptr || active_->is_stalled();
  for (const auto& link : links_) {
    deadline = std::min(deadline, link->poll(accepted_batch_, is_urgent));
  }
  if (hedge_ != nullptr && !hedge_->is_warm()) {
    penalize_link(*hedge_);
    end_hedge();
  }
  awaits_build_change_ = false;
  select_active_link();
  if (active_ != nullptr) builds_.log_build(*active_);
  update_hedge();
  return deadline;
}

std::optional<BatchIndex> SegmentRouter::get_next_batch() const {
  if (active_ == nullptr || crashes_.is_suspended() || !builds_.has_logged_build(*active_))
    return std::nullopt;
  const std::optional<BatchIndex> batch = get_target()->get_next_batch();
  return awaits_build_change_ && batch > dispatched_batch_ ? std::nullopt : batch;
}

void SegmentRouter::dispatch(ProcessBatch& message, std::size_t record_count) {
  const bool is_replay = message.batch <= dispatched_batch_;
  if (is_replay) context_.store.counters.replayed_record_count += record_count;
  context_.store.replays.record_dispatch(record_count, is_replay, context_.store.now);
  dispatched_batch_ = std::max(dispatched_batch_, message.batch);
  get_target()->dispatch(message, record_count);
}

void SegmentRouter::fill_report(SegmentReport& report) const {
  if (active_ != nullptr) report.active_instance = active_->get_id();
  for (const auto& link : links_) {
    if (link->is_warm()) report.warm_instances.push_back(link->get_id());
  }
  report.build = context_.state.get_build(segment_index_);
  report.awaits_build = active_ == nullptr && std::ranges::any_of(links_, [&](const auto& link) {
                          return link->is_warm() && !builds_.can_activate(*link, dispatched_batch_);
                        });
  report.pending_record_count = count_uncommitted_records();
}

std::vector<NodeId> SegmentRouter::list_eligible_instances() const {
  const std::vector<NodeId>& assigned_ids = context_.state.get_assignment()[segment_index_];
  std::vector<NodeId> ids = assigned_ids;
  std::erase_if(ids, [&](const NodeId& id) {
    const InstanceLink* link = find_link(id);
    return link != nullptr && link->get_build() != BuildId{} &&
           !builds_.can_activate(*link, dispatched_batch_);
  });
  if (ids.empty()) return assigned_ids;
  const auto is_cut_from_shard = [&](const NodeId& id) {
    const InstanceLink* link = find_link(id);
    return link != nullptr && link->is_cut_from_shard();
  };
  if (!std::ranges::all_of(ids, is_cut_from_shard)) std::erase_if(ids, is_cut_from_shard);
  return ids;
}

InstanceLink* SegmentRouter::find_link(const NodeId& id) const {
  const auto found = std::ranges::find(links_, id, &InstanceLink::get_id);
  return found == links_.end() ? nullptr : found->get();
}

void SegmentRouter::update_links() {
  const std::vector<NodeId>& ids = context_.state.get_assignment()[segment_index_];
  const bool has_unused_link = links_.size() > ids.size() && links_.back().get() != active_;
  if (ids == assigned_ids_ && !has_unused_link) return;
  assigned_ids_ = ids;
  auto old_links = std::exchange(links_, {});
  for (const NodeId& id : ids) {
    const auto found = std::ranges::find_if(
        old_links, [&](const auto& link) { return link && link->get_id() == id; });
    links_.push_back(found != old_links.end()
                         ? std::move(*found)
                         : std::make_unique<InstanceLink>(context_, segment_index_, id));
  }
  for (auto& link : old_links) {
    if (!link) continue;
    if (link.get() == active_) {
      links_.push_back(std::move(link));
    } else {
      if (link.get() == hedge_) end_hedge();
      link->detach();
    }
  }
  context_.store.reports.record_change();
}

// Requires a warm active instance.
void SegmentRouter::switch_to_better_link() {
  NodeCounters& counters = context_.store.counters;
  const bool is_stalled = active_->is_stalled();
  const Slowdown slowdown = context_.store.peers.get_slowdown(active_->get_id());
  const MonotonicTime now = context_.store.now;
  slowdowns_.record_sample(active_->get_id(), slowdown, now);
  const bool is_assigned = contains_node(assigned_ids_, active_->get_id());
  bool is_preferred = true;
  for (const auto& link : links_) {
    is_preferred &= link.get() != active_;
    if (!is_preferred && !is_stalled && !slowdown.has_penalty) return;
    if (link.get() == active_ || !link->is_ready_to_take_over()) continue;
    const Slowdown other_slowdown = context_.store.peers.get_slowdown(link->get_id());
    const int usual_percent = context_.store.get_usual_descheduled_percent();
    const bool may_move = link->has_lost_work()
                              ? slowdowns_.may_return_work(slowdown, link->get_id(), other_slowdown,
                                                           usual_percent, now)
                              : !other_slowdown.should_yield_to(slowdown, usual_percent);
    // Batches pass this node too, so no instance gains more than it has, and a remote one adds to
    // its load.
    const bool is_slower = slowdown.should_yield_to(
        slowdowns_.predict_slowdown(link->get_id(), other_slowdown, now),
        std::max<int>(usual_percent, context_.store.transport.get_slowdown().descheduled_percent));
    if (!is_stalled && !is_slower && !(is_preferred && (may_move || !is_assigned))) continue;
    awaits_build_change_ = !builds_.can_activate(*link, dispatched_batch_);
    if (awaits_build_change_) continue;
    const bool is_return = is_assigned && link->has_lost_work();
    const bool needs_budget =
        is_stalled || is_slower || (is_return && count_uncommitted_records() > 0);
    if (needs_budget && !context_.store.replays.try_start_switch(now)) return;
    if (is_stalled) {
      penalize_link(*active_);
      record_failover(*link, "stalled");
    } else if (is_slower) {
      active_->penalize();
      ++counters.slow_node_switch_count;
      log_switch(*link,
                 fmt::format("is descheduled {}% of the time", slowdown.descheduled_percent));
    } else {
      ++counters.instance_move_count;
      counters.moved_record_count += count_uncommitted_records();
    }
    return switch_to(link.get());
  }
}

void SegmentRouter::select_active_link() {
  const bool has_failed = active_ != nullptr && !active_->is_warm();
  if (active_ != nullptr && !has_failed) return switch_to_better_link();
  if (has_failed) penalize_link(*active_);
  has_lost_instance_ |= has_failed;
  InstanceLink* replacement = find_replacement();
  if (replacement != nullptr) {
    // A new leader never had the instance that failed together with the former leader.
    const bool is_preferred_dead = !context_.store.peers.is_alive(links_.front()->get_id());
    if (std::exchange(has_lost_instance_, false) || is_preferred_dead) {
      record_failover(*replacement, "failed");
    }
  }
  switch_to(replacement);
}

void SegmentRouter::update_hedge() {
  // The standby must repeat these batches before it reaches the late one.
  constexpr BatchIndex kMaxUncommittedBatchCount = 16;
  if (hedge_ != nullptr && !active_->has_unfinished_batches()) end_hedge();
  if (hedge_ != nullptr || active_ == nullptr || !active_->is_paused() || crashes_.has_suspect() ||
      accepted_batch_ > context_.state.get_checkpoint().batch + kMaxUncommittedBatchCount) {
    return;
  }
  // A penalty does not count, since any standby that keeps up is better than a paused instance.
  const auto standby = std::ranges::find_if(links_, [&](const auto& link) {
    return link.get() != active_ && link->is_ready_to_hedge() &&
           link->get_build() == active_->get_build();
  });
  if (standby == links_.end() || !context_.store.replays.try_start_switch(context_.store.now))
    return;
  ++context_.store.counters.hedge_count;
  hedge_ = standby->get();
  hedge_->activate(accepted_batch_);
}

void SegmentRouter::end_hedge() {
  if (hedge_ != nullptr) std::exchange(hedge_, nullptr)->deactivate();
}

void SegmentRouter::penalize_link(InstanceLink& link) {
  link.penalize();
  if (link.has_unfinished_batches()) {
    crashes_.record_failure(link.get_id(), accepted_batch_ + 1, dispatched_batch_);
  }
}

void SegmentRouter::record_failover(const InstanceLink& replacement, std::string_view cause) {
  ++context_.store.counters.instance_failover_count;
  context_.store.count_peer_failure();
  log_switch(replacement, cause);
}

void SegmentRouter::log_switch(const InstanceLink& replacement, std::string_view cause) const {
  spdlog::info("partition {}: the {} instance {}; switching to {}", context_.partition,
               context_.state.get_chain().segments[segment_index_].name, cause,
               to_string(replacement.get_id()));
}

InstanceLink* SegmentRouter::find_replacement() const {
  for (const auto& link : links_) {
    if (link->is_warm() && context_.store.peers.is_alive(link->get_id()) &&
        builds_.can_activate(*link, dispatched_batch_))
      return link.get();
    if (link->awaits_first_position() && !has_lost_instance_) break;
  }
  return nullptr;
}

void SegmentRouter::switch_to(InstanceLink* link) {
  if (link == active_) return;
  if (active_ == nullptr) crashes_.record_replacement();
  if (active_ != nullptr) active_->deactivate();
  active_ = link;
  if (active_ != hedge_) {
    end_hedge();
    if (active_ != nullptr) active_->activate(accepted_batch_);
  }
  hedge_ = nullptr;
  context_.store.reports.record_change();
}

std::uint64_t SegmentRouter::count_uncommitted_records() const {
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  if (dispatched_batch_ <= checkpoint.batch) return 0;
  return context_.state.get_pending_batch(dispatched_batch_).get_end().next_sequence -
         checkpoint.next_sequence;
}

}  // namespace chainkeeper
