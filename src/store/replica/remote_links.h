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

// What the PeerMonitor of other store nodes says. One query serves all groups that two nodes share,
// and none is sent while nobody asks.
class RemoteLinks {
 public:
  RemoteLinks(Transport& transport, PeerMonitor& peers) : transport_(transport), peers_(peers) {}

  // Returns whether `store` has just verified its `link`. Ask again until it has.
  bool verify(const NodeId& store, const PeerLink& link, MonotonicTime now);

  // Returns false for a message of another type. Throws DecodeError.
  bool handle_message(const NodeId& from, ByteView message, MonotonicTime now);
  void poll(MonotonicTime now);

 private:
  struct RemoteStore {
    std::map<PeerLink, MonotonicTime> request_times;
    std::set<PeerLink> verified_links;
    MonotonicTime answer_time;
  };

  Transport& transport_;
  PeerMonitor& peers_;
  std::map<NodeId, RemoteStore> stores_;
  MonotonicTime next_query_time_;
};

}  // namespace chainkeeper
