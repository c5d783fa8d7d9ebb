#pragma once

#include <algorithm>
#include <map>

#include "protocol/types.h"

namespace chainkeeper {

// Tells a request that waits in a shard's backlog from one that may be lost. A shard answers the
// requests of one instance in order. So while it answers earlier ones, a late reply needs no probe
// and no search for another leader, which would only lengthen that backlog.
class ShardBacklogs {
 public:
  void record_reply(const GroupId& shard, MonotonicTime send_time, MonotonicTime now) {
    last_replies_[shard] = {send_time, now};
  }

  // Returns the time until which a request that was sent at `send_time` counts as queued.
  MonotonicTime get_queued_end_time(const GroupId& shard, MonotonicTime send_time) const {
    const auto found = last_replies_.find(shard);
    if (found == last_replies_.end() || found->second.send_time > send_time) return {};
    const Reply& reply = found->second;
    return reply.time + std::min((reply.time - reply.send_time) / kSilenceDivisor, kMaxSilence);
  }

 private:
  // A shard that waits for a CPU answers in bursts. A failure in a backlog is noticed later by at
  // most this share of the backlog's delay.
  static constexpr int kSilenceDivisor = 2;
  static constexpr Duration kMaxSilence = 1s;

  struct Reply {
    MonotonicTime send_time;  // Of its request.
    MonotonicTime time;
  };

  std::map<GroupId, Reply> last_replies_;
};

}  // namespace chainkeeper
