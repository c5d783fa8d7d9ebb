// Reads the description of a running cluster. The functions block, and throw std::runtime_error if
// etcd is unreachable or holds no cluster. They do not need a live controller.
#pragma once

#include "config/chain_config.h"
#include "control/cluster_spec.h"
#include "control/etcd_client.h"
#include "edge/cluster_client.h"

namespace chainkeeper {

// Which store nodes have said that they have no newer description.
enum class Confirmation : std::uint8_t { kNone, kMinority, kQuorum };

struct RunningCluster {
  ClusterAccess access;
  // These change with `reload`. A long-running edge follows them with a ClusterWatcher.
  ConfigVersion config_version{};
  AddressPlan plan;
  std::uint64_t revision = 0;  // Of the ClusterSpec.
  Chain chain;                 // Of `config_version`.
  TableLayouts table_layouts;
  std::vector<Token> api_tokens;
  // No partition uses a newer plan before this time. Only a ClusterWatcher sets it.
  MonotonicTime plan_expiry = MonotonicTime::min();
  Confirmation confirmation = Confirmation::kNone;

  // Keeps the store nodes' addresses, which a spec lacks.
  void apply_spec(const ClusterSpec& spec);
};

// Returns the description in etcd, or a newer one of its store nodes.
RunningCluster find_cluster(const EtcdEndpoints& etcd);
// Returns what etcd holds. Uses the connections of `client`, whose endpoints are `etcd`.
RunningCluster read_cluster(const EtcdEndpoints& etcd, EtcdClient& client);

// Returns whether find_cluster finds `cluster_id`, and throws nothing. The controller writes the
// summary asynchronously, so a new cluster can be ready before it.
bool can_find_cluster(const EtcdEndpoints& etcd, std::uint64_t cluster_id);

// `version` is the cluster's current version. The store nodes supply one that etcd lacks.
ConfigBundle fetch_config_bundle(const EtcdEndpoints& etcd, ConfigVersion version);

// Loads the configuration of `cluster`, with the function IDs and table indexes that it has there.
LoadedChain load_running_chain(const EtcdEndpoints& etcd, const RunningCluster& cluster,
                               const FunctionRegistry& registry);

}  // namespace chainkeeper
