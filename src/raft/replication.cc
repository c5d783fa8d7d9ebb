// Log replication by the leader. It streams entries without waiting for responses. A follower that
// finds a gap rejects the request, and the leader rewinds. A probe reveals a gap at the tail.
#include <utility>

#include "base/invariant.h"
#include "raft/raft.h"

namespace chainkeeper {

LogIndex Raft::propose(SharedBytes data, RaftEntryKind kind) {
  CHECK_INVARIANT(can_propose(), "{} cannot propose in term {}", to_string(self_), term_);
  log_.append({term_, kind, std::move(data)});
  return get_last_index();
}

// A dead follower refuses the probe's connection too, so an immediate probe would repeat without
// end.
void Raft::handle_disconnect(const NodeId& peer) {
  if (Follower* follower = find_follower(peer)) follower->is_probe_due |= follower->is_alive;
}

void Raft::become_leader(MonotonicTime now) {
  election_ = {};
  leader_ = self_;
  leadership_ = Leadership{.no_op_index = get_last_index() + 1,
                           .next_interval_time = now + options_.heartbeat_interval};
  update_followers();
  log_.append({term_, RaftEntryKind::kNoOp, {}});
}

void Raft::update_followers() {
  const Membership& membership = get_membership();
  std::erase_if(leadership_->followers,
                [&](const Follower& follower) { return !membership.is_member(follower.id); });
  const std::vector<NodeId> members = membership.get_members();
  for (const NodeId& member : members) {
    if (member == self_ || find_follower(member) != nullptr) continue;
    leadership_->followers.push_back({.id = member, .retained_index = log_.get_compacted_index()});
    rewind(leadership_->followers.back(), get_last_index());
  }
  std::ranges::sort(leadership_->followers, {}, [&](const Follower& follower) {
    return std::ranges::find(members, follower.id);
  });
}

const Raft::Follower* Raft::find_follower(const NodeId& id) const {
  if (!is_leader()) return nullptr;
  const auto found = std::ranges::find(leadership_->followers, id, &Follower::id);
  return found != leadership_->followers.end() ? &*found : nullptr;
}

Raft::Follower* Raft::find_follower(const NodeId& id) {
  return const_cast<Follower*>(std::as_const(*this).find_follower(id));
}

// Starts an attempt whose first request follows `sent_index`, or the compacted index if it is
// higher.
void Raft::rewind(Follower& follower, LogIndex sent_index) {
  follower.attempt = ++last_attempt_;
  follower.sent_index = std::max(sent_index, log_.get_compacted_index());
  follower.acknowledged_offset = log_.get_end_offset(follower.sent_index);
  follower.is_probe_due = true;
}

void Raft::require_snapshot(Follower& follower) {
  if (follower.needs_snapshot) return;
  follower.needs_snapshot = true;
  follower.match_index = 0;
  follower.last_offer_time.reset();
  rewind(follower, 0);
}

void Raft::handle(const NodeId& from, const AppendResponse& response, MonotonicTime now) {
  adopt_term(response.term, now);
  Follower* follower = find_follower(from);
  if (follower == nullptr || response.term != term_) return;
  follower->silence = {};
  follower->durable_index = std::max(follower->durable_index, response.durable_index);
  if (!response.replaced_members.has_default())
    follower->replaced_members = response.replaced_members.value;
  if (response.attempt != follower->attempt || response.match_index > get_last_index()) return;
  if (response.status == AppendStatus::kAccepted) {
    handle_acceptance(*follower, response.match_index);
    record_round_trip(*follower, now);
  } else {
    handle_rejection(*follower, response);
  }
}

void Raft::handle_acceptance(Follower& follower, LogIndex match_index) {
  if (match_index <= follower.match_index) return;
  follower.match_index = follower.retained_index = match_index;
  if (match_index < log_.get_compacted_index()) return;
  if (follower.needs_snapshot) {
    follower.needs_snapshot = follower.is_offer_due = false;
    rewind(follower, match_index);
  }
  follower.sent_index = std::max(follower.sent_index, match_index);
  follower.acknowledged_offset =
      std::max(follower.acknowledged_offset, log_.get_end_offset(match_index));
}

void Raft::handle_rejection(Follower& follower, const AppendResponse& response) {
  const bool is_replica_empty = response.status == AppendStatus::kEmptyReplica;
  if (!is_replica_empty && response.rejected_index <= follower.match_index) {
    // Either the response was reordered or the follower was cleared. A new attempt shows which.
    rewind(follower, follower.match_index);
    follower.match_index = 0;
  } else if (is_replica_empty || response.rejected_index <= log_.get_compacted_index()) {
    require_snapshot(follower);
    follower.is_offer_due = true;
  } else {
    rewind(follower, std::max(response.match_index, follower.match_index));
  }
}

// Silence is counted in intervals that this replica observed, so its own stall counts as one.
void Raft::check_quorum(MonotonicTime now) {
  const bool has_interval_ended = now >= leadership_->next_interval_time;
  if (has_interval_ended) {
    leadership_->next_interval_time = get_next_heartbeat_time(now);
    leadership_->expired_index = std::exchange(leadership_->interval_index, get_last_index());
  }
  for (Follower& follower : leadership_->followers) {
    const bool was_alive = std::exchange(follower.is_alive, host_.is_peer_alive(follower.id));
    if (follower.is_alive && !was_alive) follower.is_probe_due = true;
    if (!has_interval_ended) continue;
    follower.is_slow = host_.is_peer_slow(follower.id);
    follower.delay = follower.is_alive ? host_.get_peer_delay(follower.id) : 0s;
    if (!follower.is_alive || !host_.is_peer_backlogged(follower.id))
      follower.silence += options_.heartbeat_interval;
  }
  const bool has_quorum = get_membership().has_quorum([&](const NodeId& id) {
    if (id == self_) return true;
    const Follower& follower = *find_follower(id);
    return follower.is_alive && follower.silence <= options_.election_timeout;
  });
  if (has_quorum) {
    leadership_->quorum_loss_time.reset();
  } else if (!leadership_->quorum_loss_time) {
    leadership_->quorum_loss_time = now;
  } else if (now >= *leadership_->quorum_loss_time + options_.quorum_loss_timeout) {
    become_follower(now);
  }
}

void Raft::advance_commit_index() {
  const auto try_commit = [&](LogIndex index) {
    // Only an entry of the leader's own term commits by counting replicas.
    if (index <= commit_index_ || index < leadership_->no_op_index) return;
    const bool is_replicated = get_membership().has_quorum(
        [&](const NodeId& id) { return id == self_ || find_follower(id)->match_index >= index; });
    if (is_replicated) commit_index_ = index;
  };
  try_commit(get_last_index());
  for (const Follower& follower : leadership_->followers) try_commit(follower.match_index);
}

MonotonicTime Raft::poll_leader(MonotonicTime now) {
  const LogIndex previous_last_index = get_last_index();
  advance_membership(now);

  trim_index_ = applied_index_;
  for (const Follower& follower : leadership_->followers) {
    if (follower.retained_index < log_.get_compacted_index() ||
        follower.silence > options_.retention_timeout) {
      continue;
    }
    trim_index_ = std::min(trim_index_, follower.retained_index);
  }

  // A single voter commits a new membership entry in the next poll, without any message.
  MonotonicTime deadline =
      get_last_index() > previous_last_index ? now : leadership_->next_interval_time;
  deadline = std::min(deadline, select_deferred_followers(now));
  deadline = std::min(deadline, request_flush(now));
  for (Follower& follower : leadership_->followers) {
    deadline = std::min(deadline, replicate(follower, now));
  }
  advance_transfer(now);
  if (leadership_->transfer) deadline = std::min(deadline, leadership_->transfer->deadline);
  if (leadership_->quorum_loss_time) {
    deadline = std::min(deadline, *leadership_->quorum_loss_time + options_.quorum_loss_timeout);
  }
  return deadline;
}

// Returns the time of the next probe.
MonotonicTime Raft::replicate(Follower& follower, MonotonicTime now) {
  if (follower.sent_index < log_.get_compacted_index()) {
    require_snapshot(follower);
    follower.sent_index = log_.get_compacted_index();
  }
  pace_catch_up(follower);
  while (can_send_entry(follower) || follower.is_probe_due || now >= get_probe_time(follower)) {
    send_append(follower, now);
  }
  // A leader that is not ready offers too: its no-op may be unable to commit without this follower.
  if (follower.is_offer_due && host_.is_ready_for_snapshot()) offer_snapshot(follower, now);
  return get_probe_time(follower);
}

void Raft::pace_catch_up(Follower& follower) {
  const auto is_current = [&](const NodeId& id) {
    const Follower* other = find_follower(id);
    return id == self_ || (other->is_alive && !other->needs_snapshot &&
                           other->sent_index >= commit_index_ && !other->is_late);
  };
  // Proposals wait for a transfer, so there is no traffic to leave room for.
  if (follower.sent_index >= commit_index_ || !follower.is_alive || follower.needs_snapshot ||
      leadership_->transfer || !get_membership().has_quorum(is_current)) {
    return follower.paced_offset.reset();
  }
  const std::uint64_t end_offset = log_.get_end_offset(get_last_index());
  const std::uint64_t sent_offset = log_.get_end_offset(follower.sent_index);
  const std::uint64_t growth = end_offset - std::exchange(follower.observed_end_offset, end_offset);
  follower.paced_offset = follower.paced_offset
                              ? std::min(std::max(*follower.paced_offset, sent_offset) + 2 * growth,
                                         sent_offset + options_.max_in_flight_byte_count)
                              : sent_offset;
}

bool Raft::can_send_entry(const Follower& follower) const {
  const LogIndex last_index = follower.is_deferred ? leadership_->deferred_index : get_last_index();
  if (follower.sent_index >= last_index || !follower.is_alive || follower.needs_snapshot) {
    return false;
  }
  const std::uint64_t sent_offset = log_.get_end_offset(follower.sent_index);
  const std::uint64_t in_flight_byte_count = sent_offset - follower.acknowledged_offset;
  return in_flight_byte_count < options_.max_in_flight_byte_count &&
         (!follower.paced_offset || sent_offset < *follower.paced_offset ||
          in_flight_byte_count < options_.catch_up_byte_count);
}

// All groups of a node send their heartbeats together.
MonotonicTime Raft::get_next_heartbeat_time(MonotonicTime previous_time) const {
  return get_next_multiple(previous_time + options_.heartbeat_interval / 2,
                           options_.heartbeat_interval);
}

MonotonicTime Raft::get_probe_time(const Follower& follower) const {
  const bool lacks_commit_index =
      follower.sent_commit_index < std::min(commit_index_, follower.sent_index);
  const Duration queue_delay = std::min(follower.delay, options_.election_timeout / 4);
  if (!follower.is_alive || follower.needs_snapshot ||
      (!lacks_commit_index && follower.match_index >= follower.sent_index)) {
    // Heartbeats would keep a node that waits for a CPU runnable all the time.
    return get_next_heartbeat_time(follower.last_send_time + (follower.is_slow
                                                                  ? 2 * options_.heartbeat_interval
                                                                  : queue_delay / 2));
  }
  const Duration delay =
      lacks_commit_index ? options_.commit_announcement_delay : options_.probe_interval;
  return follower.last_send_time +
         std::max({delay, queue_delay, get_deferral_interval(), Duration{1}});
}

void Raft::send_append(Follower& follower, MonotonicTime now) {
  AppendRequest request{.term = term_,
                        .attempt = follower.attempt,
                        .previous_index = follower.sent_index,
                        .previous_term = log_.get_term(follower.sent_index),
                        .commit_index = commit_index_,
                        .trim_index = trim_index_,
                        .flush_index = flush_index_,
                        .common_durable_index = common_durable_index_};
  const std::uint64_t max_offset =
      log_.get_end_offset(follower.sent_index) + options_.max_message_byte_count;
  while (can_send_entry(follower) &&
         (request.entries.empty() || log_.get_end_offset(follower.sent_index + 1) <= max_offset)) {
    request.entries.push_back(log_.get_entry(++follower.sent_index));
  }
  if (!follower.sample && !request.entries.empty()) follower.sample = {follower.sent_index, now};
  follower.sent_commit_index = std::min(commit_index_, follower.sent_index);
  follower.last_send_time = now;
  follower.is_probe_due = false;
  host_.send_raft_message(follower.id, std::move(request));
}

// Each offer answers a rejection, so a dead follower gets none.
void Raft::offer_snapshot(Follower& follower, MonotonicTime now) {
  follower.is_offer_due = false;
  const std::optional<MonotonicTime> previous_time = follower.last_offer_time;
  if (previous_time && now < *previous_time + options_.snapshot_offer_interval) return;
  // The follower may still be fetching the first offer, and then needs the entries after that one.
  if (!previous_time || follower.retained_index < log_.get_compacted_index()) {
    follower.retained_index = applied_index_;
  }
  follower.last_offer_time = now;
  host_.offer_snapshot(follower.id, term_, log_.get_metadata(applied_index_));
}

}  // namespace chainkeeper
