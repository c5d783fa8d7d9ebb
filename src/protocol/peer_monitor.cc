#include "protocol/peer_monitor.h"

#include <algorithm>

namespace chainkeeper {
namespace {

constexpr Duration kUnusedPeerTimeout = 5s;
// TCP retransmits ever more slowly during a cut, so a new connection recovers sooner.
constexpr Duration kConnectionResetInterval = 500ms;
// Two wrong suspicions within this time double a peer's timeout, and this long without one resets
// it.
constexpr Duration kFlapInterval = 2s;
constexpr int kMaxTimeoutFactor = 16;
// A gap between pongs that nearly reached the timeout predicts one that exceeds it. Every timeout
// is therefore at least this multiple of the longest recent gap below Timeouts::failure_timeout.
constexpr int kJitterFactor = 2;
constexpr Duration kJitterRetention = 10s;

}  // namespace

void answer_ping(Transport& transport, const SocketAddress& from, const Ping& ping) {
  if (ping.receiver_incarnation == transport.get_id().incarnation) {
    transport.send_datagram(from, Pong{ping.receiver_incarnation, ping.nonce});
  }
}

bool PeerMonitor::is_alive(const NodeId& peer_id) {
  if (peer_id == transport_.get_id()) return true;
  const auto [found, is_new] = peers_.try_emplace(peer_id.incarnation);
  Peer& peer = found->second;
  if (is_new) {
    // The first heartbeat is sent up to one interval from now.
    peer = {.id = peer_id,
            .timeout = timeouts_.failure_timeout,
            .last_pong = now_ + timeouts_.heartbeat_interval};
  }
  peer.last_use = now_;
  return peer.is_alive;
}

void PeerMonitor::handle_pong(const Pong& pong, MonotonicTime now) {
  const auto found = peers_.find(pong.sender_incarnation);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  const std::uint64_t heartbeat = pong.nonce - transport_.get_id().incarnation;
  if (heartbeat <= peer.answered_heartbeat || heartbeat > heartbeat_count_) return;
  peer.answered_heartbeat = heartbeat;
  if (std::exchange(peer.has_timed_out, false)) {
    if (now - peer.last_return < kFlapInterval) {
      peer.timeout = std::min(2 * peer.timeout, kMaxTimeoutFactor * timeouts_.failure_timeout);
    }
    peer.last_return = now;
  }
  const Duration gap = now - peer.last_pong;
  if (gap < timeouts_.failure_timeout &&
      (gap >= longest_gap_ || now - longest_gap_time_ >= kJitterRetention)) {
    longest_gap_ = gap;
    longest_gap_time_ = now;
  }
  peer.is_alive = true;
  peer.last_pong = now;
}

void PeerMonitor::handle_disconnect(const NodeId& peer) {
  const auto found = peers_.find(peer.incarnation);
  if (found != peers_.end()) found->second.is_alive = false;
}

MonotonicTime PeerMonitor::poll(MonotonicTime now) {
  now_ = now;
  if (now < next_heartbeat_time_) return next_heartbeat_time_;
  // Time in which this node sent no heartbeat says nothing about its peers.
  const Duration local_stall = now - next_heartbeat_time_;
  // A timeout that jitter has raised needs no more heartbeats than the configured one.
  const double stretch =
      std::max(1.0, 1.0 * kJitterFactor * longest_gap_ / timeouts_.failure_timeout);
  next_heartbeat_time_ =
      now + std::chrono::duration_cast<Duration>(stretch * timeouts_.heartbeat_interval);
  ++heartbeat_count_;
  std::erase_if(peers_, [&](const auto& entry) {
    return now - local_stall - entry.second.last_use > kUnusedPeerTimeout;
  });
  for (auto& [incarnation, peer] : peers_) poll_peer(peer, local_stall);
  return next_heartbeat_time_;
}

void PeerMonitor::poll_peer(Peer& peer, Duration local_stall) {
  peer.last_pong = std::min(peer.last_pong + local_stall, now_);
  if (now_ - peer.last_return > kFlapInterval + peer.timeout)
    peer.timeout = timeouts_.failure_timeout;
  const Duration timeout = std::max(peer.timeout, kJitterFactor * longest_gap_);
  if (peer.is_alive && now_ - peer.last_pong >= timeout) {
    peer.is_alive = false;
    peer.has_timed_out = true;
  }
  if (!peer.is_alive &&
      now_ - std::max(peer.last_pong, peer.last_reset) >= kConnectionResetInterval) {
    peer.last_reset = now_;
    transport_.disconnect(peer.id);
  }
  transport_.send_datagram(
      peer.id.address,
      Ping{peer.id.incarnation, transport_.get_id().incarnation + heartbeat_count_});
}

}  // namespace chainkeeper
