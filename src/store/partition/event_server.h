#pragma once

#include "store/partition/leader_context.h"

namespace chainkeeper {

// The leader's end of the event log. It serves one collector at a time, and changes to a standby
// when that one stops making progress. A wrong change can repeat events in two directories, but
// loses none, so it needs neither etcd nor the controller.
class EventServer {
 public:
  explicit EventServer(LeaderContext& context);

  void handle_request(const NodeId& from, const ReadEvents& request);

 private:
  bool admit_collector(const ReadEvents& request);
  void handle_acknowledgement(const EventPosition& position);

  LeaderContext& context_;
  AcknowledgeEventsEntry proposed_;  // The latest that is in the log or proposed.
  MonotonicTime progress_time_;      // Of the active collector.
};

}  // namespace chainkeeper
