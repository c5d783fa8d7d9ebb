#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "protocol/data_messages.h"
#include "protocol/event_messages.h"
#include "raft/membership.h"

namespace chainkeeper {

// Withholds a leader's output from the first entry whose durable changes are not yet on the disks
// of a quorum. Later output waits too, since it may depend on those changes.
class ReleaseGate {
 public:
  // Withholds all output until `change_index` is durable, unless `term` has begun already. An
  // earlier leader may have been waiting for it.
  void begin_term(Term term, LogIndex change_index, MonotonicTime now) {
    if (std::exchange(term_, term) == term) return;
    barriers_.clear();
    flushed_index_ = 0;
    add_barrier(change_index, {}, now);
  }

  // `limit` is the position of the partition before the entry.
  void add_barrier(LogIndex index, const EventPosition& limit, MonotonicTime now) {
    barriers_.push_back({index, limit, now});
  }

  // Returns an index that the disks of a quorum have reached, or 0.
  LogIndex get_flushed_index() const { return flushed_index_; }

  Duration get_wait(MonotonicTime now) const {
    return barriers_.empty() ? Duration{} : now - barriers_.front().time;
  }

  // Returns null if all output may leave. Otherwise that of the batches up to the result may.
  const EventPosition* find_limit() const {
    return barriers_.empty() ? nullptr : &barriers_.front().limit;
  }
  bool admits_batch(BatchIndex batch) const {
    return barriers_.empty() || batch <= barriers_.front().limit.batch;
  }

  // Sends a shard's reply once all barriers so far are removed.
  void send_reply(Transport& transport, const NodeId& to, ShardReply reply) {
    if (barriers_.empty()) return transport.send_message(to, reply);
    std::vector<std::pair<NodeId, ShardReply>>& replies = barriers_.back().replies;
    if (replies.size() < kMaxReplyCount) replies.emplace_back(to, std::move(reply));
  }

  void remove_barriers(Transport& transport, LogIndex durable_index) {
    flushed_index_ = durable_index == kMaxLogIndex ? 0 : durable_index;
    for (; !barriers_.empty() && barriers_.front().index <= durable_index; barriers_.pop_front()) {
      for (const auto& [to, reply] : barriers_.front().replies) transport.send_message(to, reply);
    }
  }

 private:
  // Of one barrier. An instance repeats a request whose reply is lost.
  static constexpr std::size_t kMaxReplyCount = 65'536;

  struct Barrier {
    LogIndex index = 0;
    EventPosition limit;
    MonotonicTime time;
    std::vector<std::pair<NodeId, ShardReply>> replies;
  };

  Term term_ = 0;
  LogIndex flushed_index_ = 0;
  std::deque<Barrier> barriers_;
};

}  // namespace chainkeeper
