#pragma once

#include <map>

#include "net/node.h"
#include "protocol/edge_status.h"
#include "store/edge_clock.h"

namespace chainkeeper {

struct ReportedEdge {
  EdgeStatus status;
  SocketAddress address;
  EdgeClock clock;
  MonotonicTime contact_time;  // Without this node's pauses.
  // The same for the last status that showed that this node's datagrams reach the edge.
  MonotonicTime confirmation_time;

  bool is_silent(MonotonicTime now) const { return now - contact_time >= kEdgeSilenceTimeout; }
};

// The latest status of each edge, for all partitions that a store node leads or may lead.
class EdgeStatusTable {
 public:
  explicit EdgeStatusTable(Transport& transport) : transport_(transport) {}

  void handle_status(const SocketAddress& from, EdgeStatus status, MonotonicTime host_now,
                     MonotonicTime now);
  void handle_forget_request(std::uint64_t incarnation, MonotonicTime now) {
    forget_times_[incarnation] = now;
  }

  // By incarnation. An edge that has long been silent may be absent.
  const std::map<std::uint64_t, ReportedEdge>& get_edges() const { return edges_; }
  // Returns what is known of an edge's clock. One thread of a gateway sends the status for all.
  EdgeClock get_clock(std::uint64_t incarnation, std::uint32_t ip, std::uint64_t interface_hash,
                      MonotonicTime now) const;
  bool has_forget_request(std::uint64_t incarnation) const {
    return forget_times_.contains(incarnation);
  }

  // For a registered gateway that is silent. It may not know this node.
  void request_status(std::uint64_t incarnation, const SocketAddress& address, MonotonicTime now);

  void poll(MonotonicTime now);

 private:
  Transport& transport_;
  std::map<std::uint64_t, ReportedEdge> edges_;
  std::map<std::uint64_t, MonotonicTime> request_times_;
  std::map<std::uint64_t, MonotonicTime> forget_times_;
  MonotonicTime cleanup_time_;
};

}  // namespace chainkeeper
