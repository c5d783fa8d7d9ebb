#include "store/partition/partition_leader.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

namespace chainkeeper {

PartitionLeader::PartitionLeader(LeaderContext context)
    : context_(std::move(context)),
      edges_(context_),
      events_(context_),
      dispatcher_(std::in_place, context_) {
  prefer_local_instances();
}

// The order of the assignment suited the previous leader's host. The controller corrects the new
// order if it has a reason for a remote instance.
void PartitionLeader::prefer_local_instances() {
  const HostIp host = context_.store.transport.get_id().get_host();
  NamedAssignment assignment = context_.state.get_named_assignment();
  for (auto& [segment, instances] : assignment) {
    std::ranges::stable_partition(instances,
                                  [&](const NodeId& id) { return id.get_host() == host; });
  }
  handle_assignment(assignment);
}

Dispatcher& PartitionLeader::get_dispatcher() {
  const BatchIndex start = context_.state.get_chain_start();
  if (std::exchange(dispatcher_chain_start_, start) != start) dispatcher_.emplace(context_);
  return *dispatcher_;
}

void PartitionLeader::handle_assignment(const NamedAssignment& assignment) {
  for (const SegmentConfig& segment : context_.state.get_chain().segments) {
    if (!assignment.contains(segment.name)) return;
  }
  std::set<NodeId> ids;
  for (const auto& [segment, instances] : assignment) {
    for (const NodeId& id : instances) {
      if (!ids.insert(id).second) return;
    }
  }
  if (assignment != context_.state.get_named_assignment())
    context_.propose(AssignEntry{assignment});
}

void PartitionLeader::handle_shard_recovery(const ShardRecovered& report) {
  if (report.shard.is_partition() || !context_.store.layout.has_group(report.shard)) return;
  ShardGenerations generations = proposed_shard_generations_.empty()
                                     ? context_.state.get_shard_generations()
                                     : proposed_shard_generations_;
  if (report.shard_generation <= get_shard_generation(generations, report.shard)) return;
  spdlog::warn("partition {} repeats its uncommitted batches, because {} was recovered",
               context_.partition, context_.store.layout.format_group(report.shard));
  generations[report.shard] = report.shard_generation;
  proposed_shard_generations_ = std::move(generations);
  context_.propose(ShardRecoveryEntry{report.shard, report.shard_generation});
}

MonotonicTime PartitionLeader::poll() {
  const BatchIndex checkpoint = context_.state.get_checkpoint().batch;
  if (observed_checkpoint_ != checkpoint) context_.stall_start.reset();
  while (observed_checkpoint_ < checkpoint)
    context_.timer.end_step(++observed_checkpoint_, BatchStep::kCommit);
  if (!context_.stall_start && checkpoint < context_.state.get_stamped().batch) {
    context_.stall_start = context_.store.now;
  }
  if (context_.store.is_standby_update_due) context_.state.apply_deferred_deltas();
  context_.store.has_standby_backlog |= context_.state.has_deferred_deltas();
  if (context_.protocol_version < context_.store.layout.protocol_version) {
    context_.protocol_version = context_.store.layout.protocol_version;
    context_.propose(VersionEntry{context_.protocol_version});
  }
  const MonotonicTime edge_deadline = edges_.poll();
  if (!proposed_shard_generations_.empty() || split_epoch_) {
    // The dispatcher has results of the epoch that is ending, so it must propose no more commits.
    if (split_epoch_ == context_.state.get_recovery_epoch() ||
        (!proposed_shard_generations_.empty() &&
         proposed_shard_generations_ != context_.state.get_shard_generations())) {
      return edge_deadline;
    }
    proposed_shard_generations_.clear();
    split_epoch_.reset();
    dispatcher_.emplace(context_);
  }
  const MonotonicTime dispatch_deadline = get_dispatcher().poll();
  const MonotonicTime close_time =
      edges_.get_stamper().record_proposed_commit(dispatcher_->get_proposed_batch());
  if (const SplitEntry* split = dispatcher_->find_due_split()) propose_split(*split);
  log_alarm();
  return std::min({edge_deadline, dispatch_deadline, close_time});
}

void PartitionLeader::propose_split(const SplitEntry& entry) {
  spdlog::warn("partition {} splits batch {} into {} pieces, because its result is too large",
               context_.partition, entry.batch, entry.pieces.size());
  split_epoch_ = context_.state.get_recovery_epoch();
  context_.propose(entry);
  edges_.get_stamper().renumber_batches({entry.batch, entry.pieces.size() - 1});
}

void PartitionLeader::log_alarm() {
  const AlarmEntry alarm = get_dispatcher().find_alarm().value_or(AlarmEntry{});
  if (alarm.batch == proposed_alarm_.batch && alarm.is_halt == proposed_alarm_.is_halt) return;
  proposed_alarm_ = alarm;
  context_.propose(alarm);
}

void PartitionLeader::fill_report(PartitionReport& report) {
  if (context_.state.get_event_log().is_full()) {
    report.alarm =
        "stopped: the event log is full of records, because no collector acknowledges it";
  }
  report.collector_problems = events_.list_collector_problems();
  if (context_.stall_start) report.stall_duration = context_.store.now - *context_.stall_start;
  edges_.fill_report(report);
  get_dispatcher().fill_report(report);
  const std::optional<AlarmEntry> own_alarm = get_dispatcher().find_alarm();
  if (const AlarmEntry* alarm = own_alarm ? &*own_alarm : context_.state.find_alarm()) {
    report.alarm = alarm->text;
    report.is_halted = alarm->is_halt;
  }
  report.segments.resize(report.segment_names.size(), {.is_in_chain = false});
}

}  // namespace chainkeeper
