#pragma once

#include <functional>

#include "control/cluster_lookup.h"
#include "net/socket_transport.h"

namespace chainkeeper {

// A client of a running cluster's store nodes. It needs etcd to start, but no controller.
struct ClusterSession {
  explicit ClusterSession(const EtcdEndpoints& etcd) : ClusterSession(find_cluster(etcd)) {}
  explicit ClusterSession(RunningCluster running_cluster);

  // Runs the client until `is_done`. Throws std::runtime_error after `timeout`; `goal` completes
  // "timed out before".
  void run_until(const std::function<bool()>& is_done, Duration timeout, std::string_view goal);

  void run_for(Duration duration);

  // Learns of new store nodes. Throws std::runtime_error if `access` is that of another cluster.
  void apply_lookup(const ClusterAccess& access);

  RunningCluster cluster;
  SocketTransport transport;
  ClusterClient client;
};

// Retries until etcd answers and holds a live cluster. Throws InputError, as for a wrong key.
RunningCluster wait_for_cluster(const EtcdEndpoints& etcd);

}  // namespace chainkeeper
