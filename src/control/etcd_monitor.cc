#include "control/etcd_monitor.h"

#include <condition_variable>

#include "control/etcd_schema.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kMemberCheckInterval = 2s;
constexpr Duration kUnreachableMemberTimeout = 3s;
// A member that accepts connections also answers late during an election, or with a slow disk.
constexpr Duration kHungMemberTimeout = 30s;

}  // namespace

// The failure of a single member needs no check, because no command finds the controller then.
EtcdMonitor::EtcdMonitor(const EtcdEndpoints& endpoints) {
  if (endpoints.size() == 1) return;
  for (const EtcdEndpoint& endpoint : endpoints) {
    threads_.emplace_back(
        [this, endpoint](const std::stop_token& token) { monitor_member(endpoint, token); });
  }
}

std::vector<SocketAddress> EtcdMonitor::list_failed_members() const {
  const std::scoped_lock lock(mutex_);
  return {failed_members_.begin(), failed_members_.end()};
}

void EtcdMonitor::monitor_member(const EtcdEndpoint& endpoint, const std::stop_token& token) {
  std::optional<EtcdClient> etcd;
  for (MonotonicTime answer_time = get_monotonic_time(); !token.stop_requested();) {
    Duration timeout{};  // Zero after an answer.
    try {
      if (!etcd) etcd.emplace(EtcdEndpoints{endpoint});
      etcd->read_key(kControllerKey);
    } catch (const EtcdConnectionError&) {
      timeout = kUnreachableMemberTimeout;
    } catch (const std::exception&) {
      timeout = kHungMemberTimeout;
    }
    std::unique_lock lock(mutex_);
    if (timeout == 0s) {
      answer_time = get_monotonic_time();
      failed_members_.erase(endpoint.address);
    } else if (get_monotonic_time() - answer_time >= timeout) {
      failed_members_.insert(endpoint.address);
    }
    std::condition_variable_any().wait_for(lock, token, kMemberCheckInterval, [] { return false; });
  }
}

}  // namespace chainkeeper
