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
  if (pong.padding.empty()) return;
  is_blocked_ = false;
  verification_end_ = now + 2 * kVerificationInterval;
}

void StreamMonitor::handle_report(const StreamReport& report, bool has_packet_loss) {
  // One report counts per query, so the burst from a peer that was paused counts once.
  if (!std::exchange(awaits_report_, false)) return;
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
}

void StreamMonitor::reset_connection() {
  transport_.disconnect(peer_);
  handle_disconnect();
  request_probe();
}

void StreamMonitor::poll(std::uint64_t heartbeat, bool is_peer_silent, MonotonicTime now) {
  if (is_peer_silent ? next_probe_time_ != MonotonicTime{} : now < next_probe_time_) return;
  next_probe_time_ = now + kStreamProbeInterval;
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
