#include "control/cluster_watcher.h"

#include <algorithm>
#include <condition_variable>

#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "control/document_follower.h"

namespace chainkeeper {
namespace {

constexpr Duration kClusterLookupInterval = 1s;
constexpr Duration kStoreReplyTimeout = 1s;
constexpr Duration kStoreQueryInterval = 10ms;
constexpr Duration kMaxFollowerWait = 50ms;
constexpr Duration kMaxStoreListAge = 5s;

// Asks the store nodes in turn for a live member of the first partition.
class MemberFinder final : public Node {
 public:
  MemberFinder(Transport& transport, const ClusterAccess& access)
      : transport_(transport),
        query_{access.layout.cluster_id, GroupId::for_partition(0)},
        addresses_(access.store_addresses) {}

  bool has_reply() const { return has_reply_; }
  const NodeId& get_member() const { return member_; }

  void handle_message(const NodeId& /*from*/, ByteView /*message*/,
                      MonotonicTime /*now*/) override {}
  void handle_disconnect(const NodeId& /*peer*/, MonotonicTime /*now*/) override {}

  void handle_datagram(const SocketAddress& from, ByteView datagram,
                       MonotonicTime /*now*/) override {
    dispatch(datagram, [&](const GroupLocation& location) {
      has_reply_ = true;
      const auto sender = std::ranges::find(location.members, from, &NodeId::address);
      if (sender != location.members.end()) {
        member_ = *sender;
        return;
      }
      for (const NodeId& hint : location.members) transport_.send_datagram(hint.address, query_);
    });
  }

  MonotonicTime poll(MonotonicTime now) override {
    if (now >= next_query_time_) {
      next_query_time_ = now + kStoreQueryInterval;
      transport_.send_datagram(addresses_[query_count_++ % addresses_.size()], query_);
    }
    return next_query_time_;
  }

 private:
  Transport& transport_;
  LocateGroup query_;
  const std::vector<SocketAddress>& addresses_;
  std::size_t query_count_ = 0;
  MonotonicTime next_query_time_;
  bool has_reply_ = false;
  NodeId member_;
};

}  // namespace

std::optional<RunningCluster> confirm_cluster(const RunningCluster& cluster) {
  if (cluster.access.store_addresses.empty()) return std::nullopt;
  SocketTransport transport(find_source_address(cluster.access.store_addresses.front()));
  MemberFinder finder(transport, cluster.access);
  const MonotonicTime deadline = get_monotonic_time() + kStoreReplyTimeout;
  while (finder.get_member().is_empty()) {
    if (get_monotonic_time() >= deadline) {
      return finder.has_reply() ? std::optional(cluster) : std::nullopt;
    }
    transport.run_once(finder, kStoreQueryInterval);
  }
  const std::optional<ClusterDocument> document = exchange_messages<ClusterDocument>(
      transport, finder.get_member(), RequestDocument{}, kStoreReplyTimeout);
  if (!document || document->revision <= cluster.revision) return cluster;
  const ClusterSpec spec = decode_spec(document->content.get_view());
  return RunningCluster{cluster.access, spec.config.version, spec.config.plan, spec.revision,
                        spec.config.chain};
}

ClusterWatcher::ClusterWatcher(RunningCluster cluster, std::function<EtcdEndpoints()> get_endpoints)
    : get_endpoints_(std::move(get_endpoints)),
      current_(std::move(cluster)),
      etcd_thread_([this](const std::stop_token& token) { watch_cluster(token); }),
      store_thread_([this](const std::stop_token& token) { watch_store_nodes(token); }) {}

std::optional<RunningCluster> ClusterWatcher::take_update() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_update_, false) ? std::optional(current_) : std::nullopt;
}

void ClusterWatcher::wait_for_confirmation(Duration timeout) {
  std::unique_lock lock(mutex_);
  confirmation_.wait_for(lock, timeout,
                         [&] { return current_.plan_expiry > get_monotonic_time(); });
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
      current_ = {{spec->layout, addresses}, spec->config.version,
                  spec->config.plan,         spec->revision,
                  spec->config.chain,        current_.plan_expiry};
      has_update_ = true;
    }
    follower.set_known_description(current_.revision, addresses);
    const MonotonicTime expiry = follower.get_plan_expiry();
    if (expiry <= current_.plan_expiry) continue;
    current_.plan_expiry = expiry;
    has_update_ = true;
    confirmation_.notify_all();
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
  RunningCluster found = find_cluster(endpoints_, *etcd_);
  const std::uint64_t cluster_id = found.access.layout.cluster_id;
  if (cluster_id != current.access.layout.cluster_id) {
    if (auto confirmed = confirm_cluster(found)) return std::move(*confirmed);
    throw std::runtime_error(
        fmt::format("etcd holds cluster {:016x}, of which no store node answers", cluster_id));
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
