#pragma once

#include <map>
#include <optional>
#include <vector>

#include "net/node.h"
#include "protocol/control_messages.h"
#include "protocol/document_revision.h"

namespace chainkeeper {

// Asks the voters of the first partition whether a description of the cluster is still the newest,
// and fetches a newer one that etcd has not delivered.
class DocumentFollower final : public Node {
 public:
  DocumentFollower(Transport& transport, std::uint64_t cluster_id)
      : transport_(transport), cluster_id_(cluster_id) {}

  // The caller has the description with `revision`, which names the store nodes `seeds`.
  void set_known_description(std::uint64_t revision, const std::vector<SocketAddress>& seeds);

  // Until this time, no partition uses a newer address plan than that of the known revision.
  MonotonicTime get_plan_expiry() const;

  // Returns whether any store node of the cluster has answered.
  bool has_reply() const { return has_reply_; }
  bool knows_newer_document() const { return fetch_time_.has_value(); }
  const std::vector<NodeId>& get_voters() const { return voters_; }
  std::optional<ClusterDocument> take_document() { return std::exchange(document_, std::nullopt); }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

 private:
  struct Answer {
    MonotonicTime query_time;
    std::uint64_t revision = 0;
    MonotonicTime request_time = MonotonicTime::min();  // Of a RequestDocument without a reply.
  };

  void handle_revision(const DocumentRevision& reply, MonotonicTime now);
  void send_query(const SocketAddress& address, MonotonicTime now);

  Transport& transport_;
  std::uint64_t cluster_id_;
  std::uint64_t known_revision_ = 0;
  std::vector<SocketAddress> seeds_;
  std::size_t next_seed_ = 0;
  bool has_reply_ = false;
  std::vector<NodeId> voters_;
  std::map<NodeId, Answer> answers_;  // The latest of each voter.
  MonotonicTime query_time_ = MonotonicTime::min();
  MonotonicTime plan_expiry_ = MonotonicTime::min();
  std::optional<MonotonicTime> fetch_time_;  // While a voter has a newer document.
  std::optional<ClusterDocument> document_;
};

}  // namespace chainkeeper
