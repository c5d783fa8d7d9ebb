#pragma once

#include <functional>
#include <vector>

#include "edge/edge_client.h"
#include "edge/event_reader.h"
#include "edge/snapshot_reader.h"
#include "net/node.h"
#include "protocol/ping_budget.h"

namespace chainkeeper {

// All that a client needs to use a running cluster, with or without its controller.
struct ClusterAccess {
  ClusterLayout layout;
  std::vector<SocketAddress> store_addresses;  // Any one that is alive suffices.
  std::vector<GroupRoute> routes;              // Optional; they save a round trip.
  ConfigVersion plan_version{};  // For a gateway: of the address plan that it has, if known.
};

// The client side of a cluster: traffic, events and state. One thread drives it, with a Transport
// of its own, for example by calling SocketTransport::run_once in a loop.
class ClusterClient final : public Node {
 public:
  ClusterClient(Transport& transport, const ClusterAccess& access, const EdgeOptions& options = {});

  EdgeClient& get_edge() { return edge_; }
  EventReader& get_event_reader() { return event_reader_; }
  SnapshotReader& get_snapshot_reader() { return snapshot_reader_; }
  GroupLocator& get_locator() { return locator_; }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& /*peer*/, MonotonicTime /*now*/) override {}
  MonotonicTime poll(MonotonicTime now) override;

 private:
  void handle_location(const GroupLocation& location, MonotonicTime now);

  Transport& transport_;
  GroupLocator locator_;
  PingBudget pings_;
  EdgeClient edge_;
  EventReader event_reader_;
  SnapshotReader snapshot_reader_;
};

}  // namespace chainkeeper
