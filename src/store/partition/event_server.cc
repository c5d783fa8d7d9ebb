#include "store/partition/event_server.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxChunkBytes = std::size_t{256} << 10U;
constexpr Duration kCollectorTimeout = 2s;

}  // namespace

EventServer::EventServer(LeaderContext& context)
    : context_(context),
      proposed_{context.state.get_event_log().acknowledged,
                context.state.get_event_log().collector},
      progress_time_(context.store.now) {}

void EventServer::handle_request(const NodeId& from, const ReadEvents& request) {
  const EventLog& log = context_.state.get_event_log();
  EventPosition start = request.start.value_or(log.acknowledged);
  EventChunk chunk{.partition = context_.partition,
                   .request_id = request.request_id,
                   .is_probe = request.is_probe};
  if (request.is_probe) return context_.store.transport.send_message(from, chunk);
  if (request.collector != 0) {
    if (!admit_collector(request)) return context_.store.transport.send_message(from, chunk);
    start = std::max(start, log.acknowledged);
  }
  if (request.acknowledged.generation <= context_.generation) {
    handle_acknowledgement(std::min(request.acknowledged, context_.state.get_event_position()));
  }

  start = std::max(log.start, start);
  // The start of a live cluster, also of a restored one, has no time before its first batch.
  const bool has_time =
      context_.store.layout.clock_mode != ClockMode::kLive || log.start.time != Time{};
  EventPosition end = has_time ? context_.state.get_event_position() : log.start;
  // An archive must have no record that a power cut can undo.
  if (const EventPosition* limit = context_.gate.find_limit())
    end = std::min(end, std::max(*limit, start));
  const auto end_batch = std::ranges::upper_bound(log.batches, end, {}, &LoggedBatch::position);
  auto batch = std::ranges::upper_bound(log.batches, start, {}, &LoggedBatch::position);
  for (std::size_t byte_count = 0; batch < end_batch && byte_count < kMaxChunkBytes; ++batch) {
    chunk.batches.push_back({batch->position, batch->events});
    byte_count += batch->count_bytes();
  }
  chunk.has_more = batch < end_batch;
  chunk.range = {start, chunk.has_more ? chunk.batches.back().position : end};
  context_.store.transport.send_message(from, chunk);
}

// Requests alone are no progress: a collector with a full disk reads, fails and starts again.
bool EventServer::admit_collector(const ReadEvents& request) {
  const MonotonicTime now = context_.store.now;
  if (request.collector != proposed_.collector) {
    if (proposed_.collector != 0 && now - progress_time_ < kCollectorTimeout) return false;
    proposed_.collector = request.collector;
    context_.propose(proposed_);
    progress_time_ = now;
  } else if (request.acknowledged > proposed_.position ||
             context_.state.get_event_log().unacknowledged_byte_count == 0) {
    progress_time_ = now;
  }
  return true;
}

// A position that frees no event matters only to a save, and so costs an idle partition no entry.
void EventServer::handle_acknowledgement(const EventPosition& position) {
  if (position <= proposed_.position ||
      (context_.state.get_event_log().unacknowledged_byte_count == 0 &&
       !is_paused(context_.state.get_pause_revision()))) {
    return;
  }
  proposed_.position = position;
  context_.propose(proposed_);
}

}  // namespace chainkeeper
