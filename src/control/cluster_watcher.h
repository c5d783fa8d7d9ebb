#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "control/cluster_lookup.h"
#include "net/socket_transport.h"

namespace chainkeeper {

// Follows a cluster's description in etcd and on its store nodes. Each source has a thread, so that
// a slow one delays neither packets nor the other. It never goes back: it ignores an older
// revision, and another cluster without a quorum.
class ClusterWatcher {
 public:
  // `get_endpoints` runs in the thread of etcd, and may throw.
  ClusterWatcher(RunningCluster cluster, std::function<EtcdEndpoints()> get_endpoints);

  // Throws ProtocolVersionError once an upgrade has become final without this program.
  std::optional<RunningCluster> take_update();

 private:
  void watch_cluster(const std::stop_token& token);
  void watch_store_nodes(const std::stop_token& token);
  void follow_document(const RunningCluster& cluster, const std::stop_token& token);
  RunningCluster find_current_cluster(const RunningCluster& current);
  RunningCluster copy_current_cluster();
  bool wait_for_next_lookup(const std::stop_token& token);

  std::function<EtcdEndpoints()> get_endpoints_;
  EtcdEndpoints endpoints_;
  std::optional<EtcdClient> etcd_;  // Of `endpoints_`. A TLS handshake costs more than a lookup.
  std::mutex mutex_;
  RunningCluster current_;
  MonotonicTime lookup_time_ = get_monotonic_time();  // When etcd last named the store nodes.
  bool has_update_ = false;
  std::exception_ptr version_error_;
  std::jthread etcd_thread_;
  std::jthread store_thread_;
};

}  // namespace chainkeeper
