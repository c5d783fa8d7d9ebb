// The part of EdgeClient that probes leaders and searches for new ones. Every probe passes through
// request_probe, and so through the budget of `probes_`.
#include <algorithm>
#include <span>

#include "edge/edge_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kProbeInterval = 8ms;
constexpr Duration kWaitCheckInterval = kProbeInterval / 4;
constexpr Duration kLongWaitCheckInterval = 32ms;

}  // namespace

// For a stream with closed frames that lack outcomes, or with held packets. Returns the next
// deadline.
MonotonicTime EdgeClient::probe_waiting_stream(Stream& stream) {
  if (stream.flushed > stream.received)
    stream.progress_time = std::max(stream.progress_time, *stream.frames.front().time);
  const Duration wait = now_ - stream.progress_time;
  const Duration spacing = get_spacing(stream);
  const Duration interval = std::max(kProbeInterval, 2 * (stream.latency + spacing));
  if (stream.leader && wait < interval)
    return get_next_multiple(stream.progress_time + interval - Duration{1}, kWaitCheckInterval);
  // Hundreds of waiting streams would else take the CPU time that their backlog needs.
  const Duration check_interval = wait < 8 * kLongWaitCheckInterval ? 0s : kLongWaitCheckInterval;
  if (now_ < stream.wait_check_time + check_interval)
    return stream.wait_check_time + check_interval;
  stream.wait_check_time = get_next_multiple(now_, kLongWaitCheckInterval) - kLongWaitCheckInterval;
  const GroupId group = GroupId::for_partition(stream.partition);
  locator_.record_wait(group, Channel::kDatagrams, stream.progress_time, now_);
  // Queries are messages too, so they keep the spacing. A new leader announces itself, so the known
  // one may first answer a probe.
  const bool is_leader_silent = wait >= 2 * interval && now_ - stream.contact_time >= interval;
  if ((!stream.leader || is_leader_silent) && now_ - stream.query_time >= spacing) {
    stream.query_time = now_;
    locator_.refresh(group, now_);
  }
  request_probe(stream, get_probe_interval(interval, wait));
  return now_ + std::clamp(spacing, kWaitCheckInterval, kLongWaitCheckInterval);
}

// It has no effect within `interval`, or within kProbeInterval, of the previous request.
void EdgeClient::request_probe(Stream& stream, Duration interval) {
  if (now_ - stream.probe_time < std::max(interval, kProbeInterval)) return;
  stream.probe_time = now_;
  if (stream.leader)
    probes_.request_probe(*stream.leader, GroupId::for_partition(stream.partition));
}

// Returns the next deadline.
MonotonicTime EdgeClient::send_probes() {
  // With hundreds of leaders, the probes of ended waits would else delay the others by a round.
  const auto is_needed = [&](const GroupId& group) {
    const Stream& stream = streams_[group.index];
    return std::min(stream.contact_time, stream.progress_time) <= stream.probe_time;
  };
  const auto send = [&](const SocketAddress& peer, std::span<const GroupId> groups) {
    for (const GroupId& group : groups) {
      Stream& stream = streams_[group.index];
      if (stream.leader == peer) stream.link.send_report(/*is_probe=*/true, prepare_output(stream));
    }
  };
  return probes_.poll(now_, send, is_needed);
}

}  // namespace chainkeeper
