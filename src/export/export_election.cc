#include "export/export_election.h"

#include <algorithm>
#include <ranges>

namespace chainkeeper {

void ExportElection::handle_vote(const NodeId& peer, const ExportVote& vote) {
  peers_[peer].vote = vote;
  peers_[peer].expiry_time = MonotonicTime::max();
  claim_ = std::max(claim_, vote.claim);
}

void ExportElection::update_state(const std::optional<std::vector<NodeId>>& peers, bool is_failing,
                                  MonotonicTime now) {
  if (peers) {
    std::erase_if(peers_,
                  [&](const auto& entry) { return std::ranges::count(*peers, entry.first) == 0; });
    for (const NodeId& id : *peers) {
      Peer& peer = peers_[id];
      peer.deadline = std::min(peer.deadline, now + kVoteTimeout);
      peer.expiry_time = std::min(peer.expiry_time, now + kVoteLifetime);
    }
    if (can_claim(now)) {
      claim_ = {claim_.term + 1, self_};
      claim_time_ = now;
    }
  }
  // Two collectors that claim at once learn of the higher claim before either sends.
  const bool is_accepted = std::ranges::all_of(peers_ | std::views::values, [&](const Peer& peer) {
    return peer.vote && peer.vote->claim == claim_;
  });
  is_sender_ =
      claim_.owner == self_ && (is_sender_ || is_accepted || now >= claim_time_ + kVoteTimeout);
  if (!is_sender_ || !is_failing) success_time_ = now;
  has_resigned_ = now - success_time_ >= kFailureTimeout;
}

// A vote comes with its sender's cursor, without which a new owner would repeat more.
bool ExportElection::can_claim(MonotonicTime now) const {
  if (claim_.owner == self_ ||
      std::ranges::any_of(peers_ | std::views::values,
                          [&](const Peer& peer) { return !peer.vote && now < peer.deadline; })) {
    return false;
  }
  const auto owner = peers_.find(claim_.owner);
  if (owner == peers_.end() || now >= owner->second.expiry_time) return true;
  const std::optional<ExportVote>& vote = owner->second.vote;
  return vote && vote->claim == claim_ && vote->has_resigned;
}

}  // namespace chainkeeper
