#include "launcher/local_cluster.h"

#include <set>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "control/controller_client.h"
#include "launcher/host_nodes.h"
#include "launcher/kept_programs.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

// Loading a large rule set on every instance of a small machine takes minutes.
constexpr Duration kStartTimeout = 900s;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kLastReportTimeout = 5ms;
// The controller waits 30 s for missing disks before it adopts their cluster.
constexpr Duration kAdoptionTimeout = 60s;
constexpr Duration kLostGroupTimeout = 5s;

bool is_node(const LocalProcess& process) { return process.host.has_value(); }

bool is_cluster_ready(const ClusterStatus& status) {
  for (const NodeStatus& node : status.nodes) {
    if (!node.error.empty()) throw std::runtime_error(node.name + ": " + node.error);
    if (node.disk.has_failed) throw std::runtime_error(node.name + ": " + node.disk.alarm);
  }
  return status.is_converged && status.is_redundant();
}

std::filesystem::path create_log_directory(const LocalClusterOptions& options,
                                           const TemporaryDirectory& fallback) {
  if (options.log_directory.empty()) return fallback.get_path();
  std::filesystem::create_directories(options.log_directory);
  return options.log_directory;
}

std::string format_duration_flag(std::string_view name, Duration value) {
  return fmt::format("--{}={}us", name, value / 1us);
}

}  // namespace

std::string get_controller_name(std::uint32_t index) {
  return index == 0 ? "controller" : fmt::format("controller:{}", index);
}

LocalCluster::LocalCluster(const LoadedChain& chain, const LocalClusterOptions& options)
    : config_(chain.config),
      options_(options),
      credentials_(options.credentials_directory.empty() ? directory_.get_path()
                                                         : options.credentials_directory,
                   etcd_.get_address()),
      group_(create_log_directory(options, directory_), options.processes_path) {
  directory_.prevent_cleanup();
  std::vector<LocalProcess> processes{{ProcessKind::kEtcd, make_empty_etcd_spec()}};
  for (std::uint32_t index = 0; index < options.controller_count; ++index) {
    processes.push_back(
        make_process(ProcessKind::kController, get_controller_name(index), "controller"));
  }
  for (std::uint32_t index = 0; index < config_.cluster.store_node_count ||
                                std::filesystem::exists(get_store_directory(index));
       ++index) {
    processes.push_back(make_node(ProcessKind::kStore, "store", 0));
  }
  if (options.restarts_from_disks) {
    start_processes(std::move(processes));
    start_collector(options.events_directory);
    restart_cluster();
    group_.publish_list();
    return;
  }
  if (options.restorer != nullptr) config_.segments = options.restorer->get_segments();
  for (std::size_t segment = 0; segment < config_.segments.size(); ++segment) {
    // Those beyond `instances` are the autoscaler's spares.
    const SegmentConfig& config = config_.segments[segment];
    const std::uint32_t count = std::max(config.instance_count, config.scaling.max_instance_count);
    for (std::uint32_t index = 0; index < count; ++index) {
      processes.push_back(make_instance(config.name));
    }
  }
  initialize_cluster(chain, std::ranges::count_if(start_processes(std::move(processes)), is_node));
  group_.publish_list();
}

ClusterAccess LocalCluster::get_access() const {
  ClusterAccess access = initial_access_;
  for (const LocalProcess& process : list_processes()) {
    if (process.kind == ProcessKind::kStore) access.store_addresses.push_back(process.id.address);
  }
  return access;
}

std::vector<NodeReport> LocalCluster::collect_reports() {
  const std::vector<NodeId> responders = refresh_reports(list_processes(), kReportTimeout);
  const std::scoped_lock lock(mutex_);
  std::vector<NodeReport> reports;
  for (const auto& [id, report] : last_reports_) {
    reports.push_back(report);
    if (contains_node(responders, id)) continue;
    reports.back().replicas.clear();
    reports.back().heap_byte_count = 0;
  }
  return reports;
}

std::vector<LocalProcess> LocalCluster::list_processes() const {
  const std::scoped_lock lock(mutex_);
  return processes_;
}

void LocalCluster::kill_processes(const std::vector<LocalProcess>& processes) {
  refresh_reports(processes, kLastReportTimeout);
  for (const LocalProcess& process : processes) group_.kill_process(process.pid);
}

void LocalCluster::set_executable(const std::filesystem::path& executable) {
  const std::scoped_lock lock(start_mutex_);
  keep_running_program(options_.program_directory, options_.build);
  options_.executable = executable;
}

// This process still has the libraries with which it started, so only a new one can tell.
void LocalCluster::check_libraries() {
  const std::scoped_lock lock(start_mutex_);
  ProcessSpec spec = make_process(ProcessKind::kInstance, "library-check", "instance").spec;
  spec.arguments.emplace_back("--check-libraries");
  const std::filesystem::path log_directory = create_log_directory(options_, directory_);
  std::filesystem::remove(log_directory / (spec.name + ".log"));
  ProcessGroup group(log_directory, {});
  const StartedProcess process = group.start_process(spec);
  while (group.is_running(process.pid)) std::this_thread::sleep_for(10ms);
  if (!group.has_succeeded(process.pid)) throw std::runtime_error(group.get_crashes().at(0));
}

bool LocalCluster::restart_process(const std::string& name) {
  const std::scoped_lock lock(start_mutex_);
  for (LocalProcess& process : list_processes()) {
    if (process.spec.name != name || is_running(process)) continue;
    process.spec.program = options_.executable;
    if (process.kind == ProcessKind::kEtcd) {
      // The new process needs the ports of the old one.
      group_.wait_for_exit(process.pid);
      process.spec = make_empty_etcd_spec();
    }
    start_processes({process});
    return true;
  }
  return false;
}

std::vector<LocalProcess> LocalCluster::start_instances(const std::string& segment,
                                                        std::uint32_t count) {
  const std::scoped_lock lock(start_mutex_);

  const std::size_t running_count =
      std::ranges::count_if(list_processes(), [&](const LocalProcess& process) {
        return process.kind == ProcessKind::kInstance && process.spec.role == segment &&
               is_running(process);
      });
  std::vector<LocalProcess> instances;
  while (running_count + instances.size() < count) instances.push_back(make_instance(segment));
  return start_processes(std::move(instances));
}

LocalProcess LocalCluster::add_store() {
  const std::scoped_lock lock(start_mutex_);
  return start_processes({make_node(ProcessKind::kStore, "store", 0)}).front();
}

bool LocalCluster::start_collector(const std::filesystem::path& events_directory) {
  const std::scoped_lock lock(start_mutex_);
  const auto is_running_collector = [&](const LocalProcess& process) {
    return process.kind == ProcessKind::kCollector && is_running(process);
  };
  if (std::ranges::any_of(list_processes(), is_running_collector)) return false;
  LocalProcess process = make_process(ProcessKind::kCollector, "collector", "collector");
  process.spec.arguments.push_back("--events-dir=" + events_directory.string());
  start_processes({process});
  return true;
}

ProcessSpec LocalCluster::make_empty_etcd_spec() {
  // A cleaner of temporary files may have removed it. etcd creates it again, with mode 700.
  return etcd_.make_process_spec(
      directory_.get_path() / fmt::format("etcd-{}", etcd_start_count_++),
      credentials_.get_etcd_endpoint().tls_files);
}

LocalProcess LocalCluster::make_process(ProcessKind kind, const std::string& name,
                                        const std::string& command) {
  LocalProcess process{
      kind,
      {.name = name,
       .role = name.substr(0, name.rfind(':')),
       .program = options_.executable,
       .arguments = {"chainkeeper", command, "--etcd=" + to_string(etcd_.get_address())}}};
  if (kind != ProcessKind::kCollector) {
    process.spec.arguments.insert(process.spec.arguments.end(),
                                  {"--name=" + name, "--allow-fault-injection"});
  }
  if (kind == ProcessKind::kController && options_.restarts_from_disks) {
    process.spec.arguments.emplace_back("--restart-paused-cluster");
  }
  return process;
}

// Takes the next name of `role`, and the next failure domain in turn from `first_host`.
LocalProcess LocalCluster::make_node(ProcessKind kind, const std::string& role,
                                     std::uint32_t first_host) {
  const std::uint32_t index = name_counts_[role]++;
  const std::string name = fmt::format("{}:{}", role, index);
  LocalProcess node = make_process(kind, name, kind == ProcessKind::kStore ? "store" : "instance");
  node.host = (first_host + index) % config_.cluster.host_count;
  const Timeouts& timeouts = options_.timeouts;
  node.spec.arguments.insert(
      node.spec.arguments.end(),
      {fmt::format("--failure-domain=host:{}", *node.host),
       fmt::format("--prefault={}", kind == ProcessKind::kStore
                                        ? options_.store_prefault_mebibytes
                                        : options_.instance_prefault_mebibytes),
       format_duration_flag("busy-poll", options_.busy_poll_duration),
       format_duration_flag("heartbeat-interval", timeouts.heartbeat_interval),
       format_duration_flag("failure-timeout", timeouts.failure_timeout),
       format_duration_flag("stall-timeout", timeouts.stall_timeout),
       format_duration_flag("edge-timeout", timeouts.edge_timeout)});
  if (kind == ProcessKind::kInstance && !options_.program_directory.empty()) {
    node.spec.arguments.push_back("--program-dir=" + options_.program_directory.string());
  }
  if (kind == ProcessKind::kStore) {
    node.spec.arguments.push_back(options_.is_memory_only
                                      ? "--memory-only"
                                      : "--data-dir=" + get_store_directory(index).string());
    const std::uint32_t store_count = config_.cluster.store_node_count;
    if (index < store_count && index + options_.shard_store_count >= store_count) {
      node.spec.arguments.emplace_back("--shards-only");
    }
  }
  if (!options_.cpus.empty()) {
    const std::uint32_t cpu = node.cpu.emplace(choose_cpu(name));
    node.spec.arguments.push_back(fmt::format("--cpu={}", cpu));
    // Nodes that share a CPU yield to each other, which need not work between sessions.
    node.spec.has_own_session = options_.has_dedicated_cpus &&
                                std::ranges::count(options_.cpus, cpu) == 1 &&
                                (kind != ProcessKind::kStore || !options_.shares_store_cpus);
  }
  return node;
}

std::uint32_t LocalCluster::choose_cpu(const std::string& name) {
  const std::vector<std::uint32_t>& cpus = options_.cpus;
  const std::size_t index = cpus_by_name_.size();
  if (index < cpus.size()) return cpus_by_name_[name] = cpus[index];
  std::map<std::uint32_t, int> node_counts;
  for (const auto& [other, cpu] : cpus_by_name_) ++node_counts[cpu];
  for (const LocalProcess& process : list_processes()) {
    if (process.cpu && !is_running(process)) --node_counts[*process.cpu];
  }
  // The last CPUs are those of instances.
  return cpus_by_name_[name] = *std::ranges::min_element(
             cpus.rbegin(), cpus.rend(), {}, [&](std::uint32_t cpu) { return node_counts[cpu]; });
}

LocalProcess LocalCluster::make_instance(const std::string& segment) {
  std::uint32_t first_host = config_.cluster.store_node_count;
  for (const SegmentConfig& earlier : config_.segments) {
    if (earlier.name == segment) break;
    first_host += earlier.instance_count;
  }
  LocalProcess instance = make_node(ProcessKind::kInstance, segment, first_host);
  instance.spec.arguments.push_back("--function=" + segment);
  return instance;
}

std::vector<LocalProcess> LocalCluster::start_processes(std::vector<LocalProcess> processes) {
  std::vector<StartedProcess> children;
  for (LocalProcess& process : processes) {
    process.pid = children.emplace_back(group_.start_process(process.spec)).pid;
  }
  for (std::size_t index = 0; index < processes.size(); ++index) {
    LocalProcess& process = processes[index];
    if (is_node(process) || process.kind == ProcessKind::kController) {
      const std::optional<NodeId> id = children[index].read_node_id();
      if (!id) {
        throw std::runtime_error(fmt::format("{} did not start; its log ends with:\n{}",
                                             process.spec.name,
                                             group_.read_log_tail(process.spec.name)));
      }
      process.id = *id;
    }
    const std::scoped_lock lock(mutex_);
    std::erase_if(processes_, [&](const auto& old) { return old.spec.name == process.spec.name; });
    processes_.push_back(process);
  }
  return processes;
}

void LocalCluster::initialize_cluster(const LoadedChain& chain, std::uint32_t node_count) {
  InitRequest request =
      make_init_request(chain, options_.clock_mode, generate_random_id(), options_.random_seed);
  request.node_count = node_count;
  ControllerClient client(get_etcd_endpoints(), kStartTimeout, [this] { throw_if_crashed(); });
  if (options_.restorer != nullptr) {
    options_.restorer->initialize_cluster(request, etcd_.get_address(), client,
                                          /*started=*/nullptr, /*is_reachable=*/false);
  } else {
    client.send_request(request);
  }
  const ClusterStatus status = client.wait_for_status(is_cluster_ready, "the cluster was ready");
  initial_access_.layout = request.layout;
  initial_access_.layout.protocol_version = status.layout->protocol_version;
  for (const GroupStatus& group : status.groups) {
    initial_access_.routes.push_back({group.group, group.voters});
  }
}

// The segments are those of the cluster on the disks, which reloads and `scale` may have changed.
void LocalCluster::restart_cluster() {
  const auto check_processes = [this] { throw_if_crashed(); };
  const ClusterStatus adopted =
      ControllerClient(get_etcd_endpoints(), kAdoptionTimeout, check_processes)
          .wait_for_status(
              [](const ClusterStatus& status) { return status.layout.has_value(); },
              "the store nodes' disks showed a cluster; `up --discard-state` starts empty");
  config_.segments = adopted.layout->segments;
  for (std::size_t index = 0; index < adopted.segments.size(); ++index) {
    const SegmentConfig& segment = config_.segments[index];
    start_instances(segment.name, std::max(adopted.segments[index].instance_count,
                                           segment.scaling.max_instance_count));
  }
  MonotonicTime lost_deadline = get_monotonic_time() + kLostGroupTimeout;
  const auto is_settled = [&](const ClusterStatus& status) {
    if (std::ranges::count(status.groups, GroupHealth::kLost, &GroupStatus::health) == 0) {
      lost_deadline = get_monotonic_time() + kLostGroupTimeout;
    }
    return is_cluster_ready(status) || get_monotonic_time() >= lost_deadline;
  };
  const ClusterStatus status =
      ControllerClient(get_etcd_endpoints(), kStartTimeout, check_processes)
          .wait_for_status(is_settled, "the cluster was ready");
  if (!status.is_redundant())
    spdlog::warn("some groups cannot restart from their disks; see `status`");
  initial_access_.layout = *status.layout;
}

std::filesystem::path LocalCluster::get_store_directory(std::uint32_t index) const {
  return chainkeeper::get_store_directory(
      options_.data_directory.empty() ? directory_.get_path() : options_.data_directory, index);
}

void LocalCluster::throw_if_crashed() const {
  const std::vector<std::string> crashes = get_crashes();
  if (!crashes.empty()) throw std::runtime_error(crashes.front());
}

// Returns the nodes that answered.
std::vector<NodeId> LocalCluster::refresh_reports(const std::vector<LocalProcess>& processes,
                                                  Duration timeout) {
  SocketTransport transport(kAnyLoopbackPort);
  std::set<NodeId> awaited;
  for (const LocalProcess& process : processes) {
    if (!is_node(process) || !is_running(process)) continue;
    awaited.insert(process.id);
    transport.send_message(process.id, RequestReport{});
  }
  std::vector<NodeId> responders;
  MessageReceiver receiver([&](const NodeId& from, ByteView message) {
    dispatch(message, [&](NodeReport report) {
      const std::scoped_lock lock(mutex_);
      last_reports_[from] = std::move(report);
      awaited.erase(from);
      responders.push_back(from);
    });
  });
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!awaited.empty() && get_monotonic_time() < deadline) {
    transport.run_once(receiver, 1ms);
    std::erase_if(awaited, [&](const NodeId& id) { return receiver.is_disconnected(id); });
  }
  return responders;
}

}  // namespace chainkeeper
