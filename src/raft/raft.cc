// The life cycle of a replica, and its behavior as a follower.
#include "raft/raft.h"

#include "base/invariant.h"

namespace chainkeeper {
namespace {

// The upper half of a term counts the calls of force_membership. Logs of different generations may
// disagree about committed entries.
constexpr int kGenerationShift = 32;

Term get_generation(Term term) { return term >> kGenerationShift; }

}  // namespace

Raft::Raft(const RaftOptions& options, const NodeId& self, std::uint64_t seed, RaftHost& host)
    : options_(options), self_(self), host_(host), random_(seed) {}

bool Raft::bootstrap(const Membership& membership, MonotonicTime now) {
  if (term_ != 0 || min_snapshot_index_ != 0 || membership.voters.empty()) return false;
  term_ = 1;
  SnapshotMetadata base{.index = 1, .term = term_, .membership = membership};
  base.membership.index = base.index;
  reset_log(base);
  const bool is_first_voter = membership.voters.front() == self_;
  become_follower(is_first_voter ? now : now + add_jitter(options_.election_timeout));
  return true;
}

void Raft::force_membership(MonotonicTime now) {
  if (is_empty()) return;
  become_follower(now);
  term_ = (get_generation(term_) + 1) << kGenerationShift;
  voted_for_ = self_;
  flush_index_ = common_durable_index_ = 0;
  become_leader(now);
  append_membership({.voters = {self_}});
  advance_commit_index();
}

bool Raft::clear(LogIndex removal_index, Term leader_term) {
  const Membership& membership = get_membership();
  // That leader's log has no later membership, so one from an earlier term can never commit.
  const bool is_abandoned =
      membership.index > commit_index_ && log_.get_term(membership.index) < leader_term;
  const bool is_newer = membership.index > removal_index ||
                        (membership.index == removal_index && membership.is_member(self_));
  if (is_newer && !is_abandoned) return false;
  min_snapshot_index_ = std::max({min_snapshot_index_, commit_index_, removal_index});
  become_follower({});
  reset_log({});
  return true;
}

void Raft::discard_state() {
  CHECK_INVARIANT(!is_leader(), "{} leads term {}", to_string(self_), term_);
  min_snapshot_index_ = std::max(min_snapshot_index_, get_last_index());
  become_follower({});
  reset_log({});
}

void Raft::handle_message(const NodeId& from, RaftMessage&& message, MonotonicTime now) {
  std::visit([&](auto& alternative) { handle(from, alternative, now); }, message);
}

MonotonicTime Raft::poll(MonotonicTime now) {
  if (is_empty()) return now + options_.election_timeout;
  const bool has_acknowledged = unsent_match_index_.has_value();
  report_flush();
  send_acknowledgement();
  if (is_leader()) check_quorum(now);
  MonotonicTime deadline = is_leader() ? now : poll_election(now);
  if (is_leader()) advance_commit_index();
  apply_entries(is_leader() ? commit_index_ : get_follower_apply_limit(has_acknowledged));
  if (applied_index_ < commit_index_) deadline = now;
  if (is_leader()) deadline = poll_leader(now);
  trim_log();
  return deadline;
}

bool Raft::accept_snapshot_offer(const NodeId& from, Term leader_term,
                                 const SnapshotMetadata& metadata, MonotonicTime now) {
  if (!accept_leader(from, leader_term, now)) return false;
  if (is_empty()) return metadata.index >= min_snapshot_index_;
  // A replica that accepts appends is catching up from the log, and the offer is outdated.
  return was_append_rejected_ && metadata.index > commit_index_ &&
         !log_.contains(metadata.index, metadata.term);
}

bool Raft::restore(const SnapshotMetadata& metadata, MonotonicTime now) {
  if (get_generation(metadata.term) < get_generation(term_)) return false;
  adopt_term(metadata.term, now);
  if (metadata.index <= commit_index_ || metadata.index < min_snapshot_index_) return false;
  // The entries after metadata.index may be acknowledged, so a matching log must be kept.
  if (log_.contains(metadata.index, metadata.term)) return false;
  if (is_leader() || leader_.is_empty()) become_follower(now);
  election_deadline_ = now + add_jitter(options_.election_timeout);
  reset_log(metadata);
  if (!leader_.is_empty()) unsent_match_index_ = metadata.index;
  return true;
}

// Does nothing unless `term` is newer than term_.
void Raft::adopt_term(Term term, MonotonicTime now) {
  if (term <= term_) return;
  if (get_generation(term) > get_generation(term_)) {
    reset_log({});
    min_snapshot_index_ = 0;
  }
  term_ = term;
  voted_for_ = {};
  become_follower(now + add_jitter(options_.vote_timeout + get_vote_delay()));
}

void Raft::become_follower(MonotonicTime election_deadline) {
  leadership_.reset();
  leader_ = {};
  unsent_match_index_.reset();
  election_ = {};
  election_deadline_ = election_deadline;
}

// Records a message from the leader of `term`. Returns false if that term is over.
bool Raft::accept_leader(const NodeId& from, Term term, MonotonicTime now) {
  if (term < term_) return false;
  adopt_term(term, now);
  CHECK_INVARIANT(!is_leader(), "{} and {} both lead term {}", to_string(self_), to_string(from),
                  term);
  if (leader_ != from) become_follower(now);
  leader_ = from;
  leader_contact_time_ = now;
  election_deadline_ = now + add_jitter(options_.election_timeout);
  return true;
}

void Raft::reset_log(const SnapshotMetadata& base) {
  log_ = RaftLog(base);
  commit_index_ = applied_index_ = trim_index_ = base.index;
  flush_index_ = common_durable_index_ = 0;
  was_append_rejected_ = false;
}

void Raft::handle(const NodeId& from, AppendRequest& request, MonotonicTime now) {
  AppendResponse rejection{.attempt = request.attempt,
                           .status = AppendStatus::kRejected,
                           .rejected_index = request.previous_index};
  if (accept_leader(from, request.term, now)) {
    // Committed entries are equal in every log, so they need no comparison.
    const bool is_match = request.previous_index <= commit_index_ ||
                          log_.contains(request.previous_index, request.previous_term);
    was_append_rejected_ = is_empty() || !is_match;
    if (was_append_rejected_ || request.attempt != leader_attempt_) send_acknowledgement();
    leader_attempt_ = request.attempt;
    if (!was_append_rejected_) return append_from_leader(request);
    if (is_empty()) rejection.status = AppendStatus::kEmptyReplica;
    const bool has_gap = request.previous_index > get_last_index();
    rejection.match_index = has_gap ? get_last_index() : commit_index_;
  }
  rejection.term = term_;
  host_.send_raft_message(from, rejection);
}

void Raft::append_from_leader(AppendRequest& request) {
  LogIndex index = request.previous_index;
  for (RaftEntry& entry : request.entries) {
    ++index;
    if (index <= commit_index_ || log_.contains(index, entry.term)) continue;
    if (index <= get_last_index()) log_.truncate_after(index - 1);
    log_.append(std::move(entry));
  }
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, index));
  trim_index_ = request.trim_index;
  flush_index_ = request.flush_index;
  common_durable_index_ = request.common_durable_index;
  unsent_match_index_ = std::max({unsent_match_index_.value_or(0), index, commit_index_});
}

void Raft::send_acknowledgement() {
  if (!unsent_match_index_) return;
  sent_durable_index_ = host_.get_durable_index();
  AppendResponse response{.term = term_,
                          .attempt = leader_attempt_,
                          .match_index = *unsent_match_index_,
                          .durable_index = sent_durable_index_};
  response.replaced_members.value = host_.list_replaced_members();
  host_.send_raft_message(leader_, std::move(response));
  unsent_match_index_.reset();
}

// Nothing waits for a follower's state, but other groups' packets wait for its thread. It therefore
// applies a part of its backlog per poll, and lets an acknowledgement leave first.
LogIndex Raft::get_follower_apply_limit(bool has_acknowledged) const {
  constexpr LogIndex kPartCount = 8;
  const LogIndex rounding = has_acknowledged ? 0 : kPartCount - 1;
  return applied_index_ + (commit_index_ - applied_index_ + rounding) / kPartCount;
}

void Raft::apply_entries(LogIndex last_index) {
  while (applied_index_ < last_index) {
    const RaftEntry& entry = log_.get_entry(++applied_index_);
    if (entry.kind == RaftEntryKind::kInspection) host_.inspect_state(applied_index_, entry.data);
    if (entry.kind != RaftEntryKind::kCommand) continue;
    if (auto replacement = host_.apply_entry(applied_index_, entry.data)) {
      log_.replace_data(replacement->index, std::move(replacement->data));
    }
  }
}

void Raft::limit_retained_entries(std::uint64_t byte_count) {
  // A deferred follower lags by the entries that wait for it, and by those in flight.
  byte_count = std::max(byte_count, 2 * options_.max_in_flight_byte_count);
  while (get_retained_byte_count() > byte_count) log_.compact(log_.get_compacted_index() + 1);
}

void Raft::trim_log() {
  log_.compact(std::min(trim_index_, applied_index_));
  while (log_.get_compacted_index() < applied_index_ &&
         log_.get_byte_count() > options_.max_log_byte_count) {
    log_.compact(log_.get_compacted_index() + 1);
  }
}

}  // namespace chainkeeper
