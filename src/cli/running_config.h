#pragma once

#include "control/cluster_lookup.h"

namespace chainkeeper {

// A cluster's description, and the bundle of its `config_version`.
struct RunningConfig {
  RunningCluster cluster;
  ConfigBundle bundle;

  // Returns the result of `config --json`.
  Json to_json() const;
};

// Starts again if a reload deletes the bundle while it is read. Throws as find_cluster does.
RunningConfig fetch_running_config(const EtcdEndpoints& etcd);

}  // namespace chainkeeper
