#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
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
//
// Each store node has at most one request in flight, for all partitions that it leads, and gets at
// most one request or probe per interval, unless it has more events. The interval grows with the
// number of partitions, so the total rate has a bound that no backlog or fault changes.
class EventReader {
 public:
  // Where a partition's log has been read up to. Absent: its last acknowledged position.
  using Cursor = std::optional<EventPosition>;

  EventReader(Transport& transport, GroupLocator& locator, const ClusterLayout& layout)
      : transport_(transport), locator_(locator), logs_(layout.partition_count) {}

  // Starts reading. `cursors` is empty, or has one for each partition.
  void start(EventHandler handler, const std::vector<Cursor>& cursors = {});

  // Reads only `partitions`. Their leaders get requests at the same rate as before.
  void select_partitions(const std::vector<std::uint32_t>& partitions);

  // Makes this reader a collector, for whose acknowledgements the partitions wait.
  void set_collector(CollectorInfo collector, EventRangeHandler handler);
  void set_collector_problem(std::string problem) { collector_.problem = std::move(problem); }
  // Returns the file servers of the other collectors.
  std::vector<NodeId> list_file_servers() const;
  // Returns the number of partitions whose leaders answer with their events.
  std::size_t count_active_partitions() const;

  // Tells the partitions that this reader no longer needs the events that it has received.
  void acknowledge_events();

  // Returns whether the handler has received all events up to a record's outcome: those of the
  // stamps before `next_sequence`, and of the timers due at `time`.
  bool has_read_up_to(std::uint32_t partition, std::uint64_t next_sequence, Time time) const;

  // Returns the time of the checkpoint at which the received events end, or nothing while the
  // reader is between checkpoints.
  std::optional<Time> get_end_time(std::uint32_t partition) const;

  // Returns the number of batches whose events the partitions forgot before this reader had them.
  std::uint64_t get_missed_count() const { return missed_count_; }

  // Returns the latest EventChunk::flushed_position of each partition.
  std::vector<ImagePosition> list_flushed_positions() const;

  void handle_reply(const NodeId& from, const EventReply& reply, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Log {
    Cursor cursor;
    EventPosition acknowledged;
    std::optional<EventPosition> checkpoint;  // The latest that the cursor has reached.
    ImagePosition flushed_position;
    bool is_selected = true;
    bool is_active = false;
    bool awaits_reply = false;
    Duration silence{};  // Counted in polls, so a stall of this process adds nothing.
  };

  struct Peer {
    std::vector<std::uint16_t> partitions;    // That it led at the last poll.
    std::optional<std::uint32_t> request_id;  // Of the request in flight.
    MonotonicTime request_time;               // Or that of its last probe.
    Duration silence{};                       // As in Log.
    std::uint64_t received_byte_count = 0;    // As last sampled during a silence.
    std::vector<NodeId> file_servers;
  };

  void handle_chunk(const EventChunk& chunk);
  void assign_partitions(Duration interval, MonotonicTime now);
  void disconnect_if_silent(const NodeId& id, Peer& peer);
  void send_request(const NodeId& id, Peer& peer, MonotonicTime now);

  Transport& transport_;
  GroupLocator& locator_;
  std::vector<Log> logs_;  // By partition.
  std::map<NodeId, Peer> peers_;
  EventHandler handle_event_;
  EventRangeHandler handle_range_;
  CollectorInfo collector_;
  std::uint32_t last_request_id_ = 0;
  std::uint64_t missed_count_ = 0;
  MonotonicTime next_poll_time_;
};

}  // namespace chainkeeper
