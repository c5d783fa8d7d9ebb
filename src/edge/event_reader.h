#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/data_messages.h"
#include "protocol/group_locator.h"
#include "runtime/event.h"

namespace chainkeeper {

// Receives each event once, in log order within its partition.
using EventHandler = std::function<void(std::uint32_t partition, LoggedEvent&& event)>;

// Reads the event logs of all partitions. Use it through ClusterClient.
//
// A cluster needs one reader that acknowledges: a partition stops stamping while its log is full of
// unacknowledged events. Other readers see every event if they keep up.
class EventReader {
 public:
  // The index of the next entry of a partition's log.
  struct Cursor {
    Generation generation = 0;
    std::optional<std::uint64_t> index;  // Absent: the first unacknowledged entry.

    friend bool operator==(const Cursor&, const Cursor&) = default;
  };

  EventReader(Transport& transport, GroupLocator& locator, const ClusterLayout& layout)
      : transport_(transport), locator_(locator), logs_(layout.partition_count) {}

  // Starts reading. `cursors` is empty, or continues from an earlier get_cursors().
  void start(EventHandler handler, const std::vector<Cursor>& cursors = {});

  std::vector<Cursor> get_cursors() const;

  // Lets the partitions discard every event that the handler has received so far.
  void acknowledge_events();

  // Returns whether the handler has received all events up to a record's outcome: those of the
  // stamps before `next_sequence`, and of the timers due at `time`.
  bool has_read_up_to(std::uint32_t partition, std::uint64_t next_sequence, Time time) const;

  // Returns the time of the checkpoint at which the received events end, or nothing while the
  // reader is between checkpoints.
  std::optional<Time> get_end_time(std::uint32_t partition) const {
    const Log& log = logs_[partition];
    return log.ends_at_checkpoint ? std::optional(log.time) : std::nullopt;
  }

  // Returns the number of log entries that were discarded before this reader got them.
  std::uint64_t get_missed_count() const { return missed_count_; }

  void handle_chunk(const EventChunk& chunk, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Log {
    Cursor cursor;
    std::uint64_t acknowledged_index = 0;
    std::uint64_t next_sequence = 0;
    Time time;
    bool has_checkpoint = false;
    bool ends_at_checkpoint = false;
    bool awaits_reply = false;
    MonotonicTime request_time;
  };

  void send_request(std::uint32_t partition, MonotonicTime now);

  Transport& transport_;
  GroupLocator& locator_;
  std::vector<Log> logs_;  // By partition.
  EventHandler handle_event_;
  std::uint64_t missed_count_ = 0;
  MonotonicTime next_poll_time_;
};

}  // namespace chainkeeper
