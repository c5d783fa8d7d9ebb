#include "store/dispatch/segment_router.h"

#include <algorithm>

#include <spdlog/spdlog.h>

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

void SegmentRouter::handle_result(const NodeId& from, BatchIndex batch) {
  if (InstanceLink* link = find_link(from)) link->handle_result(batch);
}

void SegmentRouter::handle_disconnect(const NodeId& peer) {
  if (active_ != nullptr && active_->get_id() == peer && dispatched_batch_ > accepted_batch_) {
    penalize_active_link();
    has_lost_instance_ = true;
    switch_to(nullptr);
  }
  crashes_.handle_disconnect(peer);
}

MonotonicTime SegmentRouter::poll() {
  crashes_.poll();
  update_links();
  MonotonicTime deadline = MonotonicTime::max();
  const bool is_urgent = active_ == nullptr || active_->is_stalled();
  for (const auto& link : links_) {
    deadline = std::min(deadline, link->poll(accepted_batch_, is_urgent));
  }
  select_active_link();
  return deadline;
}

std::optional<BatchIndex> SegmentRouter::get_next_batch() const {
  if (active_ == nullptr || crashes_.is_suspended()) return std::nullopt;
  return active_->get_next_batch();
}

void SegmentRouter::dispatch(ProcessBatch& message, std::size_t record_count) {
  if (message.batch <= dispatched_batch_)
    context_.store.counters.replayed_record_count += record_count;
  dispatched_batch_ = std::max(dispatched_batch_, message.batch);
  active_->dispatch(message);
}

void SegmentRouter::fill_report(SegmentReport& report, std::string& alarm) const {
  if (active_ != nullptr) report.active_instance = active_->get_id();
  for (const auto& link : links_) {
    if (link->is_warm()) report.warm_instances.push_back(link->get_id());
  }
  report.pending_record_count = count_uncommitted_records();
  if (crashes_.has_alarm()) alarm = "suspended: " + crashes_.describe_crashes();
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
      link->detach();
    }
  }
  context_.store.reports.note_change();
}

void SegmentRouter::select_active_link() {
  NodeCounters& counters = context_.store.counters;
  const bool has_failed = active_ != nullptr && !active_->is_warm();
  if (active_ != nullptr && !has_failed) {
    const bool is_stalled = active_->is_stalled();
    for (const auto& link : links_) {
      if (link.get() == active_ && !is_stalled) return;
      if (link.get() == active_ || !link->is_ready_to_take_over()) continue;
      if (is_stalled) {
        penalize_active_link();
        note_failover(*link, "stalled");
      } else {
        ++counters.instance_move_count;
        counters.moved_record_count += count_uncommitted_records();
      }
      return switch_to(link.get());
    }
    return;
  }
  if (has_failed) penalize_active_link();
  has_lost_instance_ |= has_failed;
  InstanceLink* replacement = find_replacement();
  if (replacement != nullptr) {
    // A new leader never had the instance that failed together with the former leader.
    const bool is_preferred_dead = !context_.store.peers.is_alive(links_.front()->get_id());
    if (std::exchange(has_lost_instance_, false) || is_preferred_dead) {
      note_failover(*replacement, "failed");
    }
  }
  switch_to(replacement);
}

void SegmentRouter::penalize_active_link() {
  active_->penalize();
  if (active_->has_unfinished_batches()) {
    crashes_.note_failure(active_->get_id(), accepted_batch_ + 1, dispatched_batch_);
  }
}

void SegmentRouter::note_failover(const InstanceLink& replacement, std::string_view cause) {
  ++context_.store.counters.instance_failover_count;
  spdlog::info("partition {}: the {} instance {}; switching to {}", context_.partition,
               context_.state.get_chain().segments[segment_index_].name, cause,
               to_string(replacement.get_id()));
}

InstanceLink* SegmentRouter::find_replacement() const {
  for (const auto& link : links_) {
    if (link->is_warm() && context_.store.peers.is_alive(link->get_id())) return link.get();
    if (link->awaits_first_position() && !has_lost_instance_) break;
  }
  return nullptr;
}

void SegmentRouter::switch_to(InstanceLink* link) {
  if (link == active_) return;
  if (active_ == nullptr) crashes_.note_replacement();
  if (active_ != nullptr) active_->deactivate();
  active_ = link;
  if (active_ != nullptr) active_->activate(accepted_batch_);
  context_.store.reports.note_change();
}

std::uint64_t SegmentRouter::count_uncommitted_records() const {
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  if (dispatched_batch_ <= checkpoint.batch) return 0;
  return context_.state.get_pending_batch(dispatched_batch_).get_end().next_sequence -
         checkpoint.next_sequence;
}

}  // namespace chainkeeper
