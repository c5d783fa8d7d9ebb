#include "store/partition/event_server.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// A chunk exceeds its share of these by at most one batch.
constexpr std::size_t kMaxChunkBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxEventReplyBytes = std::size_t{1} << 20U;
// A chunk may be this many times larger to reach the current generation.
constexpr std::size_t kRecoveryChunkFactor = 32;

}  // namespace

EventServer::EventServer(LeaderContext& context)
    : context_(context),
      proposed_{context.state.get_event_log().acknowledged,
                context.state.get_event_log().collectors},
      collectors_(proposed_.collectors, proposed_.position, context.store.now) {}

void EventServer::handle_request(const ReadEvents& request, const LogRequest& log_request,
                                 EventReply& reply) {
  propose_acknowledgement(record_acknowledgement(request.collector, log_request.acknowledged));
  reply.chunks.push_back(
      make_chunk(log_request.start.value_or(context_.state.get_event_log().acknowledged),
                 std::min(kMaxChunkBytes, kMaxEventReplyBytes / request.logs.size())));
  if (request.collector.id == 0) return;
  for (const NodeId& server : collectors_.list_file_servers(context_.store.now)) {
    if (std::ranges::count(reply.file_servers, server) == 0) reply.file_servers.push_back(server);
  }
}

// Returns the position up to which the events may be forgotten.
EventPosition EventServer::record_acknowledgement(const CollectorInfo& collector,
                                                  EventPosition position) {
  position = position.generation <= context_.generation
                 ? std::min(position, context_.state.get_event_position())
                 : EventPosition{};
  if (collector.id == 0) return position;
  const EventLog& log = context_.state.get_event_log();
  const bool is_complete =
      log.unacknowledged_byte_count == 0 || position >= log.batches.back().position;
  collectors_.handle_request(collector, position, is_complete, context_.store.now);
  return collectors_.get_stored_position();
}

// A position that frees no event matters only to a save, and so costs an idle partition no entry.
void EventServer::propose_acknowledgement(const EventPosition& position) {
  std::vector<RegisteredCollector> collectors = collectors_.list_registered();
  const bool is_position_needed = position > proposed_.position &&
                                  (context_.state.get_event_log().unacknowledged_byte_count > 0 ||
                                   is_paused(context_.state.get_pause_revision()));
  if (!is_position_needed && collectors == proposed_.collectors) return;
  proposed_ = {std::max(position, proposed_.position), std::move(collectors)};
  context_.propose(proposed_);
}

EventChunk EventServer::make_chunk(EventPosition start, std::size_t max_byte_count) const {
  const EventLog& log = context_.state.get_event_log();
  start = std::max(log.start, start);
  // The start of a live cluster, also of a restored one, has no time before its first batch.
  const bool has_time =
      context_.store.layout.clock_mode != ClockMode::kLive || log.start.time != Time{};
  EventPosition end = has_time ? context_.state.get_event_position() : log.start;
  // An archive must have no record that a power cut can undo.
  if (const EventPosition* limit = context_.gate.find_limit())
    end = std::min(end, std::max(*limit, start));
  // The disks have no alerts. A collector copies those from a peer only if the range with which it
  // has got their batches crosses the recovery, so that range must not end before it.
  if (end.generation < context_.generation && !is_paused(context_.state.get_pause_revision()))
    end = std::min(end, start);
  if (start.generation < context_.generation) max_byte_count *= kRecoveryChunkFactor;
  const auto end_batch = std::ranges::upper_bound(log.batches, end, {}, &LoggedBatch::position);
  auto batch = std::ranges::upper_bound(log.batches, start, {}, &LoggedBatch::position);
  EventChunk chunk{.partition = context_.partition};
  if (const LogIndex index = context_.gate.get_flushed_index())
    chunk.flushed_position = {context_.generation, index};
  for (std::size_t byte_count = 0; batch < end_batch && byte_count <= max_byte_count; ++batch) {
    chunk.batches.push_back({batch->position, batch->events});
    byte_count += batch->count_bytes();
  }
  chunk.has_more = batch < end_batch;
  chunk.range = {start, chunk.has_more ? chunk.batches.back().position : end};
  return chunk;
}

}  // namespace chainkeeper
