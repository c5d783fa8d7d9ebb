// Elections. Followers learn of a leader's failure at nearly the same time and campaign at once, so
// the pre-vote also breaks the tie: of two equal logs, the earlier voter in the membership wins.
#include <tuple>

#include "raft/raft.h"

namespace chainkeeper {
namespace {

// A replica that has failed this many pre-votes may be unable to win, and stops breaking ties.
constexpr int kMaxTieBreakAttemptCount = 6;
constexpr int kMaxBackoffShift = 10;

bool is_ranked_before(const Membership& membership, const NodeId& first, const NodeId& second) {
  const std::vector<NodeId> members = membership.get_members();
  return std::ranges::find(members, first) < std::ranges::find(members, second);
}

}  // namespace

MonotonicTime Raft::poll_election(MonotonicTime now) {
  if (!leader_.is_empty() && !host_.is_peer_alive(leader_)) {
    become_follower(std::max(now, last_pre_vote_time_ + options_.pre_vote_retry_interval));
  }
  if (now >= election_deadline_ && !leader_.is_empty() && host_.is_peer_backlogged(leader_)) {
    election_deadline_ = now + options_.election_timeout / 2;
  }
  if (now >= election_deadline_) start_pre_vote(now);
  return election_deadline_;
}

void Raft::start_pre_vote(MonotonicTime now) {
  leader_ = {};
  unsent_match_index_.reset();
  if (!get_membership().is_voter(self_)) {
    election_deadline_ = now + options_.election_timeout;
    return;
  }
  const int shift = std::min(election_.attempt_count++, kMaxBackoffShift);
  const Duration backoff = options_.pre_vote_retry_interval * (1 << shift);
  election_deadline_ =
      now + add_jitter(std::min(backoff, options_.heartbeat_interval) + get_vote_delay());
  last_pre_vote_time_ = now;
  election_.pre_votes = {self_};
  request_votes(term_ + 1, /*is_pre_vote=*/true);
  count_votes(now);
}

void Raft::start_election(MonotonicTime now) {
  adopt_term(term_ + 1, now);
  voted_for_ = self_;
  election_.votes = {self_};
  request_votes(term_, /*is_pre_vote=*/false);
}

void Raft::request_votes(Term term, bool is_pre_vote) {
  const VoteRequest request{term, is_pre_vote, get_last_index(), log_.get_last_term()};
  for (const NodeId& member : get_membership().get_members()) {
    if (member != self_ && get_membership().is_voter(member)) {
      host_.send_raft_message(member, request);
    }
  }
}

void Raft::count_votes(MonotonicTime now) {
  const auto is_quorum = [&](const std::vector<NodeId>& votes) {
    return get_membership().has_quorum([&](const NodeId& id) { return contains_node(votes, id); });
  };
  if (is_quorum(election_.pre_votes)) start_election(now);
  if (is_quorum(election_.votes)) become_leader(now);
}

void Raft::handle(const NodeId& from, const VoteRequest& request, MonotonicTime now) {
  // An empty replica does not even adopt the term, so that a late bootstrap still succeeds.
  if (is_empty()) return;
  const bool is_granted =
      request.is_pre_vote ? decide_pre_vote(from, request, now) : decide_vote(from, request, now);
  host_.send_raft_message(
      from, VoteResponse{is_granted ? request.term : term_, request.is_pre_vote, is_granted});
}

bool Raft::decide_pre_vote(const NodeId& from, const VoteRequest& request, MonotonicTime now) {
  if (request.term <= term_ || is_leader()) return false;
  // A link can carry this small request, and no entries.
  if (!host_.is_peer_alive(from)) return false;
  // A pre-vote from the leader itself shows that it has stepped down.
  const bool has_live_leader = !leader_.is_empty() && leader_ != from &&
                               (now - leader_contact_time_ < options_.election_timeout / 2 ||
                                host_.is_peer_backlogged(leader_)) &&
                               host_.is_peer_alive(leader_);
  if (has_live_leader) return false;

  const std::strong_ordering order = compare_log(request);
  const bool wins_tie = std::is_eq(order) && !election_.pre_votes.empty() &&
                        election_.attempt_count <= kMaxTieBreakAttemptCount &&
                        is_ranked_before(get_membership(), self_, from);
  if (std::is_lt(order) || wins_tie) {
    // The sender has no leader either, so it would now grant this replica's pre-vote.
    if (election_.votes.empty()) {
      election_deadline_ =
          std::min(election_deadline_,
                   std::max(now, last_pre_vote_time_ + options_.pre_vote_retry_interval));
    }
    return false;
  }
  // Deferring only once keeps a sender that cannot receive from blocking every other campaign.
  if (!election_.has_deferred && election_.votes.empty()) {
    become_follower(now + add_jitter(options_.vote_timeout + get_vote_delay()));
    election_.has_deferred = true;
  }
  return true;
}

bool Raft::decide_vote(const NodeId& from, const VoteRequest& request, MonotonicTime now) {
  adopt_term(request.term, now);
  if (request.term < term_ || is_empty() || std::is_lt(compare_log(request))) return false;
  if (voted_for_.is_empty()) voted_for_ = from;
  return voted_for_ == from;
}

// Returns `greater` if the log of the sender of `request` is more recent than log_.
std::strong_ordering Raft::compare_log(const VoteRequest& request) const {
  return std::tuple(request.last_term, request.last_index) <=>
         std::tuple(log_.get_last_term(), get_last_index());
}

void Raft::handle(const NodeId& from, const VoteResponse& response, MonotonicTime now) {
  if (!response.is_granted) return adopt_term(response.term, now);
  std::vector<NodeId>& votes = response.is_pre_vote ? election_.pre_votes : election_.votes;
  if (votes.empty() || response.term != (response.is_pre_vote ? term_ + 1 : term_)) return;
  if (!contains_node(votes, from)) votes.push_back(from);
  count_votes(now);
}

void Raft::handle(const NodeId& /*from*/, const CampaignRequest& request, MonotonicTime now) {
  if (request.term != term_ || !get_membership().is_voter(self_)) return;
  start_election(now);
  count_votes(now);
}

// Returns by how much the queues delay the first answer of another voter.
Duration Raft::get_vote_delay() const {
  std::optional<Duration> delay;
  for (const NodeId& voter : get_membership().voters) {
    if (voter != self_ && host_.is_peer_alive(voter))
      delay = std::min(delay.value_or(2 * options_.election_timeout), host_.get_peer_delay(voter));
  }
  return delay.value_or(0s);
}

// Returns a duration in [duration, 2 * duration).
Duration Raft::add_jitter(Duration duration) {
  constexpr int kStepCount = 1024;
  return duration + duration * static_cast<int>(random_() % kStepCount) / kStepCount;
}

}  // namespace chainkeeper
