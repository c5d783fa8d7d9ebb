#pragma once

#include <map>
#include <set>
#include <vector>

#include "instance/shard_prober.h"
#include "protocol/group_locator.h"
#include "protocol/peer_monitor.h"

namespace chainkeeper {

// An instance's links to the leaders of its shards. A shard can have hundreds of clients, so a link
// is monitored only while some link to a store node is in doubt, or while it has failed.
class ShardLinks {
 public:
  ShardLinks(Transport& transport, PeerMonitor& peers, GroupLocator& locator,
             const Timeouts& timeouts)
      : transport_(transport), peers_(peers), locator_(locator), timeouts_(timeouts) {}

  // Returns whether a link has stayed failed, or a probe unconfirmed, for longer than the shard
  // needs to change its leader.
  bool is_cut_off(MonotonicTime now) const;

  // Checks the links to all shards for a while. A batch uses its shards in turn, and would
  // otherwise wait for one detection and handover after another.
  void check_all_links(MonotonicTime now);

  ShardProber& get_prober(const GroupId& shard);

  void forget_shard(const GroupId& shard);

  // Lets PeerMonitor judge the link, which is how it finds packet loss.
  void monitor_link(const GroupId& shard);
  // Call it before PeerMonitor::handle_disconnect.
  void handle_disconnect(const GroupId& shard, const NodeId& peer, MonotonicTime now);
  // Sends the heartbeats and the periodic queries that are due.
  void poll_members(const std::vector<GroupId>& shards, MonotonicTime now);
  // Returns true if the link works again, and requests may have been lost.
  bool poll(const GroupId& shard, MonotonicTime now);

 private:
  bool has_unconfirmed_probe(Duration timeout, MonotonicTime now) const;

  Transport& transport_;
  PeerMonitor& peers_;
  GroupLocator& locator_;
  Timeouts timeouts_;
  std::map<GroupId, ShardProber> probers_;
  std::map<GroupId, MonotonicTime> failure_times_;
  MonotonicTime check_start_;
  MonotonicTime check_end_;
  std::set<NodeId> probed_leaders_;  // With full-size segments, in this check.
  MonotonicTime next_heartbeat_time_;
  MonotonicTime next_refresh_time_;
};

}  // namespace chainkeeper
