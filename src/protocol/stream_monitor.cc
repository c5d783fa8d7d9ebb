#include "protocol/stream_monitor.h"

#include <algorithm>
#include <array>
#include <utility>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kStreamProbeInterval = 50ms;
// With the first report, this many span 300 ms, in which TCP retransmits at least once.
constexpr int kMaxIdleReportCount = 5;
// A link that loses heartbeats can lose the first two retransmissions as well.
constexpr int kMaxLossyIdleReportCount = 30;
constexpr Duration kPromptDelay = 100ms;
constexpr Duration kCongestedDelay = 300ms;
constexpr std::size_t kMaxSentProbeCount = 64;
constexpr Duration kVerificationInterval = 150ms;
// It fills a segment at any MTU up to that of jumbo frames.
constexpr std::array<std::uint8_t, 9216> kProbePadding{};

}  // namespace

void StreamMonitor::Direction::record_status(const StreamStatus& receiver) {
  const bool has_progress =
      receiver.received_byte_count != received_byte_count || receiver.has_unread_input;
  received_byte_count = receiver.received_byte_count;
  idle_count = has_progress ? 0 : idle_count + 1;
}

bool StreamMonitor::is_backlogged(MonotonicTime now) const {
  return !is_blocked_ && awaits_pong_ && now - wait_start_ >= 2 * kStreamProbeInterval;
}

bool StreamMonitor::is_prompt(MonotonicTime now) const {
  return get_probe_delay(now) < kPromptDelay;
}

// A peer that is busy, and so sends nothing, has no congested link.
void StreamMonitor::update_congestion(MonotonicTime now) {
  const Duration delay = get_probe_delay(now);
  if (delay < kStreamProbeInterval) {
    is_congested_ = false;
    return sampled_byte_count_.reset();
  }
  const std::uint64_t byte_count = transport_.get_stream_status(peer_).received_byte_count;
  const bool has_progress = byte_count > sampled_byte_count_.value_or(byte_count);
  is_congested_ = has_progress && delay >= kCongestedDelay;
  if (has_progress) queueing_.record_delay(delay, now);
  sampled_byte_count_ = byte_count;
}

bool StreamMonitor::verify(MonotonicTime now) {
  if (now >= next_verification_time_ && !is_blocked_) {
    needs_padding_ = true;
    request_probe();
  }
  return !is_blocked_ && now < verification_end_;
}

void StreamMonitor::handle_pong(const StreamPong& pong, MonotonicTime now) {
  awaits_pong_ = awaits_report_ = false;
  outbound_.idle_count = inbound_.idle_count = 0;
  queueing_.record_answer(pong.heartbeat, /*shortest_round_trip=*/0s, now);
  while (!sent_probes_.empty() && sent_probes_.front().heartbeat <= pong.heartbeat)
    sent_probes_.pop_front();
  is_congested_ &= get_probe_delay(now) >= kCongestedDelay;
  if (pong.padding.empty()) return;
  is_blocked_ = false;
  verification_end_ = now + 2 * kVerificationInterval;
}

void StreamMonitor::handle_report(const StreamReport& report, bool has_packet_loss) {
  // One report counts per query, so the burst from a peer that was paused counts once.
  if (!std::exchange(awaits_report_, false)) return;
  // A peer that has yet to read the handshake cannot write.
  if (report.status.received_byte_count == 0 && report.status.has_unread_input) return;
  outbound_.record_status(report.status);
  inbound_.record_status(transport_.get_stream_status(peer_));
  if (std::max(outbound_.idle_count, inbound_.idle_count) >=
      (has_packet_loss ? kMaxLossyIdleReportCount : kMaxIdleReportCount)) {
    if (!is_blocked_) {
      spdlog::warn("the connection to {} delivers nothing, although heartbeats pass",
                   to_string(peer_));
    }
    reset_connection();
  }
}

// A dead peer refuses each connection, so only the first loss causes a probe at once.
void StreamMonitor::handle_disconnect() {
  if (!std::exchange(is_blocked_, true)) request_probe();
  awaits_pong_ = awaits_report_ = false;
  needs_padding_ = true;
  outbound_ = inbound_ = {};
  sent_probes_.clear();
  is_congested_ = false;
}

void StreamMonitor::reset_connection() {
  transport_.disconnect(peer_);
  handle_disconnect();
  request_probe();
}

void StreamMonitor::poll(std::uint64_t heartbeat, bool is_peer_silent, MonotonicTime now) {
  if (is_peer_silent ? next_probe_time_ != MonotonicTime{} : now < next_probe_time_) return;
  next_probe_time_ = now + kStreamProbeInterval;
  update_congestion(now);
  queueing_.record_heartbeat(heartbeat, now);
  if (sent_probes_.size() < kMaxSentProbeCount) sent_probes_.push_back({heartbeat, now});
  if (!std::exchange(awaits_pong_, true)) {
    wait_start_ = now;
    next_query_time_ = next_probe_time_;
  } else if (now >= next_query_time_) {
    next_query_time_ = next_probe_time_;
    awaits_report_ = true;
    transport_.send_datagram(peer_.address,
                             StreamQuery{peer_.incarnation, transport_.get_id().incarnation});
  }
  const bool is_padded =
      std::exchange(needs_padding_, false) || (is_blocked_ && now >= next_verification_time_);
  if (is_padded) next_verification_time_ = now + kVerificationInterval;
  transport_.send_message(peer_, StreamPing{heartbeat, is_padded ? kProbePadding : ByteView{}});
}

}  // namespace chainkeeper
