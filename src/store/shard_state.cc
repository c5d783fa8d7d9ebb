#include "store/shard_state.h"

#include <xxhash.h>

#include <algorithm>

namespace chainkeeper {

void ShardState::apply_entry(const SharedBytes& bytes) {
  const auto entry = decode_from_bytes<ShardEntry>(bytes);
  if (entry.time) executor_.advance_time(*entry.time);
  pause_epoch_ = std::max(pause_epoch_, entry.pause_epoch);
  if (entry.request) send_reply_(entry.requester, answer_request(entry));
}

ShardReply ShardState::answer_request(const ShardEntry& entry) {
  const ShardRequest& request = *entry.request;
  const ShardRequestId& id = request.id;
  Origin& origin = origins_[{id.partition, id.phase}];
  if (id.partition_generation < origin.generation) return {id, ShardStatus::kStale};
  if (id.partition_generation > origin.generation) origin = {id.partition_generation};

  // The checkpoint is committed in the partition's own log, so no instance needs these results.
  origin.checkpoint = std::max(origin.checkpoint, request.checkpoint);
  while (!origin.requests.empty() && origin.requests.front().batch <= origin.checkpoint) {
    origin.requests.pop_front();
  }
  if (id.batch <= origin.checkpoint) return {id, ShardStatus::kStale};

  const std::uint64_t digest =
      XXH3_64bits_withSeed(request.operations.data(), request.operations.size(), 0) ^
      request.first_index;
  const std::size_t operation_count = count_operations(request.operations);
  auto executed = std::ranges::lower_bound(origin.requests, id.batch, {}, &ExecutedRequest::batch);
  if (executed != origin.requests.end() && executed->batch == id.batch) {
    if (executed->digest != digest) return {id, ShardStatus::kMismatch};
    summary_.suppressed_operation_count += operation_count;
  } else {
    // After a recovery of either group the marks are incomplete, and the instance knows better.
    // Saved state has no marks, so there the first request of each origin sets its mark.
    const bool was_recovered = entry.is_shard_recovered || origin.generation > 0 ||
                               (entry.is_cluster_restored && origin.next_index == 0);
    if (request.first_index != origin.next_index && !(was_recovered && request.is_oldest)) {
      const bool is_gap = was_recovered || request.first_index > origin.next_index;
      return {id, is_gap ? ShardStatus::kGap : ShardStatus::kMismatch};
    }
    executed = origin.requests.insert(executed, execute_request(entry, digest));
    origin.next_index = std::max(origin.next_index, request.first_index + operation_count);
    summary_.operation_count += operation_count;
  }
  return {id, ShardStatus::kExecuted, executed->first_position, executed->time, executed->results};
}

ShardState::ExecutedRequest ShardState::execute_request(const ShardEntry& entry,
                                                        std::uint64_t digest) {
  const std::optional<Time> time = entry.time ? std::optional(executor_.get_time()) : std::nullopt;
  results_.clear();
  executor_.execute_operations(entry.request->operations, time, results_);
  return {entry.request->id.batch, digest, summary_.operation_count, time,
          SharedBytes::copy_from(results_.get_view())};
}

Snapshot ShardState::take_snapshot(bool is_for_replica) {
  summary_.time = executor_.get_time();
  Snapshot snapshot{{.kind = PieceKind::kSummary, .bytes = encode_to_bytes(summary_)}};
  if (is_for_replica)
    snapshot.push_back({.kind = PieceKind::kInternal,
                        .bytes = encode_to_bytes(std::pair(pause_epoch_, origins_))});
  const std::vector<TableSet::Entry>& tables = executor_.get_tables().get_entries();
  for (std::size_t table = 0; table < tables.size(); ++table) {
    append_pages(snapshot, function_index_, table, tables[table].table->share_pages());
  }
  return snapshot;
}

void ShardState::load_piece(SnapshotPiece&& piece) {
  if (piece.kind == PieceKind::kSummary) {
    summary_ = decode_from_bytes<ShardSummary>(piece.bytes);
    executor_.advance_time(summary_.time);
  } else if (piece.kind == PieceKind::kInternal) {
    std::tie(pause_epoch_, origins_) =
        decode_from_bytes<std::pair<PauseEpoch, decltype(origins_)>>(piece.bytes);
  } else {
    executor_.get_tables().append_page(piece.table_index, std::move(piece.bytes));
  }
}

void ShardState::fill_report(ReplicaReport& report) const {
  report.shared_operation_count = summary_.operation_count;
  report.suppressed_operation_count = summary_.suppressed_operation_count;
  for (const TableSet::Entry& entry : executor_.get_tables().get_entries()) {
    report.state_byte_count += entry.table->get_row_count() * entry.table->get_row_byte_count();
  }
}

}  // namespace chainkeeper
