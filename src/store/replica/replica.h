#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "protocol/group_locator.h"
#include "raft/raft.h"
#include "store/durable/image_writer.h"
#include "store/durable/release_gate.h"
#include "store/partition/partition_leader.h"
#include "store/replica/divergence_detector.h"
#include "store/replica/leader_selector.h"
#include "store/shard/shard_state.h"
#include "store/shard/unanswered_requests.h"

namespace chainkeeper {

struct RaftEnvelope {
  static constexpr MessageType kType = MessageType::kRaft;
  GroupId group;
  Generation generation = 0;
  RaftMessage message;
  std::uint64_t spec_revision = 0;  // StoreContext::spec_revision of the sender.
  std::optional<Time> steady_time;  // GroupClock::find_steady_time, with an AppendRequest.
};

struct RaftSnapshotOffer {
  static constexpr MessageType kType = MessageType::kRaftSnapshotOffer;
  GroupId group;
  Generation generation = 0;
  Term leader_term = 0;
  SnapshotMetadata metadata;
  SnapshotHandle snapshot;
};

// One member of a group: its Raft, its state machine, and the leader's role while it leads.
class Replica final : private RaftHost {
 public:
  // The replica starts empty.
  Replica(StoreContext& store, const GroupId& group, Generation generation);

  const GroupId& get_group() const { return group_; }
  bool is_downloading() const { return download_.has_value(); }
  Generation get_generation() const { return generation_; }
  Raft& get_raft() { return raft_; }
  void handle_raft_message(const NodeId& from, RaftEnvelope&& envelope);
  LeaderSelector& get_leader_selector() { return leader_selector_; }
  StateMachine* get_state() { return state_.get(); }
  DivergenceDetector& get_divergence_detector() { return divergence_detector_; }
  // Null unless this is the ready leader of a partition.
  PartitionLeader* get_partition_leader() {
    return is_leading() ? partition_leader_.get() : nullptr;
  }

  void bootstrap(const BootstrapGroup& command);
  void recover(const RecoverGroup& command);
  // Requires a new replica. Throws DecodeError.
  void recover_from_image(const RecoverGroup& command, disk::Image& image);
  void remove(const RemoveReplica& command);
  void set_pause_revision(PauseRevision revision);

  void handle_snapshot_offer(const NodeId& from, const RaftSnapshotOffer& offer);
  void handle_saved_state_offer(const NodeId& from, const SnapshotHandle& snapshot);
  void handle_pieces(const NodeId& from, Pieces& pieces);
  void handle_snapshot_request(const NodeId& from, const RequestSnapshot& request);
  // Throws DecodeError.
  void handle_shard_request(const NodeId& from, const ShardRequest& request);
  void answer_location_query(const SocketAddress& from);
  void handle_waiting_client(const PeerLink& client);
  // Requires a notice for this partition.
  void handle_hang(const NodeId& instance, const HangNotice& notice);
  void handle_disconnect(const NodeId& peer);
  MonotonicTime poll();

  GroupLocation get_location() const;
  // Returns the group's live time minus this host's wall clock, or zero if it has no live time.
  Duration get_clock_offset() const;
  ReplicaReport make_report() const;
  void append_used_versions(std::vector<ConfigVersion>& versions) const {
    if (state_) state_->append_used_versions(versions);
  }

 private:
  struct Download {
    SnapshotMetadata metadata;
    SnapshotFetcher fetcher;
    std::unique_ptr<StateMachine> state;
    bool is_saved_state = false;  // It is for bootstrap_, and `metadata` is unused.
    std::uint64_t loaded_piece_count = 0;
  };

  struct Offer {
    RaftSnapshotOffer message;
    double log_growth = 0;  // When the snapshot was taken.
  };

  void send_raft_message(const NodeId& to, RaftMessage&& message) override;
  std::optional<EntryReplacement> apply_entry(LogIndex index, const SharedBytes& data) override;
  void inspect_state(LogIndex index, const SharedBytes& data) override {
    divergence_detector_.inspect_state(*state_, generation_, index, data);
  }
  LogIndex get_first_replaceable_index() const override {
    return state_->get_first_replaceable_index();
  }
  LogIndex get_change_index() const override { return image_writer_.get_change_index(); }
  LogIndex get_durable_index() const override { return image_writer_.get_durable_index(); }
  std::vector<NodeId> list_replaced_members() const override {
    return image_writer_.list_replaced_members();
  }
  // A restarted group must replace a majority of its earlier images; see restart_source.h.
  std::size_t get_min_flushed_voter_count() const override { return min_voter_count_; }
  bool is_peer_alive(const NodeId& peer) const override {
    return store_.peers.is_alive(peer) &&
           (raft_.is_leader() ||
            !store_.slow_links.should_replace(peer, raft_.get_membership(), store_.now));
  }
  bool is_peer_backlogged(const NodeId& peer) const override {
    return store_.peers.is_backlogged(peer);
  }
  Duration get_peer_delay(const NodeId& peer) const override {
    return store_.peers.get_probe_delay(peer);
  }
  bool is_peer_slow(const NodeId& peer) const override {
    return store_.peers.get_slowdown(peer).has_penalty;
  }
  bool is_ready_for_snapshot() const override;
  void offer_snapshot(const NodeId& to, Term leader_term,
                      const SnapshotMetadata& metadata) override;

  bool is_membership_durable() const {
    return raft_.get_quorum_durable_index() >= raft_.get_membership().index;
  }
  bool is_leading() const { return raft_.is_ready_leader() && leading_term_ == raft_.get_term(); }
  std::unique_ptr<StateMachine> make_state(const BootstrapGroup& command = {});
  void set_state(std::unique_ptr<StateMachine> state);
  void adopt_recovery(const RecoverGroup& command);
  void update_gate();
  bool has_logged_generation() const;
  void install_saved_state(std::unique_ptr<StateMachine> state);
  void update_role();
  bool log_recovery();
  void propose_shard_entry(const NodeId& requester, const std::optional<ShardRequest>& request,
                           PauseRevision pause_revision = 0);
  void expire_shard_clients();
  void announce_shard_leader();
  void report_log_growth();
  // A node that has missed the end of an upgrade stops before it applies anything of that version.
  void check_protocol_version(const StateMachine& state) const {
    const ProtocolRange& protocols = store_.options.node.version.protocols;
    if (state.get_protocol_version() <= protocols.newest) [[likely]]
      return;
    throw ProtocolVersionError(state.get_protocol_version(), protocols);
  }
  void record_changes();

  StoreContext& store_;
  GroupId group_;
  Generation generation_;
  Raft raft_;
  LeaderSelector leader_selector_{store_, group_, raft_};
  DivergenceDetector divergence_detector_{store_, raft_, group_};
  std::unique_ptr<StateMachine> state_;  // Null while the replica is empty.
  GroupClock clock_;
  HangHistory hangs_;
  ImageWriter image_writer_{store_, group_, raft_};
  ReleaseGate gate_;                                          // Current only in a leader.
  std::optional<std::pair<NodeId, ShardReply>> shard_reply_;  // Of the entry that is being applied.
  std::uint32_t min_voter_count_ = 0;                         // As in RecoverGroup.

  Term leading_term_ = 0;   // 0 unless this replica is the ready leader.
  Term recovery_term_ = 0;  // In which this replica proposed a RecoveryEntry.
  std::unique_ptr<PartitionLeader> partition_leader_;
  MonotonicTime last_shard_entry_time_;
  UnansweredRequests unanswered_requests_;                // Of leading_term_.
  std::map<SocketAddress, MonotonicTime> shard_clients_;  // With the time of the last query.
  NodeId previous_leader_;

  std::map<NodeId, Offer> offers_;  // By receiver.
  std::optional<Download> download_;
  std::optional<ChainEntry> recovery_chain_;  // From the RecoverGroup of this generation.
  EventPosition kept_position_;               // As in RecoveryEntry.
  BootstrapGroup bootstrap_;                  // The latest one that has a snapshot source.
  PauseRevision min_pause_revision_ = 0;      // From the commands that started this generation.
  std::tuple<Term, bool, LogIndex, bool, bool> reported_status_;
};

}  // namespace chainkeeper
