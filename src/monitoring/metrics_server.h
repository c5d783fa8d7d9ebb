#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "base/node_id.h"
#include "monitoring/http_server.h"
#include "monitoring/metric_set.h"

namespace chainkeeper {

// Serves /metrics. The event loop only copies its counters when a scrape asks; sockets and
// formatting stay on this object's threads. A loop that does not answer within 2 s gives HTTP 503.
class MetricsServer {
 public:
  // Owns a copy of the counters, and runs on a thread of the server.
  using Snapshot = std::function<void(MetricSet& metrics)>;

  // Port 0 selects a free port. Throws std::runtime_error.
  explicit MetricsServer(const SocketAddress& address);

  const SocketAddress& get_address() const { return server_.get_address(); }

  // The event loop calls this in each iteration, and publish_snapshot if it returns true.
  bool is_snapshot_requested() const { return is_requested_.load(std::memory_order_relaxed); }
  void publish_snapshot(Snapshot snapshot);

 private:
  // Returns null after the timeout.
  std::shared_ptr<const Snapshot> request_snapshot();
  HttpResponse make_response();

  std::atomic<bool> is_requested_ = false;
  std::mutex mutex_;
  std::condition_variable publication_;
  std::shared_ptr<const Snapshot> snapshot_;
  HttpServer server_;
};

}  // namespace chainkeeper
