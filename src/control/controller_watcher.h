#pragma once

#include <functional>
#include <future>

#include "control/etcd_client.h"

namespace chainkeeper {

// Follows the election in a thread of its own. While etcd is down or no controller is elected it
// stays silent, so its user keeps the last one.
class ControllerWatcher {
 public:
  // `handle_controller` runs in that thread.
  ControllerWatcher(const EtcdEndpoints& endpoints,
                    std::function<void(const NodeId& controller)> handle_controller);
  ~ControllerWatcher();

 private:
  void watch_election();

  EtcdClient etcd_;
  std::function<void(const NodeId&)> handle_controller_;
  std::promise<void> stop_;
  std::future<void> stop_request_ = stop_.get_future();
  std::future<void> thread_;
};

}  // namespace chainkeeper
