#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "protocol/data_messages.h"
#include "raft/membership.h"

namespace chainkeeper {

// The requests that a shard's leader has proposed and not yet applied. A probe that repeats one of
// them needs no entry, since a reply is still to come. In an overload most requests are probed
// several times, and those entries would take most of the time of all replicas.
class UnansweredRequests {
 public:
  void add_request(const NodeId& requester, const ShardRequestId& id, LogIndex index,
                   LogIndex applied_index) {
    std::deque<Request>& requests = requests_by_partition_[id.partition];
    while (!requests.empty() && requests.front().index <= applied_index) requests.pop_front();
    requests.push_back({index, requester, id.relayed_client, id.batch, id.phase});
  }

  bool contains_request(const NodeId& requester, const ShardRequestId& id,
                        LogIndex applied_index) const {
    const auto found = requests_by_partition_.find(id.partition);
    return found != requests_by_partition_.end() &&
           std::ranges::any_of(found->second, [&](const Request& request) {
             return request.index > applied_index && request.batch == id.batch &&
                    request.phase == id.phase && request.requester == requester &&
                    request.relayed_client == id.relayed_client;
           });
  }

 private:
  struct Request {
    LogIndex index = 0;
    NodeId requester;
    std::optional<NodeId> relayed_client;
    BatchIndex batch = 0;
    Phase phase = Phase::kProcess;
  };

  std::map<std::uint32_t, std::deque<Request>> requests_by_partition_;
};

}  // namespace chainkeeper
