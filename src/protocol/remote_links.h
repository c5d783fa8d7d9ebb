#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/peer_monitor.h"

namespace chainkeeper {

// Asks a store node which of these links work from where it is.
struct LinkQuery {
  static constexpr MessageType kType = MessageType::kLinkQuery;
  std::vector<PeerLink> links;
};

struct LinkAnswer {
  static constexpr MessageType kType = MessageType::kLinkAnswer;
  std::set<PeerLink> verified_links;
};

// Throws DecodeError.
LinkAnswer answer_link_query(PeerMonitor& peers, const LinkQuery& query);

// What the PeerMonitor of other nodes says. One query to a store node serves all groups,
// and none is sent while nobody asks.
class RemoteLinks {
 public:
  // An answer, and a request that is not repeated, expire after `lifetime`.
  explicit RemoteLinks(Transport& transport, Duration lifetime = 200ms)
      : transport_(transport), lifetime_(lifetime) {}

  // Returns whether `store` has just verified its `link`. Ask again until it has.
  bool verify(const NodeId& store, const PeerLink& link, MonotonicTime now);

  void handle_answer(const NodeId& from, LinkAnswer answer, MonotonicTime now);
  void poll(MonotonicTime now);

 private:
  struct RemoteStore {
    std::map<PeerLink, MonotonicTime> request_times;
    std::set<PeerLink> verified_links;
    MonotonicTime answer_time;
  };

  Transport& transport_;
  Duration lifetime_;
  std::map<NodeId, RemoteStore> stores_;
  MonotonicTime next_query_time_;
};

}  // namespace chainkeeper
