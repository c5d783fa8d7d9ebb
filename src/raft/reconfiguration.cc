// Membership changes and leadership transfer. A leader appends a membership only after the previous
// one and its own no-op have committed, and never appends one in which it has no vote.
#include "base/codec.h"
#include "raft/raft.h"

namespace chainkeeper {

void Raft::set_target_voters(const std::vector<NodeId>& voters) {
  if (!is_leader()) return;
  leadership_->target_voters.clear();
  for (const NodeId& voter : voters) {
    if (contains_node(leadership_->target_voters, voter)) continue;
    leadership_->target_voters.push_back(voter);
  }
}

void Raft::transfer_leadership(const NodeId& target, MonotonicTime now, Duration extra_timeout) {
  if (!can_propose() || target == self_) return;
  if (!contains_node(get_membership().voters, target) || !is_caught_up(target)) return;
  leadership_->transfer =
      Transfer{.target = target, .deadline = now + options_.transfer_timeout + extra_timeout};
}

bool Raft::is_membership_stable() const {
  const Membership& membership = get_membership();
  return !is_empty() && membership.index <= commit_index_ && !membership.is_joint() &&
         membership.learners.empty();
}

std::vector<NodeId> Raft::get_caught_up_voters() const {
  if (!is_leader()) return {};
  std::vector<NodeId> voters = get_membership().voters;
  std::erase_if(voters, [&](const NodeId& voter) { return !is_caught_up(voter); });
  return voters;
}

bool Raft::is_caught_up(const NodeId& id) const {
  if (id == self_) return true;
  const Follower* follower = find_follower(id);
  if (follower == nullptr || !follower->is_alive || follower->needs_snapshot ||
      follower->match_index < log_.get_compacted_index()) {
    return false;
  }
  // A deferred follower lags most when the leader is overloaded, and a transfer is needed most.
  const LogIndex due_index = follower->is_deferred
                                 ? std::max(leadership_->deferred_index, follower->match_index)
                                 : commit_index_;
  return log_.get_end_offset(follower->match_index) + options_.max_in_flight_byte_count >=
         log_.get_end_offset(due_index);
}

void Raft::append_membership(const Membership& membership) {
  log_.append({term_, RaftEntryKind::kMembership, encode_to_bytes(membership)});
  update_followers();
}

// The membership rule: a quorum of the disks of any membership shows the next one, if that has been
// left. Otherwise {A, B, C} could move to {D, E, F}, and after a power cut the disks of A and B
// would restart the group without what D and E have confirmed.
void Raft::advance_membership(MonotonicTime now) {
  if (!get_membership().is_joint() && leadership_->target_voters.empty()) return;
  if (!can_propose() || get_membership().index > commit_index_ ||
      get_membership().index > get_quorum_durable_index()) {
    return;
  }
  if (get_membership().is_joint()) {
    leave_joint_membership(now);
  } else {
    approach_target_voters();
  }
}

// An outgoing leader hands over inside the joint membership, which its successor then leaves
// without having to know the target.
void Raft::leave_joint_membership(MonotonicTime now) {
  const std::vector<NodeId>& voters = get_membership().voters;
  if (contains_node(voters, self_)) return append_membership({.voters = voters});
  if (now < leadership_->next_handover_time) return;
  const std::vector<NodeId> candidates = get_caught_up_voters();
  if (candidates.empty()) return;
  transfer_leadership(candidates.front(), now);
  // Proposals get at least half of the time while transfers fail.
  leadership_->next_handover_time = now + 2 * options_.transfer_timeout;
}

void Raft::approach_target_voters() {
  const Membership& membership = get_membership();
  const std::vector<NodeId>& target = leadership_->target_voters;
  std::vector<NodeId> learners = target;
  std::erase_if(learners, [&](const NodeId& id) { return membership.is_voter(id); });
  if (!std::ranges::is_permutation(learners, membership.learners)) {
    return append_membership({.voters = membership.voters, .learners = learners});
  }
  if (std::ranges::is_permutation(target, membership.voters)) {
    // Another order changes no quorum, so it needs no joint membership.
    if (target != membership.voters) append_membership({.voters = target});
    return leadership_->target_voters.clear();
  }
  // A learner that holds the entry that added it refuses to be cleared for an earlier removal.
  const auto can_vote = [&](const NodeId& id) {
    return id == self_ || (is_caught_up(id) && find_follower(id)->match_index >= membership.index);
  };
  // Once a disk shows the joint membership, a restart needs a majority of the target's disks.
  const auto has_image = [&](const NodeId& id) {
    return get_durable_index(id) >= membership.index;
  };
  const std::size_t image_count = std::ranges::count_if(target, has_image);
  if (std::ranges::all_of(learners, can_vote) && has_majority(target, can_vote) &&
      has_majority(target, has_image) &&
      image_count >= std::min(target.size(), host_.get_min_flushed_voter_count())) {
    append_membership({.voters = target, .outgoing_voters = membership.voters});
  }
}

void Raft::advance_transfer(MonotonicTime now) {
  std::optional<Transfer>& transfer = leadership_->transfer;
  if (!transfer) return;
  const Follower& target = *find_follower(transfer->target);
  if (now >= transfer->deadline || !target.is_alive) {
    transfer.reset();
  } else if (!transfer->is_requested && target.match_index == get_last_index()) {
    transfer->is_requested = true;
    host_.send_raft_message(target.id, CampaignRequest{term_});
  }
}

}  // namespace chainkeeper
