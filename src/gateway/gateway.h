#pragma once

#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <future>
#include <thread>

#include "gateway/worker.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxGatewayThreadCount = 64;

struct GatewayThreadOptions {
  std::size_t count = 1;
  WorkerOptions worker;
  std::function<void(std::size_t index)> prepare_thread = [](std::size_t) {};
};

// Returns one thread for every four CPUs, at most 8 and `max_count`, and rounded down to a divisor
// of `partition_count`, so that each partition has one sender.
std::size_t choose_gateway_thread_count(std::size_t cpu_count, std::size_t max_count,
                                        std::uint32_t partition_count);

// Joins a pair of interfaces to a cluster, with one GatewayWorker in each of its threads. One other
// thread calls the methods, which rethrow the exception of a worker that has failed.
class Gateway {
 public:
  // `interfaces` outlives the gateway. Throws InputError or std::system_error.
  Gateway(InterfaceSet& interfaces, const ClusterAccess& access, const AddressPlan& plan,
          const GatewayThreadOptions& options);

  // Calls `visit` with each worker, in that worker's thread, one after the other.
  void visit_workers(const std::function<void(GatewayWorker&)>& visit);

  void throw_if_failed() const;

  // Adopts a newer description of the cluster, or a different cluster. `plan_expiry` is as in
  // Forwarder::set_plan.
  void update_cluster(const ClusterAccess& access, const AddressPlan& plan,
                      MonotonicTime plan_expiry);

  // Probes the idle partitions. Returns how many of all have given an outcome within `timeout`.
  std::uint32_t probe_partitions(Duration timeout);

  // Stops reading the interfaces, and delivers the packets in flight for at most `timeout`.
  void drain(Duration timeout);

  // Returns the counters. `registry` names the drop reasons of the functions.
  Json build_report(const FunctionRegistry& registry);

  const ClusterLayout& get_layout() const { return layout_; }
  std::size_t get_mtu(Side side) const {
    return threads_.front().worker->get_interfaces().get_mtu(side);
  }

 private:
  struct WorkerThread {
    void run_until_stopped(const std::stop_token& token);

    std::unique_ptr<GatewayWorker> worker;
    std::packaged_task<void()> task;  // The worker's thread owns it while `has_task` is set.
    std::atomic<bool> has_task = false;
    std::exception_ptr error;  // Constant once `has_failed` is set.
    std::atomic<bool> has_failed = false;
    std::jthread thread;
  };

  void report_stop(bool has_lost_packets);

  ClusterLayout layout_;
  EdgeRole role_;
  ProgressBoard board_;
  std::deque<HandoffQueue> queues_;
  std::deque<WorkerThread> threads_;
};

}  // namespace chainkeeper
