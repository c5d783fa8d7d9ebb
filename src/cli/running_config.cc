#include "cli/running_config.h"

#include <utility>

namespace chainkeeper {

RunningConfig fetch_running_config(const EtcdEndpoints& etcd) {
  for (RunningCluster cluster = find_cluster(etcd);;) {
    try {
      return {cluster, fetch_config_bundle(etcd, cluster.config_version)};
    } catch (const EtcdError&) {
      const RunningCluster previous = std::exchange(cluster, find_cluster(etcd));
      if (cluster.revision == previous.revision) throw;
    }
  }
}

}  // namespace chainkeeper
