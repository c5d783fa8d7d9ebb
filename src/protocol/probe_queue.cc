#include "protocol/probe_queue.h"

#include <algorithm>

namespace chainkeeper {

void ProbeQueue::request_probe(const SocketAddress& peer, const GroupId& group) {
  if (!requests_.insert({peer, group}).second) return;
  std::deque<GroupId>& groups = groups_by_peer_[peer];
  if (groups.empty()) peers_.push_back(peer);
  groups.push_back(group);
}

MonotonicTime ProbeQueue::poll(MonotonicTime now, Sender send,
                               absl::FunctionRef<bool(const GroupId&)> is_needed) {
  if (peers_.empty()) return MonotonicTime::max();
  next_turn_time_ =
      std::max(next_turn_time_, now - (budget_.burst_turn_count - 1) * budget_.turn_interval);
  while (!peers_.empty() && next_turn_time_ <= now) {
    const SocketAddress peer = peers_.front();
    peers_.pop_front();
    std::deque<GroupId>& groups = groups_by_peer_.at(peer);
    turn_groups_.clear();
    for (; !groups.empty() && turn_groups_.size() < budget_.groups_per_turn; groups.pop_front()) {
      if (is_needed(groups.front())) turn_groups_.push_back(groups.front());
      requests_.erase({peer, groups.front()});
    }
    if (groups.empty()) {
      groups_by_peer_.erase(peer);
    } else {
      peers_.push_back(peer);
    }
    if (turn_groups_.empty()) continue;
    next_turn_time_ += budget_.turn_interval;
    send(peer, turn_groups_);
  }
  return peers_.empty() ? MonotonicTime::max() : next_turn_time_;
}

}  // namespace chainkeeper
