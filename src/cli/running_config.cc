#include "cli/running_config.h"

#include <utility>

#include <nlohmann/json.hpp>

#include "cli/operator_options.h"
#include "config/removed_prefixes.h"

namespace chainkeeper {

Json RunningConfig::to_json() const {
  Json paths = Json::array();
  for (const auto& [path, content] : bundle.files) {
    if (path != kStateVersionsPath && path != kRemovedPrefixesPath &&
        path != kRemovedPublicRangesPath)
      paths.push_back(path);
  }
  return {
      {"version", format_version(cluster.config_version)}, {"text", bundle.text}, {"files", paths}};
}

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
