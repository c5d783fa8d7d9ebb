#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "protocol/types.h"

namespace chainkeeper {

// The same rule for the opposite direction: `sender_count` senders that each probe one edge at this
// interval together send it at most 1,000 probes per second.
constexpr Duration get_edge_probe_interval(std::size_t sender_count) {
  return std::max<Duration>(8ms, static_cast<int>(sender_count) * 1ms);
}

// Returns the interval of the probes that a wait causes once it has lasted for `wait`. Their number
// grows with the logarithm of the wait, so an overload gets fewer probes the longer its queues are.
// A wait that needs a probe to end becomes at most an eighth longer.
constexpr Duration get_probe_interval(Duration min_interval, Duration wait) {
  constexpr Duration kMaxInterval = 500ms;
  return std::max(min_interval, std::min(wait / 8, kMaxInterval));
}

struct ProbeBudget {
  Duration turn_interval{};
  int burst_turn_count = 128;
  std::size_t groups_per_turn = 4;  // Their probes must fit one packet, and so must the answers.
};

// Every query or probe that a client sends because it waits passes through one of these, so their
// rate does not grow with the number of waiting groups. Peers take turns, and one turn has the
// pending groups of one peer.
//
// Invariants: any period T has at most `burst_turn_count` + T / `turn_interval` turns. Between two
// turns of one peer, every other peer with a pending group has a turn. A peer's groups are served
// in the order of their requests.
class ProbeQueue {
 public:
  using Sender = absl::FunctionRef<void(const SocketAddress& peer, std::span<const GroupId>)>;

  explicit ProbeQueue(const ProbeBudget& budget) : budget_(budget) {}

  // It has no effect if the same request is pending.
  void request_probe(const SocketAddress& peer, const GroupId& group);

  // Calls `send` for each turn that the budget allows. `send` must skip a group that no longer
  // needs its probe, and may add requests. A request for which `is_needed` is false takes no turn.
  // Returns the next deadline.
  MonotonicTime poll(
      MonotonicTime now, Sender send,
      absl::FunctionRef<bool(const GroupId&)> is_needed = [](const GroupId&) { return true; });

 private:
  ProbeBudget budget_;
  std::set<std::pair<SocketAddress, GroupId>> requests_;
  std::map<SocketAddress, std::deque<GroupId>> groups_by_peer_;  // The same, in order.
  std::deque<SocketAddress> peers_;                              // The keys, by their next turn.
  std::vector<GroupId> turn_groups_;
  MonotonicTime next_turn_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper
