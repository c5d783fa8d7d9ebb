#include "edge/event_reader.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr Duration kMinReadInterval = 25ms;
// Bounds the requests of one reader, whatever the size of the cluster.
constexpr Duration kReadIntervalPerPartition = 800us;
constexpr int kReplyTimeoutFactor = 4;

}  // namespace

void EventReader::start(EventHandler handler, const std::vector<Cursor>& cursors) {
  handle_event_ = std::move(handler);
  for (std::size_t partition = 0; partition < cursors.size(); ++partition) {
    logs_.at(partition).cursor = cursors[partition];
  }
}

std::vector<EventReader::Cursor> EventReader::get_cursors() const {
  std::vector<Cursor> cursors;
  cursors.reserve(logs_.size());
  for (const Log& log : logs_) cursors.push_back(log.cursor);
  return cursors;
}

void EventReader::acknowledge_events() {
  for (Log& log : logs_) log.acknowledged_index = log.cursor.index.value_or(0);
}

bool EventReader::has_read_up_to(std::uint32_t partition, std::uint64_t next_sequence,
                                 Time time) const {
  const Log& log = logs_[partition];
  return log.has_checkpoint && log.next_sequence >= next_sequence && log.time >= time;
}

void EventReader::handle_chunk(const EventChunk& chunk, MonotonicTime now) {
  if (!handle_event_ || chunk.partition >= logs_.size()) return;
  Log& log = logs_[chunk.partition];
  if (chunk.generation < log.cursor.generation) return;
  if (chunk.generation > log.cursor.generation) log = {.cursor = {chunk.generation}};
  log.awaits_reply = false;
  std::uint64_t next_index = log.cursor.index.value_or(chunk.first_index);
  if (chunk.first_index > next_index) missed_count_ += chunk.first_index - next_index;
  next_index = std::max(next_index, chunk.first_index);
  const bool has_new_entries = next_index - chunk.first_index < chunk.entries.size();
  for (; next_index - chunk.first_index < chunk.entries.size(); ++next_index) {
    visit_logged_events(
        chunk.entries[next_index - chunk.first_index].get_view(),
        [&](LoggedEvent&& event) { handle_event_(chunk.partition, std::move(event)); });
  }
  log.cursor.index = next_index;
  if (!chunk.has_more) {
    log.has_checkpoint = true;
    log.ends_at_checkpoint |= next_index == chunk.first_index + chunk.entries.size();
    log.next_sequence = std::max(log.next_sequence, chunk.next_sequence);
    log.time = std::max(log.time, chunk.time);
  } else if (has_new_entries) {
    log.ends_at_checkpoint = false;
    send_request(chunk.partition, now);
  }
}

MonotonicTime EventReader::poll(MonotonicTime now) {
  if (!handle_event_) return MonotonicTime::max();
  if (now < next_poll_time_) return next_poll_time_;
  const Duration interval =
      std::max(kMinReadInterval, static_cast<int>(logs_.size()) * kReadIntervalPerPartition);
  next_poll_time_ = now + interval;
  for (std::size_t partition = 0; partition < logs_.size(); ++partition) {
    const Log& log = logs_[partition];
    const GroupId group = GroupId::for_partition(partition);
    const bool has_leader = !locator_.get_location(group).leader.is_empty();
    if (log.awaits_reply || !has_leader) locator_.refresh(group, now);
    if (has_leader &&
        (!log.awaits_reply || now - log.request_time >= kReplyTimeoutFactor * interval)) {
      send_request(partition, now);
    }
  }
  return next_poll_time_;
}

void EventReader::send_request(std::uint32_t partition, MonotonicTime now) {
  Log& log = logs_[partition];
  log.awaits_reply = true;
  log.request_time = now;
  transport_.send_message(locator_.get_location(GroupId::for_partition(partition)).leader,
                          ReadEvents{static_cast<std::uint16_t>(partition), log.cursor.generation,
                                     log.cursor.index, log.acknowledged_index});
}

}  // namespace chainkeeper
