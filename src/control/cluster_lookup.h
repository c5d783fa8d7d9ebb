// Reads the description of a running cluster. The functions block, and throw std::runtime_error if
// etcd is unreachable or holds no cluster. They do not need a live controller.
#pragma once

#include <vector>

#include "config/chain_config.h"
#include "edge/cluster_client.h"

namespace chainkeeper {

using EtcdEndpoints = std::vector<SocketAddress>;

struct RunningCluster {
  ClusterAccess access;
  // These change with `reload`, so a long-running edge reads them again every few seconds, in a
  // thread of its own.
  ConfigVersion config_version{};
  AddressPlan plan;
};

RunningCluster find_cluster(const EtcdEndpoints& etcd);

// `version` is the cluster's current version.
ConfigBundle fetch_config_bundle(const EtcdEndpoints& etcd, ConfigVersion version);

}  // namespace chainkeeper
