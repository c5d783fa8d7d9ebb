#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/monotonic_time.h"
#include "protocol/event_messages.h"

namespace chainkeeper {

// A leader's view of the collectors, each of which reads the whole event log.
//
// Invariant: get_stored_position passes an event only once two collectors have acknowledged it, or
// one has while no other is registered and keeps up. A collector stops keeping up, or *lags*, when
// it has lacked for kMaxLag an event that another one has.
class CollectorSet {
 public:
  static constexpr Duration kMaxLag = 3s;
  // A collector that makes no progress for this long is reported. It decides nothing about events.
  static constexpr Duration kProgressTimeout = 5s;

  // `registered` and `acknowledged` are those of the replicated state.
  CollectorSet(const std::vector<RegisteredCollector>& registered,
               const EventPosition& acknowledged, MonotonicTime now);

  // The collector has the log up to `acknowledged` on disk, which `is_complete` if no event
  // follows.
  void handle_request(const CollectorInfo& info, const EventPosition& acknowledged,
                      bool is_complete, MonotonicTime now);

  // Returns the position up to which the partition may forget its events.
  EventPosition get_stored_position() const;
  std::vector<RegisteredCollector> list_registered() const;
  // Returns the file servers of the collectors that make progress.
  std::vector<NodeId> list_file_servers(MonotonicTime now) const;
  // Returns texts for `status`.
  std::vector<std::string> list_problems(MonotonicTime now) const;

 private:
  struct Backlog {
    EventPosition end;  // Another collector had acknowledged this at `start_time`.
    MonotonicTime start_time;
  };

  struct Collector {
    CollectorInfo info;
    EventPosition acknowledged;
    MonotonicTime progress_time;
    bool is_lagging = false;
    std::optional<Backlog> backlog;
    // Requests that alternate between two file servers come from two processes with one ID, as
    // after a copy of a directory. Each must learn of the other, so that one replaces its ID.
    NodeId previous_file_server;
    MonotonicTime duplicate_deadline = MonotonicTime::min();

    bool has_progress(MonotonicTime now) const { return now - progress_time < kProgressTimeout; }
    bool has_duplicate(MonotonicTime now) const { return now < duplicate_deadline; }
    bool is_working(MonotonicTime now) const { return !is_lagging && has_progress(now); }
  };

  void update_backlogs(MonotonicTime now);
  std::size_t count_working(MonotonicTime now) const;

  std::map<CollectorId, Collector> collectors_;
};

}  // namespace chainkeeper
