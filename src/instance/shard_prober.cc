#include "instance/shard_prober.h"

#include <algorithm>
#include <tuple>

namespace chainkeeper {
namespace {

// Of the probes that end the use of a relay, once the leader answers.
constexpr Duration kRelayProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kMaxAnswerDelay = 1s;
constexpr Duration kAnswerDelayRetention = 5s;

}  // namespace

bool ShardProber::has_timed_out(Duration timeout, MonotonicTime now) const {
  return unconfirmed_time_ && now >= *unconfirmed_time_ + timeout + get_delay_allowance(now);
}

void ShardProber::request_probe(MonotonicTime min_confirmation_time) {
  is_requested_ |= confirmation_time_ < min_confirmation_time;
}

void ShardProber::handle_answer(const NodeId& from, const StreamGroupLocation& answer,
                                MonotonicTime now) {
  record_answer_delay(from, now);
  const GroupLocation& location = answer.location;
  const GroupLocation& known = locator_.get_location(shard_);
  const bool is_current =
      std::tie(location.generation, location.term) >= std::tie(known.generation, known.term);
  const bool is_destination = from == get_destination();
  if (is_current && !location.leader.is_empty()) return confirm_route(std::nullopt, now);
  if (is_current && answer.is_leader_late && !is_destination) {
    is_leader_late_ = true;
    seeks_relay_ = false;
    return record_confirmation(now);
  }
  if (is_current && location.is_following) {
    if (is_destination || seeks_relay_) confirm_route(from, now);
    return;
  }
  is_destination_leaderless_ |= is_destination;
  if (is_current) leaderless_members_.insert(from);
  if (2 * leaderless_members_.size() > known.members.size()) record_confirmation(now);
}

void ShardProber::poll(MonotonicTime now) {
  const bool is_due =
      is_requested_ || unconfirmed_time_ || (relay_ && now >= probe_time_ + kRelayProbeInterval);
  if (!is_due) return;
  const Duration interval = std::clamp(probe_time_ - unconfirmed_time_.value_or(probe_time_),
                                       kProbeInterval, kMaxProbeInterval);
  if (now < probe_time_ + interval + get_delay_allowance(now) || get_destination().is_empty())
    return;
  // The answer can wait behind other messages of that node.
  if (unconfirmed_time_ && !is_destination_leaderless_ &&
      transport_.get_stream_status(get_destination()).received_byte_count > received_byte_count_) {
    return confirm_route(relay_, now);
  }
  const Duration mean_interval = locator_.get_min_interval();
  if (budget_time_ > now + (kMaxProbeBurst - 1) * mean_interval) return;
  budget_time_ = std::max(budget_time_, now) + mean_interval;
  send_probe(now);
}

void ShardProber::confirm_route(std::optional<NodeId> relay, MonotonicTime now) {
  relay_ = relay;
  is_destination_leaderless_ = is_leader_late_ = seeks_relay_ = false;
  record_confirmation(now);
}

void ShardProber::record_confirmation(MonotonicTime now) {
  is_requested_ = false;
  confirmation_time_ = now;
  unconfirmed_time_.reset();
}

void ShardProber::record_answer_delay(const NodeId& from, MonotonicTime now) {
  const auto query = query_times_.extract(from);
  if (!query) return;
  const Duration delay = std::min(now - query.mapped(), kMaxAnswerDelay);
  if (2 * delay < get_delay_allowance(now)) return;
  longest_delay_ = delay;
  longest_delay_time_ = now;
}

Duration ShardProber::get_delay_allowance(MonotonicTime now) const {
  return now < longest_delay_time_ + kAnswerDelayRetention ? 2 * longest_delay_ : 0s;
}

void ShardProber::send_probe(MonotonicTime now) {
  seeks_relay_ = unconfirmed_time_ || is_destination_leaderless_;
  std::set<NodeId> members;
  if (seeks_relay_ || is_leader_late_ || relay_) members = locator_.list_members(shard_);
  members.insert(get_destination());
  // A query that a cut has lost says nothing about the delay of a later answer.
  std::erase_if(query_times_,
                [&](const auto& query) { return now >= query.second + kAnswerDelayRetention; });
  for (const NodeId& member : members) {
    locator_.send_stream_query(member, shard_);
    query_times_.try_emplace(member, now);
  }
  unconfirmed_time_ = unconfirmed_time_.value_or(now);
  probe_time_ = now;
  received_byte_count_ = transport_.get_stream_status(get_destination()).received_byte_count;
  leaderless_members_.clear();
}

}  // namespace chainkeeper
