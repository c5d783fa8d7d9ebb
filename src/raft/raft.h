// One replica of an in-memory Raft group, with pre-vote, check-quorum, learners, joint consensus
// and leadership transfer. It performs no I/O and reads no clock.
#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "base/monotonic_time.h"
#include "base/node_id.h"
#include "base/shared_bytes.h"
#include "raft/log.h"
#include "raft/membership.h"
#include "raft/messages.h"

namespace chainkeeper {

struct RaftOptions {
  // Applied entries beyond this size are discarded even if a slow or snapshot-fetching follower
  // needs them. That follower then needs a new snapshot.
  std::uint64_t max_log_byte_count = 128 << 20;
  // No entries are kept for a follower that has been silent for this long.
  Duration retention_timeout = 10s;
  // One entry may exceed each of these two limits.
  std::uint64_t max_in_flight_byte_count = 4 << 20;  // Per follower.
  std::uint64_t max_message_byte_count = 1 << 20;
  // A follower that lacks committed entries, and that the quorum does not need, gets twice what the
  // log grows by, or this much per round trip if that is more. The rest of the link is for traffic.
  std::uint64_t catch_up_byte_count = 64 << 10;

  // These two detect only the failures that RaftHost::is_peer_alive misses.
  Duration heartbeat_interval = 100ms;
  Duration election_timeout = 1s;

  // These two grow with the round trip, like the interval of deferral.
  Duration commit_announcement_delay = 5ms;  // Applies if no entry carries the commit index.
  Duration probe_interval = 20ms;            // Applies while entries are unacknowledged.
  Duration snapshot_offer_interval = 500ms;
  Duration pre_vote_retry_interval = 2ms;  // Doubles per attempt, up to heartbeat_interval.
  Duration vote_timeout = 40ms;            // The time allowed for one candidate to win.
  Duration quorum_loss_timeout = 20ms;     // A leader without a live quorum then steps down.
  Duration transfer_timeout = 100ms;

  // Followers that the quorum does not need get entries at this interval, or a longer one on a slow
  // network. With 0 every follower gets each entry at once.
  Duration min_deferral_interval{};
  // They get all entries at once while another follower's response takes longer than this, and than
  // a few round trips.
  Duration min_hedge_delay = 600us;
};

// Shorter data for an applied entry. It must give the same state once the entry that caused the
// replacement is applied. That entry is committed, so every later leader has it.
struct EntryReplacement {
  LogIndex index = 0;
  SharedBytes data;
};

// The functions of the host may call only the const functions of Raft.
class RaftHost {
 public:
  virtual ~RaftHost() = default;

  // May lose, duplicate or reorder `message`.
  virtual void send_raft_message(const NodeId& to, RaftMessage&& message) = 0;

  // Receives each committed proposal once, in index order, and only from Raft::poll. Raft's own
  // entries are omitted, so the indexes have gaps.
  virtual std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& data) = 0;

  // Receives a committed entry of the kind kInspection, which must not change the state.
  virtual void inspect_state(LogIndex /*index*/, const SharedBytes& /*data*/) {}

  // Returns the first applied entry that the host still expects to replace, or any later index.
  virtual LogIndex get_first_replaceable_index() const = 0;

  // Returns the last applied entry that must be on the disks of a quorum. It never decreases.
  virtual LogIndex get_change_index() const { return 0; }
  // Returns the applied index up to which this host has flushed its durable state. The host must
  // flush up to Raft::get_flush_index. One without a disk delays nothing.
  virtual LogIndex get_durable_index() const { return kMaxLogIndex; }
  // Returns the members that have ended, and whose disk this host has taken over. After a power
  // cut, what it has flushed counts for them.
  virtual std::vector<NodeId> list_replaced_members() const { return {}; }
  // Returns how many of the next voters must have flushed before they vote, if that is more than
  // their majority.
  virtual std::size_t get_min_flushed_voter_count() const { return 0; }

  // The node-pair failure detector. A wrong answer costs only time. `peer` is never this node.
  virtual bool is_peer_alive(const NodeId& peer) const = 0;

  // Returns whether messages to or from `peer` wait behind others that are still being transferred,
  // such as a large entry. That time is no silence.
  virtual bool is_peer_backlogged(const NodeId& /*peer*/) const { return false; }

  // Returns for how long messages to and from `peer` now wait in queues. Repeating one sooner would
  // only lengthen those.
  virtual Duration get_peer_delay(const NodeId& /*peer*/) const { return {}; }

  // A slow follower is the first to be deferred.
  virtual bool is_peer_slow(const NodeId& /*peer*/) const { return false; }

  // A host may postpone offers for a short time, while a snapshot would be expensive.
  virtual bool is_ready_for_snapshot() const { return true; }

  // Asks the host to offer `to` a snapshot of its current state, which `at_applied_index`
  // describes. The host may instead repeat an earlier offer that `to` is still fetching.
  virtual void offer_snapshot(const NodeId& to, Term leader_term,
                              const SnapshotMetadata& at_applied_index) = 0;
};

// A replica starts empty: it has no log and no membership, and neither votes nor campaigns until
// bootstrap or restore succeeds.
class Raft {
 public:
  Raft(const RaftOptions& options, const NodeId& self, std::uint64_t seed, RaftHost& host);

  // Creates the group, unless this replica has ever had a term. The host's initial state is the
  // state at index 1, so a later member always needs a snapshot. voters[0] campaigns at once.
  bool bootstrap(const Membership& membership, MonotonicTime now);

  // Disaster recovery: makes this replica the only voter and the leader, and commits its whole log.
  // Any other survivor becomes empty when it hears from it. Does nothing in an empty replica.
  void force_membership(MonotonicTime now);

  // Empties a replica that the stable membership at `removal_index` excludes, as reported by the
  // ready leader of `leader_term`. Refuses if its own membership is newer. It keeps its term and
  // vote, and never restores a snapshot older than its commit index or `removal_index`, so the same
  // object may join the group again.
  bool clear(LogIndex removal_index, Term leader_term);

  // Empties a follower whose state is wrong. It remains a member. Every entry that it has
  // acknowledged may be committed, so it votes again only after a snapshot that is past them.
  void discard_state();

  void handle_message(const NodeId& from, RaftMessage&& message, MonotonicTime now);

  // Messages in flight to `peer` may be lost.
  void handle_disconnect(const NodeId& peer);

  // Runs timers, applies committed entries, and sends appends and acknowledgements. Returns the
  // next deadline. Call it also after any other non-const call, and when a peer's liveness changes.
  MonotonicTime poll(MonotonicTime now);

  // Requires can_propose(). Returns the index of the entry.
  LogIndex propose(SharedBytes data, RaftEntryKind kind = RaftEntryKind::kCommand);

  // Makes the leader add the missing nodes as learners, wait until they catch up, and swap the
  // voters by joint consensus. A leader that is not in `voters` hands over before the last step.
  // Each step waits until the previous one is on the disks of a quorum.
  // The target replaces any earlier one, and is forgotten when leadership ends.
  void set_target_voters(const std::vector<NodeId>& voters);

  // Does nothing unless `target` is another caught-up voter. Aborts after transfer_timeout
  // plus `extra_timeout`.
  void transfer_leadership(const NodeId& target, MonotonicTime now, Duration extra_timeout = {});

  // Returns whether the host should fetch the snapshot.
  bool accept_snapshot_offer(const NodeId& from, Term leader_term, const SnapshotMetadata& metadata,
                             MonotonicTime now);

  // Reports a completely fetched snapshot. Returns whether the host must now install it.
  bool restore(const SnapshotMetadata& metadata, MonotonicTime now);

  bool is_empty() const { return log_.get_compacted_index() == 0; }
  bool is_leader() const { return leadership_.has_value(); }
  // A ready leader has applied every entry of earlier terms.
  bool is_ready_leader() const { return is_leader() && applied_index_ >= leadership_->no_op_index; }
  bool can_propose() const { return is_ready_leader() && !leadership_->transfer; }

  NodeId get_leader() const { return leader_; }  // Empty if unknown.
  Term get_term() const { return term_; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_applied_index() const { return applied_index_; }
  LogIndex get_last_index() const { return log_.get_last_index(); }
  std::uint64_t get_log_byte_count() const { return log_.get_byte_count(); }
  // Returns the size of the applied entries, which the log keeps only for other replicas.
  std::uint64_t get_retained_byte_count() const {
    return log_.get_byte_count() - log_.get_byte_count_after(applied_index_);
  }
  // Discards the oldest of those beyond `byte_count`, but none that a follower which keeps up may
  // still need.
  void limit_retained_entries(std::uint64_t byte_count);
  // Returns the size of the leader's entries so far, in multiples of max_log_byte_count.
  double get_log_growth() const {
    return static_cast<double>(log_.get_total_byte_count()) / options_.max_log_byte_count;
  }

  // Returns the interval of a leader's messages that nothing waits for. It grows with the round
  // trip.
  Duration get_deferral_interval() const;

  // Returns an applied index that this host must flush.
  LogIndex get_flush_index() const;
  // Returns the index that the disks of a quorum have reached, or 0 in a follower.
  LogIndex get_quorum_durable_index() const;
  // Returns an index that the disks of all members had reached at some time.
  LogIndex get_common_durable_index() const { return common_durable_index_; }

  Membership get_applied_membership() const { return log_.get_metadata(applied_index_).membership; }
  // Returns the latest membership, which may be uncommitted.
  const Membership& get_membership() const { return log_.get_membership(); }
  // Returns whether the membership is committed, is not joint and has no learners.
  bool is_membership_stable() const;
  // Returns the leader and each live voter that lacks at most max_in_flight_byte_count of the
  // committed entries that are not deferred. Returns nothing in a follower.
  std::vector<NodeId> get_caught_up_voters() const;

 private:
  struct SentEntry {
    LogIndex index = 0;
    MonotonicTime time;
  };

  // What the leader knows about one other member.
  struct Follower {
    NodeId id;
    std::uint64_t attempt = 0;
    LogIndex match_index = 0;
    LogIndex sent_index = 0;
    LogIndex sent_commit_index = 0;
    LogIndex durable_index = 0;
    std::vector<NodeId> replaced_members;
    LogIndex retained_index = 0;  // The entries after it are kept, within max_log_byte_count.
    std::uint64_t acknowledged_offset = 0;  // The log offset at which the bytes in flight begin.
    std::optional<std::uint64_t> paced_offset;  // While it is paced: how far it may be sent.
    std::uint64_t observed_end_offset = 0;      // Of the log, when `paced_offset` was updated.
    MonotonicTime last_send_time;
    std::optional<MonotonicTime> last_offer_time;
    std::optional<SentEntry> sample;          // Unacknowledged.
    std::optional<Duration> round_trip_time;  // Smoothed.
    Duration silence{};  // The heartbeat intervals since the last response, without a backlog.
    bool is_alive = true;
    bool is_slow = false;
    Duration delay{};  // As in RaftHost::get_peer_delay, at the last interval.
    bool is_probe_due = true;
    bool needs_snapshot = false;
    bool is_offer_due = false;
    bool is_deferred = false;
    bool is_late = false;  // While others may be deferred.
  };

  struct Transfer {
    NodeId target;
    MonotonicTime deadline;
    bool is_requested = false;
  };

  struct Leadership {
    LogIndex no_op_index = 0;
    // In the order of the membership. The first ones are not deferred, so they have the longest
    // logs, and the first wins the next election.
    std::vector<Follower> followers;
    LogIndex deferred_index = 0;  // The last entry that deferred followers may get.
    LogIndex interval_index = 0;  // The last index at the start of the heartbeat interval.
    LogIndex expired_index = 0;   // That of the interval before.
    MonotonicTime next_deferred_time;
    std::optional<SentEntry> flush_request;  // The oldest one that a quorum has not fulfilled.
    LogIndex flushed_index = 0;              // Of the last one that it has.
    std::vector<NodeId> target_voters;       // Empty if there is no target.
    std::optional<Transfer> transfer;
    MonotonicTime next_handover_time;
    MonotonicTime next_interval_time;
    std::optional<MonotonicTime> quorum_loss_time;
  };

  // A candidate that times out starts a pre-vote but still counts late votes, so both may be open.
  struct Election {
    std::vector<NodeId> pre_votes;  // For term_ + 1. Empty unless a pre-vote is open.
    std::vector<NodeId> votes;      // For term_. Empty unless this replica is a candidate.
    int attempt_count = 0;
    bool has_deferred = false;  // Whether it has already waited for another replica's campaign.
  };

  // raft.cc: the life cycle and the follower.
  void adopt_term(Term term, MonotonicTime now);
  void become_follower(MonotonicTime election_deadline);
  bool accept_leader(const NodeId& from, Term term, MonotonicTime now);
  void reset_log(const SnapshotMetadata& base);
  void handle(const NodeId& from, AppendRequest& request, MonotonicTime now);
  void append_from_leader(AppendRequest& request);
  void send_acknowledgement();
  LogIndex get_follower_apply_limit(bool has_acknowledged) const;
  void apply_entries(LogIndex last_index);
  void trim_log();

  // election.cc
  MonotonicTime poll_election(MonotonicTime now);
  void start_pre_vote(MonotonicTime now);
  void start_election(MonotonicTime now);
  void request_votes(Term term, bool is_pre_vote);
  void count_votes(MonotonicTime now);
  void handle(const NodeId& from, const VoteRequest& request, MonotonicTime now);
  void handle(const NodeId& from, const VoteResponse& response, MonotonicTime now);
  void handle(const NodeId& from, const CampaignRequest& request, MonotonicTime now);
  bool decide_pre_vote(const NodeId& from, const VoteRequest& request, MonotonicTime now);
  bool decide_vote(const NodeId& from, const VoteRequest& request, MonotonicTime now);
  std::strong_ordering compare_log(const VoteRequest& request) const;
  Duration get_vote_delay() const;
  Duration add_jitter(Duration duration);

  // replication.cc: the leader.
  void become_leader(MonotonicTime now);
  void update_followers();
  Follower* find_follower(const NodeId& id);
  const Follower* find_follower(const NodeId& id) const;
  void rewind(Follower& follower, LogIndex sent_index);
  void require_snapshot(Follower& follower);
  void handle(const NodeId& from, const AppendResponse& response, MonotonicTime now);
  void handle_acceptance(Follower& follower, LogIndex match_index);
  void handle_rejection(Follower& follower, const AppendResponse& response);
  void check_quorum(MonotonicTime now);
  void advance_commit_index();
  MonotonicTime poll_leader(MonotonicTime now);
  MonotonicTime replicate(Follower& follower, MonotonicTime now);
  void pace_catch_up(Follower& follower);
  bool can_send_entry(const Follower& follower) const;
  MonotonicTime get_next_heartbeat_time(MonotonicTime previous_time) const;
  MonotonicTime get_probe_time(const Follower& follower) const;
  void send_append(Follower& follower, MonotonicTime now);
  void offer_snapshot(Follower& follower, MonotonicTime now);

  // deferral.cc
  static void record_round_trip(Follower& follower, MonotonicTime now);
  Duration get_shortest_round_trip() const;
  MonotonicTime select_deferred_followers(MonotonicTime now);
  void advance_deferred_index();

  // durability.cc
  LogIndex get_durable_index(const NodeId& id) const;
  MonotonicTime request_flush(MonotonicTime now);
  void report_flush();

  // reconfiguration.cc
  bool is_caught_up(const NodeId& id) const;
  void append_membership(const Membership& membership);
  void advance_membership(MonotonicTime now);
  void leave_joint_membership(MonotonicTime now);
  void approach_target_voters();
  void advance_transfer(MonotonicTime now);

  RaftOptions options_;
  NodeId self_;
  RaftHost& host_;
  std::minstd_rand random_;

  Term term_ = 0;
  NodeId voted_for_;
  NodeId leader_;

  // Invariant: compacted index <= applied_index_ <= commit_index_ <= last index.
  RaftLog log_;
  LogIndex commit_index_ = 0;
  LogIndex applied_index_ = 0;
  LogIndex trim_index_ = 0;
  LogIndex min_snapshot_index_ = 0;

  // These two are as in AppendRequest.
  LogIndex flush_index_ = 0;
  LogIndex common_durable_index_ = 0;
  LogIndex sent_durable_index_ = kMaxLogIndex;  // In the last response.

  std::uint64_t leader_attempt_ = 0;  // The attempt of the leader's latest request.
  std::optional<LogIndex> unsent_match_index_;
  bool was_append_rejected_ = false;
  MonotonicTime leader_contact_time_;

  Election election_;
  MonotonicTime election_deadline_;
  MonotonicTime last_pre_vote_time_;

  std::optional<Leadership> leadership_;
  std::uint64_t last_attempt_ = 0;
};

}  // namespace chainkeeper
