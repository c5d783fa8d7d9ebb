#include "monitoring/metrics_server.h"

#include "base/monotonic_time.h"
#include "monitoring/background_log.h"

namespace chainkeeper {
namespace {

constexpr auto kSnapshotTimeout = 2s;

}  // namespace

MetricsServer::MetricsServer(const SocketAddress& address)
    : server_(address, "/metrics", [this] { return make_response(); }) {}

HttpResponse MetricsServer::make_response() {
  const std::shared_ptr<const Snapshot> snapshot = request_snapshot();
  if (!snapshot) return {.status = 503, .body = "the event loop does not answer\n"};
  MetricSet metrics;
  metrics.add_sample("log_dropped_lines_total", "Log lines that standard error did not take.",
                     get_dropped_log_line_count());
  (*snapshot)(metrics);
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = metrics.format_text()};
}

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
