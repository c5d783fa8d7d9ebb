#pragma once

#include <map>
#include <optional>
#include <vector>

#include "net/node.h"
#include "protocol/data_messages.h"

namespace chainkeeper {

// Sends the shard requests of all partitions of one instance. While a shard leader is slow to
// reply, further requests wait, and leave in one write when it does. The writes that a leader
// receives per round trip are then bounded by the number of instances, not of batches. The
// clients of a slow leader also space their writes, so that hundreds of them wait in their own
// queues and not in the leader's, which its heartbeats share.
class ShardRequestSender {
 public:
  explicit ShardRequestSender(Transport& transport) : transport_(transport) {}

  void set_client_count(std::uint32_t client_count) { client_count_ = client_count; }

  void send_request(const NodeId& leader, const ShardRequest& request, MonotonicTime now);

  void handle_reply(const NodeId& from, MonotonicTime now);
  MonotonicTime get_reply_time() const { return reply_time_; }  // Of any leader.
  // Returns the time since the last reply of each leader.
  std::map<NodeId, Duration> list_silences(MonotonicTime now) const;

  // Returns the next deadline.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Leader {
    std::optional<MonotonicTime> unanswered_time;  // Of the first write since the last reply.
    MonotonicTime reply_time;
    MonotonicTime write_time;
    double recent_write_count = 0;  // At `write_time`. It falls by one per spacing.
    Duration round_trip_time{};     // Smoothed.
    Duration last_round_trip_time{};
    std::vector<MessageBuffer> held_requests;
  };

  Duration get_spacing(const Leader& leader) const;
  MonotonicTime get_next_write_time(const Leader& leader) const;
  void record_write(Leader& leader, MonotonicTime now) const;
  MonotonicTime poll_leader(const NodeId& id, Leader& leader, MonotonicTime now);

  Transport& transport_;
  std::uint32_t client_count_ = 1;
  std::map<NodeId, Leader> leaders_;
  MonotonicTime reply_time_;
};

}  // namespace chainkeeper
