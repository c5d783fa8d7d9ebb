#pragma once

#include <string>

#include "cli/cluster_options.h"
#include "control/cluster_lookup.h"

namespace chainkeeper {

// Keeps the ID and the store nodes of a gateway's cluster in a file of --cluster-dir, so that the
// gateway can restart while etcd is unreachable. The file is only a hint: the description comes
// from the store nodes, and needs their quorum.
class ClusterCache {
 public:
  explicit ClusterCache(const ClusterOptions& options) : options_(options) {}

  // Throws what find_cluster does, unless the store nodes can replace etcd.
  RunningCluster find_running_cluster();

  // Writes the file if its content changes. A failure is only logged.
  void save_access(const ClusterAccess& access);

 private:
  const ClusterOptions& options_;
  std::string etcd_line_;  // The first line of the file. A file of another etcd does not count.
  std::string content_;
};

}  // namespace chainkeeper
