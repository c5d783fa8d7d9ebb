#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/event_messages.h"
#include "protocol/group_locator.h"
#include "runtime/event.h"

namespace chainkeeper {

// Receives each event once, in log order within its partition.
using EventHandler = std::function<void(std::uint32_t partition, LoggedEvent&& event)>;
// Follows the events of `range`.
using EventRangeHandler = std::function<void(std::uint32_t partition, const EventRange& range)>;

// Reads the event logs of all partitions. Use it through ClusterClient.
//
// A cluster needs a reader that acknowledges, or its logs fill. Other readers see every event if
// they keep up.
class EventReader {
 public:
  // Where a partition's log has been read up to. Absent: its last acknowledged position.
  using Cursor = std::optional<EventPosition>;

  EventReader(Transport& transport, GroupLocator& locator, const ClusterLayout& layout)
      : transport_(transport), locator_(locator), logs_(layout.partition_count) {}

  // Starts reading. `cursors` is empty, or has one for each partition.
  void start(EventHandler handler, const std::vector<Cursor>& cursors = {});

  // Makes this reader a collector: it gets a partition's events only while no other collector does.
  void set_collector(CollectorId collector, EventRangeHandler handler);
  // Returns the number of partitions whose leaders answer with their events.
  std::size_t count_active_partitions() const;

  // Lets the partitions discard every event that the handler has received so far.
  void acknowledge_events();

  // Returns whether the handler has received all events up to a record's outcome: those of the
  // stamps before `next_sequence`, and of the timers due at `time`.
  bool has_read_up_to(std::uint32_t partition, std::uint64_t next_sequence, Time time) const;

  // Returns the time of the checkpoint at which the received events end, or nothing while the
  // reader is between checkpoints.
  std::optional<Time> get_end_time(std::uint32_t partition) const;

  // Returns the number of batches whose events were taken by another reader before this one.
  std::uint64_t get_missed_count() const { return missed_count_; }

  void handle_chunk(const EventChunk& chunk, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Log {
    Cursor cursor;
    EventPosition acknowledged;
    std::optional<EventPosition> checkpoint;  // The latest that the cursor has reached.
    bool is_active = false;
    bool awaits_reply = false;
    std::uint32_t request_id = 0;
    MonotonicTime request_time;             // Or that of its last probe.
    std::uint64_t received_byte_count = 0;  // From the leader, as last sampled during a silence.
    Duration silence{};  // Counted in polls, so a stall of this process adds nothing.
  };

  void disconnect_silent_leaders(Duration reply_timeout);
  void send_request(std::uint32_t partition, MonotonicTime now, bool is_probe = false);

  Transport& transport_;
  GroupLocator& locator_;
  std::vector<Log> logs_;  // By partition.
  EventHandler handle_event_;
  EventRangeHandler handle_range_;
  CollectorId collector_ = 0;
  std::uint64_t missed_count_ = 0;
  MonotonicTime next_poll_time_;
};

}  // namespace chainkeeper
