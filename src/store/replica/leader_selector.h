#pragma once

#include <compare>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "raft/raft.h"
#include "store/partition/partition_leader.h"
#include "store/slowdown_history.h"
#include "store/store_context.h"

namespace chainkeeper {

// Keeps a group's leadership on a replica that reaches the peers that the traffic needs: the edges
// and instances of a partition, or the instances that use a shard. Raft itself ensures only that
// the leader reaches a quorum. A leader hands over to a follower that reaches more of them, or
// the same with much less loss, and obeys the controller only if the target reaches all that it
// does, so leadership does not oscillate. A slow leader hands over at once, but on that condition
// if the leadership came back after its last attempt. It is no target for a while.
class LeaderSelector {
 public:
  LeaderSelector(StoreContext& store, const GroupId& group, Raft& raft)
      : store_(store), group_(group), raft_(raft) {}

  void record_request(const NodeId& client) { find_or_add_client({client}, /*is_waiting=*/false); }
  // Returns true at least as often as a leader must learn of a wait that lasts.
  bool record_waiting_client(const PeerLink& link);
  void request_transfer(const NodeId& target);
  // For every replica, since each may become the leader.
  void record_leader_slowdown();

  // These two are for the ready leader. `leader` and `partition` are null for a shard.
  void poll(PartitionLeader* leader);
  void fill_report(const PartitionState* partition, ReplicaReport& report) const;

 private:
  enum class LinkQuality : std::uint8_t { kFailed, kLossy, kWorking };
  using LinkRater = std::function<LinkQuality(const PeerLink&)>;

  struct Client {
    MonotonicTime contact_time;
    MonotonicTime wait_end;
    MonotonicTime news_time;                    // When record_waiting_client last returned true.
    std::optional<MonotonicTime> failure_time;  // Since which it waits on a failed link.
  };

  // What a replica could serve as the leader. Earlier fields take precedence.
  struct Coverage {
    bool can_commit = false;
    int edge_count = 0;
    int working_edge_count = 0;  // Without those on a lossy link.
    int other_client_count = 0;

    friend auto operator<=>(const Coverage&, const Coverage&) = default;
  };

  struct TransferRequest {
    NodeId target;
    std::uint64_t heartbeat_count = 0;  // Of those sent before the request's poll.
    MonotonicTime deadline;
    std::optional<PeerLink> unverified_link;  // While it stays so, no other is queried.
  };

  // Returns null if `link` is not in the sample of clients, and the sample is full.
  Client* find_or_add_client(const PeerLink& link, bool is_waiting);
  std::set<PeerLink> list_clients(const PartitionState* partition) const;
  void verify_instance_links(const InstanceAssignment& assignment);
  void update_impaired_links();
  bool confirm_impaired_links();
  bool uses_checks(const PeerLink& link) const;
  LinkQuality rate_own_link(const PeerLink& link) const;
  LinkQuality rate_remote_link(const NodeId& voter, const PeerLink& link) const;
  void prepare_handover(const PartitionState* partition);
  Coverage compute_coverage(const PartitionState* partition, const LinkRater& rate_link) const;
  std::optional<NodeId> find_better_leader(const PartitionState* partition);
  std::optional<NodeId> find_faster_leader() const;
  void set_transfer_request(const NodeId& target);
  bool verify_transfer(const PartitionState* partition, TransferRequest& request);

  StoreContext& store_;
  GroupId group_;
  Raft& raft_;
  // A sample that prefers the clients that have waited. It outlives a term, so that a new leader
  // knows the client that it took over for.
  std::map<PeerLink, Client> clients_;
  Term term_ = 0;
  bool has_new_wait_ = false;              // Since the last poll.
  std::uint64_t heartbeat_count_ = 0;      // At the last poll.
  int failed_instance_count_ = 0;          // At the last poll.
  InstanceAssignment eligible_instances_;  // By segment.
  // The links that traffic waits for. The controller adds a node only for a missing one.
  std::vector<PeerLink> missing_links_;
  std::vector<PeerLink> impaired_links_;  // The missing ones, and then the lossy ones.
  MonotonicTime best_time_;               // When no follower was last better.
  std::optional<TransferRequest> transfer_request_;
  SlowdownHistory slowdowns_;
  std::optional<MonotonicTime> slow_handover_time_;
  bool has_work_returned_ = false;  // This term began soon after slow_handover_time_.
};

}  // namespace chainkeeper
