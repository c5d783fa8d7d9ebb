#pragma once

#include <map>
#include <optional>
#include <vector>

#include "net/node.h"
#include "protocol/data_messages.h"

namespace chainkeeper {

// Sends the shard requests of all partitions of one instance. While a shard leader is slow to
// reply, further requests wait, and leave in one write when it does. The writes that a leader
// receives per round trip are then bounded by the number of instances, not of batches.
class ShardRequestSender {
 public:
  explicit ShardRequestSender(Transport& transport) : transport_(transport) {}

  void send_request(const NodeId& leader, const ShardRequest& request, MonotonicTime now);

  // Call it for each message that the instance receives.
  void handle_message(const NodeId& from, bool is_shard_reply);

  // Returns the next deadline.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Leader {
    std::optional<MonotonicTime> unanswered_time;  // Of the first write since the last reply.
    std::optional<MonotonicTime> silent_time;      // Of the first write since any message.
    std::vector<MessageBuffer> held_requests;
  };

  static void note_write(Leader& leader, MonotonicTime now);
  MonotonicTime poll_leader(const NodeId& id, Leader& leader, MonotonicTime now);

  Transport& transport_;
  std::map<NodeId, Leader> leaders_;
};

}  // namespace chainkeeper
