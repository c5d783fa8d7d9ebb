#pragma once

#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "control/etcd_client.h"

namespace chainkeeper {

// Finds the members of etcd that have failed, which clients hide by using another.
class EtcdMonitor {
 public:
  explicit EtcdMonitor(const EtcdEndpoints& endpoints);

  std::vector<SocketAddress> list_failed_members() const;

 private:
  void monitor_member(const EtcdEndpoint& endpoint, const std::stop_token& token);

  mutable std::mutex mutex_;
  std::set<SocketAddress> failed_members_;
  std::vector<std::jthread> threads_;
};

}  // namespace chainkeeper
