#pragma once

#include <string>
#include <vector>

#include "store/partition/collector_set.h"
#include "store/partition/leader_context.h"

namespace chainkeeper {

// The leader's end of the event log. It needs neither etcd nor the controller.
class EventServer {
 public:
  explicit EventServer(LeaderContext& context);

  // Adds the partition's chunk, and its collectors, to the reply to `request`.
  void handle_request(const ReadEvents& request, const LogRequest& log_request, EventReply& reply);

  std::vector<std::string> list_collector_problems() const {
    return collectors_.list_problems(context_.store.now);
  }

 private:
  EventPosition record_acknowledgement(const CollectorInfo& collector, EventPosition position);
  void propose_acknowledgement(const EventPosition& position);
  EventChunk make_chunk(EventPosition start, std::size_t max_byte_count) const;

  LeaderContext& context_;
  AcknowledgeEventsEntry proposed_;  // The latest that is in the log or proposed.
  CollectorSet collectors_;
};

}  // namespace chainkeeper
