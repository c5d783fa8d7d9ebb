#include "cli/cluster_session.h"

#include <thread>

#include <spdlog/spdlog.h>

#include "control/cluster_watcher.h"
#include "control/controller_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxWait = 10ms;
constexpr Duration kStartRetryInterval = 500ms;

}  // namespace

ClusterSession::ClusterSession(RunningCluster running_cluster)
    : cluster(std::move(running_cluster)),
      transport(find_source_address(cluster.access.store_addresses.at(0))),
      client(transport, cluster.access, {.sends_commands = true}) {}

void ClusterSession::run_until(const std::function<bool()>& is_done, Duration timeout,
                               std::string_view goal) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!is_done()) {
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format("timed out before {}; see `status`", goal));
    }
    transport.run_once(client, kMaxWait);
  }
}

void ClusterSession::run_for(Duration duration) {
  const MonotonicTime end_time = get_monotonic_time() + duration;
  while (get_monotonic_time() < end_time) transport.run_once(client, kMaxWait);
}

void ClusterSession::apply_lookup(const ClusterAccess& access) {
  if (access.layout.cluster_id != cluster.access.layout.cluster_id) {
    throw std::runtime_error("etcd now holds another cluster; start this process again");
  }
  client.get_locator().set_seeds(access.store_addresses);
}

RunningCluster wait_for_cluster(const EtcdEndpoints& etcd) {
  std::string logged_cause;
  while (true) {
    try {
      RunningCluster cluster = find_cluster(etcd);
      if (cluster.confirmation != Confirmation::kNone) return cluster;
      throw std::runtime_error("no store node of the cluster in etcd answers");
    } catch (const InputError&) {
      throw;
    } catch (const ProtocolVersionError&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (std::exchange(logged_cause, error.what()) != error.what()) {
        spdlog::warn("cannot find the cluster, and keeps trying: {}", logged_cause);
      }
    }
    std::this_thread::sleep_for(kStartRetryInterval);
  }
}

}  // namespace chainkeeper
