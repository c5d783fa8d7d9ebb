#pragma once

#include <atomic>
#include <future>
#include <vector>

#include "control/controller_client.h"
#include "launcher/fault_schedule.h"
#include "launcher/local_cluster.h"

namespace chainkeeper {

// What the concurrent faults of one schedule share.
struct FaultContext {
  LocalCluster& cluster;
  std::shared_future<void> cancellation;
  std::atomic<int> control_plane_restart_count = 0;  // Of etcd and controllers, in progress.
  std::atomic<std::size_t> skipped_count =
      0;  // Faults that were abandoned before they had an effect.
};

// Carries out one fault, in the calling thread.
class FaultTask {
 public:
  // Requests to the controller keep the order of the schedule: this task's waits for
  // `previous_request`.
  FaultTask(FaultContext& context, const Fault& fault, std::shared_future<void> previous_request)
      : context_(context), fault_(fault), previous_request_(std::move(previous_request)) {}

  // Each is ready once the step has happened, or this task has been destroyed.
  std::future<void> get_injection() { return injection_.get_future(); }
  std::future<void> get_request() { return request_.get_future(); }

  bool needs_controller() const;

  // Throws std::runtime_error.
  void run_fault();

 private:
  void run_action();
  std::vector<LocalProcess> wait_for_targets() const;
  void restart_processes(const std::vector<LocalProcess>& processes);
  void pause_processes(const std::vector<LocalProcess>& processes);
  void pause_repeatedly(const std::vector<LocalProcess>& processes);
  template <typename Message>
  void send_for_duration(const std::vector<LocalProcess>& processes, const Message& message);
  void scale_segment(ControllerClient& client, std::uint32_t count);
  void move_partitions(ControllerClient& client);
  void wait_for_segment(ControllerClient& client) const;
  void drain_nodes(ControllerClient& client);
  void wait_for_nodes(ControllerClient& client, const std::vector<LocalProcess>& nodes) const;
  void check_control_plane() const;
  void sleep_for(Duration duration) const;

  FaultContext& context_;
  const Fault& fault_;
  std::shared_future<void> previous_request_;
  std::promise<void> injection_;
  std::promise<void> request_;
  bool has_effect_ = false;  // The controller has accepted the request, or none is needed.
};

}  // namespace chainkeeper
