#include "launcher/supervisor.h"

#include <fcntl.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "control/controller_client.h"
#include "monitoring/target_file.h"

namespace chainkeeper {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kMinRestartInterval = 125ms;
constexpr Duration kMaxRestartInterval = 32s;
constexpr Duration kRequestTimeout = 120s;
constexpr Duration kDrainCheckTimeout = 2s;
constexpr Duration kStopTimeout = 20s;
constexpr int kMaxDownAttemptCount = 3;

// Stops a running cluster without saving. A repeated interrupt must not do that, because `timeout`
// and a closing terminal send theirs twice.
constexpr int kStopSignal = SIGQUIT;

std::atomic<bool> is_down_requested;
std::atomic<bool> is_stop_requested;

SupervisorReply stop_processes(LocalCluster& cluster, const StopProcesses& request) {
  std::vector<LocalProcess> processes = cluster.list_processes();
  std::erase_if(processes, [&](const LocalProcess& process) {
    return std::ranges::count(request.ids, process.id) == 0;
  });
  cluster.kill_processes(processes);
  SupervisorReply reply;
  for (const LocalProcess& process : processes) {
    remove_inherited_target_file(process.spec.name);
    reply.ids.push_back(process.id);
  }
  return reply;
}

// The timeout is short, because this thread also starts a crashed controller again.
bool is_known_as_drained(const LocalCluster& cluster, const NodeId& id) {
  try {
    ControllerClient client(cluster.get_etcd_endpoints(), kDrainCheckTimeout);
    return client.fetch_status().are_drained({id});
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot confirm that {} is drained: {}", to_string(id), error.what());
    return false;
  }
}

// Only the supervisor can check this directly before the kill: a request can wait for long.
bool can_restart(const LocalCluster& cluster, const RestartProcess& request, const NodeId& id) {
  if (request.must_be_drained && !is_known_as_drained(cluster, id)) return false;
  return std::ranges::all_of(cluster.list_processes(), [&](const LocalProcess& process) {
    return (process.kind != ProcessKind::kStore && process.kind != ProcessKind::kInstance) ||
           cluster.is_running(process) || std::ranges::count(request.ended_ids, process.id) > 0 ||
           process.id == id;
  });
}

SupervisorReply restart_process(LocalCluster& cluster, const RestartProcess& request,
                                std::vector<NodeId>& replaced_ids) {
  const auto list_named = [&] {
    std::vector<LocalProcess> processes = cluster.list_processes();
    std::erase_if(processes,
                  [&](const LocalProcess& process) { return process.spec.name != request.name; });
    return processes;
  };
  const std::vector<LocalProcess> named = list_named();
  if (named.empty()) throw std::runtime_error(fmt::format("`up` did not start {}", request.name));
  if (!can_restart(cluster, request, named.front().id)) return {};
  replaced_ids.push_back(named.front().id);
  cluster.kill_processes(named);
  cluster.restart_process(request.name);
  SupervisorReply reply;
  for (const LocalProcess& process : list_named()) reply.ids.push_back(process.id);
  return reply;
}

SupervisorReply start_control_plane(LocalCluster& cluster) {
  for (const LocalProcess& process : cluster.list_processes()) {
    if (process.kind != ProcessKind::kEtcd && process.kind != ProcessKind::kController) continue;
    cluster.restart_process(process.spec.name);
  }
  return {};
}

SupervisorReply list_ended_nodes(const LocalCluster& cluster, std::vector<NodeId> replaced_ids) {
  SupervisorReply reply{std::move(replaced_ids)};
  for (const LocalProcess& process : cluster.list_processes()) {
    if (!cluster.is_running(process)) reply.ids.push_back(process.id);
  }
  return reply;
}

template <typename Request>
std::vector<NodeId> call_supervisor(const NodeId& supervisor, const Request& request) {
  SocketTransport transport(kAnyLoopbackPort);
  const auto reply =
      exchange_messages<SupervisorReply>(transport, supervisor, request, kRequestTimeout);
  if (!reply) {
    throw std::runtime_error(
        "the supervisor of the local cluster does not answer; check first that "
        "$CHAINKEEPER_KEY_FILE is as for `up`");
  }
  if (!reply->error.empty()) throw std::runtime_error(reply->error);
  return reply->ids;
}

SupervisorReply start_instances(LocalCluster& cluster, const StartInstances& request) {
  SupervisorReply reply;
  const std::uint32_t count = std::min(request.count, kMaxInstanceCount);
  for (const LocalProcess& process : cluster.start_instances(request.segment, count)) {
    reply.ids.push_back(process.id);
  }
  return reply;
}

// Runs `down` as a child process, so that the supervisor keeps restarting the collector, for whose
// acknowledgements the save waits. After a successful save the child sends kStopSignal.
class DownProcess {
 public:
  DownProcess(const std::filesystem::path& executable, const ClusterDirectory& directory)
      : spec_{.name = "down",
              .program = executable,
              .arguments = {"chainkeeper", "down",
                            "--cluster-dir=" + directory.get_path().string()}},
        group_(directory.get_log_directory(), {}) {}

  void set_executable(const std::filesystem::path& executable) { spec_.program = executable; }

  bool is_running() const { return group_.is_running(process_.pid); }

  // An attempt fails if another command resumes the cluster meanwhile.
  void request_stop() { remaining_attempt_count_ = kMaxDownAttemptCount; }

  void start_if_due() {
    if (remaining_attempt_count_ == 0 || is_running()) return;
    --remaining_attempt_count_;
    spdlog::info("saving the state before the cluster stops; SIGQUIT (Ctrl-\\) stops it without");
    process_ = group_.start_process(spec_);
  }

  std::vector<std::string> get_failures() const { return group_.get_crashes(); }

 private:
  ProcessSpec spec_;
  ProcessGroup group_;
  StartedProcess process_;
  int remaining_attempt_count_ = 0;
};

// Each crash is kept and logged, so a collector that keeps failing starts ever less often.
class CollectorRestarter {
 public:
  explicit CollectorRestarter(std::filesystem::path events_directory)
      : events_directory_(std::move(events_directory)) {}

  void restart_if_due(LocalCluster& cluster, MonotonicTime now) {
    const Duration elapsed = now - start_time_;
    if (elapsed < interval_ || !cluster.start_collector(events_directory_)) return;
    interval_ = elapsed > 2 * kMaxRestartInterval ? kMinRestartInterval
                                                  : std::min(2 * interval_, kMaxRestartInterval);
    start_time_ = now;
  }

 private:
  std::filesystem::path events_directory_;
  MonotonicTime start_time_;
  Duration interval_ = kMinRestartInterval;
};

void log_new_errors(const std::vector<std::string>& errors, std::size_t& logged_count) {
  for (; logged_count < errors.size(); ++logged_count) spdlog::error("{}", errors[logged_count]);
}

// A full disk or process table must not end the cluster, whose flows are only in memory.
void start_due_processes(LocalCluster& cluster, DownProcess& down, CollectorRestarter& collector) {
  try {
    if (is_down_requested.exchange(false)) down.request_stop();
    down.start_if_due();
    collector.restart_if_due(cluster, get_monotonic_time());
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

void serve_until_stopped(LocalCluster& cluster, SocketTransport& transport, DownProcess& down,
                         CollectorRestarter& collector, FileDescriptor& start_lock) {
  std::vector<NodeId> replaced_ids;
  FileDescriptor executable;
  const auto set_executable = [&](const std::string& path) {
    executable = FileDescriptor(
        check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + path));
    const std::string descriptor_path = fmt::format("/proc/self/fd/{}", executable.get());
    cluster.set_executable(descriptor_path);
    down.set_executable(descriptor_path);
  };
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    SupervisorReply reply;
    try {
      const bool is_request = dispatch(
          message,
          [&](const StartInstances& request) { reply = start_instances(cluster, request); },
          [&](const StopProcesses& request) { reply = stop_processes(cluster, request); },
          [&](const SetExecutable& request) { set_executable(request.path); },
          [&](const RestartProcess& request) {
            reply = restart_process(cluster, request, replaced_ids);
          },
          [&](const CheckLibraries&) { cluster.check_libraries(); },
          [&](const StartControlPlane&) { reply = start_control_plane(cluster); },
          [&](const ListEndedNodes&) { reply = list_ended_nodes(cluster, replaced_ids); });
      if (!is_request) return;
    } catch (const std::exception& error) {
      reply.error = error.what();
    }
    transport.send_message(from, reply);
  });
  std::size_t crash_count = 0;
  std::size_t down_failure_count = 0;
  while (!is_stop_requested) {
    start_due_processes(cluster, down, collector);
    if (!down.is_running() && !is_stop_requested) start_lock = {};
    transport.run_once(receiver, kCheckInterval);
    log_new_errors(cluster.get_crashes(), crash_count);
    log_new_errors(down.get_failures(), down_failure_count);
  }
}

}  // namespace

void run_supervisor(const LoadedChain& chain, const ClusterDirectory& initial_directory,
                    LocalClusterOptions options, FileDescriptor& start_lock,
                    const std::function<void(const SocketAddress& etcd)>& handle_ready) {
  const ClusterDirectory directory = initial_directory.follow_renames();
  const absl::Cleanup remove_files = [&] { directory.remove_runtime_files(); };
  const InterruptCleanup cleanup([&] { directory.remove_runtime_files(); });
  options.log_directory = directory.get_log_directory();
  options.program_directory = directory.get_program_directory();
  options.processes_path = directory.get_processes_path();
  options.credentials_directory = directory.get_credentials_directory();
  options.data_directory = directory.get_stores_directory();
  options.events_directory = directory.get_events_directory();
  if (!options.restarts_from_disks) directory.remove_stores();
  // It runs once the store nodes have ended. Their state is then saved, or is meant to be
  // discarded.
  const absl::Cleanup remove_stores = [&] {
    try {
      if (is_stop_requested) directory.remove_stores();
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
    }
  };
  LocalCluster cluster(chain, options);
  SocketTransport transport(kAnyLoopbackPort);
  transport.accept_any_protocol();  // This process keeps its program through every upgrade.
  DownProcess down(options.executable, directory);
  take_over_interrupts([](int) { is_down_requested = true; });
  std::signal(kStopSignal, [](int) { is_stop_requested = true; });
  // No edge or collector could find the cluster so far, so a failed start leaves the set valid.
  // After the mark, no failure may end the cluster.
  const SocketAddress etcd = cluster.get_etcd_endpoints().front().address;
  directory.write_endpoints({etcd, transport.get_id()}, [&] {
    directory.mark_cluster_started();
    if (options.restorer != nullptr) options.restorer->mark_set_consumed();
  });
  CollectorRestarter collector(directory.get_events_directory());
  start_due_processes(cluster, down, collector);
  handle_ready(etcd);
  serve_until_stopped(cluster, transport, down, collector, start_lock);
  // The child `down` and its lock end before this process, for which another `down` must wait.
  if (down.is_running() && !start_lock.is_open()) start_lock = directory.acquire_start_lock();
  // The next cluster may have fewer instances. It replaces the files of the other processes.
  for (const LocalProcess& process : cluster.list_processes()) {
    if (process.kind == ProcessKind::kInstance) remove_inherited_target_file(process.spec.name);
  }
}

void stop_supervisor(const ClusterDirectory& directory, pid_t supervisor) {
  const MonotonicTime deadline = get_monotonic_time() + kStopTimeout;
  while (directory.find_supervisor() == supervisor) {
    const int signal = directory.find_endpoints() ? kStopSignal : SIGTERM;
    if (kill(supervisor, get_monotonic_time() < deadline ? signal : SIGKILL) != 0 &&
        errno != ESRCH) {
      check_system_call(-1, fmt::format("cannot stop process {}", supervisor));
    }
    std::this_thread::sleep_for(10ms);
  }
}

std::vector<NodeId> request_instances(const NodeId& supervisor, const std::string& segment,
                                      std::uint32_t count) {
  return call_supervisor(supervisor, StartInstances{segment, count});
}

std::optional<NodeId> request_restart(const NodeId& supervisor, const RestartProcess& request) {
  const std::vector<NodeId> ids = call_supervisor(supervisor, request);
  if (ids.empty()) return std::nullopt;
  return ids.front();
}

std::vector<NodeId> request_stop(const NodeId& supervisor, const std::vector<NodeId>& ids) {
  return call_supervisor(supervisor, StopProcesses{ids});
}

void request_library_check(const NodeId& supervisor) {
  try {
    call_supervisor(supervisor, CheckLibraries{});
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("a new instance could not join the cluster: {}", error.what()));
  }
}

void request_control_plane(const NodeId& supervisor) {
  call_supervisor(supervisor, StartControlPlane{});
}

std::vector<NodeId> request_ended_nodes(const NodeId& supervisor) {
  return call_supervisor(supervisor, ListEndedNodes{});
}

void request_executable(const NodeId& supervisor, const std::string& path) {
  call_supervisor(supervisor, SetExecutable{path});
}

std::vector<std::string> list_process_names(const ClusterDirectory& directory) {
  std::vector<std::string> names;
  for (const nlohmann::json& process :
       nlohmann::json::parse(std::ifstream(directory.get_processes_path()))) {
    names.push_back(process.at("name"));
  }
  return names;
}

}  // namespace chainkeeper
