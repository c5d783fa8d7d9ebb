#include "simulation/wire_monitor.h"

#include "simulation/edge_segment.h"
#include "simulation/require.h"
#include "store/replica/replica.h"

namespace chainkeeper::simulation {

WireMonitor::WireMonitor(Network& network, std::uint32_t partition_count, std::size_t replica_count)
    : majority_count_(replica_count / 2 + 1), partitions_(partition_count) {
  network.add_delivery_observer([this](const Envelope& envelope) { observe_delivery(envelope); });
  network.add_observer([this](const Envelope& envelope) {
    envelope.visit<ProcessBatch>([&](const ProcessBatch& message) {
      if (message.header.generation == 0) {
        partitions_[message.header.partition].first_sequences[message.batch] =
            message.first_sequence;
      }
      function_indexes_[{envelope.to, message.header.partition, message.header.generation,
                         message.batch}] = message.earlier_actions.size();
    });
    envelope.visit<BatchResult>(
        [&](const BatchResult& result) { check_result(*envelope.from, result); });
    envelope.visit<EgressHeader>(
        [&](const EgressHeader& header) { check_frame(envelope, header); });
  });
}

void WireMonitor::observe_delivery(const Envelope& envelope) {
  envelope.visit<RaftEnvelope>([&](const RaftEnvelope& raft) {
    const auto* request = std::get_if<AppendRequest>(&raft.message);
    if (request == nullptr || !raft.group.is_partition()) return;
    Partition& partition = partitions_[raft.group.index];
    for (const RaftEntry& entry : request->entries) {
      if (entry.kind != RaftEntryKind::kCommand) continue;
      const auto decoded = decode_from_bytes<PartitionEntry>(entry.data);
      const auto* commit = std::get_if<CommitEntry>(&decoded);
      if (commit == nullptr || commit->batch <= partition.replicated_batch) continue;
      std::set<const Process*>& holders = partition.commit_holders[commit->batch];
      holders.insert({envelope.from, envelope.to});
      if (holders.size() >= majority_count_) partition.replicated_batch = commit->batch;
    }
  });
}

void WireMonitor::check_frame(const Envelope& envelope, const EgressHeader& egress) {
  const EdgeSegment segment = read_edge_segment<EgressHeader>(envelope);
  // A recovered partition starts with one voter.
  if (egress.generation > 0 || majority_count_ == 1 || segment.bytes.empty()) return;
  std::uint64_t& stream_end =
      stream_ends_[{egress.edge_incarnation, egress.partition, egress.term}];
  if (segment.header.segment.offset < stream_end) return;
  ByteReader reader(segment.bytes);
  stream_end = segment.header.segment.offset + reader.read<FrameSize>();
  const auto header = decode<EgressFrameHeader>(reader);
  if (header.record_count == kFlushNoticeFlag) return;
  const Partition& partition = partitions_[egress.partition];
  require(header.stamps.batch <= partition.replicated_batch,
          "P1: {} released batch {} of partition {} before a majority had its commit entry",
          envelope.from->get_name(), header.stamps.batch, egress.partition);
  // The batch index is the sender's claim; the edge derives its sequences from `first_sequence`.
  // Each earlier record of the batch has one sequence, or none if it is a tick.
  const auto dispatched = partition.first_sequences.find(header.stamps.batch);
  const auto next = partition.first_sequences.find(header.stamps.batch + 1);
  require(
      dispatched != partition.first_sequences.end() &&
          header.stamps.first_sequence - dispatched->second <= header.stamps.first_record_index &&
          (next == partition.first_sequences.end() || header.stamps.first_sequence <= next->second),
      "P1: {} released batch {} of partition {} with first sequence {}, which no leader "
      "dispatched",
      envelope.from->get_name(), header.stamps.batch, egress.partition,
      header.stamps.first_sequence);
}

void WireMonitor::check_result(const Process& instance, const BatchResult& result) {
  const std::size_t function_index =
      function_indexes_.at({&instance, result.partition, result.generation, result.batch});
  const SharedBytes bytes = encode_to_bytes(result);
  const FirstResult& first = first_results_
                                 .try_emplace({result.partition, result.generation,
                                               result.recovery_epoch, function_index, result.batch},
                                              &instance, bytes)
                                 .first->second;
  require(std::ranges::equal(first.bytes.get_view(), bytes.get_view()),
          "{} and {} returned different results for batch {} of partition {}",
          first.instance->get_name(), instance.get_name(), result.batch, result.partition);
  if (first.instance != &instance) ++reproduced_count_;
}

}  // namespace chainkeeper::simulation
