#include "control/controller_watcher.h"

#include <spdlog/spdlog.h>

#include "control/etcd_schema.h"

namespace chainkeeper {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
// Below ControllerOptions::settling_time, so that a new controller hears from every node.
constexpr Duration kMaxRetryDelay = 400ms;

}  // namespace

ControllerWatcher::ControllerWatcher(const EtcdEndpoints& endpoints,
                                     std::function<void(const NodeId&)> handle_controller)
    : etcd_(endpoints),
      handle_controller_(std::move(handle_controller)),
      thread_(std::async(std::launch::async, [this] { watch_election(); })) {}

ControllerWatcher::~ControllerWatcher() {
  stop_.set_value();
  while (thread_.wait_for(1ms) != std::future_status::ready) etcd_.cancel_request();
}

void ControllerWatcher::watch_election() {
  NodeId known;
  Duration delay{};
  while (stop_request_.wait_for(delay) != std::future_status::ready) {
    try {
      const EtcdEntry entry = etcd_.read_key(kControllerKey);
      const NodeId elected = decode_etcd_value<NodeId>(entry).value_or(known);
      if (std::exchange(known, elected) != elected) handle_controller_(elected);
      etcd_.wait_for_change(kControllerKey, entry.store_revision);
      delay = kMinRetryDelay;
    } catch (const std::exception& error) {
      const Duration previous =
          std::exchange(delay, std::clamp(delay * 5 / 4, kMinRetryDelay, kMaxRetryDelay));
      if (delay == kMaxRetryDelay && previous != delay) {
        spdlog::warn("cannot find the controller, and keeps trying: {}", error.what());
      }
    }
  }
}

}  // namespace chainkeeper
