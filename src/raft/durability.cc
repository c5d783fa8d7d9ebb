// What the disks of a group hold. Raft itself stays in memory: each host writes a part of its
// applied state, and the leader learns how far each has flushed that.
#include <algorithm>

#include "raft/raft.h"

namespace chainkeeper {

LogIndex Raft::get_flush_index() const {
  const LogIndex membership_index = get_membership().index;
  return std::max(std::min(flush_index_, applied_index_),
                  membership_index <= applied_index_ ? membership_index : 0);
}

LogIndex Raft::get_durable_index(const NodeId& id) const {
  return id == self_ ? host_.get_durable_index() : find_follower(id)->durable_index;
}

// A quorum counts directories, whichever process holds them. Otherwise a restarted node could never
// replace its predecessor while another disk is full. One directory counts once in each voter set.
LogIndex Raft::get_quorum_durable_index() const {
  if (!is_leader()) return 0;
  const LogIndex own_index = host_.get_durable_index();
  const std::vector<NodeId> own_replaced_members = host_.list_replaced_members();
  const auto has_durable_majority = [&](const std::vector<NodeId>& voters, LogIndex index) {
    return has_majority(voters, [&](const NodeId& voter) {
      const auto counts_for_voter = [&](const NodeId& holder, const std::vector<NodeId>& replaced) {
        const auto first = std::ranges::find_first_of(replaced, voters);
        return holder == voter ||
               (first != replaced.end() && *first == voter && !contains_node(voters, holder));
      };
      return (own_index >= index && counts_for_voter(self_, own_replaced_members)) ||
             std::ranges::any_of(leadership_->followers, [&](const Follower& follower) {
               return follower.durable_index >= index &&
                      counts_for_voter(follower.id, follower.replaced_members);
             });
    });
  };
  const Membership& membership = get_membership();
  LogIndex quorum_index = 0;
  const auto try_index = [&](LogIndex index) {
    if (index > quorum_index && has_durable_majority(membership.voters, index) &&
        (!membership.is_joint() || has_durable_majority(membership.outgoing_voters, index))) {
      quorum_index = index;
    }
  };
  try_index(own_index);
  for (const Follower& follower : leadership_->followers) try_index(follower.durable_index);
  return quorum_index;
}

// A follower flushes only what it knows to be committed, so it must learn that at once. A deferred
// one lacks the entries, and gets them early only if the others are late, or were the last time.
MonotonicTime Raft::request_flush(MonotonicTime now) {
  LogIndex common_index = std::min(applied_index_, host_.get_durable_index());
  for (const Follower& follower : leadership_->followers) {
    common_index = std::min(common_index, follower.durable_index);
  }
  common_durable_index_ = common_index;
  const LogIndex previous_index = flush_index_;
  flush_index_ = std::max(get_flush_index(), host_.get_change_index());
  std::optional<SentEntry>& request = leadership_->flush_request;
  if (!request && common_index >= flush_index_) return MonotonicTime::max();

  const LogIndex durable_index = get_quorum_durable_index();
  if (request && durable_index >= request->index) {
    leadership_->flushed_index = request->index;
    request.reset();
  }
  if (durable_index >= flush_index_) return MonotonicTime::max();
  if (!request) request = {flush_index_, now};
  bool is_late = now >= request->time + options_.min_hedge_delay ||
                 host_.get_durable_index() < leadership_->flushed_index;
  for (Follower& follower : leadership_->followers) {
    if (follower.is_deferred || !follower.is_alive) continue;
    follower.is_probe_due |= flush_index_ > previous_index;
    is_late |= follower.durable_index < leadership_->flushed_index;
  }
  if (!is_late) return request->time + options_.min_hedge_delay;
  leadership_->deferred_index = std::max(leadership_->deferred_index, flush_index_);
  return MonotonicTime::max();
}

// Every committed entry is in the leader's log, so the commit index is a true match index.
void Raft::report_flush() {
  if (leader_.is_empty() || is_leader() || host_.get_durable_index() <= sent_durable_index_) return;
  unsent_match_index_ = std::max(unsent_match_index_.value_or(0), commit_index_);
}

}  // namespace chainkeeper
