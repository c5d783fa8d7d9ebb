#include "protocol/peer_monitor.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/smoothed_delay.h"
#include "protocol/path_mtu.h"

namespace chainkeeper {
namespace {

constexpr Duration kUnusedPeerTimeout = 1s;
constexpr Duration kMaxPingInterval = 10s;
// A link that work has left because it failed stays in the reports for this long. It gets at most
// one heartbeat in kUnusedHeartbeatDivisor, and all such links together kUnusedPingsPerHeartbeat.
constexpr Duration kFailedLinkRetention = 60s;
constexpr int kUnusedHeartbeatDivisor = 10;
constexpr int kUnusedPingsPerHeartbeat = 4;
constexpr Duration kConnectionResetInterval = 500ms;
// Two wrong suspicions within this time double a peer's timeout, and this long without one resets
// it.
constexpr Duration kFlapInterval = 2s;
// The batches of a busy cluster delay a probe by this much, which must not slow its failovers.
constexpr Duration kToleratedStreamDelay = 10ms;
constexpr std::uint64_t kLoadedProbeDivisor = 3;  // Pings per probe of a connection with a queue.
// Heartbeats that have only the stream wait behind data.
constexpr int kStreamTimeoutFactor = 8;
// Datagrams are blocked if this many heartbeats in a row are answered only on the stream.
constexpr std::uint64_t kMaxLostHeartbeatCount = 5;
constexpr std::size_t kMaxCountedPingCount = 64;
constexpr int kCheckPingCount = 3;
constexpr int kMaxAnswerDelayFactor = 4;  // Of Timeouts::failure_timeout.
// A gap between pongs that nearly reached the timeout predicts one that exceeds it. Every timeout
// is therefore at least this multiple of the longest recent gap below Timeouts::failure_timeout.
constexpr int kJitterFactor = 2;
constexpr Duration kJitterRetention = 10s;
// A wrong suspicion costs a few round trips, so on a fast network no longer wait pays. Jitter
// raises a timeout to at most this many.
constexpr int kMaxJitterRoundTripCount = 32;
// A peer is distant if none of its answers, of at least this many, was faster than this. Such a
// path has software hops, at which heartbeats cost as much as batches. A node with a distant peer
// sends fewer, and uses the highest timeout that jitter can cause.
constexpr std::uint64_t kMinDistantAnswerCount = 32;
constexpr Duration kDistantRoundTrip = 400us;
constexpr int kDistantStretch = 3;
constexpr std::uint64_t kDistantProbeDivisor = 5;  // Heartbeats per probe of a healthy connection.
// A link is lossy from the first share of lost heartbeats until it falls below the second.
constexpr double kLossyShare = 0.03;
constexpr double kLosslessShare = 0.005;
constexpr int kLossWeight = 128;
// Only a loss within this many heartbeats can explain why a connection delivers nothing.
constexpr std::uint64_t kRecentLossCount = 50;

}  // namespace

std::optional<LinkFault> PeerMonitor::Peer::get_fault() const {
  if (is_silent) return LinkFault::kSilent;
  if (stream && stream->is_blocked()) return LinkFault::kStreamBlocked;
  if (are_datagrams_blocked) return LinkFault::kDatagramsBlocked;
  return std::nullopt;
}

bool PeerMonitor::Peer::is_usable(Channel channel) const {
  return !is_silent &&
         !(channel == Channel::kStream ? stream->is_blocked() : are_datagrams_blocked);
}

void PeerMonitor::Peer::count_answer() {
  ++answer_count;
  awaits_extra_answer = false;
}

// `count` heartbeats were lost before one that was answered. A long series is a cut.
void PeerMonitor::Peer::record_lost_heartbeats(std::uint64_t count) {
  loss.record_answer(count);
  if (count >= kMaxLostHeartbeatCount) return;
  if (count > 0) last_lost_heartbeat = datagram_heartbeat + count;
  lost_share += ((count > 0 ? 1 : 0) - lost_share) / kLossWeight;
  const bool was_lossy = is_lossy;
  is_lossy = lost_share > (was_lossy ? kLosslessShare : kLossyShare);
  if (is_lossy && !was_lossy) spdlog::warn("the link to {} loses packets", to_string(id));
}

bool PeerMonitor::is_usable(const PeerLink& link) {
  return link.peer == transport_.get_id() || use_peer(link).is_usable(link.channel);
}

Duration PeerMonitor::get_stream_delay(const NodeId& peer) {
  const StreamMonitor& stream = *use_peer({peer}).stream;
  return std::max({stream.get_probe_delay(now_), stream.get_queueing().get_delay(now_),
                   stream.get_queueing().get_last_delay()});
}

bool PeerMonitor::is_lossless(const NodeId& peer) {
  return use_peer({peer}).lost_share < kLosslessShare;
}

// Messages take a tunnel on a lossy link, and have their own timeouts, so only datagrams count.
LinkLoss PeerMonitor::get_loss(const PeerLink& link) {
  if (link.channel != Channel::kDatagrams) return LinkLoss::kUnknown;
  const Peer& peer = use_peer(link);
  // One answer of a peer that was silent can be all that a lossy link lets pass.
  if (peer.loss.is_heavy() || now_ < peer.last_return + timeouts_.failure_timeout)
    return LinkLoss::kHeavy;
  return peer.loss.is_light() && !peer.is_lossy ? LinkLoss::kLight : LinkLoss::kUnknown;
}

bool PeerMonitor::has_recent_loss(const Peer& peer) const {
  return peer.is_lossy && heartbeat_count_ < peer.last_lost_heartbeat + kRecentLossCount;
}

bool PeerMonitor::verify(const PeerLink& link) {
  if (link.peer == transport_.get_id()) return true;
  Peer& peer = use_peer(link);
  if (!peer.is_usable(link.channel)) return false;
  if (link.channel == Channel::kStream) return peer.stream->verify(now_);
  return peer.answered_heartbeat > 0 &&
         now_ - peer.last_pong < peer.stride * timeouts_.failure_timeout;
}

void PeerMonitor::start_check(const PeerLink& link) {
  Peer& peer = use_peer(link);
  if (peer.check) return;
  peer.check = {now_, heartbeat_count_ + 1};
  peer.is_heartbeat_due = true;
}

bool PeerMonitor::verify_since(const PeerLink& link, MonotonicTime time) {
  if (use_peer(link).checked_time >= time) return true;
  start_check(link);
  return false;
}

std::optional<MonotonicTime> PeerMonitor::find_failure_time(const NodeId& peer) const {
  const auto found = peers_.find(peer.incarnation);
  if (found == peers_.end() || !found->second.get_fault()) return std::nullopt;
  return found->second.healthy_time;
}

bool PeerMonitor::has_answered_after(const NodeId& peer_id, std::uint64_t heartbeat_count) {
  Peer& peer = use_peer({peer_id});
  peer.has_response = false;
  return !peer.is_silent && peer.answered_heartbeat > heartbeat_count;
}

void PeerMonitor::send_extra_heartbeat(const NodeId& peer_id) {
  Peer& peer = use_peer({peer_id});
  if (std::exchange(peer.awaits_extra_answer, true)) return;
  if (!peer.are_datagrams_blocked) return send_ping(peer);
  transport_.send_message(peer.id, StreamPing{heartbeat_count_});
}

std::vector<FailedLink> PeerMonitor::list_failed_links() const {
  std::vector<FailedLink> links;
  for (const auto& [incarnation, peer] : peers_) {
    if (const auto fault = peer.get_fault()) {
      links.push_back({peer.id, *fault, now_ - peer.healthy_time});
    }
  }
  return links;
}

std::vector<NodeId> PeerMonitor::list_lossy_peers() const {
  std::vector<NodeId> ids;
  for (const auto& [incarnation, peer] : peers_) {
    if (peer.is_lossy && peer.stream && !peer.get_fault()) ids.push_back(peer.id);
  }
  return ids;
}

std::map<NodeId, Duration> PeerMonitor::list_silences() const {
  std::map<NodeId, Duration> silences;
  for (const auto& [incarnation, peer] : peers_) {
    if (!peer.is_silent && peer.answered_heartbeat > 0) silences[peer.id] = now_ - peer.last_answer;
  }
  return silences;
}

bool PeerMonitor::handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) {
  return answer_probe_datagram(transport_, from, datagram) ||
         dispatch(
             datagram, [&](const Pong& pong) { handle_pong(pong, now); },
             [&](const StreamReport& report) {
               Peer* peer = find_peer(report.sender_incarnation);
               if (peer != nullptr && peer->stream)
                 peer->stream->handle_report(report, has_recent_loss(*peer));
             });
}

bool PeerMonitor::handle_message(const NodeId& from, ByteView message, MonotonicTime now) {
  return answer_probe_message(transport_, from, message) ||
         dispatch(message, [&](const StreamPong& pong) {
           Peer* peer = find_peer(from.incarnation);
           if (peer != nullptr && peer->stream) handle_stream_pong(*peer, pong, now);
         });
}

void PeerMonitor::handle_pong(const Pong& pong, MonotonicTime now) {
  Peer* peer = find_peer(pong.sender_incarnation);
  const std::uint64_t heartbeat = pong.nonce - transport_.get_id().incarnation;
  if (peer == nullptr || heartbeat < peer->datagram_heartbeat || heartbeat > heartbeat_count_) {
    return;
  }
  peer->count_answer();
  if (heartbeat == peer->datagram_heartbeat) return;
  if (peer->stride == 1) record_gap(now - peer->last_pong, now);
  peer->last_pong = now;
  const auto later_heartbeat_count = static_cast<Duration::rep>(heartbeat_count_ - heartbeat);
  const Duration round_trip =
      now - heartbeat_time_ + later_heartbeat_count * timeouts_.heartbeat_interval;
  round_trip_time_ = smooth_delay(round_trip_time_, round_trip, /*weight=*/32);
  peer->shortest_round_trip = std::min(peer->shortest_round_trip, round_trip);
  peer->queueing.record_answer(heartbeat, peer->shortest_round_trip, now);
  peer->slowdown = pong.slowdown;
  peer->record_lost_heartbeats(peer->count_pings(heartbeat - 1));
  set_min_ping_interval(*peer, pong.min_ping_interval);
  peer->datagram_heartbeat = heartbeat;
  std::erase_if(peer->unanswered_heartbeats, [&](std::uint64_t sent) { return sent <= heartbeat; });
  peer->are_datagrams_blocked = false;
  if (peer->check && heartbeat >= peer->check->first_heartbeat)
    peer->checked_time = std::exchange(peer->check, std::nullopt)->start_time;
  record_answer(*peer, heartbeat, now);
}

void PeerMonitor::handle_disconnect(const NodeId& peer_id) {
  Peer* peer = find_peer(peer_id.incarnation);
  if (peer == nullptr || !peer->stream) return;
  // A connection that fails again says nothing new about the process.
  peer->is_silent |= !peer->stream->is_blocked();
  peer->stream->handle_disconnect();
}

void PeerMonitor::record_response(const NodeId& peer_id, MonotonicTime now) {
  if (!has_distant_peer_) return;
  Peer* peer = find_peer(peer_id.incarnation);
  if (peer == nullptr || peer->get_fault()) return;
  peer->last_answer = now;
  peer->counted_stall = {};
  peer->has_response = true;
}

MonotonicTime PeerMonitor::poll(MonotonicTime now) {
  now_ = now;
  if (now < deadline_) return deadline_;
  if (now < next_heartbeat_time_) {
    deadline_ = next_heartbeat_time_;
    for (auto& entry : peers_) check_silence(entry.second);
    return deadline_;
  }
  // Time in which this node sent no heartbeat says nothing about its peers.
  const Duration local_stall = now - next_heartbeat_time_;
  usual_stall_ = smooth_delay(
      usual_stall_, std::min(local_stall, kMaxTimeoutFactor * timeouts_.heartbeat_interval),
      /*weight=*/8);
  has_distant_peer_ = std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.answer_count >= kMinDistantAnswerCount &&
           !entry.second.are_datagrams_blocked &&
           entry.second.shortest_round_trip >= kDistantRoundTrip;
  });
  // A timeout that jitter has raised needs no more heartbeats than the configured one.
  const double stretch =
      has_distant_peer_ ? kDistantStretch
                        : std::max(1.0, 1.0 * get_jitter_timeout() / timeouts_.failure_timeout);
  next_heartbeat_time_ =
      now + std::chrono::duration_cast<Duration>(stretch * timeouts_.heartbeat_interval);
  deadline_ = next_heartbeat_time_;
  heartbeat_time_ = now;
  ++heartbeat_count_;
  update_usual_descheduled_percent();
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return now - local_stall - peer.last_use >
           (peer.get_fault() || peer.loss.is_heavy() ? kFailedLinkRetention : kUnusedPeerTimeout);
  });
  const auto is_unused = [&](const auto& entry) {
    return now - local_stall - entry.second.last_use > kUnusedPeerTimeout;
  };
  const int unused_stride =
      std::max(kUnusedHeartbeatDivisor, static_cast<int>(std::ranges::count_if(peers_, is_unused)) /
                                            kUnusedPingsPerHeartbeat);
  for (auto& entry : peers_) {
    Peer& peer = entry.second;
    peer.stride =
        std::max({peer.min_stride, get_load_stride(peer), is_unused(entry) ? unused_stride : 1});
    poll_peer(peer, local_stall);
  }
  return deadline_;
}

PeerMonitor::Peer& PeerMonitor::use_peer(const PeerLink& link) {
  const auto [found, is_new] = peers_.try_emplace(link.peer.incarnation);
  Peer& peer = found->second;
  if (is_new) {
    peer.id = link.peer;
    peer.timeout = timeouts_.failure_timeout;
    peer.pinged_heartbeat = peer.datagram_heartbeat = heartbeat_count_;
    // The first heartbeat is sent up to one interval from now.
    peer.last_answer = peer.last_pong = now_ + timeouts_.heartbeat_interval;
    peer.healthy_time = now_;
  }
  if (link.channel == Channel::kStream && !peer.stream) peer.stream.emplace(transport_, peer.id);
  peer.last_use = now_;
  return peer;
}

PeerMonitor::Peer* PeerMonitor::find_peer(std::uint64_t incarnation) {
  const auto found = peers_.find(incarnation);
  return found == peers_.end() ? nullptr : &found->second;
}

void PeerMonitor::handle_stream_pong(Peer& peer, const StreamPong& pong, MonotonicTime now) {
  if (pong.heartbeat == 0 || pong.heartbeat > heartbeat_count_) return;
  peer.are_datagrams_blocked |= peer.count_pings(pong.heartbeat) > kMaxLostHeartbeatCount;
  set_min_ping_interval(peer, pong.min_ping_interval);
  peer.stream->handle_pong(pong, now);
  peer.slowdown = pong.slowdown;
  peer.count_answer();
  record_answer(peer, pong.heartbeat, now);
}

void PeerMonitor::record_answer(Peer& peer, std::uint64_t heartbeat, MonotonicTime now) const {
  peer.answered_heartbeat = std::max(peer.answered_heartbeat, heartbeat);
  peer.last_answer = now;
  peer.counted_stall = {};
  peer.is_silent = false;
  if (!std::exchange(peer.has_timed_out, false)) return;
  if (now - peer.last_return < kFlapInterval) {
    peer.timeout = std::min(2 * peer.timeout, kMaxTimeoutFactor * timeouts_.failure_timeout);
  }
  peer.last_return = now;
}

void PeerMonitor::set_min_ping_interval(Peer& peer, Duration interval) const {
  peer.min_stride =
      1 + static_cast<int>((std::clamp<Duration>(interval, 1us, kMaxPingInterval) - 1us) /
                           get_period());
  peer.stride = std::max(peer.stride, peer.min_stride);
}

Duration PeerMonitor::get_period() const {
  return std::max(timeouts_.heartbeat_interval, next_heartbeat_time_ - heartbeat_time_);
}

// No node counts for more than kSlowPercent above the best one, so a single slow node changes the
// mean little, and an overload of all nodes shows in full.
void PeerMonitor::update_usual_descheduled_percent() {
  constexpr Duration kSmoothingTime = 2s;
  const auto visit_percents = [&](const auto& visit) {
    visit(transport_.get_slowdown().descheduled_percent);
    for (const auto& [incarnation, peer] : peers_) {
      if (peer.stream && !peer.is_silent && peer.answer_count > 0)
        visit(peer.slowdown.descheduled_percent);
    }
  };
  int min_percent = 100;
  visit_percents([&](int percent) { min_percent = std::min(min_percent, percent); });
  int percent_sum = 0;
  int node_count = 0;
  visit_percents([&](int percent) {
    percent_sum += std::min(percent, min_percent + kSlowPercent);
    ++node_count;
  });
  usual_descheduled_percent_ += (1.0 * percent_sum / node_count - usual_descheduled_percent_) *
                                get_period() / (kSmoothingTime + get_period());
}

void PeerMonitor::record_gap(Duration gap, MonotonicTime now) {
  if (gap < timeouts_.failure_timeout &&
      (gap >= longest_gap_ || now - longest_gap_time_ >= kJitterRetention)) {
    longest_gap_ = gap;
    longest_gap_time_ = now;
  }
}

Duration PeerMonitor::get_jitter_timeout() const {
  if (has_distant_peer_) return kJitterFactor * timeouts_.failure_timeout;
  return std::min(kJitterFactor * longest_gap_, kMaxJitterRoundTripCount * round_trip_time_);
}

// Heartbeats that wait in a queue only lengthen it. A lossy link delays its connection without any
// load, and needs all its heartbeats to measure the loss.
int PeerMonitor::get_load_stride(const Peer& peer) const {
  Duration delay = peer.queueing.get_delay(now_);
  if (peer.stream && peer.lost_share < kLosslessShare)
    delay = std::max(delay, peer.stream->get_queueing().get_delay(now_) - kToleratedStreamDelay);
  const Duration interval = get_period() + usual_stall_;
  const auto max_stride = kMaxTimeoutFactor * timeouts_.heartbeat_interval / interval;
  return static_cast<int>(
      std::max<Duration::rep>(std::min(1 + delay / get_period(), max_stride), 1));
}

void PeerMonitor::poll_peer(Peer& peer, Duration local_stall) {
  // The limit spans five heartbeats even if each is that late.
  peer.counted_stall +=
      std::min(local_stall, (kMaxTimeoutFactor - 1) * timeouts_.heartbeat_interval);
  peer.last_answer = std::min(peer.last_answer + local_stall, now_);
  peer.last_pong = std::min(peer.last_pong + local_stall, now_);
  if (now_ - peer.last_return > kFlapInterval + peer.timeout) {
    peer.timeout = timeouts_.failure_timeout;
  }
  const Duration timeout = std::max(
      {peer.timeout, get_jitter_timeout(),
       (peer.are_datagrams_blocked ? kStreamTimeoutFactor : 1) * timeouts_.failure_timeout});
  peer.max_silence = peer.stride * timeout;
  const Duration max_timeout = kMaxTimeoutFactor * timeouts_.failure_timeout;
  peer.silence_limit = peer.stride > get_load_stride(peer)
                           ? std::max(max_timeout, peer.stride * std::max(timeouts_.failure_timeout,
                                                                          get_jitter_timeout()))
                           : max_timeout;
  check_silence(peer);
  if (peer.check && peer.stride > get_load_stride(peer)) poll_check(peer, timeout);
  if (!peer.get_fault()) peer.healthy_time = now_;
  const bool omits_heartbeat = can_omit_heartbeat(peer);
  peer.has_response = false;
  if (!std::exchange(peer.is_heartbeat_due, false) &&
      (omits_heartbeat || heartbeat_count_ < peer.pinged_heartbeat + peer.stride)) {
    return;
  }
  peer.pinged_heartbeat = heartbeat_count_;
  if (peer.unanswered_heartbeats.size() < kMaxCountedPingCount)
    peer.unanswered_heartbeats.push_back(heartbeat_count_);
  send_ping(peer);
  peer.queueing.record_heartbeat(heartbeat_count_, now_);
  if (peer.stream) poll_stream(peer);
}

Duration PeerMonitor::get_answer_delay(const Peer& peer) const {
  return std::clamp<Duration>(peer.queueing.get_last_delay(), 0s,
                              kMaxAnswerDelayFactor * timeouts_.failure_timeout);
}

// It counts heartbeats, since this node's own stalls say nothing about the peer. Each repetition
// after the first doubles the age of the check, so a pause of the peer causes only a few.
void PeerMonitor::poll_check(Peer& peer, Duration timeout) {
  const std::uint64_t first_heartbeat = peer.check->first_heartbeat;
  if (peer.pinged_heartbeat < first_heartbeat) return;
  const Duration interval = std::max(timeout / 2, get_answer_delay(peer));
  const auto stride = static_cast<std::uint64_t>(1 + (interval - 1us) / get_period());
  peer.is_heartbeat_due |= heartbeat_count_ - peer.pinged_heartbeat >=
                           std::max(stride, peer.pinged_heartbeat - first_heartbeat);
  if (heartbeat_count_ - first_heartbeat >= kCheckPingCount * stride &&
      now_ - peer.last_answer >= kCheckPingCount * interval) {
    peer.is_silent = peer.has_timed_out = true;
  }
}

// A link in any doubt gets every heartbeat, and every link gets those that probe its connection.
// If the responses end, the next two heartbeats must have time for their round trips.
bool PeerMonitor::can_omit_heartbeat(const Peer& peer) const {
  return peer.has_response && heartbeat_count_ % kDistantProbeDivisor != 0 && peer.stride == 1 &&
         peer.shortest_round_trip < timeouts_.heartbeat_interval && !peer.get_fault() &&
         peer.lost_share < kLosslessShare && peer.unanswered_heartbeats.empty() && peer.stream &&
         peer.stream->is_idle();
}

// An answer arrives just after a heartbeat, so its timeout ends just after a later one. A timeout
// that has been raised is an estimate, and waits for the next heartbeat.
void PeerMonitor::check_silence(Peer& peer) {
  if (peer.is_silent) return;
  const MonotonicTime end_time =
      peer.last_answer + std::min(peer.max_silence, peer.silence_limit - peer.counted_stall);
  if (now_ < end_time) {
    if (peer.max_silence == timeouts_.failure_timeout) deadline_ = std::min(deadline_, end_time);
  } else {
    peer.is_silent = peer.has_timed_out = true;
  }
}

// The datagrams of an edge never shrink below the base size, so a link that drops it has failed.
// The padding gives that size to the Pong, which is the larger of the two.
void PeerMonitor::send_ping(const Peer& peer) {
  static const std::vector<std::uint8_t> padding(PathMtu::kBaseBytes - sizeof(DatagramType) -
                                                 encode_to_bytes(Pong{}).size());
  transport_.send_datagram(
      peer.id.address, Ping{peer.id.incarnation, transport_.get_id().incarnation + heartbeat_count_,
                            peer.stream ? ByteView{} : padding});
}

void PeerMonitor::poll_stream(Peer& peer) {
  if (peer.is_silent &&
      now_ - std::max(peer.last_answer, peer.last_reset) >= kConnectionResetInterval) {
    peer.last_reset = now_;
    peer.stream->reset_connection();
  }
  // The stream repeats a missed heartbeat, so that a loss of datagrams alone is no failure.
  if (!peer.get_fault() && peer.count_pings(heartbeat_count_) > 1) {
    peer.stream->request_probe();
  }
  if (has_distant_peer_ && peer.stride == 1 && peer.stream->is_idle() &&
      heartbeat_count_ % kDistantProbeDivisor != 0)
    return;
  if (peer.stride > peer.min_stride && peer.stream->is_idle() &&
      heartbeat_count_ / peer.stride % kLoadedProbeDivisor != 0)
    return;
  peer.stream->poll(heartbeat_count_, peer.is_silent, now_);
}

}  // namespace chainkeeper
