#include "edge/event_reader.h"

#include <algorithm>
#include <map>

namespace chainkeeper {
namespace {

constexpr Duration kMinReadInterval = 25ms;
// Bounds the requests of one reader, whatever the size of the cluster.
constexpr Duration kReadIntervalPerPartition = 800us;
constexpr int kReplyTimeoutFactor = 4;
constexpr Duration kLeaderTimeout = 2s;

}  // namespace

void EventReader::start(EventHandler handler, const std::vector<Cursor>& cursors) {
  handle_event_ = std::move(handler);
  for (std::size_t partition = 0; partition < cursors.size(); ++partition) {
    logs_.at(partition).cursor = cursors[partition];
  }
}

void EventReader::set_collector(CollectorId collector, EventRangeHandler handler) {
  collector_ = collector;
  handle_range_ = std::move(handler);
}

std::size_t EventReader::count_active_partitions() const {
  return std::ranges::count_if(logs_, &Log::is_active);
}

void EventReader::acknowledge_events() {
  for (Log& log : logs_) log.acknowledged = log.cursor.value_or(EventPosition{});
}

bool EventReader::has_read_up_to(std::uint32_t partition, std::uint64_t next_sequence,
                                 Time time) const {
  const std::optional<EventPosition>& checkpoint = logs_[partition].checkpoint;
  return checkpoint && checkpoint->next_sequence >= next_sequence && checkpoint->time >= time;
}

std::optional<Time> EventReader::get_end_time(std::uint32_t partition) const {
  const Log& log = logs_[partition];
  if (!log.checkpoint || log.checkpoint != log.cursor) return std::nullopt;
  return log.checkpoint->time;
}

void EventReader::handle_chunk(const EventChunk& chunk, MonotonicTime now) {
  if (!handle_event_ || chunk.partition >= logs_.size()) return;
  Log& log = logs_[chunk.partition];
  log.silence = {};
  const bool is_awaited = log.awaits_reply && chunk.request_id == log.request_id;
  if (is_awaited) log.awaits_reply = false;
  if (chunk.is_probe) {
    if (is_awaited) send_request(chunk.partition, now);
    return;
  }
  log.is_active = chunk.range.has_value();
  if (!chunk.range) return;
  EventRange range = *chunk.range;
  if (!chunk.has_more) log.checkpoint = std::max(log.checkpoint.value_or(range.end), range.end);
  if (log.cursor) {
    if (range.end <= *log.cursor) return;
    if (range.start > *log.cursor) {
      missed_count_ += range.start.batch - std::min(range.start.batch - 1, log.cursor->batch);
    }
    range.start = std::max(range.start, *log.cursor);
  }
  for (const EventBatch& batch : chunk.batches) {
    if (batch.position <= range.start) continue;
    visit_logged_events(batch.events.get_view(), [&](LoggedEvent&& event) {
      handle_event_(chunk.partition, std::move(event));
    });
  }
  log.cursor = range.end;
  if (handle_range_) handle_range_(chunk.partition, range);
  if (chunk.has_more && !log.awaits_reply) send_request(chunk.partition, now);
}

MonotonicTime EventReader::poll(MonotonicTime now) {
  if (!handle_event_) return MonotonicTime::max();
  if (now < next_poll_time_) return next_poll_time_;
  const Duration interval =
      std::max(kMinReadInterval, static_cast<int>(logs_.size()) * kReadIntervalPerPartition);
  next_poll_time_ = now + interval;
  const Duration reply_timeout = kReplyTimeoutFactor * interval;
  disconnect_silent_leaders(reply_timeout);
  for (std::size_t partition = 0; partition < logs_.size(); ++partition) {
    Log& log = logs_[partition];
    if (log.awaits_reply) log.silence += interval;
    log.is_active &= log.silence < kLeaderTimeout;
    const GroupId group = GroupId::for_partition(partition);
    const bool has_leader = !locator_.get_location(group).leader.is_empty();
    if (log.awaits_reply || !has_leader) locator_.refresh(group, now);
    if (log.awaits_reply) locator_.record_wait(group, Channel::kStream, now - log.silence, now);
    if (has_leader && (!log.awaits_reply || now - log.request_time >= reply_timeout)) {
      // A repeat of the request would get a whole chunk, and so slow a limited link further.
      send_request(partition, now, /*is_probe=*/log.awaits_reply);
    }
  }
  return next_poll_time_;
}

// During a cut, TCP retransmits ever more slowly. A chunk that is still arriving is no silence.
void EventReader::disconnect_silent_leaders(Duration reply_timeout) {
  const Duration sample_silence = std::min(reply_timeout, kLeaderTimeout / 2);
  const auto is_silent = [&](const Log& log) { return log.silence >= sample_silence; };
  if (std::ranges::none_of(logs_, is_silent)) return;
  std::map<NodeId, std::vector<Log*>> logs_by_leader;
  for (std::size_t partition = 0; partition < logs_.size(); ++partition) {
    const NodeId& leader = locator_.get_location(GroupId::for_partition(partition)).leader;
    logs_by_leader[leader].push_back(&logs_[partition]);
  }
  for (const auto& [leader, logs] : logs_by_leader) {
    if (!std::ranges::all_of(logs, [&](const Log* log) { return is_silent(*log); })) continue;
    const std::uint64_t byte_count = transport_.get_stream_status(leader).received_byte_count;
    bool has_progress = false;
    for (Log* log : logs)
      has_progress |= std::exchange(log->received_byte_count, byte_count) != byte_count;
    if (!has_progress) {
      if (std::ranges::min(logs, {}, &Log::silence)->silence < kLeaderTimeout) continue;
      transport_.disconnect(leader);
    }
    for (Log* log : logs) log->silence = {};
  }
}

void EventReader::send_request(std::uint32_t partition, MonotonicTime now, bool is_probe) {
  Log& log = logs_[partition];
  if (!is_probe) ++log.request_id;
  log.awaits_reply = true;
  log.request_time = now;
  transport_.send_message(locator_.get_location(GroupId::for_partition(partition)).leader,
                          ReadEvents{static_cast<std::uint16_t>(partition), log.cursor,
                                     log.acknowledged, collector_, log.request_id, is_probe});
}

}  // namespace chainkeeper
