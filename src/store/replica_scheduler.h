#pragma once

#include <map>
#include <memory>
#include <vector>

#include "store/replica/replica.h"

namespace chainkeeper {

// Owns the replicas of a store node, and polls only those that may have work, so that an idle group
// adds nothing to an iteration of the event loop. A replica is polled after its own input and at
// its deadline. An *active* one is also polled at each heartbeat, for the timeouts that have no
// deadline. Without that they end with the next Raft heartbeat, which is soon enough while no
// packet waits.
class ReplicaScheduler {
 public:
  explicit ReplicaScheduler(StoreContext& store) : store_(store) {}

  // Returns null if the node has no replica of `group`. Otherwise the next poll includes it.
  Replica* wake_replica(const GroupId& group);
  // These also make replicas active for a second.
  Replica* activate_replica(const GroupId& group);
  void activate_all();
  // Replaces the replica of `group`, if there is one, by an empty and active one.
  Replica& create_replica(const GroupId& group, Generation generation);
  void erase_replicas(absl::FunctionRef<bool(const GroupId&)> predicate);

  // Calls `visit(Replica&)` in the order of the groups. It schedules no poll.
  template <typename Visitor>
  void visit_replicas(const Visitor& visit) const {
    for (const auto& [group, index] : indexes_) visit(*entries_[index].replica);
  }

  // Call it after PeerMonitor::poll. Returns the next deadline.
  MonotonicTime poll();

 private:
  struct Entry {
    std::unique_ptr<Replica> replica;
    MonotonicTime deadline;
    MonotonicTime active_end;
    std::uint64_t retained_byte_count = 0;  // Of its log, at its last poll.
  };

  Entry* wake_entry(const GroupId& group);
  bool have_links_changed();
  void count_retained_bytes(Entry& entry);
  void limit_retained_logs();

  StoreContext& store_;
  std::vector<Entry> entries_;
  std::map<GroupId, std::size_t> indexes_;  // Into entries_.
  std::vector<FailedLink> failed_links_;
  std::uint64_t heartbeat_count_ = 0;
  MonotonicTime next_standby_update_time_;
  std::uint64_t retained_byte_count_ = 0;  // The sum over entries_.
  MonotonicTime next_limit_time_;
};

}  // namespace chainkeeper
