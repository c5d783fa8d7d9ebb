#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/added_field.h"
#include "protocol/peer_monitor.h"

namespace chainkeeper {

// Asks a store node which of these links work from where it is.
struct LinkQuery {
  static constexpr MessageType kType = MessageType::kLinkQuery;
  std::vector<PeerLink> links;
  // How long ago some of `links` failed at the sender. Only a later heartbeat verifies those.
  AddedField<8, std::map<PeerLink, Duration>> failure_ages;
};

struct LinkAnswer {
  static constexpr MessageType kType = MessageType::kLinkAnswer;
  std::set<PeerLink> verified_links;
  AddedField<8, std::map<PeerLink, LinkLoss>> losses;  // The known ones of `verified_links`.
};

// `version` is that of the cluster. Throws DecodeError.
LinkAnswer answer_link_query(PeerMonitor& peers, const LinkQuery& query, ProtocolVersion version,
                             MonotonicTime now);

// What the PeerMonitor of other nodes says. One query to a store node serves all groups,
// and none is sent while nobody asks.
class RemoteLinks {
 public:
  // An answer, and a request that is not repeated, expire after `lifetime`.
  explicit RemoteLinks(Transport& transport, Duration lifetime = 200ms)
      : transport_(transport), lifetime_(lifetime) {}

  // Returns whether `store` has just verified its `link`. Ask again until it has. With a
  // `failure_time`, which requires protocol 8, it must use a heartbeat that it sent after that.
  bool verify(const NodeId& store, const PeerLink& link, MonotonicTime now,
              std::optional<MonotonicTime> failure_time = std::nullopt);
  // Requires that `verify` has just returned true.
  LinkLoss get_loss(const NodeId& store, const PeerLink& link) const;

  void handle_answer(const NodeId& from, LinkAnswer answer, MonotonicTime now);
  void poll(MonotonicTime now);

 private:
  struct Request {
    MonotonicTime time;
    std::optional<MonotonicTime> failure_time;
  };

  struct RemoteStore {
    std::map<PeerLink, Request> requests;
    LinkAnswer answer;
    MonotonicTime answer_time;
  };

  Transport& transport_;
  Duration lifetime_;
  std::map<NodeId, RemoteStore> stores_;
  MonotonicTime next_query_time_;
};

}  // namespace chainkeeper
