#include "instance/shard_request_sender.h"

#include <algorithm>

#include "base/smoothed_delay.h"

namespace chainkeeper {
namespace {

// A leader that replies within this time delays no request.
constexpr Duration kHoldThreshold = 1ms;
// A node that no longer leads the shard sends no reply.
constexpr Duration kMaxHoldTime = 50ms;
// Writes are spaced by a multiple of the round trip above this threshold, but by no more than all
// clients together need to send one per kLeaderWriteInterval.
constexpr Duration kSpacingThreshold = 4ms;
constexpr int kSpacingFactor = 6;
constexpr Duration kLeaderWriteInterval = 1ms;
constexpr Duration kMaxSpacing = 160ms;
// The spacing bounds the mean rate, so sparse requests that happen to be close do not wait.
constexpr double kMaxWriteBurst = 4;
constexpr Duration kFormerLeaderRetention = 2s;

}  // namespace

void ShardRequestSender::send_request(const NodeId& leader_id, const ShardRequest& request,
                                      MonotonicTime now) {
  Leader& leader = leaders_[leader_id];
  if (leader.held_requests.empty() && now < leader.unanswered_time.value_or(now) + kHoldThreshold &&
      now >= get_next_write_time(leader)) {
    record_write(leader, now);
    leader.unanswered_time = leader.unanswered_time.value_or(now);
    return transport_.send_message(leader_id, request);
  }
  MessageBuffer& message = leader.held_requests.emplace_back();
  message.write(ShardRequest::kType);
  encode_whole(message, request);
}

void ShardRequestSender::handle_reply(const NodeId& from, MonotonicTime now) {
  reply_time_ = now;
  const auto found = leaders_.find(from);
  if (found == leaders_.end()) return;
  Leader& leader = found->second;
  if (const auto write_time = std::exchange(leader.unanswered_time, std::nullopt)) {
    // A queue delays two replies in a row. A pause delays one, and no spacing shortens it.
    const Duration previous = std::exchange(leader.last_round_trip_time, now - *write_time);
    leader.round_trip_time = smooth_delay(
        leader.round_trip_time, std::min(previous, leader.last_round_trip_time), /*weight=*/4);
  }
  leader.reply_time = now;
}

std::map<NodeId, Duration> ShardRequestSender::list_silences(MonotonicTime now) const {
  std::map<NodeId, Duration> silences;
  for (const auto& [id, leader] : leaders_) silences[id] = now - leader.reply_time;
  return silences;
}

MonotonicTime ShardRequestSender::poll(MonotonicTime now) {
  MonotonicTime deadline = MonotonicTime::max();
  for (auto& [id, leader] : leaders_) deadline = std::min(deadline, poll_leader(id, leader, now));
  std::erase_if(leaders_, [&](const auto& entry) {
    const Leader& leader = entry.second;
    return leader.held_requests.empty() &&
           now >= leader.unanswered_time.value_or(leader.reply_time) + kFormerLeaderRetention;
  });
  return deadline;
}

Duration ShardRequestSender::get_spacing(const Leader& leader) const {
  return std::clamp(kSpacingFactor * (leader.round_trip_time - kSpacingThreshold), Duration::zero(),
                    std::min(client_count_ * kLeaderWriteInterval, kMaxSpacing));
}

MonotonicTime ShardRequestSender::get_next_write_time(const Leader& leader) const {
  return leader.write_time +
         std::chrono::round<Duration>(get_spacing(leader) *
                                      (leader.recent_write_count + 1 - kMaxWriteBurst));
}

void ShardRequestSender::record_write(Leader& leader, MonotonicTime now) const {
  const std::chrono::duration<double> spacing = get_spacing(leader);
  const Duration interval = now - std::exchange(leader.write_time, now);
  leader.recent_write_count = 1 + (interval >= spacing * leader.recent_write_count
                                       ? 0
                                       : leader.recent_write_count - interval / spacing);
}

MonotonicTime ShardRequestSender::poll_leader(const NodeId& id, Leader& leader, MonotonicTime now) {
  if (leader.held_requests.empty()) return MonotonicTime::max();
  MonotonicTime write_time = get_next_write_time(leader);
  if (leader.unanswered_time)
    write_time = std::max(write_time, *leader.unanswered_time + kMaxHoldTime);
  if (now < write_time) return write_time;
  for (const MessageBuffer& message : leader.held_requests) {
    transport_.route_message(id, message);
  }
  leader.held_requests.clear();
  leader.unanswered_time = now;
  record_write(leader, now);
  return MonotonicTime::max();
}

}  // namespace chainkeeper
