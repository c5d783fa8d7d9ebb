#include "instance/partition_cache.h"

#include <algorithm>
#include <tuple>

namespace chainkeeper {
namespace {

// A leader probes even an idle instance far more often than this.
constexpr Duration kAbandonTimeout = 20s;
constexpr Duration kShardReplyLifetime = 2s;

}  // namespace

bool PartitionCache::accept_header(const NodeId& from, const LeaderHeader& header) {
  const auto order =
      std::tie(header.generation, header.recovery_epoch, header.term, header.attempt) <=>
      std::tie(header_.generation, header_.recovery_epoch, header_.term, header_.attempt);
  if (std::is_lt(order)) return false;
  if (std::is_gt(order)) {
    has_reported_gap_ = false;
    if (header.generation != header_.generation ||
        header.recovery_epoch != header_.recovery_epoch || (fetcher_ && from != leader_)) {
      discard();
    }
  }
  leader_ = from;
  header_ = header;
  contact_time_ = context_.now;
  while (!results_.empty() && results_.front().batch <= header.checkpoint) results_.pop_front();
  if (pipeline_) pipeline_->set_checkpoint(header.checkpoint);
  return true;
}

void PartitionCache::handle_probe(const ProbeInstance& probe) {
  checkpoint_version_ = probe.config_version;
  const bool is_available = context_.loader.has_factories(probe.config_version, probe.functions);
  if (pipeline_ && pipeline_->get_functions() != probe.functions)
    change_functions(probe, is_available);
  if (!is_available) {
    context_.transport.send_message(leader_, make_position(CacheState::kUnavailable));
    return;
  }
  if (fetcher_ && probe.is_urgent) fetcher_->end_pause(context_.now);
  send_position(is_loaded() && (pipeline_->get_finished_batch() < probe.last_followed_batch ||
                                pipeline_->get_processed_batch() < probe.last_dispatched_batch));
}

// A leader probes before it sends any batch of a new chain, and has committed those of the old one.
void PartitionCache::change_functions(const ProbeInstance& probe, bool is_available) {
  const bool is_idle =
      is_loaded() && pipeline_->get_processed_batch() == pipeline_->get_finished_batch();
  if (!is_available || !is_idle) return discard();
  pipeline_->set_functions(probe.functions, probe.config_version);
}

void PartitionCache::handle_load(const LoadState& load) {
  const bool is_repeat = (fetcher_ && fetcher_->is_fetching(leader_, load.snapshot)) ||
                         (is_loaded() && pipeline_->get_finished_batch() >= load.header.checkpoint);
  if (is_repeat || !context_.loader.has_factories(load.config_version, load.functions)) return;
  discard();
  checkpoint_version_ = load.config_version;
  shard_generations_ = load.shard_generations;
  pipeline_.emplace(context_, load, [this](BatchResult result) {
    send_result(results_.emplace_back(std::move(result)));
  });
  if (load.snapshot.piece_count == 0) return send_position(/*has_gap=*/false);
  fetcher_.emplace(context_.transport, leader_, load.snapshot, load.priority, context_.now);
}

void PartitionCache::handle_follow(const FollowBatch& message) {
  if (!is_loaded() || message.batch > pipeline_->get_finished_batch() + 1) return report_gap();
  if (message.batch > pipeline_->get_finished_batch()) pipeline_->follow_batch(message);
}

void PartitionCache::handle_process(ProcessBatch& message) {
#ifdef CHAINKEEPER_NEXT_RELEASE
  CHECK_INVARIANT(message.input_byte_count.has_default() ||
                      message.input_byte_count.value == message.input.size(),
                  "batch {} has another size than its added field", message.batch);
#endif
  if (!is_loaded()) return report_gap();
  if (message.batch == pipeline_->get_processed_batch() + 1) {
    pipeline_->process_batch(message);
    // If the configuration is missing, only a probe reports the gap, which paces the resends.
    has_reported_gap_ |= pipeline_->get_processed_batch() < message.batch;
  } else if (message.batch > pipeline_->get_processed_batch()) {
    report_gap();
  } else {
    const auto found = std::ranges::lower_bound(results_, message.batch, {}, &BatchResult::batch);
    if (found != results_.end() && found->batch == message.batch) send_result(*found);
  }
}

// An instance whose batch outlasts the node timeout is detached, and assigned again soon after.
// Without its uncommitted results it would repeat that batch, and be detached, forever. Keeping the
// cache is as safe as losing the message, and kAbandonTimeout still frees it.
void PartitionCache::handle_detach() {
  if (results_.empty()) discard();
}

void PartitionCache::discard() {
  pipeline_.reset();
  fetcher_.reset();
  results_.clear();
  halted_batch_ = 0;
}

void PartitionCache::handle_pieces(const NodeId& from, Pieces& pieces) {
  if (!fetcher_) return;
  fetcher_->handle_pieces(from, pieces, context_.now,
                          [&](SnapshotPiece&& piece) { pipeline_->load_piece(std::move(piece)); });
  if (!fetcher_->is_complete()) return;
  fetcher_.reset();
  send_position(/*has_gap=*/false);
}

void PartitionCache::handle_reply(ShardReply& reply) {
  if (!is_loaded() || reply.id.partition_generation != header_.generation ||
      reply.id.recovery_epoch != header_.recovery_epoch) {
    return;
  }
  const std::vector<FunctionConfig>& functions = pipeline_->get_functions();
  const auto function_index = find_function_index(functions, reply.id.shard.function_id);
  if (!function_index) return;
  // Another generation of the shard can have other results for the same operations. The requests
  // stay unanswered, so their resends repeat the report until the leader starts a new epoch.
  const Generation expected_generation = get_shard_generation(shard_generations_, reply.id.shard);
  if (reply.shard_generation > expected_generation) {
    context_.transport.send_message(
        leader_, ShardRecovered{partition_, reply.id.shard, reply.shard_generation});
  }
  if (reply.shard_generation != expected_generation) return;
  if (reply.status == ShardStatus::kMismatch) {
    halt_partition(
        reply.id.batch, functions[*function_index],
        fmt::format("is not deterministic: batch {} issued other shared operations than in "
                    "its first execution",
                    reply.id.batch));
  }
  pipeline_->handle_reply(reply);
}

void PartitionCache::resend_requests() {
  if (pipeline_) pipeline_->resend_requests();
}

MonotonicTime PartitionCache::poll() {
  if (!pipeline_) return MonotonicTime::max();
  if (context_.now - contact_time_ > kAbandonTimeout ||
      (fetcher_ && fetcher_->has_failed(context_.now))) {
    discard();
    return MonotonicTime::max();
  }
  return fetcher_ ? fetcher_->poll(context_.now) : pipeline_->poll();
}

void PartitionCache::halt_partition(BatchIndex batch, const FunctionConfig& function,
                                    std::string_view defect) {
  halted_batch_ = batch;
  halt_reason_ = fmt::format("function {} {}", function.name, defect);
  send_halt();
}

void PartitionCache::send_halt() {
  context_.transport.send_message(leader_,
                                  HaltPartition{partition_, header_.generation, halt_reason_});
}

InstancePosition PartitionCache::make_position(CacheState state) const {
  InstancePosition position{partition_, header_.generation, header_.term, header_.attempt, state};
  position.build = context_.build;
  return position;
}

void PartitionCache::send_position(bool has_gap) {
  // The log has only the alarm, so a new leader must receive the halt before it activates this
  // instance.
  if (halted_batch_ > header_.checkpoint) send_halt();
  InstancePosition position = make_position(pipeline_ ? CacheState::kLoading : CacheState::kAbsent);
  if (is_loaded()) {
    position.state = CacheState::kLoaded;
    position.finished_batch = pipeline_->get_finished_batch();
    position.processed_batch = pipeline_->get_processed_batch();
    position.has_gap = has_gap;
    position.is_cut_from_shard = context_.shard_links->is_cut_off(context_.now);
    position.gets_shard_replies =
        context_.now - context_.shard_requests.get_reply_time() < kShardReplyLifetime;
  }
  context_.transport.send_message(leader_, position);
}

void PartitionCache::report_gap() {
  if (!std::exchange(has_reported_gap_, true)) send_position(/*has_gap=*/true);
}

// Only a batch of protocol 7 can still have such results here.
void PartitionCache::send_result(const BatchResult& result) {
  const std::size_t byte_count = count_result_bytes(result.results);
  if (byte_count <= kMaxBatchResultBytes) return context_.transport.send_message(leader_, result);
  const auto largest = std::ranges::max_element(result.results, {}, &SharedBytes::size);
  halt_partition(result.batch, pipeline_->get_functions().at(largest - result.results.begin()),
                 fmt::format("has a result of {} bytes for batch {}, the limit is {}", byte_count,
                             result.batch, kMaxBatchResultBytes));
}

}  // namespace chainkeeper
