#include "store/replica/divergence_detector.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kComparisonInterval = 50ms;
constexpr Duration kComparisonTimeout = 1s;
// Between passes over the whole state, and after a difference.
constexpr Duration kPassInterval = 5s;

}  // namespace

void DivergenceDetector::inspect_state(StateMachine& state, Generation generation, LogIndex index,
                                       const SharedBytes& entry) {
  // A new leader continues the pass.
  first_page_ = decode_from_bytes<std::uint64_t>(entry);
  PageDigest digest(first_page_);
  if (!state.add_to_digest(digest)) return;
  inspected_index_ = index;
  const StateDigest message{group_, generation, index, digest.get_hash()};
  if (comparison_ && comparison_->index == index) {
    comparison_->next_page = digest.get_next_page();
    handle_digest(store_.transport.get_id(), message);
  } else if (!raft_.is_leader() && !raft_.get_leader().is_empty()) {
    store_.transport.send_message(raft_.get_leader(), message);
  }
}

void DivergenceDetector::handle_digest(const NodeId& from, const StateDigest& digest) {
  const std::vector<NodeId>& voters = raft_.get_membership().voters;
  if (!comparison_ || comparison_->index != digest.index || !contains_node(voters, from)) return;
  comparison_->hashes[from] = digest.hash;
  if (comparison_->hashes.size() == voters.size()) deadline_ = store_.now;
}

void DivergenceDetector::handle_verdict(const DivergenceVerdict& verdict) {
  is_diverged_ |= inspected_index_ != 0 && verdict.index == inspected_index_;
}

MonotonicTime DivergenceDetector::poll(Generation generation) {
  if (is_diverged_) discard_state();
  if (!raft_.can_propose() || raft_.get_membership().voters.size() == 1) {
    comparison_.reset();
    deadline_.reset();
    return MonotonicTime::max();
  }
  if (!deadline_) deadline_ = store_.now + kPassInterval;
  if (store_.now < *deadline_) return *deadline_;
  if (comparison_) {
    finish_comparison(generation);
    comparison_.reset();
  } else {
    comparison_ = {raft_.propose(encode_to_bytes(first_page_), RaftEntryKind::kInspection)};
    deadline_ = store_.now + kComparisonTimeout;
  }
  return *deadline_;
}

void DivergenceDetector::finish_comparison(Generation generation) {
  const std::optional<NodeId> diverged = find_diverged_voter();
  if (!diverged) {
    first_page_ = comparison_->next_page.value_or(first_page_);
    const Duration interval = std::max(kComparisonInterval, 4 * raft_.get_deferral_interval());
    deadline_ = store_.now + (first_page_ == 0 ? kPassInterval : interval);
    return;
  }
  deadline_ = store_.now + kPassInterval;
  ++store_.counters.divergence_count;
  // The others must be able to outvote that replica, and to commit without it.
  const std::vector<NodeId>& voters = raft_.get_membership().voters;
  const auto has_answered = [&](const NodeId& id) { return comparison_->hashes.contains(id); };
  const auto is_other_witness = [&](const NodeId& id) {
    return has_answered(id) && comparison_->hashes.at(id) != comparison_->hashes.at(*diverged);
  };
  const bool can_repair =
      voters.size() >= 3 && raft_.is_membership_stable() &&
      (std::ranges::all_of(voters, has_answered) || has_majority(voters, is_other_witness));
  spdlog::error("the replicas of {} differ at log index {}; {}", store_.layout.format_group(group_),
                comparison_->index,
                can_repair ? "replacing the state on " + to_string(*diverged)
                           : "a repair needs at least three voters, and the digests of all or of a "
                             "majority against one");
  if (!can_repair) return;
  const DivergenceVerdict verdict{group_, generation, comparison_->index};
  if (*diverged == store_.transport.get_id()) return handle_verdict(verdict);
  store_.transport.send_message(*diverged, verdict);
}

// Returns a voter with the rarest digest, unless all are equal. In a tie the leader's state stays,
// since the results so far came from it.
std::optional<NodeId> DivergenceDetector::find_diverged_voter() const {
  const auto& hashes = comparison_->hashes;
  const auto get_support = [&](const std::pair<const NodeId, std::uint64_t>& voter) {
    const std::size_t count = std::ranges::count_if(
        hashes, [&](const auto& other) { return other.second == voter.second; });
    return std::pair(count, voter.first == store_.transport.get_id());
  };
  const auto rarest = std::ranges::min_element(hashes, {}, get_support);
  if (rarest == hashes.end() || get_support(*rarest).first == hashes.size()) return std::nullopt;
  return rarest->first;
}

// A leader first hands over, so that traffic does not wait for an election timeout.
void DivergenceDetector::discard_state() {
  if (!raft_.is_leader()) {
    raft_.discard_state();
    return forget_state();
  }
  for (const NodeId& voter : raft_.get_caught_up_voters()) {
    if (raft_.can_propose()) raft_.transfer_leadership(voter, store_.now);
  }
}

}  // namespace chainkeeper
