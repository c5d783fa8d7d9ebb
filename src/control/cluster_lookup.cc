#include "control/cluster_lookup.h"

#include "control/etcd_schema.h"
#include "control/store_lookup.h"
#include "net/process_keys.h"

namespace chainkeeper {
namespace {

void reject_outdated_keys(KeyRelation relation) {
  if (relation != KeyRelation::kOutdated) return;
  throw InputError(
      "the cluster has a different key since its last rotation; copy the key file from a host "
      "that runs");
}

}  // namespace

std::string format_key_fingerprints() {
  const std::optional<KeyRing> keys = get_process_keys();
  return keys ? keys->format_fingerprints() : "";
}

void check_key_fingerprint(EtcdClient& etcd) {
  const std::optional<std::string> published = etcd.read_key(kFingerprintKey).value;
  const std::optional<KeyRing> keys = get_process_keys();
  if (!published || (published->empty() && !keys)) return;
  const KeyRelation relation = keys ? keys->compare_with(*published) : KeyRelation::kUnrelated;
  if (relation != KeyRelation::kUnrelated) return reject_outdated_keys(relation);
  throw InputError(
      !keys ? "the cluster needs its key; set --key-file or $CHAINKEEPER_KEY_FILE"
      : published->empty()
          ? "the cluster runs without a key; remove --key-file and $CHAINKEEPER_KEY_FILE"
          : "the cluster has a different key; check --key-file and $CHAINKEEPER_KEY_FILE");
}

void check_key_is_current(EtcdClient& etcd) {
  if (const std::optional<KeyRing> keys = get_process_keys()) {
    reject_outdated_keys(keys->compare_with(etcd.read_key(kFingerprintKey).value.value_or("")));
  }
}

// One request for all parts would exceed the request timeout, and the 4 MiB that the gateway of an
// early etcd 3.4 can return.
PackedBundle read_bundle(EtcdClient& etcd, ConfigVersion version,
                         const std::function<void()>& handle_progress) {
  const std::string prefix = get_bundle_prefix(version);
  PackedBundle bundle;
  for (const std::string& key : etcd.list_keys(prefix)) {
    const std::optional<std::string> part = etcd.read_key(key).value;
    if (!part) throw EtcdError(fmt::format("{} was deleted from etcd while it was read", key));
    bundle += *part;
    handle_progress();
  }
  if (bundle.empty()) throw EtcdError(fmt::format("etcd has no configuration under {}", prefix));
  return bundle;
}

void RunningCluster::apply_spec(const ClusterSpec& spec) {
  access.layout = spec.layout;
  config_version = spec.config.version;
  plan = spec.config.plan;
  revision = spec.revision;
  chain = spec.config.chain;
  table_layouts = spec.table_layouts;
  api_tokens = spec.api_tokens.value;
}

RunningCluster find_cluster(const EtcdEndpoints& etcd) {
  EtcdClient client(etcd);
  return confirm_cluster(read_cluster(etcd, client));
}

RunningCluster read_cluster(const EtcdEndpoints& etcd, EtcdClient& client) {
  const auto summary = decode_etcd_value<ClusterSummary>(read_from_any_endpoint(client, [&] {
    check_key_fingerprint(client);
    return client.read_key(kSummaryKey);
  }));
  if (!summary) {
    throw std::runtime_error(fmt::format("etcd at {} holds no cluster; run `init` first",
                                         to_string(etcd.front().address)));
  }
  check_active_version(summary->layout.protocol_version, get_program_protocols());
  return {{summary->layout, summary->store_addresses},
          summary->config.version,
          summary->config.plan,
          summary->revision,
          summary->config.chain,
          summary->table_layouts,
          summary->api_tokens.value};
}

bool can_find_cluster(const EtcdEndpoints& etcd, std::uint64_t cluster_id) {
  try {
    EtcdClient client(etcd);
    return read_cluster(etcd, client).access.layout.cluster_id == cluster_id;
  } catch (const std::runtime_error&) {
    return false;
  }
}

ConfigBundle fetch_config_bundle(const EtcdEndpoints& etcd, ConfigVersion version) {
  EtcdClient client(etcd);
  try {
    return unpack_bundle(
        read_from_any_endpoint(client, [&] { return read_bundle(client, version); }));
  } catch (const EtcdError&) {
    const auto bundle = fetch_stored_bundle(read_cluster(etcd, client).access, version);
    if (!bundle) throw;
    return unpack_bundle(*bundle);
  }
}

LoadedChain load_running_chain(const EtcdEndpoints& etcd, const RunningCluster& cluster,
                               const FunctionRegistry& registry) {
  LoadedChain chain = load_chain(fetch_config_bundle(etcd, cluster.config_version), registry);
  copy_function_ids(cluster.chain.functions, chain.config.functions);
  bind_tables(chain, cluster.table_layouts);
  return chain;
}

}  // namespace chainkeeper
