#include "store/partition/partition_leader.h"

#include <algorithm>
#include <set>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxChunkBytes = std::size_t{256} << 10U;

}  // namespace

PartitionLeader::PartitionLeader(LeaderContext context)
    : context_(std::move(context)), edges_(context_), dispatcher_(std::in_place, context_) {}

void PartitionLeader::handle_read_events(const NodeId& from, const ReadEvents& request) {
  const EventLog& log = context_.state.get_event_log();
  std::uint64_t index = log.acknowledged_index;
  if (request.generation == context_.generation) {
    index = std::clamp(request.first_index.value_or(index), log.first_index, log.get_end_index());
    const std::uint64_t acknowledged_index =
        std::min(request.acknowledged_index, log.get_end_index());
    if (acknowledged_index > std::max(log.acknowledged_index, proposed_event_index_)) {
      proposed_event_index_ = acknowledged_index;
      context_.propose(AcknowledgeEventsEntry{acknowledged_index});
    }
  }
  const PartitionSummary& checkpoint = context_.state.get_checkpoint();
  EventChunk chunk{.partition = context_.partition,
                   .generation = context_.generation,
                   .first_index = index,
                   .next_sequence = checkpoint.next_sequence,
                   .time = checkpoint.time};
  for (std::size_t byte_count = 0; index < log.get_end_index() && byte_count < kMaxChunkBytes;
       ++index) {
    byte_count += chunk.entries.emplace_back(log.entries[index - log.first_index]).size();
  }
  chunk.has_more = index < log.get_end_index();
  context_.store.transport.send_message(from, chunk);
}

void PartitionLeader::handle_assignment(const InstanceAssignment& assignment) {
  if (assignment.size() != context_.store.layout.functions.size()) return;
  std::set<NodeId> ids;
  for (const std::vector<NodeId>& instances : assignment) {
    for (const NodeId& id : instances) {
      if (!ids.insert(id).second) return;
    }
  }
  if (assignment != context_.state.get_assignment()) context_.propose(AssignEntry{assignment});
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
  if (context_.store.is_standby_turn) context_.state.apply_deferred_deltas();
  context_.store.has_standby_backlog |= context_.state.has_deferred_deltas();
  const MonotonicTime edge_deadline = edges_.poll();
  if (!proposed_shard_generations_.empty()) {
    // The dispatcher has results of the epoch that is ending, so it must propose no more commits.
    if (proposed_shard_generations_ != context_.state.get_shard_generations()) return edge_deadline;
    proposed_shard_generations_.clear();
    dispatcher_.emplace(context_);
  }
  return std::min(edge_deadline, dispatcher_->poll());
}

void PartitionLeader::fill_report(PartitionReport& report) const {
  if (context_.state.get_event_log().is_full()) {
    report.alarm = "stopped: the event log is full, because no collector acknowledges it";
  }
  dispatcher_->fill_report(report);
}

}  // namespace chainkeeper
