#include "store/shard/shard_state.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace chainkeeper {

std::optional<EntryReplacement> ShardState::apply_entry(LogIndex /*index*/,
                                                        const SharedBytes& bytes) {
  const auto entry = decode_from_bytes<ShardEntry>(bytes);
  if (entry.time) {
    executor_.get_tables().enable_deferred_expiry();
    executor_.advance_time(*entry.time);
    clock_steps_.logged_sum = entry.clock_step_sum;
  }
  pause_revision_ = std::max(pause_revision_, entry.pause_revision);
  if (entry.request) send_reply_(entry.requester, answer_request(entry));
  protocol_version_ = std::max(protocol_version_, entry.protocol_version);
  record_durable_changes();
  return std::nullopt;
}

void ShardState::Origin::queue_replay() {
  ReplayQueue& queue = replay.value;
  queue.end_index = std::max(queue.end_index, next_index.value_or(0));
  for (auto request = requests.rbegin(); request != requests.rend(); ++request) {
    const std::string operations = std::exchange(request->operations.value, {});
    if (!operations.empty())
      queue.requests.emplace_front(*request, SharedBytes::copy_from(get_text_bytes(operations)));
  }
}

void ShardState::Origin::start_epoch(std::pair<Generation, RecoveryEpoch> next_epoch) {
  for (ExecutedRequest& request : requests) superseded_requests[request.batch] = std::move(request);
  requests.clear();
  epoch = next_epoch;
  next_index.reset();
  checkpoint = 0;  // That of a recovered partition can be lower.
}

// The batch is committed in the partition's own log, so no instance needs these results.
void ShardState::Origin::trim_requests(BatchIndex committed_batch) {
  checkpoint = std::max(checkpoint, committed_batch);
  while (!requests.empty() && requests.front().batch <= checkpoint) requests.pop_front();
  superseded_requests.erase(superseded_requests.begin(),
                            superseded_requests.upper_bound(checkpoint));
}

ShardReply ShardState::answer_request(const ShardEntry& entry) {
  const ShardRequest& request = *entry.request;
  const ShardRequestId& id = request.id;
  const auto [found, is_new] = origins_.try_emplace({id.partition, id.phase});
  Origin& origin = found->second;
  if (is_new && entry.is_cluster_restored) origin.next_index.reset();  // Saved state has no marks.
  const std::pair epoch(id.partition_generation, id.recovery_epoch);
  if (epoch < origin.epoch) return {id, ShardStatus::kStale};
  if (request.is_renumbered.value && protocol_version_ < 8) return {id, ShardStatus::kMismatch};
  if (epoch > origin.epoch) {
    if (epoch.first != origin.epoch.first) origin.replay = {};
    if (epoch.first == origin.epoch.first && protocol_version_ >= 8) origin.queue_replay();
    origin.start_epoch(epoch);
  }
  origin.trim_requests(request.checkpoint);
  if (id.batch <= origin.checkpoint) return {id, ShardStatus::kStale};

  const std::uint64_t digest = XXH3_64bits(request.operations.data(), request.operations.size());
  const std::size_t operation_count = count_operations(request.operations);
  auto executed = std::ranges::lower_bound(origin.requests, id.batch, {}, &ExecutedRequest::batch);
  if (executed != origin.requests.end() && executed->batch == id.batch) {
    if (executed->digest != digest || executed->first_index != request.first_index) {
      return {id, ShardStatus::kMismatch};
    }
    summary_.suppressed_operation_count += operation_count;
  } else {
    if (executed != origin.requests.end()) return {id, ShardStatus::kMismatch};
    if (!origin.next_index && request.is_oldest) origin.next_index = request.first_index;
    if (!origin.next_index || request.first_index > *origin.next_index) {
      return {id, ShardStatus::kGap};
    }
    if (request.first_index < *origin.next_index) return {id, ShardStatus::kMismatch};
    std::optional<ExecutedRequest> result = take_earlier_request(request, origin, digest);
    if (result) {
      summary_.suppressed_operation_count += operation_count;
    } else if (request.is_renumbered.value && request.first_index < origin.replay.value.end_index) {
      return {id, ShardStatus::kMismatch};
    } else {
      origin.replay = {};
      result = execute_request(entry, operation_count);
    }
    result->batch = id.batch;
    result->first_index = request.first_index;
    result->digest = digest;
    if (protocol_version_ >= 8) result->operations.value = get_text(request.operations);
    executed = origin.requests.insert(executed, *std::move(result));
    *origin.next_index += operation_count;
  }
  return {.id = id,
          .first_position = executed->first_position,
          .time = executed->time,
          .results = executed->results,
          .errors = executed->errors,
          .clock_step = executed->clock_step};
}

std::optional<ExecutedRequest> ShardState::take_earlier_request(const ShardRequest& request,
                                                                Origin& origin,
                                                                std::uint64_t digest) {
  if (std::optional<ExecutedRequest> part = origin.replay.value.take_request(request)) {
    origin.superseded_requests.erase(part->batch);
    return part;
  }
  auto superseded = origin.superseded_requests.extract(request.id.batch);
  if (!superseded || superseded.mapped().digest != digest) return std::nullopt;
  return std::move(superseded.mapped());
}

ExecutedRequest ShardState::execute_request(const ShardEntry& entry, std::size_t operation_count) {
  const ShardRequest& request = *entry.request;
  const std::optional<Time> time = entry.time ? std::optional(executor_.get_time()) : std::nullopt;
  const Duration clock_step =
      clock_steps_.logged_sum - std::exchange(clock_steps_.executed_sum, clock_steps_.logged_sum);
  executor_.process_clock_step(clock_step);
  results_.clear();
  executor_.execute_operations(request.operations, time, results_);
  const std::uint64_t first_position = summary_.operation_count;
  summary_.operation_count += operation_count;
  return {.first_position = first_position,
          .time = time,
          .results = SharedBytes::copy_from(results_.get_view()),
          .errors = std::exchange(executor_.get_errors(), {}),
          .clock_step = clock_step};
}

Snapshot ShardState::take_snapshot(bool is_for_replica) {
  summary_.time = executor_.get_time();
  Snapshot snapshot{{.kind = PieceKind::kSummary, .bytes = encode_to_bytes(summary_)}};
  if (is_for_replica)
    snapshot.push_back(
        {.kind = PieceKind::kInternal,
         .bytes = encode_to_bytes(InternalState{pause_revision_, origins_, executor_.get_errors(),
                                                clock_steps_, protocol_version_})});
  const std::vector<TableSet::Entry>& tables = executor_.get_tables().get_entries();
  for (std::size_t table = 0; table < tables.size(); ++table) {
    append_pages(snapshot, function_id_, table, tables[table].table->share_pages());
  }
  return snapshot;
}

void ShardState::load_piece(SnapshotPiece&& piece) {
  if (piece.kind == PieceKind::kSummary) {
    summary_ = decode_from_bytes<ShardSummary>(piece.bytes);
    executor_.advance_time(summary_.time);
  } else if (piece.kind == PieceKind::kInternal) {
    auto state = decode_from_bytes<InternalState>(piece.bytes);
    pause_revision_ = state.pause_revision;
    protocol_version_ = state.protocol_version;
    origins_ = std::move(state.origins);
    clock_steps_ = state.clock_steps;
    executor_.get_errors() = std::move(state.unreported_errors);
  } else {
    executor_.get_tables().append_page(piece.table_index, std::move(piece.bytes));
  }
}

bool ShardState::add_to_digest(PageDigest& digest) {
  summary_.time = executor_.get_time();
  digest.add_bytes(encode_to_bytes(summary_).get_view());
  for (const auto& [key, origin] : origins_) {
    digest.add_bytes(get_bytes(std::array{origin.next_index.value_or(0), origin.checkpoint}));
  }
  for (const TableSet::Entry& entry : executor_.get_tables().get_entries()) {
    digest.add_table(entry.table->get_rows());
  }
  for (const auto& entry : origins_) {
    const std::deque<ExecutedRequest>& requests = entry.second.requests;
    digest.add_buffers(requests.size(),
                       [&](std::size_t index) { return requests[index].results.get_view(); });
  }
  return true;
}

void ShardState::fill_report(ReplicaReport& report) const {
  report.shared_operation_count = summary_.operation_count;
  report.suppressed_operation_count = summary_.suppressed_operation_count;
  for (const TableSet::Entry& entry : executor_.get_tables().get_entries()) {
    report.state_byte_count += entry.table->get_row_count() * entry.table->get_row_byte_count();
  }
}

}  // namespace chainkeeper
