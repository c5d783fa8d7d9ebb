#include "monitoring/metrics_server.h"

#include <fmt/core.h>
#include <httplib.h>

#include "base/monotonic_time.h"
#include "chainkeeper/address.h"

namespace chainkeeper {
namespace {

constexpr auto kSnapshotTimeout = 2s;
constexpr std::size_t kThreadCount = 2;

}  // namespace

MetricsServer::MetricsServer(const SocketAddress& address)
    : address_(address), server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  // An idle connection would occupy a thread.
  server_->set_keep_alive_max_count(1);
  server_->set_payload_max_length(0);
  // The default is SO_REUSEPORT, with which two nodes would share one port without an error.
  server_->set_socket_options([](int socket) {
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server_->Get("/metrics", [this](const httplib::Request&, httplib::Response& response) {
    const std::shared_ptr<const Snapshot> snapshot = request_snapshot();
    if (!snapshot) {
      response.status = 503;
      return response.set_content("the event loop does not answer\n", "text/plain");
    }
    MetricSet metrics;
    (*snapshot)(metrics);
    response.set_content(metrics.format_text(), "text/plain; version=0.0.4; charset=utf-8");
  });

  const std::string host = to_string(IpAddress::from_ipv4(address.ip));
  const int port = address.port == 0                           ? server_->bind_to_any_port(host)
                   : server_->bind_to_port(host, address.port) ? address.port
                                                               : -1;
  if (port < 0) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot serve metrics on {}", to_string(address)));
  }
  address_.port = port;
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // Until then stop() has no effect.
  while (!server_->is_running()) std::this_thread::sleep_for(1ms);
}

MetricsServer::~MetricsServer() { server_->stop(); }

void MetricsServer::publish_snapshot(Snapshot snapshot) {
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::make_shared<const Snapshot>(std::move(snapshot));
  is_requested_ = false;
  publication_.notify_all();
}

std::shared_ptr<const MetricsServer::Snapshot> MetricsServer::request_snapshot() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Snapshot> previous = snapshot_;
  is_requested_ = true;
  const bool is_new =
      publication_.wait_for(lock, kSnapshotTimeout, [&] { return snapshot_ != previous; });
  return is_new ? snapshot_ : nullptr;
}

}  // namespace chainkeeper
