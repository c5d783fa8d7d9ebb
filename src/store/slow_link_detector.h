#pragma once

#include "protocol/peer_monitor.h"
#include "raft/membership.h"

namespace chainkeeper {

// Lets followers replace a leader whose link is overloaded. That leader cannot hand over, because
// its request would wait in the same queue. So they decide by comparison: its connection delivers
// bytes but late, while full-size probes within a quorum without it are prompt. A link with a short
// queue drops packets instead, so lost heartbeats count too, if that quorum loses none.
//
// If the load overloads any leader's link, an election does not help. A node therefore blames only
// one peer until a minute has passed without that verdict.
class SlowLinkDetector {
 public:
  SlowLinkDetector(const NodeId& self, PeerMonitor& peers) : self_(self), peers_(peers) {}

  // Returns whether a follower with `membership` must treat `peer` as failed.
  bool should_replace(const NodeId& peer, const Membership& membership, MonotonicTime now);

  // Returns whether `peer` was replaced recently, and so gets no leadership back.
  bool has_penalty(const NodeId& peer, MonotonicTime now) const;

 private:
  NodeId self_;
  PeerMonitor& peers_;
  NodeId blamed_peer_;
  MonotonicTime verdict_time_ = MonotonicTime::min();
};

}  // namespace chainkeeper
