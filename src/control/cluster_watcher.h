#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "control/cluster_lookup.h"

namespace chainkeeper {

// Checks `cluster` against its store nodes, because etcd may have been restored from an old copy.
// Returns the newer of the two descriptions, or nothing if no store node answers. Blocks.
std::optional<RunningCluster> confirm_cluster(const RunningCluster& cluster);

// Follows a cluster's description in a thread, so that a slow etcd delays no packet. It never goes
// back: it ignores an older revision, and another cluster that confirm_cluster does not find.
class ClusterWatcher {
 public:
  // `get_endpoints` runs in that thread, and may throw.
  ClusterWatcher(RunningCluster cluster, std::function<EtcdEndpoints()> get_endpoints);

  std::optional<RunningCluster> take_update();

 private:
  void watch_cluster(const std::stop_token& token);
  RunningCluster find_current_cluster();
  bool wait_for_next_lookup(const std::stop_token& token);

  RunningCluster current_;  // Only for the thread.
  std::function<EtcdEndpoints()> get_endpoints_;
  EtcdEndpoints endpoints_;
  std::optional<EtcdClient> etcd_;  // Of `endpoints_`. A TLS handshake costs more than a lookup.
  std::mutex mutex_;
  std::optional<RunningCluster> update_;
  std::jthread thread_;
};

}  // namespace chainkeeper
