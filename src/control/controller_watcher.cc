#include "control/controller_watcher.h"

#include <spdlog/spdlog.h>

#include "control/etcd_schema.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kMinRetryDelay = 10ms;
// Below ControllerOptions::settling_time, so that a new controller hears from every node.
constexpr Duration kMaxRetryDelay = 400ms;
// A request that fails slowly has met an overloaded etcd, where a quick retry by every node would
// prolong the overload. The delay may then grow by this multiple of the request's duration.
constexpr int kOverloadDelayFactor = 8;
// etcd does the work of an abandoned request too, so the timeout grows with the delay.
constexpr int kTimeoutPerDelay = 4;
// Only a new request finds an etcd process that hangs while its host answers.
constexpr Duration kMaxWatchDuration = 40s;

// Nodes that start together would otherwise make each later request together too.
Duration add_jitter(Duration maximum) {
  return maximum - Duration(generate_random_id() % (maximum.count() / 2 + 1));
}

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
  const auto handle_entry = [&](const EtcdEntry& entry) {
    const NodeId elected = decode_etcd_value<NodeId>(entry).value_or(known);
    if (std::exchange(known, elected) != elected) handle_controller_(elected);
  };
  Duration delay{};
  while (stop_request_.wait_for(add_jitter(delay)) != std::future_status::ready) {
    const MonotonicTime start_time = get_monotonic_time();
    try {
      const EtcdEntry entry =
          etcd_.read_key(kControllerKey, EtcdClient::kRequestTimeout + kTimeoutPerDelay * delay);
      handle_entry(entry);
      etcd_.watch_key(kControllerKey, entry.store_revision, add_jitter(kMaxWatchDuration),
                      handle_entry);
      delay = kMinRetryDelay;
    } catch (const std::exception& error) {
      const bool has_connected = dynamic_cast<const EtcdConnectionError*>(&error) == nullptr;
      const Duration elapsed =
          !has_connected ? Duration{}
                         : std::min(get_monotonic_time() - start_time, EtcdClient::kRequestTimeout);
      const Duration previous =
          std::exchange(delay, std::clamp(delay * 5 / 4 + elapsed, kMinRetryDelay,
                                          kMaxRetryDelay + kOverloadDelayFactor * elapsed));
      if (delay >= kMaxRetryDelay && previous < kMaxRetryDelay) {
        spdlog::warn("cannot find the controller, and keeps trying: {}", error.what());
      }
    }
  }
}

}  // namespace chainkeeper
