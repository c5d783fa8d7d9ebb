#pragma once

#include <cstdint>
#include <map>

#include "net/node.h"
#include "protocol/types.h"

namespace chainkeeper {

struct Ping {
  static constexpr DatagramType kType = DatagramType::kPing;
  std::uint64_t receiver_incarnation = 0;
  std::uint64_t nonce = 0;  // The sender's incarnation plus its number of heartbeats.
};

struct Pong {
  static constexpr DatagramType kType = DatagramType::kPong;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t nonce = 0;
};

// Answers `ping` if it is for this incarnation.
void answer_ping(Transport& transport, const SocketAddress& from, const Ping& ping);

// The failure detector: one heartbeat per pair of nodes, however many groups they share. A round
// trip is required, so a cut in either direction counts as a failure. A wrong suspicion costs only
// time.
class PeerMonitor {
 public:
  PeerMonitor(Transport& transport, const Timeouts& timeouts)
      : transport_(transport), timeouts_(timeouts) {}

  // Also keeps `peer` monitored for some seconds. A peer that was not monitored counts as alive.
  bool is_alive(const NodeId& peer);

  std::uint64_t get_heartbeat_count() const { return heartbeat_count_; }
  // Returns whether `peer` is alive, and has answered a heartbeat after the first
  // `heartbeat_count`.
  bool has_answered_after(const NodeId& peer, std::uint64_t heartbeat_count) {
    return is_alive(peer) && peers_.at(peer.incarnation).answered_heartbeat > heartbeat_count;
  }

  void handle_pong(const Pong& pong, MonotonicTime now);
  void handle_disconnect(const NodeId& peer);

  // Returns the time of the next heartbeat.
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Peer {
    NodeId id;
    bool is_alive = true;
    bool has_timed_out = false;
    Duration timeout{};
    std::uint64_t answered_heartbeat = 0;
    MonotonicTime last_use;
    MonotonicTime last_pong;
    MonotonicTime last_return;  // From a timeout.
    MonotonicTime last_reset;   // Of the connection.
  };

  void poll_peer(Peer& peer, Duration local_stall);

  Transport& transport_;
  Timeouts timeouts_;
  std::map<std::uint64_t, Peer> peers_;  // By incarnation.
  std::uint64_t heartbeat_count_ = 0;
  Duration longest_gap_{};  // Between two pongs of any one peer.
  MonotonicTime longest_gap_time_;
  MonotonicTime now_;
  MonotonicTime next_heartbeat_time_;
};

}  // namespace chainkeeper
