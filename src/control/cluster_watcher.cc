#include "control/cluster_watcher.h"

#include <algorithm>
#include <condition_variable>

#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "control/document_follower.h"
#include "control/store_lookup.h"

namespace chainkeeper {
namespace {

constexpr Duration kClusterLookupInterval = 1s;
constexpr Duration kMaxFollowerWait = 50ms;
constexpr Duration kMaxStoreListAge = 5s;

}  // namespace

ClusterWatcher::ClusterWatcher(RunningCluster cluster, std::function<EtcdEndpoints()> get_endpoints)
    : get_endpoints_(std::move(get_endpoints)),
      current_(std::move(cluster)),
      etcd_thread_([this](const std::stop_token& token) { watch_cluster(token); }),
      store_thread_([this](const std::stop_token& token) { watch_store_nodes(token); }) {}

std::optional<RunningCluster> ClusterWatcher::take_update() {
  const std::scoped_lock lock(mutex_);
  if (version_error_) std::rethrow_exception(version_error_);
  return std::exchange(has_update_, false) ? std::optional(current_) : std::nullopt;
}

RunningCluster ClusterWatcher::copy_current_cluster() {
  const std::scoped_lock lock(mutex_);
  return current_;
}

void ClusterWatcher::watch_cluster(const std::stop_token& token) {
  bool has_failed = false;
  while (wait_for_next_lookup(token)) {
    try {
      RunningCluster found = find_current_cluster(copy_current_cluster());
      has_failed = false;
      const std::scoped_lock lock(mutex_);
      if (found.access.layout.cluster_id == current_.access.layout.cluster_id) {
        if (found.revision < current_.revision) continue;  // A store node was quicker.
        found.plan_expiry = current_.plan_expiry;
      }
      current_ = std::move(found);
      lookup_time_ = get_monotonic_time();
      has_update_ = true;
    } catch (const ProtocolVersionError&) {
      const std::scoped_lock lock(mutex_);
      version_error_ = std::current_exception();
    } catch (const std::exception& error) {
      etcd_.reset();  // The certificate files may have changed.
      if (std::exchange(has_failed, true)) continue;
      spdlog::warn("keeping the last known configuration: {}", error.what());
    }
  }
}

void ClusterWatcher::watch_store_nodes(const std::stop_token& token) {
  bool has_failed = false;
  do {
    try {
      while (!token.stop_requested()) follow_document(copy_current_cluster(), token);
    } catch (const std::exception& error) {
      if (std::exchange(has_failed, true)) continue;
      spdlog::warn("cannot confirm the address plan with the store nodes: {}", error.what());
    }
  } while (wait_for_next_lookup(token));
}

// Returns when another cluster has replaced `cluster`.
void ClusterWatcher::follow_document(const RunningCluster& cluster, const std::stop_token& token) {
  const std::uint64_t cluster_id = cluster.access.layout.cluster_id;
  SocketTransport transport(find_source_address(cluster.access.store_addresses.at(0)));
  DocumentFollower follower(transport, cluster_id);
  for (; !token.stop_requested(); transport.run_once(follower, kMaxFollowerWait)) {
    std::optional<ClusterSpec> spec;
    if (const auto document = follower.take_document()) {
      spec = decode_spec(document->content.get_view());
    }
    const std::scoped_lock lock(mutex_);
    if (current_.access.layout.cluster_id != cluster_id) return;
    std::vector<SocketAddress>& addresses = current_.access.store_addresses;
    if (spec && spec->revision > current_.revision) {
      current_.apply_spec(*spec);
      has_update_ = true;
    }
    follower.set_known_description(current_.revision, addresses);
    const MonotonicTime expiry = follower.get_plan_expiry();
    if (expiry <= current_.plan_expiry) continue;
    current_.plan_expiry = expiry;
    has_update_ = true;
    // The voters then list this process for a key rotation, also after it has fallen silent.
    for (const NodeId& voter : follower.get_voters()) transport.announce_address(voter);
    // A rolling restart may replace every store node while etcd is unreachable.
    if (get_monotonic_time() - lookup_time_ < kMaxStoreListAge) continue;
    addresses.clear();
    for (const NodeId& voter : follower.get_voters()) addresses.push_back(voter.address);
  }
}

RunningCluster ClusterWatcher::find_current_cluster(const RunningCluster& current) {
  EtcdEndpoints endpoints = get_endpoints_();
  if (!etcd_ || !std::ranges::equal(endpoints, endpoints_, {}, &EtcdEndpoint::address,
                                    &EtcdEndpoint::address)) {
    etcd_.emplace(endpoints);
    endpoints_ = std::move(endpoints);
  }
  RunningCluster found = read_cluster(endpoints_, *etcd_);
  const std::uint64_t cluster_id = found.access.layout.cluster_id;
  if (cluster_id != current.access.layout.cluster_id) {
    if (cluster_id == current.access.layout.restored_cluster_id &&
        current.plan_expiry > get_monotonic_time()) {
      throw std::runtime_error(fmt::format(
          "etcd holds cluster {:016x}, from which the running one was restored", cluster_id));
    }
    found = confirm_cluster(std::move(found));
    if (found.confirmation == Confirmation::kQuorum) return found;
    throw std::runtime_error(
        fmt::format("etcd holds cluster {:016x}, of which no quorum answers", cluster_id));
  }
  if (found.revision < current.revision) {
    throw std::runtime_error(
        fmt::format("etcd holds revision {} of the cluster, expected at least {}", found.revision,
                    current.revision));
  }
  return found;
}

bool ClusterWatcher::wait_for_next_lookup(const std::stop_token& token) {
  std::unique_lock lock(mutex_);
  return !std::condition_variable_any().wait_for(lock, token, kClusterLookupInterval,
                                                 [&] { return token.stop_requested(); });
}

}  // namespace chainkeeper
