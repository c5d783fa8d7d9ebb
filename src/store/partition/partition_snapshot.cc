// The methods of PartitionState that write, read and compare its snapshots.
#include "store/partition/partition_state.h"

#include "store/partition/stored_gateways.h"

namespace chainkeeper {
namespace {

// Distinguishes the internal pieces of a snapshot, in their table_index. Saved state has only
// kGatewayPiece.
enum InternalPiece : std::uint8_t { kCorePiece, kBufferPiece, kGatewayPiece };

}  // namespace

// The large buffers travel as pieces of their own, by reference.
std::vector<SharedBytes*> PartitionState::list_buffers(Core& core) {
  std::vector<SharedBytes*> buffers;
  buffers.reserve(core.pending_batches.size() + core.event_log.batches.size());
  for (StampedBatch& batch : core.pending_batches) buffers.push_back(&batch.stamp.records);
  for (auto& [edge, session] : core.sessions.by_edge) {
    for (OutcomeFrame& frame : session.frames) buffers.push_back(&frame.actions);
  }
  for (LoggedBatch& batch : core.event_log.batches) buffers.push_back(&batch.events);
  return buffers;
}

Snapshot PartitionState::take_snapshot(bool is_for_replica) {
  Snapshot snapshot{{.kind = PieceKind::kSummary, .bytes = encode_to_bytes(checkpoint_)}};
  if (is_for_replica) {
    Core core = core_;
    snapshot.push_back({.kind = PieceKind::kInternal, .table_index = kCorePiece});
    for (SharedBytes* buffer : list_buffers(core)) {
      snapshot.push_back({PieceKind::kInternal, 0, kBufferPiece, std::move(*buffer)});
    }
    snapshot[1].bytes = encode_to_bytes(core);
  }
  for (std::size_t function = 0; function < tables_.size(); ++function) {
    share_function_pages(function, snapshot);
  }
  if (!is_for_replica && !core_.progress.gateways.empty()) {
    snapshot.push_back({PieceKind::kInternal, 0, kGatewayPiece,
                        encode_to_bytes(list_stored_gateways(core_.progress))});
  }
  return snapshot;
}

void PartitionState::share_segment_pages(const SegmentConfig& segment, Snapshot& snapshot) {
  for (std::size_t index = segment.first_function; index < segment.end_function; ++index) {
    share_function_pages(index, snapshot);
  }
}

void PartitionState::share_function_pages(std::size_t function_index, Snapshot& snapshot) {
  tables_[function_index].share_pages(
      [&](std::size_t table, const std::vector<SharedBytes>& pages) {
        append_pages(snapshot, get_chain().functions[function_index].id, table, pages);
      });
}

void PartitionState::load_piece(SnapshotPiece&& piece) {
  const auto function_index = find_function_index(get_chain().functions, piece.function_id);
  if (piece.kind == PieceKind::kSummary) {
    checkpoint_ = decode_from_bytes<PartitionSummary>(piece.bytes);
  } else if (piece.kind == PieceKind::kPage && function_index) {
    tables_[*function_index].append_page(piece.table_index, std::move(piece.bytes));
  } else if (piece.kind == PieceKind::kRecovery) {
    core_.due_recovery = decode_from_bytes<RecoveryScope>(piece.bytes);
  } else if (piece.kind == PieceKind::kReload) {
    core_.needs_reload_record = true;
  } else if (piece.kind == PieceKind::kDurableTables && function_index) {
    decode_durable_tables(piece.bytes.get_view());
    core_.durable_tables[piece.function_id] = get_text(piece.bytes.get_view());
  } else if (piece.kind == PieceKind::kInternal && piece.table_index == kCorePiece) {
    unloaded_buffers_.clear();
    core_ = decode_from_bytes<Core>(piece.bytes);
    tables_.resize(get_chain().functions.size());
    for (SharedBytes* buffer : list_buffers(core_)) unloaded_buffers_.push_back(buffer);
  } else if (piece.kind == PieceKind::kInternal && piece.table_index == kGatewayPiece) {
    register_stored_gateways(decode_from_bytes<std::vector<disk::StoredGateway>>(piece.bytes),
                             core_.progress);
  } else if (piece.kind == PieceKind::kInternal && !unloaded_buffers_.empty()) {
    *unloaded_buffers_.front() = std::move(piece.bytes);
    unloaded_buffers_.pop_front();
  } else {
    throw DecodeError("partition snapshot has an unexpected piece");
  }
}

bool PartitionState::add_to_digest(PageDigest& digest) {
  if (has_deferred_deltas()) return false;
  digest.add_bytes(encode_to_bytes(std::pair(checkpoint_, get_stamped())).get_view());
  digest.add_bytes(
      encode_to_bytes(std::pair(core_.deployment.assignment, core_.drop_counts)).get_view());
  digest.add_bytes(
      get_bytes(std::array{core_.sessions.stamped_byte_count, core_.sessions.freed_byte_count}));
#ifdef CHAINKEEPER_NEXT_RELEASE
  if (get_protocol_version() >= 9) digest.add_bytes(get_bytes(get_input_byte_count()));
#endif
  for (const auto& [edge, session] : core_.sessions.by_edge) {
    digest.add_bytes(get_bytes(std::array{edge, session.stamped, session.acknowledged}));
  }
  for (const ReplicatedTables& tables : tables_) {
    for (const RowStore& rows : tables.peek_tables()) digest.add_table(rows);
  }
  const std::deque<LoggedBatch>& batches = core_.event_log.batches;
  digest.add_buffers(batches.size(),
                     [&](std::size_t index) { return batches[index].events.get_view(); });
  for (const auto& entry : core_.sessions.by_edge) {
    const std::deque<OutcomeFrame>& frames = entry.second.frames;
    digest.add_buffers(frames.size(),
                       [&](std::size_t index) { return frames[index].actions.get_view(); });
  }
  return true;
}

}  // namespace chainkeeper
