#include "store/edge_status_table.h"

#include <utility>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxReportedEdgeCount = 4096;
// A partition that has no leader for longer misses a gateway's stop.
constexpr Duration kStatusRetention = 120s;
constexpr Duration kStatusRequestInterval = 250ms;
constexpr Duration kForgetRequestLifetime = 1s;

}  // namespace

void EdgeStatusTable::handle_status(const SocketAddress& from, EdgeStatus status,
                                    MonotonicTime host_now, MonotonicTime now) {
  if (edges_.size() >= kMaxReportedEdgeCount && !edges_.contains(status.incarnation)) return;
  const auto [entry, is_new] = edges_.try_emplace(status.incarnation);
  ReportedEdge& edge = entry->second;
  if (!is_new && status.send_time < edge.status.send_time) return;
  if (status.has_stopped || status.requests_reply)
    transport_.send_datagram(from, EdgeStatusReply{status.incarnation, status.has_stopped});
  if (is_new || !status.requests_reply) edge.confirmation_time = now;
  edge.clock.record_datagram(status.send_time, host_now, now);
  edge.address = from;
  edge.contact_time = now;
  edge.status = std::move(status);
}

EdgeClock EdgeStatusTable::get_clock(std::uint64_t incarnation, std::uint32_t ip,
                                     std::uint64_t interface_hash, MonotonicTime now) const {
  if (const auto found = edges_.find(incarnation); found != edges_.end())
    return found->second.clock;
  if (interface_hash == 0) return {};
  for (const auto& [id, edge] : edges_) {
    if (edge.address.ip == ip && edge.status.identity.interface_hash == interface_hash &&
        !edge.is_silent(now)) {
      return edge.clock;
    }
  }
  return {};
}

void EdgeStatusTable::request_status(std::uint64_t incarnation, const SocketAddress& address,
                                     MonotonicTime now) {
  if (request_times_.try_emplace(incarnation, now).second)
    transport_.send_datagram(address, EdgeStatusReply{incarnation});
}

void EdgeStatusTable::poll(MonotonicTime now) {
  if (now < cleanup_time_) return;
  cleanup_time_ = now + kStatusRequestInterval;
  request_times_.clear();
  std::erase_if(forget_times_,
                [now](const auto& entry) { return now - entry.second >= kForgetRequestLifetime; });
  std::erase_if(edges_, [now](const auto& entry) {
    return now - entry.second.contact_time >= kStatusRetention;
  });
}

}  // namespace chainkeeper
