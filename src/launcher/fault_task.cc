#include "launcher/fault_task.h"

#include <algorithm>
#include <random>

#include <spdlog/spdlog.h>

#include "launcher/fault_targets.h"

namespace chainkeeper {
namespace {

constexpr Duration kTargetTimeout = 10s;
constexpr Duration kOperationTimeout = 300s;

// Ends a fault early, without an error.
class FaultAbandoned : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

bool is_control_plane(const LocalProcess& process) {
  return process.kind == ProcessKind::kEtcd || process.kind == ProcessKind::kController;
}

// No operation can complete then, so waiting for one would only delay the end of the run.
bool has_lost_group(const ClusterStatus& status) {
  return std::ranges::any_of(
      status.groups, [](const GroupStatus& group) { return group.health == GroupHealth::kLost; });
}

// Returns the length of a process's next pause if `is_paused`, and otherwise the time until then.
Duration draw_phase_duration(const Fault& fault, bool is_paused, std::mt19937& random) {
  const auto scale = [](Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  };
  if (fault.action == FaultAction::kThrottle) {
    return scale(fault.period, is_paused ? 1 - fault.fraction : fault.fraction);
  }
  if (is_paused) return fault.pause_duration;
  return scale(fault.period - fault.pause_duration,
               std::uniform_real_distribution(0.0, 2.0)(random));
}

ClusterStatus wait_for_layout(ControllerClient& client) {
  return client.wait_for_status(
      [](const ClusterStatus& status) { return status.layout.has_value(); },
      "the controller found the cluster");
}

}  // namespace

bool FaultTask::needs_controller() const {
  return fault_.action == FaultAction::kScale || fault_.action == FaultAction::kMove ||
         fault_.action == FaultAction::kDrain || fault_.action == FaultAction::kAddStore;
}

void FaultTask::run_fault() {
  try {
    run_action();
  } catch (const FaultAbandoned& reason) {
    if (!has_effect_) ++context_.skipped_count;
    spdlog::warn("{} did not {}: {}", format_fault(fault_), has_effect_ ? "complete" : "run",
                 reason.what());
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} failed: {}", format_fault(fault_), error.what()));
  }
}

void FaultTask::run_action() {
  if (needs_controller()) {
    injection_.set_value();
    if (previous_request_.valid()) previous_request_.wait();
    ControllerClient client(context_.cluster.get_etcd_endpoints(), kOperationTimeout,
                            [this] { check_control_plane(); });
    if (fault_.action == FaultAction::kDrain) return drain_nodes(client);
    if (fault_.action == FaultAction::kAddStore) {
      has_effect_ = true;
      return wait_for_nodes(client, {context_.cluster.add_store()});
    }
    if (fault_.action == FaultAction::kScale) scale_segment(client, fault_.instance_count);
    if (fault_.action == FaultAction::kMove) move_partitions(client);
    has_effect_ = true;
    request_.set_value();
    return wait_for_segment(client);
  }
  const std::vector<LocalProcess> targets = wait_for_targets();
  has_effect_ = true;
  if (fault_.action == FaultAction::kKill) return context_.cluster.kill_processes(targets);
  if (fault_.action == FaultAction::kRestart) return restart_processes(targets);
  if (fault_.action == FaultAction::kWithholdCommits) {
    return send_for_duration(targets, WithholdCommits{fault_.duration});
  }
  if (fault_.action == FaultAction::kThrottle || fault_.action == FaultAction::kRandomPauses) {
    return pause_repeatedly(targets);
  }
  // To its clients, a stopped etcd is the same as one that is cut off.
  if (fault_.action == FaultAction::kPause || targets.front().kind == ProcessKind::kEtcd) {
    return pause_processes(targets);
  }
  send_for_duration(
      targets, InjectIsolation{fault_.duration,
                               /*blocks_input=*/fault_.direction != IsolationDirection::kOutbound,
                               /*blocks_output=*/fault_.direction != IsolationDirection::kInbound});
}

std::vector<LocalProcess> FaultTask::wait_for_targets() const {
  const MonotonicTime deadline = get_monotonic_time() + kTargetTimeout;
  while (get_monotonic_time() < deadline) {
    std::vector<LocalProcess> targets = find_target_processes(context_.cluster, fault_.target);
    if (!targets.empty()) return targets;
    sleep_for(5ms);
  }
  throw std::runtime_error("no process matches the target");
}

void FaultTask::restart_processes(const std::vector<LocalProcess>& processes) {
  const int control_plane_count = std::ranges::count_if(processes, is_control_plane);
  context_.control_plane_restart_count += control_plane_count;
  context_.cluster.kill_processes(processes);
  injection_.set_value();
  sleep_for(fault_.duration);
  for (const LocalProcess& process : processes) context_.cluster.restart_process(process.spec.name);
  context_.control_plane_restart_count -= control_plane_count;
}

void FaultTask::pause_processes(const std::vector<LocalProcess>& processes) {
  for (const LocalProcess& process : processes) context_.cluster.pause_process(process);
  injection_.set_value();
  context_.cancellation.wait_for(fault_.duration);
  for (const LocalProcess& process : processes) context_.cluster.resume_process(process);
}

void FaultTask::pause_repeatedly(const std::vector<LocalProcess>& processes) {
  struct Target {
    const LocalProcess* process = nullptr;
    MonotonicTime signal_time;
    bool is_paused = false;
  };
  std::mt19937 random(generate_random_id());
  const MonotonicTime start_time = get_monotonic_time();
  const MonotonicTime end_time = start_time + fault_.duration;
  std::vector<Target> targets;
  targets.reserve(processes.size());
  for (const LocalProcess& process : processes) {
    targets.push_back({&process, start_time + draw_phase_duration(fault_, false, random)});
  }
  injection_.set_value();
  while (true) {
    Target& next = *std::ranges::min_element(targets, {}, &Target::signal_time);
    const auto status = context_.cancellation.wait_until(std::min(next.signal_time, end_time));
    if (status == std::future_status::ready || next.signal_time >= end_time) break;
    next.is_paused = !next.is_paused;
    next.is_paused ? context_.cluster.pause_process(*next.process)
                   : context_.cluster.resume_process(*next.process);
    next.signal_time += draw_phase_duration(fault_, next.is_paused, random);
  }
  for (const Target& target : targets) {
    if (target.is_paused) context_.cluster.resume_process(*target.process);
  }
}

template <typename Message>
void FaultTask::send_for_duration(const std::vector<LocalProcess>& processes,
                                  const Message& message) {
  SocketTransport transport(kAnyLoopbackPort);
  for (const LocalProcess& process : processes) {
    if (context_.cluster.is_running(process)) transport.send_message(process.id, message);
  }
  transport.flush();
  injection_.set_value();
  MessageReceiver receiver([](const NodeId&, ByteView) {});
  const MonotonicTime end_time = get_monotonic_time() + fault_.duration;
  while (get_monotonic_time() < end_time) {
    transport.run_once(receiver, 10ms);
    sleep_for({});
  }
}

// The new instances register first, so that the partitions are placed only once.
void FaultTask::scale_segment(ControllerClient& client, std::uint32_t count) {
  const std::uint32_t drained_count =
      wait_for_layout(client).count_drained_instances(fault_.target.index);
  wait_for_nodes(client,
                 context_.cluster.start_instances(fault_.target.name, count + drained_count));
  client.send_request(ScaleRequest{fault_.target.name, count});
}

void FaultTask::move_partitions(ControllerClient& client) {
  const std::size_t segment = fault_.target.index;
  while (true) {
    const ClusterStatus status = wait_for_layout(client);
    const SegmentPlacement& placement = status.segments[segment].placement;
    if (placement.instances.size() < 2) {
      scale_segment(client, 2);
      sleep_for(100ms);  // The second instance may be paused or cut off.
      continue;
    }
    try {
      return client.send_request(make_move_request(
          status, segment, choose_partitions(placement, fault_.fraction, {}), {}));
    } catch (const InputError& error) {
      // Another fault has removed a target since the status was read.
      spdlog::info("{} starts again: {}", format_fault(fault_), error.what());
    }
  }
}

void FaultTask::wait_for_segment(ControllerClient& client) const {
  const auto is_done = [&](const ClusterStatus& status) {
    if (!status.layout) return false;
    const SegmentStatus& segment = status.segments[fault_.target.index];
    return segment.is_settled() || has_lost_group(status);
  };
  client.wait_for_status(is_done, "every partition ran on its new instance");
}

void FaultTask::drain_nodes(ControllerClient& client) {
  const std::vector<LocalProcess> nodes = wait_for_targets();
  wait_for_nodes(client, nodes);
  DrainRequest request;
  for (const LocalProcess& node : nodes) request.nodes.push_back(node.id);
  client.send_request(request);
  has_effect_ = true;
  request_.set_value();
  const auto is_done = [&](const ClusterStatus& status) {
    return status.are_drained(request.nodes) || has_lost_group(status);
  };
  client.wait_for_status(is_done, "the nodes were drained");
}

void FaultTask::wait_for_nodes(ControllerClient& client,
                               const std::vector<LocalProcess>& nodes) const {
  const auto is_done = [&](const ClusterStatus& status) {
    return status.layout && std::ranges::all_of(nodes, [&](const LocalProcess& node) {
             return status.find_node(node.id) != nullptr || !context_.cluster.is_running(node);
           });
  };
  client.wait_for_status(is_done, "the nodes reported to the controller");
}

void FaultTask::check_control_plane() const {
  sleep_for({});
  const bool was_restarting = context_.control_plane_restart_count > 0;
  const std::vector<LocalProcess> processes = context_.cluster.list_processes();
  for (const ProcessKind kind : {ProcessKind::kController, ProcessKind::kEtcd}) {
    const bool is_running = std::ranges::any_of(processes, [&](const LocalProcess& process) {
      return process.kind == kind && context_.cluster.is_running(process);
    });
    if (is_running || was_restarting || context_.control_plane_restart_count > 0) continue;
    throw FaultAbandoned(kind == ProcessKind::kEtcd ? "etcd is dead" : "the controller is dead");
  }
}

void FaultTask::sleep_for(Duration duration) const {
  if (context_.cancellation.wait_for(duration) == std::future_status::ready) {
    throw FaultAbandoned("the run has ended");
  }
}

}  // namespace chainkeeper
