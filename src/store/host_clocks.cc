#include "store/host_clocks.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr Duration kClockRoundInterval = 250ms;
constexpr Duration kFirstClockQueryInterval = 20ms;
constexpr int kMaxUnusedRoundCount = 40;
// A smaller change of the wall clock between two rounds is drift, or an error of the measurement.
constexpr Duration kMinClockStep = 10ms;

// Limits the times of a reply, so that no difference of two offsets overflows.
bool is_plausible_time(Time time) { return time >= Time{} && time < kNever; }

}  // namespace

std::optional<HostClock> HostClocks::find_clock(const NodeId& node) {
  if (node == transport_.get_id()) return own_clock_;
  const auto [found, is_new] = peers_.try_emplace(node.incarnation, Peer{node.address});
  Peer& peer = found->second;
  if (is_new) send_query(node.incarnation, peer);
  peer.unused_round_count = 0;
  return peer.clock;
}

void HostClocks::handle_query(const SocketAddress& from, const ClockQuery& query,
                              MonotonicTime now) {
  if (query.receiver_incarnation != transport_.get_id().incarnation || !own_clock_) return;
  const Time origin(now.time_since_epoch());
  transport_.send_datagram(from, ClockReply{query, origin + own_clock_->filtered_offset,
                                            origin + own_clock_->wall_offset});
}

void HostClocks::handle_reply(const ClockReply& reply) {
  const ClockQuery& query = reply.query;
  const auto found = peers_.find(query.receiver_incarnation);
  if (query.sender_incarnation != transport_.get_id().incarnation || found == peers_.end() ||
      query.send_time <= found->second.answered_query_time || query.send_time > now_ ||
      !is_plausible_time(reply.filtered_time) || !is_plausible_time(reply.wall_time)) {
    return;
  }
  found->second.answered_query_time = query.send_time;
  found->second.reply = reply;
}

void HostClocks::poll(MonotonicTime now) {
  now_ = now;
  if (now >= next_round_time_) {
    next_round_time_ = now + kClockRoundInterval;
    measure_own_clock();
    for (auto& [incarnation, peer] : peers_) ++peer.unused_round_count;
    std::erase_if(peers_, [](const auto& entry) {
      return entry.second.unused_round_count > kMaxUnusedRoundCount;
    });
  }
  for (auto& [incarnation, peer] : peers_) {
    if (peer.reply) apply_reply(peer);
    if (now >= peer.next_query_time) send_query(incarnation, peer);
  }
}

// The wall clock is read first, so a descheduling can only lower the offset. A higher one would let
// a packet leave before the time of its stamp, and so before its lease.
void HostClocks::measure_own_clock() {
  const Time wall_time = read_wall_clock_();
  const MonotonicTime time = read_monotonic_clock_ ? read_monotonic_clock_() : now_;
  const Duration offset = wall_time.time_since_epoch() - time.time_since_epoch();
  if (!own_clock_) own_clock_ = {offset, offset};
  if (!step_time_ || abs(offset - own_clock_->wall_offset) >= 1s) step_time_ = now_;
  own_clock_->wall_offset = offset;
  if (abs(offset - own_clock_->filtered_offset) < kMinClockStep ||
      now_ - *step_time_ >= kStepDelay) {
    own_clock_->filtered_offset = offset;
    step_time_.reset();
  }
  ++revision_;
}

// The peer read its clock between the query's send_time and now_, which unlike the time of a
// handler is certain to follow the reply's arrival. The estimate starts at the lower bound, because
// a group's time can jump forward but not back. A delayed reply has wide bounds, and no effect.
void HostClocks::apply_reply(Peer& peer) {
  const ClockReply reply = *std::exchange(peer.reply, std::nullopt);
  const Duration min_offset = reply.filtered_time.time_since_epoch() - now_.time_since_epoch();
  const Duration max_offset = min_offset + (now_ - reply.query.send_time);
  const Duration offset =
      peer.clock ? std::clamp(peer.clock->filtered_offset, min_offset, max_offset) : min_offset;
  peer.clock = {offset, offset + (reply.wall_time - reply.filtered_time)};
  ++revision_;
}

void HostClocks::send_query(std::uint64_t incarnation, Peer& peer) {
  peer.next_query_time = now_ + (peer.clock ? kClockRoundInterval : kFirstClockQueryInterval);
  transport_.send_datagram(peer.address,
                           ClockQuery{transport_.get_id().incarnation, incarnation, now_});
}

}  // namespace chainkeeper
