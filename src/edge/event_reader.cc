#include "edge/event_reader.h"

#include <algorithm>
#include <set>

namespace chainkeeper {
namespace {

constexpr Duration kMinReadInterval = 25ms;
// Bounds the requests of one reader, whatever the size of the cluster.
constexpr Duration kReadIntervalPerPartition = 800us;
// A request costs each leader three packets, so a medium cluster is read less often too.
constexpr Duration kReadIntervalPerLeader = 4ms;
constexpr Duration kMaxLeaderReadInterval = 200ms;
constexpr int kReplyTimeoutFactor = 4;
constexpr Duration kLeaderTimeout = 2s;

}  // namespace

void EventReader::start(EventHandler handler, const std::vector<Cursor>& cursors) {
  handle_event_ = std::move(handler);
  for (std::size_t partition = 0; partition < cursors.size(); ++partition) {
    logs_.at(partition).cursor = cursors[partition];
  }
}

void EventReader::select_partitions(const std::vector<std::uint32_t>& partitions) {
  for (Log& log : logs_) log.is_selected = false;
  for (const std::uint32_t partition : partitions) logs_.at(partition).is_selected = true;
}

void EventReader::set_collector(CollectorInfo collector, EventRangeHandler handler) {
  collector_ = std::move(collector);
  handle_range_ = std::move(handler);
}

std::vector<NodeId> EventReader::list_file_servers() const {
  std::set<NodeId> servers;
  for (const auto& [id, peer] : peers_) {
    servers.insert(peer.file_servers.begin(), peer.file_servers.end());
  }
  servers.erase(collector_.file_server);
  return {servers.begin(), servers.end()};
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

void EventReader::handle_reply(const NodeId& from, const EventReply& reply, MonotonicTime now) {
  if (!handle_event_) return;
  for (const EventChunk& chunk : reply.chunks) handle_chunk(chunk);
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.silence = {};
  if (peer.request_id != reply.request_id) return;
  peer.request_id.reset();
  if (!reply.chunks.empty()) peer.file_servers = reply.file_servers;
  if (std::ranges::any_of(reply.chunks, &EventChunk::has_more)) send_request(from, peer, now);
}

std::vector<ImagePosition> EventReader::list_flushed_positions() const {
  std::vector<ImagePosition> positions;
  positions.reserve(logs_.size());
  for (const Log& log : logs_) positions.push_back(log.flushed_position);
  return positions;
}

void EventReader::handle_chunk(const EventChunk& chunk) {
  if (chunk.partition >= logs_.size()) return;
  Log& log = logs_[chunk.partition];
  log.silence = {};
  log.awaits_reply = false;
  log.is_active = true;
  log.flushed_position = std::max(log.flushed_position, chunk.flushed_position);
  EventRange range = chunk.range;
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
}

MonotonicTime EventReader::poll(MonotonicTime now) {
  if (!handle_event_) return MonotonicTime::max();
  if (now < next_poll_time_) return next_poll_time_;
  const Duration interval =
      std::max(std::clamp(static_cast<int>(peers_.size()) * kReadIntervalPerLeader,
                          kMinReadInterval, kMaxLeaderReadInterval),
               static_cast<int>(logs_.size()) * kReadIntervalPerPartition);
  next_poll_time_ = now + interval;
  const Duration reply_timeout = kReplyTimeoutFactor * interval;
  assign_partitions(interval, now);
  for (auto& [id, peer] : peers_) {
    if (!peer.request_id) {
      send_request(id, peer, now);
      continue;
    }
    peer.silence += interval;
    if (peer.silence >= std::min(reply_timeout, kLeaderTimeout / 2)) disconnect_if_silent(id, peer);
    if (now - peer.request_time < reply_timeout) continue;
    // A repeat of the request would get whole chunks, and so slow a limited link further.
    transport_.send_message(id, ReadEvents{*peer.request_id});
    peer.request_time = now;
  }
  return next_poll_time_;
}

// Gives each peer the partitions that it leads, and searches for the leaders of the silent ones.
void EventReader::assign_partitions(Duration interval, MonotonicTime now) {
  for (auto& [id, peer] : peers_) peer.partitions.clear();
  for (std::size_t partition = 0; partition < logs_.size(); ++partition) {
    Log& log = logs_[partition];
    if (!log.is_selected) continue;
    if (log.awaits_reply) log.silence += interval;
    log.is_active &= log.silence < kLeaderTimeout;
    const GroupId group = GroupId::for_partition(partition);
    const NodeId leader = locator_.get_location(group).leader;
    if (log.awaits_reply) locator_.record_wait(group, Channel::kStream, now - log.silence, now);
    if (log.awaits_reply || leader.is_empty()) locator_.refresh(group, now);
    if (leader.is_empty()) continue;
    peers_[leader].partitions.push_back(partition);
    log.awaits_reply = true;
  }
  std::erase_if(peers_, [](const auto& entry) { return entry.second.partitions.empty(); });
}

// During a cut, TCP retransmits ever more slowly. A reply that is still arriving is no silence.
void EventReader::disconnect_if_silent(const NodeId& id, Peer& peer) {
  const std::uint64_t byte_count = transport_.get_stream_status(id).received_byte_count;
  if (std::exchange(peer.received_byte_count, byte_count) == byte_count) {
    if (peer.silence < kLeaderTimeout) return;
    transport_.disconnect(id);
  }
  peer.silence = {};
  for (const std::uint16_t partition : peer.partitions) logs_[partition].silence = {};
}

void EventReader::send_request(const NodeId& id, Peer& peer, MonotonicTime now) {
  ReadEvents request{++last_request_id_, {}, collector_};
  for (const std::uint16_t partition : peer.partitions) {
    Log& log = logs_[partition];
    log.awaits_reply = true;
    request.logs.push_back({partition, log.cursor, log.acknowledged});
  }
  peer.request_id = request.request_id;
  peer.request_time = now;
  transport_.send_message(id, request);
}

}  // namespace chainkeeper
