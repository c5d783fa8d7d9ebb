// The endpoints of `api`, which docs/openapi.json specifies.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <semaphore>
#include <span>
#include <string_view>
#include <vector>

#include "cli/cluster_options.h"
#include "cli/shared_edge.h"
#include "management/function_querier.h"
#include "management/https_server.h"
#include "management/request_target.h"
#include "management/tokens.h"

namespace chainkeeper {

// Any other InputError gives status 400, and any other exception 503.
class HttpError : public std::runtime_error {
 public:
  HttpError(unsigned status, const std::string& message)
      : std::runtime_error(message), status_(status) {}

  unsigned get_status() const { return status_; }

 private:
  unsigned status_;
};

// Bounds the number of concurrent requests of one kind.
class RequestLimit {
 public:
  struct SlotReleaser {
    void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
  };
  using Slot = std::unique_ptr<std::counting_semaphore<>, SlotReleaser>;

  explicit RequestLimit(std::ptrdiff_t max_count) : max_count_(max_count), slots_(max_count) {}

  // Throws HttpError if none becomes free soon.
  Slot acquire_slot();

 private:
  std::ptrdiff_t max_count_;
  std::counting_semaphore<> slots_;
};

// What the requests share. None of it outlasts the process.
struct ApiContext {
  void poll_idle_queriers() {
    const std::lock_guard lock(mutex);
    for (const auto& querier : idle_queriers) querier->run_idle(0s);
  }

  const FunctionRegistry& registry;
  ClusterOptions cluster;
  EtcdEndpoints etcd;
  std::vector<std::filesystem::path> event_directories;
  SharedEdge& edge;
  StatusCache statuses{etcd, 6s, [this] { return edge.get_cluster(); }};
  RequestLimit querier_limit{128};  // Each querier has its own sockets.
  std::atomic<std::uint32_t> next_audit_partition = 0;
  std::mutex mutex;  // For the next.
  std::vector<std::unique_ptr<FunctionQuerier>> idle_queriers;
};

struct ApiRequest {
  HttpsRequest header;
  Token token;
  std::map<std::string, std::string> parameters;  // Only those of ApiEndpoint::parameter_names.
  std::string address;                            // From the path.
  std::string_view body;
  MonotonicTime arrival_time;  // As in HttpsBody.
};

struct ApiEndpoint {
  std::string_view method;
  std::string_view path;
  Role role;  // `admin` has every role, and every role includes `viewer`.
  HttpsResponse (*respond)(ApiContext& context, const ApiRequest& request);
  std::vector<std::string_view> parameter_names;
  bool is_costly = false;  // It can take seconds of CPU time, or much memory.
  std::size_t max_body_byte_count = 4096;
};

// Of two patterns that match a path, the first counts.
std::span<const ApiEndpoint> list_endpoints();

}  // namespace chainkeeper
