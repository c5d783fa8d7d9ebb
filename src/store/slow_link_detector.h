#pragma once

#include <map>

#include "protocol/peer_monitor.h"
#include "raft/membership.h"

namespace chainkeeper {

// Lets followers replace a leader whose link is overloaded. That leader cannot hand over, because
// its request would wait in the same queue. So they decide by comparison: its connection delivers
// bytes but late, while full-size probes within a quorum without it are several times as fast. The
// cause does not matter. A link with a short queue drops packets instead, so lost heartbeats count
// too, if that quorum loses none.
//
// If the load overloads any leader's link, an election does not help. A node therefore blames a
// further peer only once no link has been overloaded for some seconds.
class SlowLinkDetector {
 public:
  SlowLinkDetector(const NodeId& self, PeerMonitor& peers) : self_(self), peers_(peers) {}

  // Returns whether a follower with `membership` must treat `peer` as failed.
  bool should_replace(const NodeId& peer, const Membership& membership, MonotonicTime now);

  // Returns whether `peer` was replaced recently, and so gets no leadership back.
  bool has_penalty(const NodeId& peer, MonotonicTime now) const;

 private:
  struct Verdict {
    MonotonicTime time;  // Of its last repetition.
    Duration penalty{};
  };

  void record_verdict(const NodeId& peer, MonotonicTime now);

  NodeId self_;
  PeerMonitor& peers_;
  NodeId blamed_peer_;
  MonotonicTime overload_time_ = MonotonicTime::min();  // The last of any link since a verdict.
  std::map<NodeId, Verdict> verdicts_;
};

}  // namespace chainkeeper
