#include "control/cluster_lookup.h"

#include "control/etcd_schema.h"

namespace chainkeeper {
namespace {

// Tries each endpoint once.
template <typename Reader>
auto read_from_any_endpoint(const EtcdEndpoints& endpoints, const Reader& read) {
  EtcdClient etcd(endpoints);
  for (std::size_t attempt = 1;; ++attempt) {
    try {
      return read(etcd);
    } catch (const EtcdError&) {
      if (attempt == endpoints.size()) throw;
    }
  }
}

}  // namespace

PackedBundle read_bundle(EtcdClient& etcd, ConfigVersion version) {
  const std::string prefix = get_bundle_prefix(version);
  PackedBundle bundle;
  for (const std::string& part : etcd.read_values(prefix)) bundle += part;
  if (bundle.empty()) throw EtcdError(fmt::format("etcd has no configuration under {}", prefix));
  return bundle;
}

RunningCluster find_cluster(const EtcdEndpoints& etcd) {
  const auto summary = decode_etcd_value<ClusterSummary>(read_from_any_endpoint(
      etcd, [](EtcdClient& client) { return client.read_key(kSummaryKey); }));
  if (!summary) {
    throw std::runtime_error(
        fmt::format("etcd at {} holds no cluster; run `init` first", to_string(etcd.front())));
  }
  return {
      {summary->layout, summary->store_addresses}, summary->config.version, summary->config.plan};
}

ConfigBundle fetch_config_bundle(const EtcdEndpoints& etcd, ConfigVersion version) {
  return unpack_bundle(read_from_any_endpoint(
      etcd, [&](EtcdClient& client) { return read_bundle(client, version); }));
}

}  // namespace chainkeeper
