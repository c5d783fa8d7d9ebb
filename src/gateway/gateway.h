#pragma once

#include <memory>

#include "edge/cluster_client.h"
#include "gateway/forwarder.h"
#include "net/socket_transport.h"

namespace chainkeeper {

// The event loop that joins a pair of interfaces to a cluster.
class Gateway {
 public:
  // `interfaces` counts in `counters`, and both outlive the gateway. Throws std::system_error.
  Gateway(Interfaces& interfaces, GatewayCounters& counters, const ClusterAccess& access,
          const AddressPlan& plan);

  // Adopts a newer description of the cluster, or a different cluster.
  void update_cluster(const ClusterAccess& access, const AddressPlan& plan);

  // Waits at most `max_wait` for input, and forwards it.
  void run_once(Duration max_wait);

  // Stops reading the interfaces, and delivers the packets in flight for at most `timeout`.
  void drain(Duration timeout);

  // Returns the counters. `registry` names the drop reasons of the functions.
  Json build_report(const FunctionRegistry& registry);

 private:
  struct Session {
    Session(const ClusterAccess& access, std::uint32_t source_ip, const EdgeOptions& options)
        : layout(access.layout), transport({source_ip, 0}), client(transport, access, options) {}

    ClusterLayout layout;
    SocketTransport transport;
    ClusterClient client;
  };

  void open_session(const ClusterAccess& access);
  EdgeClient& get_edge() { return session_->client.get_edge(); }

  Interfaces& interfaces_;
  GatewayCounters& counters_;
  Forwarder forwarder_;
  std::unique_ptr<Session> session_;
  bool is_draining_ = false;
};

}  // namespace chainkeeper
