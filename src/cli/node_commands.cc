// `store`, `instance` and `controller`: one node each.
#include <cstdio>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/data_directory_options.h"
#include "cli/monitoring_options.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "cli/stand_in_processes.h"
#include "cli/status_json.h"
#include "cli/table_rebinder.h"
#include "control/controller_client.h"
#include "control/controller_watcher.h"
#include "control/etcd_monitor.h"
#include "control/etcd_storage.h"
#include "disk/threaded_disk.h"
#include "instance/instance_node.h"
#include "launcher/host_nodes.h"
#include "launcher/interrupt.h"
#include "launcher/local_etcd.h"
#include "launcher/memory_holder.h"
#include "launcher/packet_thread.h"
#include "management/tokens.h"
#include "monitoring/background_writer.h"
#include "monitoring/process_metrics.h"
#include "store/store_node.h"
#include "traffic/capture_writer.h"

namespace chainkeeper {
namespace {

// Bounds how long a scrape waits for an idle event loop.
constexpr Duration kMaxNodeWait = 100ms;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kLibraryCheckTimeout = 60s;
constexpr std::size_t kMaxWaitingBatchBytes = std::size_t{64} << 20U;

struct ProcessOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  SocketAddress address = kAnyLoopbackPort;
  bool prints_json = false;
  bool allows_fault_injection = false;

  NodeOptions node;
  Duration busy_poll_duration{};
  std::optional<std::uint32_t> cpu;
  std::uint32_t prefault_mebibytes = 0;
  std::string function;
  std::filesystem::path program_directory;
  std::string stand_in_parent;
  std::filesystem::path crash_directory;
  DataDirectoryOptions data;
  bool checks_libraries = false;
  bool holds_only_shards = false;
  ControllerOptions controller{.version = get_program_version()};
  bool keeps_even_counts = false;
};

ProcessOptions& add_process_options(Command& command) {
  auto& options = command.create_options<ProcessOptions>();
  add_cluster_options(command, options.cluster);
  add_monitoring_options(command, options.monitoring);
  command.add_option("--listen HOST:PORT", options.address,
                     "The address at which peers reach this node, by TCP and UDP; port 0 selects a "
                     "free port (default: 127.0.0.1:0)");
  command.add_name_option("--name NAME", options.node.name,
                          "The name in commands, logs and metrics (default: ROLE@HOST:PORT)");
  // It enables two actions of fault schedules, and is off because they stop traffic. Turn it on
  // only in a test cluster (journal/switch-defaults.md).
  command.add_flag("--allow-fault-injection", options.allows_fault_injection,
                   "Obey the `isolate` and `withhold_commits` faults; only for tests");
  command.add_flag("--json", options.prints_json, "Print the ID or the result as JSON");
  command.set_footer("Prints the node's ID once it listens, and runs until a signal ends it.");
  return options;
}

ProcessOptions& add_node_options(Command& command) {
  ProcessOptions& options = add_process_options(command);
  command.add_name_option("--failure-domain NAME", options.node.failure_domain,
                          "Nodes that can fail together share it (default: the host name)");
  // This and --cpu save the wake-ups of each batch. They are off because they need a CPU for each
  // node; turn them on if there is one (journal/polling.md).
  command.add_option("--busy-poll TIME", options.busy_poll_duration,
                     "Poll instead of sleeping until no input has arrived for this long; use it on "
                     "a dedicated CPU (default: 0s)");
  command.add_option(
      "--cpu N", options.cpu,
      "Run the event loop on this CPU only; the other threads keep the CPUs of the process");
  // A first touch can stall a virtual machine for milliseconds. It is off because the heap's final
  // size is not known here; set it where it is (journal/prefaulted-heap.md).
  command.add_option("--prefault MIB", options.prefault_mebibytes,
                     "Touch this much heap before serving, so that growth up to it causes no page "
                     "fault (default: 0)");
  Timeouts& timeouts = options.node.timeouts;
  command.add_option("--heartbeat-interval TIME", timeouts.heartbeat_interval,
                     "The time between heartbeats to a peer (default: 10ms)");
  command.add_option("--failure-timeout TIME", timeouts.failure_timeout,
                     "A peer that is silent for this long has failed (default: 50ms)");
  command.add_option("--stall-timeout TIME", timeouts.stall_timeout,
                     "An instance that holds a batch for this long is replaced (default: 250ms)");
  command.add_option("--edge-timeout TIME", timeouts.edge_timeout,
                     "Egress for an edge that is silent for this long is discarded (default: 30s)");
  return options;
}

const SocketAddress& check_listen_address(const SocketAddress& address) {
  if (address.ip != 0) return address;
  throw InputError("--listen: 0.0.0.0 is not an address that peers can reach; name one interface");
}

std::string choose_node_name(const NodeOptions& node, std::string_view role, const NodeId& id) {
  return node.name.empty() ? fmt::format("{}@{}", role, to_string(id.address)) : node.name;
}

NodeOptions complete_node_options(NodeOptions node, std::string_view role, const NodeId& id) {
  const Timeouts& timeouts = node.timeouts;
  if (timeouts.heartbeat_interval == 0s ||
      timeouts.failure_timeout <= timeouts.heartbeat_interval) {
    throw InputError("--heartbeat-interval must be above 0 and below --failure-timeout");
  }
  if (timeouts.stall_timeout == 0s || timeouts.edge_timeout == 0s) {
    throw InputError("--stall-timeout and --edge-timeout must be above 0");
  }
  node.name = choose_node_name(node, role, id);
  node.version = get_program_version();
  node.get_heap_byte_count = get_thread_heap_byte_count;
  if (node.failure_domain.empty()) node.failure_domain = get_host_name();
  return node;
}

[[noreturn]] void serve_forever(SocketTransport& transport, Node& node, MetricsServer* metrics,
                                bool prints_json,
                                const std::function<MetricsServer::Snapshot()>& take_snapshot) {
  spdlog::info("listening as {}", to_string(transport.get_id()));
  const std::string id = to_string(transport.get_id());
  prints_json ? print_json({{"id", id}}) : fmt::print("{}\n", id);
  std::fflush(stdout);
  while (true) {
    transport.run_once(node, kMaxNodeWait);
    if (metrics != nullptr && metrics->is_snapshot_requested())
      metrics->publish_snapshot(take_snapshot());
  }
}

MetricsServer::Snapshot take_metrics_snapshot(const StoreNode& node) {
  return std::bind_front(add_node_metrics, node.make_report());
}

MetricsServer::Snapshot take_metrics_snapshot(const InstanceNode& node) {
  std::vector<FunctionUsage> usages;
  for (std::uint32_t partition = 0; partition < kMaxPartitionCount; ++partition) {
    const SegmentPipeline* pipeline = node.find_loaded_pipeline(partition);
    if (pipeline == nullptr) continue;
    for (std::size_t offset = 0; const FunctionConfig& function : pipeline->get_functions()) {
      usages.push_back({function.name, partition, pipeline->get_usage(offset++)});
    }
  }
  return [report = node.make_report(), all_usages = std::move(usages)](MetricSet& metrics) {
    add_node_metrics(report, metrics);
    for (const FunctionUsage& usage : all_usages) add_usage_metrics(usage, metrics);
  };
}

template <typename ReportingNode>
[[noreturn]] void serve_node(SocketTransport& transport, ReportingNode& node,
                             const EtcdEndpoints& etcd, const ProcessOptions& options) {
  transport.set_busy_poll_duration(options.busy_poll_duration);
  transport.set_packet_authentication(get_packet_authentication());
  const auto metrics = start_monitoring(options.monitoring, node.make_report().name);
  if constexpr (std::is_same_v<ReportingNode, StoreNode>) warn_about_small_socket_buffers();
  TaskQueue tasks(transport);
  const ControllerWatcher watcher(etcd, [&](const NodeId& controller) {
    tasks.post_task([&node, controller] { node.set_controller(controller); });
  });
  use_prefaulted_heap();
  // On the process's other CPUs it would starve the background threads of the running nodes.
  if (options.cpu) pin_thread({*options.cpu});
  prefault_heap(std::size_t{options.prefault_mebibytes} << 20U);
  serve_forever(transport, node, metrics.get(), options.prints_json,
                [&] { return take_metrics_snapshot(node); });
}

void save_batch(const std::filesystem::path& directory, std::uint32_t partition, BatchIndex batch,
                ByteView records) {
  const auto path = directory / fmt::format("partition-{}-batch-{}.pcap", partition, batch);
  try {
    std::filesystem::create_directories(directory);
    CaptureWriter capture(path, /*has_nanosecond_times=*/true);
    for (ByteReader reader(records); !reader.is_at_end();) {
      const Record record = read_record(reader);
      if (is_packet(record.kind)) capture.write_packet(record.time, record.body);
    }
    capture.flush();
    spdlog::warn("saved a batch that may crash instances as {}", path.string());
  } catch (const std::exception& error) {
    spdlog::error("cannot save {}: {}", path.string(), error.what());
  }
}

int run_store(const ProcessOptions& options, const FunctionRegistry& registry) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  start_memory_holder();
  SocketTransport transport(check_listen_address(options.address), options.allows_fault_injection);
  transport.enable_zero_copy();
  StoreOptions store{complete_node_options(options.node, "store", transport.get_id()),
                     options.allows_fault_injection,
                     [] { return Time(std::chrono::system_clock::now()); }};
  store.read_monotonic_clock = get_monotonic_time;
  if (has_one_cpu()) store.read_host_idle_time = [] { return read_idle_time(); };
  store.holds_only_shards = options.holds_only_shards;
  if (!options.crash_directory.empty()) {
    store.save_suspended_batch = [&options, writer = std::make_shared<BackgroundWriter>(
                                                kMaxWaitingBatchBytes)](
                                     std::uint32_t partition, BatchIndex batch, ByteView records) {
      const auto save = std::bind_front(save_batch, options.crash_directory, partition, batch,
                                        std::vector(records.begin(), records.end()));
      if (writer->post_write(records.size(), save)) return;
      spdlog::error("cannot save batch {} of partition {}: the disk is stalled", batch, partition);
    };
  }
  TaskQueue disk_tasks(transport);
  std::optional<disk::ThreadedDisk> disk;
  const std::string& name = options.node.name;
  if (auto files = open_data_directory(options.data, options.cluster,
                                       name.empty() ? to_string(options.address) : name)) {
    store.disk = &disk.emplace(std::move(files), [&disk_tasks] { disk_tasks.post_task([] {}); });
  }
  StoreNode node(transport, registry, std::move(store));
  serve_node(transport, node, etcd, options);
}

int run_library_check(const EtcdEndpoints& etcd, const FunctionRegistry& registry,
                      bool prints_json) {
  const ClusterStatus status = ControllerClient(etcd, kLibraryCheckTimeout).fetch_status();
  if (!status.layout) throw std::runtime_error("there is no cluster; run `init` first");
  check_running_table_layouts(status.table_layouts,
                              describe_libraries(status.layout->functions, registry));
  prints_json ? print_json({{"libraries_match", true}})
              : fmt::print("This host has the cluster's libraries.\n");
  return kExitSuccess;
}

std::shared_ptr<StandInRunner> make_stand_in_runner(const ProcessOptions& options,
                                                    const NodeOptions& node, const NodeId& id) {
  const auto directory = get_program_directory(options.program_directory, options.cluster);
  if (directory.empty() || !options.stand_in_parent.empty()) return nullptr;
  std::vector<std::string> arguments = list_cluster_flags(options.cluster);
  arguments.insert(
      arguments.end(),
      {"--stand-in-of=" + to_string(id), "--listen=" + to_string(SocketAddress{id.address.ip, 0}),
       "--failure-domain=" + node.failure_domain,
       fmt::format("--heartbeat-interval={}us", node.timeouts.heartbeat_interval / 1us),
       fmt::format("--failure-timeout={}us", node.timeouts.failure_timeout / 1us)});
  return std::make_shared<StandInProcesses>(directory, node.name, std::move(arguments));
}

int run_instance(const ProcessOptions& options, const FunctionRegistry& registry) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  if (options.checks_libraries) return run_library_check(etcd, registry, options.prints_json);
  start_memory_holder();
  SocketTransport transport(check_listen_address(options.address), options.allows_fault_injection);
  transport.enable_hang_notices();
  const std::string role = options.function.empty() ? "instance" : options.function;
  const NodeOptions node_options = complete_node_options(options.node, role, transport.get_id());
  InstanceNode node(
      transport, registry,
      {.node = node_options,
       .requested_segment = options.function,
       .demote_thread = std::bind_front(demote_thread, list_usable_cpus()),
       .stand_in_runner = make_stand_in_runner(options, node_options, transport.get_id()),
       .stand_in_parent = parse_node_id(options.stand_in_parent).value_or(NodeId{})});
  const std::jthread table_rebinder = start_table_rebinder(etcd);
  serve_node(transport, node, etcd, options);
}

// Asks the elected controller, so every controller reports the same. Returns null on a failure.
Json fetch_status_json(const EtcdEndpoints& etcd, const FunctionRegistry& registry) {
  try {
    return make_status_json(ControllerClient(etcd, kStatusTimeout).fetch_status(), registry);
  } catch (const std::runtime_error& error) {
    spdlog::warn("the metrics lack the cluster's status: {}", error.what());
    return nullptr;
  }
}

int run_controller(const ProcessOptions& options, const FunctionRegistry& registry) {
  if (options.controller.node_timeout < 500ms)
    throw InputError("--node-timeout must be at least 500ms");
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  SocketTransport transport(check_listen_address(options.address), options.allows_fault_injection);
  const auto metrics = start_monitoring(
      options.monitoring, choose_node_name(options.node, "controller", transport.get_id()));
  ControllerOptions controller_options = options.controller;
  controller_options.balances_load = !options.keeps_even_counts;
  controller_options.read_wall_clock = [] { return Time(std::chrono::system_clock::now()); };
  const EtcdMonitor etcd_monitor(etcd);
  controller_options.list_failed_etcd_members = [&] { return etcd_monitor.list_failed_members(); };
  EtcdController controller(transport, etcd, controller_options);
  const InterruptCleanup cleanup([&] { controller.resign(); });
  const std::jthread token_synchronization = start_token_synchronization(etcd);
  serve_forever(transport, controller.get_node(), metrics.get(), options.prints_json, [&] {
    return [&](MetricSet& samples) {
      add_cluster_metrics(fetch_status_json(etcd, registry), samples);
    };
  });
}

}  // namespace

void add_node_commands(Command& program, const FunctionRegistry& registry) {
  Command& store = program.add_subcommand("store", "Run one store node");
  ProcessOptions& store_options = add_node_options(store);
  add_data_directory_options(store, store_options.data,
                             "Where the node keeps what must survive a power cut (default: a "
                             "directory under data/ in --cluster-dir)");
  // The capture reproduces a function's crash. It is off because it stores subscribers' packets
  // indefinitely; turn it on to debug a function (journal/switch-defaults.md).
  store.add_option("--crash-dir DIR", store_options.crash_directory,
                   "Save each batch that repeatedly crashes instances here, as a capture");
  // As for `host --shards-only`.
  store.add_flag("--shards-only", store_options.holds_only_shards,
                 "Hold no partition. Such nodes form their own replica sets, which get all shards");
  store.set_action([&] { return run_store(store_options, registry); });

  Command& instance = program.add_subcommand("instance", "Run one function instance");
  ProcessOptions& instance_options = add_node_options(instance);
  instance.add_name_option(
      "--function NAME", instance_options.function,
      "Run only this segment, or that of this function (default: any that the controller assigns)");
  instance.add_flag(
      "--check-libraries", instance_options.checks_libraries,
      "Only compare this host's libraries with the cluster's; exit with 2 if they differ");
  add_program_directory_option(instance, instance_options.program_directory);
  instance.add_option("--stand-in-of ID", instance_options.stand_in_parent,
                      "Set by an instance that starts another build during an upgrade");
  instance.set_action([&] { return run_instance(instance_options, registry); });

  Command& controller = program.add_subcommand("controller", "Run one controller");
  ProcessOptions& options = add_process_options(controller);
  controller.add_option("--node-timeout TIME", options.controller.node_timeout,
                        "A node that sends no report for this long is replaced (default: 2s)");
  controller.add_option("--restart-timeout TIME", options.controller.restart_timeout,
                        "How long a replica set that no other node can complete waits before its "
                        "groups move to other sets (default: 30s)");
  // It recovers from the loss of etcd during a `save`. It is off because every planned stop leaves
  // the same disks for `init`; turn it on if the set is incomplete (journal/switch-defaults.md).
  controller.add_flag("--restart-paused-cluster", options.controller.restarts_paused_cluster,
                      "If etcd is empty, restart the cluster on the store nodes' disks even if "
                      "`save` or `down` had paused it, instead of waiting for `init`");
  // It keeps the placement constant, and is off because balancing gains 5 to 18% beside a slow
  // machine. Turn it on to compare measurements (journal/scaling-before-locality.md).
  controller.add_flag("--no-load-balancing", options.keeps_even_counts,
                      "Keep equal numbers of partitions on the nodes, however busy they are");
  controller.set_action([&] { return run_controller(options, registry); });
}

}  // namespace chainkeeper
