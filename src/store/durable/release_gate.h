#pragma once

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "protocol/data_messages.h"
#include "protocol/event_messages.h"
#include "protocol/flush_notice.h"
#include "raft/membership.h"

namespace chainkeeper {

// Withholds a leader's output from the first entry whose durable changes are not yet on the disks
// of a quorum. Later events, replies and outcomes wait too, since they may depend on those changes.
//
// An edge with a FlushBuffer gets its outcomes earlier, and holds the dependent packets itself.
// Invariant: if admits_packets(b), then every unflushed durable change of the batches up to b is in
// list_changes, with all hosts whose packets depend on it. An entry whose dependents are unknown
// stops all packets. That includes the entries of earlier terms.
class ReleaseGate {
 public:
  // Withholds all output until `change_index` is durable, unless `term` has begun already. An
  // earlier leader may have been waiting for it.
  void begin_term(Term term, LogIndex change_index, MonotonicTime now);

  // `limit` is the position of the partition before the entry. If it has `dependent_hosts`, it is
  // the commit of the next batch.
  void add_barrier(LogIndex index, const EventPosition& limit,
                   const std::optional<std::vector<HostRange>>& dependent_hosts, MonotonicTime now);

  // For a shard's entry on whose changes only the replies to `partition` depend.
  void add_shard_barrier(LogIndex index, std::uint16_t partition, MonotonicTime now);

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
  bool admits_packets(BatchIndex batch) const {
    return packet_barriers_.empty() || batch <= packet_barriers_.front().last_batch;
  }
  // Returns the unflushed changes of the batches after `previous_batch`, up to `last_batch`.
  auto list_changes(BatchIndex previous_batch, BatchIndex last_batch) const {
    const auto begin =
        std::ranges::upper_bound(changes_, previous_batch, {}, &UnflushedChange::batch);
    return std::ranges::subrange(begin, std::ranges::upper_bound(begin, changes_.end(), last_batch,
                                                                 {}, &UnflushedChange::batch));
  }

  // Sends a shard's reply once the barriers so far that concern its partition are removed. So the
  // replies to one partition stay in order, and a repeated request waits like the first.
  void send_reply(Transport& transport, const NodeId& to, ShardReply reply);

  void remove_barriers(Transport& transport, LogIndex durable_index);

 private:
  struct Barrier {
    LogIndex index = 0;
    EventPosition limit;
    MonotonicTime time;
    std::size_t change_count = 0;  // Its part of `changes_`.
    std::vector<std::pair<NodeId, ShardReply>> replies;
  };

  // A barrier that stops all packets, or all replies of a shard.
  struct PacketBarrier {
    LogIndex index = 0;
    BatchIndex last_batch = 0;
  };

  Term term_ = 0;
  LogIndex flushed_index_ = 0;
  std::deque<Barrier> barriers_;
  std::deque<PacketBarrier> packet_barriers_;
  std::deque<UnflushedChange> changes_;
  std::map<std::uint16_t, LogIndex> last_shard_barriers_;  // By partition.
};

}  // namespace chainkeeper
