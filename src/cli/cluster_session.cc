#include "cli/cluster_session.h"

#include "control/controller_client.h"

namespace chainkeeper {
namespace {

constexpr Duration kMaxWait = 10ms;

}  // namespace

ClusterSession::ClusterSession(RunningCluster running_cluster)
    : cluster(std::move(running_cluster)),
      transport(find_source_address(cluster.access.store_addresses.at(0))),
      client(transport, cluster.access) {}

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

}  // namespace chainkeeper
