#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "protocol/group_locator.h"

namespace chainkeeper {

// Finds an instance's route to one shard, in a time that does not grow with the number of clients.
// Heartbeats cannot: the clients share their budget, and a former leader answers them too.
//
// A probe is a query on the connection to the destination of the requests. If that gives no answer
// or has no leader, the next asks all members, and a follower that answers becomes the *relay*.
// So an instance that reaches a majority can use the shard, since one of those follows the leader.
// A majority without a leader also *confirms* a probe, and so does a follower whose leader is late:
// no other route or instance would be faster.
//
// An overload delays the answers as a cut does, so the intervals double while there is none, and a
// late one lengthens them and the timeout for some seconds.
//
// Invariant: any period T has at most kMaxProbeBurst + T / GroupLocator::get_min_interval probes,
// and they are at least kProbeInterval apart.
class ShardProber {
 public:
  static constexpr Duration kProbeInterval = 100ms;
  static constexpr int kMaxProbeBurst = 8;

  ShardProber(Transport& transport, GroupLocator& locator, const GroupId& shard)
      : transport_(transport), locator_(locator), shard_(shard) {}

  const std::optional<NodeId>& get_relay() const { return relay_; }
  // Returns the relay, or else the known leader. It is empty if no leader is known.
  NodeId get_destination() const { return relay_.value_or(locator_.get_location(shard_).leader); }
  // Returns whether probes have been unconfirmed for `timeout`, plus the allowance for late
  // answers.
  bool has_timed_out(Duration timeout, MonotonicTime now) const;

  // Causes a probe, unless there has been a confirmation at or after `min_confirmation_time`.
  void request_probe(MonotonicTime min_confirmation_time);

  void handle_reply(MonotonicTime now) { confirm_route(relay_, now); }
  void handle_new_leader(MonotonicTime now) { confirm_route(std::nullopt, now); }
  // Takes an answer from a connection, after GroupLocator::handle_location.
  void handle_answer(const NodeId& from, const StreamGroupLocation& answer, MonotonicTime now);

  void poll(MonotonicTime now);

 private:
  void confirm_route(std::optional<NodeId> relay, MonotonicTime now);
  void record_confirmation(MonotonicTime now);
  void record_answer_delay(const NodeId& from, MonotonicTime now);
  Duration get_delay_allowance(MonotonicTime now) const;
  void send_probe(MonotonicTime now);

  Transport& transport_;
  GroupLocator& locator_;
  GroupId shard_;
  std::optional<NodeId> relay_;
  bool is_requested_ = false;
  bool is_destination_leaderless_ = false;  // By its own answer.
  bool is_leader_late_ = false;             // By the answer of a follower.
  bool seeks_relay_ = false;                // The last probe followed a failed one.
  MonotonicTime confirmation_time_;
  std::optional<MonotonicTime> unconfirmed_time_;
  MonotonicTime probe_time_;
  MonotonicTime budget_time_;                    // From which the whole burst is available again.
  std::uint64_t received_byte_count_ = 0;        // From the destination, at `probe_time_`.
  std::map<NodeId, MonotonicTime> query_times_;  // Of each member's oldest unanswered query.
  Duration longest_delay_{};                     // Of a recent answer.
  MonotonicTime longest_delay_time_;
  std::set<NodeId> leaderless_members_;  // Since `probe_time_`.
};

}  // namespace chainkeeper
