#include "store/replica/replica.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kShardTickInterval = 250ms;
// Every instance, a standby too, queries all members of its shards more often than this.
constexpr Duration kShardClientRetention = 60s;
// A follower that leads another partition needs up to a millisecond for one of its full batches.
constexpr Duration kMinHedgeDelay = 1500us;

}  // namespace

Replica::Replica(StoreContext& store, const GroupId& group, Generation generation)
    : store_(store),
      group_(group),
      generation_(generation),
      raft_({.min_deferral_interval = kMinDeferralInterval, .min_hedge_delay = kMinHedgeDelay},
            store.transport.get_id(),
            mix_hash(store.transport.get_id().incarnation, group.function_id << 16U | group.index),
            *this) {}

void Replica::bootstrap(const BootstrapGroup& command) {
  if (std::ranges::find(command.voters, store_.transport.get_id()) == command.voters.end()) return;
  if (group_.is_partition() && !command.chain.is_valid()) return;
  min_pause_revision_ = std::max(min_pause_revision_, command.pause_revision);
  if (command.snapshot_source.is_empty()) {
    if (raft_.bootstrap({.voters = command.voters}, store_.now)) set_state(make_state(command));
  } else if (raft_.get_term() == 0 && !download_) {
    bootstrap_ = command;
    store_.transport.send_message(command.snapshot_source, RequestSnapshot{group_});
  }
}

void Replica::recover(const RecoverGroup& command) {
  if (command.generation <= generation_ || raft_.is_empty() || !command.chain.is_valid()) return;
  spdlog::warn("{} is recovered from this replica alone", store_.layout.format_group(group_));
  if (group_.is_partition()) {
    const auto& state = static_cast<PartitionState&>(*state_);
    // An earlier recovery that is not yet logged has already applied the uncommitted entries.
    if (state.get_generation() >= generation_) kept_position_ = state.get_event_position();
  }
  generation_ = command.generation;
  adopt_recovery(command);
  image_writer_.restart(generation_);
  leading_term_ = 0;
  download_.reset();
  offers_.clear();
  raft_.force_membership(store_.now);
}

void Replica::recover_from_image(const RecoverGroup& command, disk::Image& image) {
  spdlog::warn("{} is recovered from this disk", store_.layout.format_group(group_));
  auto state = make_state({.config_version = command.config_version, .chain = command.chain});
  state->load_image(image);
  adopt_recovery(command);
  bootstrap_.voters = {store_.transport.get_id()};
  install_saved_state(std::move(state));
  clock_.require_second_clock(command.clock_witnesses.value);
}

void Replica::adopt_recovery(const RecoverGroup& command) {
  min_pause_revision_ = std::max(min_pause_revision_, command.pause_revision);
  recovery_chain_ = {command.config_version, command.chain};
  min_voter_count_ = command.min_voter_count;
}

void Replica::remove(const RemoveReplica& command) {
  if (!raft_.clear(command.membership_index, command.leader_term)) return;
  download_.reset();
  store_.disk.remove_images([&](const ImageReport& image) {
    return image.group == group_ && ImagePosition(image.generation, image.membership_index) <=
                                        ImagePosition(generation_, command.membership_index);
  });
}

void Replica::set_pause_revision(PauseRevision revision) {
  if (PartitionLeader* leader = get_partition_leader()) {
    leader->get_edge_server().get_stamper().set_pause_revision(revision);
  } else if (!group_.is_partition() && is_leading() && raft_.can_propose()) {
    propose_shard_entry({}, std::nullopt, revision);
  }
}

void Replica::handle_saved_state_offer(const NodeId& from, const SnapshotHandle& snapshot) {
  if (from != bootstrap_.snapshot_source || raft_.get_term() != 0 || download_) return;
  download_ = {
      {},
      SnapshotFetcher(store_.transport, from, snapshot, FetchPriority::kUrgent, store_.now),
      make_state(bootstrap_),
      /*is_saved_state=*/true};
}

void Replica::handle_snapshot_offer(const NodeId& from, const RaftSnapshotOffer& offer) {
  if (!raft_.accept_snapshot_offer(from, offer.leader_term, offer.metadata, store_.now) ||
      offer.snapshot.piece_count == 0 ||
      (download_ && download_->fetcher.is_fetching(from, offer.snapshot))) {
    return;
  }
  download_ = {offer.metadata,
               SnapshotFetcher(store_.transport, from, offer.snapshot, FetchPriority::kBackground,
                               store_.now),
               make_state()};
}

void Replica::handle_pieces(const NodeId& from, Pieces& pieces) {
  if (!download_) return;
  download_->fetcher.handle_pieces(from, pieces, store_.now, [&](SnapshotPiece&& piece) {
    download_->state->load_piece(std::move(piece));
    check_protocol_version(*download_->state);
    ++download_->loaded_piece_count;
  });
  if (!download_->fetcher.is_complete()) return;
  if (download_->is_saved_state) {
    install_saved_state(std::move(download_->state));
  } else if (raft_.restore(download_->metadata, store_.now)) {
    partition_leader_.reset();
    leading_term_ = 0;
    set_state(std::move(download_->state));
    divergence_detector_.forget_state();
  }
  download_.reset();
}

void Replica::handle_snapshot_request(const NodeId& from, const RequestSnapshot& request) {
  if (!is_leading()) return;
  if (request.pause_revision != 0 &&
      (request.pause_revision != state_->get_pause_revision() || !state_->is_flushed())) {
    return;
  }
  store_.transport.send_message(
      from, SnapshotOffer{group_, request.request_id,
                          store_.snapshots.offer(state_->take_snapshot(/*is_for_replica=*/false),
                                                 store_.now)});
}

void Replica::handle_shard_request(const NodeId& from, const ShardRequest& request) {
  if (group_.is_partition()) return;
  if (request.id.relayed_client == from && !raft_.is_leader() && !raft_.get_leader().is_empty())
    return store_.transport.send_message(raft_.get_leader(), request);
  if (!is_leading() || !raft_.can_propose()) return;
  if (count_operations(request.operations) == 0 || request.id.phase > Phase::kComplete ||
      request.id.partition >= store_.layout.partition_count) {
    throw DecodeError("shard request has no operations, or an unknown origin");
  }
  leader_selector_.record_request(request.id.relayed_client.value_or(from));
  const LogIndex applied_index = raft_.get_applied_index();
  if (request.id.is_probe && unanswered_requests_.contains_request(from, request.id, applied_index))
    return;
  propose_shard_entry(from, request);
  unanswered_requests_.add_request(from, request.id, raft_.get_last_index(), applied_index);
}

void Replica::answer_location_query(const SocketAddress& from) {
  store_.transport.send_datagram(from, get_location());
  if (!group_.is_partition() && shard_clients_.insert_or_assign(from, store_.now).second) {
    expire_shard_clients();
  }
}

void Replica::handle_waiting_client(const PeerLink& client) {
  const bool is_news = leader_selector_.record_waiting_client(client);
  if (raft_.is_leader() || raft_.get_leader().is_empty()) return;
  // Clients wait for an overloaded leader, and their notices must not keep it so.
  if (!is_news && !store_.peers.is_prompt(raft_.get_leader())) return;
  store_.transport.send_message(raft_.get_leader(), RelayedClientWaiting{group_, client});
}

void Replica::handle_hang(const NodeId& instance, const HangNotice& notice) {
  hangs_.add_entry({instance, notice, store_.now});
  if (PartitionLeader* leader = get_partition_leader())
    leader->get_dispatcher().handle_hang(instance, notice);
}

void Replica::handle_disconnect(const NodeId& peer) {
  raft_.handle_disconnect(peer);
  if (PartitionLeader* leader = get_partition_leader())
    leader->get_dispatcher().handle_disconnect(peer);
}

MonotonicTime Replica::poll() {
  leader_selector_.record_leader_slowdown();
  if (is_leading()) {
    leader_selector_.poll(partition_leader_ ? &*partition_leader_ : nullptr);
  }
  std::erase_if(offers_, [&](const auto& offer) {
    return !store_.snapshots.is_offered(offer.second.message.snapshot);
  });
  MonotonicTime deadline = divergence_detector_.poll(generation_);
  deadline = std::min(deadline, raft_.poll(store_.now));
  const LogIndex last_index = raft_.get_last_index();
  update_role();
  update_gate();
  if (partition_leader_) {
    store_.deferral_interval = raft_.get_deferral_interval();
    deadline = std::min(deadline, partition_leader_->poll());
    if (raft_.can_propose()) {
      for (SharedBytes& entry : partition_leader_->get_proposals()) raft_.propose(std::move(entry));
      partition_leader_->get_proposals().clear();
    }
  } else if (!group_.is_partition() && is_leading() && raft_.can_propose() &&
             (store_.layout.clock_mode == ClockMode::kLive ||
              state_->get_protocol_version() < store_.layout.protocol_version) &&
             store_.now - last_shard_entry_time_ >= kShardTickInterval) {
    propose_shard_entry({}, std::nullopt);
  }
  if (raft_.get_last_index() != last_index) {
    const LogIndex applied_index = raft_.get_applied_index();
    deadline = std::min(deadline, raft_.poll(store_.now));
    update_gate();
    // A group with one voter commits at once, which gives the leader more to do.
    if (raft_.get_applied_index() != applied_index) deadline = store_.now;
  }
  if (state_ && has_logged_generation()) image_writer_.poll(*state_);
  report_log_growth();
  if (download_ && download_->fetcher.has_failed(store_.now)) download_.reset();
  if (download_) deadline = std::min(deadline, download_->fetcher.poll(store_.now));
  record_changes();
  return deadline;
}

// A transfer is not paced if the group cannot commit, or release, without its receiver.
void Replica::report_log_growth() {
  if (offers_.empty()) return;
  const std::vector<NodeId> voters = raft_.get_caught_up_voters();
  const bool can_commit =
      min_voter_count_ == 0 && raft_.get_membership().has_quorum(
                                   [&](const NodeId& id) { return contains_node(voters, id); });
  for (const auto& [receiver, offer] : offers_) {
    store_.snapshots.report_changes(
        offer.message.snapshot,
        can_commit ? std::max(raft_.get_log_growth() - offer.log_growth, store_.retained_log_share)
                   : 1);
  }
}

GroupLocation Replica::get_location() const {
  return {store_.layout.cluster_id,
          group_,
          generation_,
          raft_.get_term(),
          is_leading() ? store_.transport.get_id() : NodeId{},
          raft_.get_membership().voters,
          /*is_following=*/!raft_.is_leader() && !raft_.get_leader().is_empty()};
}

Duration Replica::get_clock_offset() const {
  if (raft_.is_empty() || !clock_.is_ready()) return {};
  return clock_.get_time({}).time_since_epoch() -
         store_.clocks.find_clock(store_.transport.get_id())->wall_offset;
}

ReplicaReport Replica::make_report() const {
  const Membership& membership = raft_.get_membership();
  ReplicaReport report{.group = group_,
                       .generation = generation_,
                       .is_empty = raft_.is_empty(),
                       .is_leader = is_leading(),
                       .leader = raft_.get_leader(),
                       .term = raft_.get_term(),
                       .last_index = raft_.get_last_index(),
                       .applied_index = raft_.get_applied_index(),
                       .voters = membership.voters,
                       .outgoing_voters = membership.outgoing_voters,
                       .learners = membership.learners,
                       .membership_index = membership.index,
                       .is_membership_stable = raft_.is_membership_stable(),
                       .caught_up_voters = raft_.get_caught_up_voters()};
  if (state_) {
    report.pause_revision = state_->get_pause_revision();
    report.protocol_version = state_->get_protocol_version();
    report.is_flushed = state_->is_flushed();
    report.state_time = state_->get_time();
    state_->fill_report(report);
  }
  if (download_) report.loaded_piece_count = download_->loaded_piece_count;
  if (is_leading()) {
    leader_selector_.fill_report(partition_leader_ ? &partition_leader_->get_state() : nullptr,
                                 report);
  }
  if (report.partition) {
    partition_leader_->fill_report(*report.partition);
    report.partition->stall_duration =
        std::max(report.partition->stall_duration, gate_.get_wait(store_.now));
  }
  report.is_membership_durable = is_membership_durable();
  report.min_voter_count = min_voter_count_;
  return report;
}

void Replica::send_raft_message(const NodeId& to, RaftMessage&& message) {
  const std::optional<Time> steady_time = std::holds_alternative<AppendRequest>(message)
                                              ? clock_.find_steady_time(store_.host_now)
                                              : std::nullopt;
  store_.transport.send_message(
      to, RaftEnvelope{group_, generation_, std::move(message), store_.spec_revision, steady_time});
}

void Replica::handle_raft_message(const NodeId& from, RaftEnvelope&& envelope) {
  const auto* request = std::get_if<AppendRequest>(&envelope.message);
  if (request != nullptr && envelope.steady_time &&
      request->term >= std::max<Term>(raft_.get_term(), 1)) {
    clock_.record_leader_time(request->term, *envelope.steady_time, store_.host_now);
  }
  raft_.handle_message(from, std::move(envelope.message), store_.now);
}

std::optional<EntryReplacement> Replica::apply_entry(LogIndex index, const SharedBytes& data) {
  const bool is_leader = raft_.is_leader();
  EventPosition previous_position;
  if (is_leader) {
    gate_.begin_term(raft_.get_term(), image_writer_.get_change_index(), store_.now);
    if (group_.is_partition())
      previous_position = static_cast<PartitionState&>(*state_).get_event_position();
  }
  std::optional<EntryReplacement> replacement = state_->apply_entry(index, data);
  check_protocol_version(*state_);
  const auto dependent_hosts = std::exchange(state_->get_durable_changes().dependent_hosts, {});
  if (image_writer_.record_entry(index, *state_) && is_leader) {
    const auto function = find_function_index(store_.layout.functions, group_.function_id);
    if (shard_reply_ && function && store_.function_types[*function].names_dependent_hosts) {
      gate_.add_shard_barrier(index, shard_reply_->second.id.partition, store_.now);
    } else {
      gate_.add_barrier(index, previous_position, dependent_hosts, store_.now);
    }
  }
  if (auto reply = std::exchange(shard_reply_, std::nullopt); reply && is_leader) {
    gate_.send_reply(store_.transport, reply->first, std::move(reply->second));
  }
  return replacement;
}

// R1: output leaves only once the durable changes that it may depend on are on the disks of a
// quorum.
void Replica::update_gate() {
  if (!raft_.is_leader()) return;
  gate_.begin_term(raft_.get_term(), image_writer_.get_change_index(), store_.now);
  if (gate_.find_limit() == nullptr || raft_.get_membership().voters.size() < min_voter_count_)
    return;
  min_voter_count_ = 0;
  gate_.remove_barriers(store_.transport, raft_.get_quorum_durable_index());
}

bool Replica::is_ready_for_snapshot() const {
  return !partition_leader_ || !partition_leader_->get_state().has_deferred_deltas();
}

void Replica::offer_snapshot(const NodeId& to, Term leader_term, const SnapshotMetadata& metadata) {
  std::erase_if(offers_,
                [&](const auto& offer) { return offer.second.message.leader_term != leader_term; });
  if (!offers_.contains(to)) {
    offers_[to] = {
        {group_, generation_, leader_term, metadata,
         store_.snapshots.offer(state_->take_snapshot(/*is_for_replica=*/true), store_.now)},
        raft_.get_log_growth()};
  }
  store_.transport.send_message(to, offers_[to].message);
}

std::unique_ptr<StateMachine> Replica::make_state(const BootstrapGroup& command) {
  if (group_.is_partition()) {
    return std::make_unique<PartitionState>(command.chain, command.config_version, group_.index);
  }
  const auto function_index = find_function_index(store_.layout.functions, group_.function_id);
  return std::make_unique<ShardState>(store_.function_types[function_index.value()],
                                      group_.function_id,
                                      [this](const NodeId& requester, ShardReply reply) {
                                        reply.shard_generation = generation_;
                                        shard_reply_ = {requester, std::move(reply)};
                                      });
}

// Every voter loads the same snapshot, so it is the state at the start of the log.
void Replica::install_saved_state(std::unique_ptr<StateMachine> state) {
  if (!raft_.bootstrap({.voters = bootstrap_.voters}, store_.now)) return;
  if (group_.is_partition())
    kept_position_ = static_cast<PartitionState&>(*state).get_event_position();
  set_state(std::move(state));
  clock_.set_saved_time(state_->get_time());
}

void Replica::set_state(std::unique_ptr<StateMachine> state) {
  state_ = std::move(state);
  image_writer_.restart(generation_);
}

void Replica::update_role() {
  if (!is_leading()) {
    partition_leader_.reset();
    leading_term_ = 0;
  }
  if (raft_.is_empty()) state_.reset();
  if (!raft_.is_leader() && !raft_.get_leader().is_empty()) previous_leader_ = raft_.get_leader();
  if (store_.layout.clock_mode == ClockMode::kLive && state_) {
    clock_.update(store_.clocks, raft_.get_membership().voters, store_.reports.get_controller(),
                  {state_->get_time(), state_->get_clock_step_sum()}, is_leading(),
                  store_.host_now);
    if (!clock_.is_ready()) return;
  }
  if (is_leading() || !raft_.is_ready_leader() || !log_recovery()) return;

  leading_term_ = raft_.get_term();
  if (!previous_leader_.is_empty() && !is_peer_alive(previous_leader_)) {
    ++store_.counters.leader_failover_count;
    store_.count_peer_failure();
    spdlog::info("leading {} in term {}, after {} failed", store_.layout.format_group(group_),
                 leading_term_, to_string(previous_leader_));
  } else if (!previous_leader_.is_empty()) {
    spdlog::info("leading {} in term {}", store_.layout.format_group(group_), leading_term_);
  }
  previous_leader_ = {};
  if (group_.is_partition()) {
    partition_leader_ = std::make_unique<PartitionLeader>(
        LeaderContext{store_, static_cast<PartitionState&>(*state_), clock_, raft_, hangs_, gate_,
                      group_.index, generation_, leading_term_});
    set_pause_revision(min_pause_revision_);
  } else {
    unanswered_requests_ = {};
    announce_shard_leader();
  }
}

// Hundreds of clients cannot each poll for a new leader at a short interval.
void Replica::announce_shard_leader() {
  expire_shard_clients();
  const GroupLocation location = get_location();
  for (const auto& [address, time] : shard_clients_)
    store_.transport.send_datagram(address, location);
}

void Replica::expire_shard_clients() {
  std::erase_if(shard_clients_, [&](const auto& client) {
    return store_.now - client.second > kShardClientRetention;
  });
}

bool Replica::has_logged_generation() const {
  return !group_.is_partition() ||
         static_cast<PartitionState&>(*state_).get_generation() >= generation_;
}

// Returns whether the log has the current generation. That entry can discard batches, so the
// leader's role starts only after it.
bool Replica::log_recovery() {
  if (has_logged_generation()) return true;
  if (raft_.can_propose() && std::exchange(recovery_term_, raft_.get_term()) != raft_.get_term()) {
    raft_.propose(encode_to_bytes(
        PartitionEntry{RecoveryEntry{generation_, recovery_chain_, kept_position_}}));
  }
  return false;
}

void Replica::propose_shard_entry(const NodeId& requester,
                                  const std::optional<ShardRequest>& request,
                                  PauseRevision pause_revision) {
  ShardEntry entry{std::nullopt, requester, request, pause_revision,
                   store_.layout.restored_cluster_id != 0};
  entry.protocol_version = store_.layout.protocol_version;
  if (store_.layout.clock_mode == ClockMode::kLive) {
    entry.time = clock_.get_time(store_.host_now);
    entry.clock_step_sum = clock_.get_step_sum();
  }
  raft_.propose(encode_to_bytes(entry, 128 + (request ? request->operations.size() : 0)));
  last_shard_entry_time_ = store_.now;
}

void Replica::record_changes() {
  const std::tuple status{leading_term_, raft_.is_empty(), raft_.get_membership().index,
                          raft_.is_membership_stable(), is_membership_durable()};
  if (std::exchange(reported_status_, status) != status) store_.reports.record_change();
}

}  // namespace chainkeeper
