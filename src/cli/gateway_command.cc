#include <atomic>
#include <csignal>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "base/parallel.h"
#include "cli/cluster_cache.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/gateway_forget_command.h"
#include "cli/gateway_reporter.h"
#include "cli/interface_options.h"
#include "cli/monitoring_options.h"
#include "cli/workload_options.h"
#include "control/cluster_watcher.h"
#include "gateway/gateway.h"
#include "gateway/readiness.h"
#include "launcher/packet_thread.h"
#include "monitoring/background_log.h"
#include "monitoring/background_writer.h"
#include "monitoring/process_metrics.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

constexpr Duration kDrainTimeout = 1s;
constexpr Duration kGatewayPollInterval = 50ms;
// Longer than a failover in the cluster takes, which must not move routes.
constexpr Duration kPartitionTimeout = 1s;
constexpr std::size_t kMaxWaitingReportBytes = std::size_t{1} << 20U;

struct GatewayOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  InterfaceOptions interfaces;
  std::string name;
  std::optional<std::uint32_t> thread_count;
  WorkerOptions worker;
  bool announces = false;
  std::optional<Duration> withdraw_duration;
  Duration stats_interval = 60s;
};

std::atomic<bool> is_stop_requested = false;

void check_gateway_options(const GatewayOptions& options) {
  check_range("--threads", options.thread_count.value_or(1), 1, kMaxGatewayThreadCount);
  if (options.worker.flush_interval > 100ms)
    throw InputError("--flush-interval: expected 0s to 100ms");
  if (options.worker.latency_target > 100ms)
    throw InputError("--latency-target: expected 0s to 100ms");
  if (options.name.size() > kMaxGatewayNameBytes)
    throw InputError(fmt::format("--name: expected at most {} bytes", kMaxGatewayNameBytes));
  if (options.withdraw_duration && !options.announces) {
    throw InputError("--withdraw-time needs --announce");
  }
}

std::uint64_t hash_interfaces(const InterfaceOptions& options) {
  const SideOptions& inside = options.sides.inside;
  std::vector<std::optional<std::string>> fields{options.mode, options.listen_address,
                                                 inside.device, inside.network_namespace};
  // With AF_XDP the peers select the devices, each of which has one gateway.
  if (options.mode.starts_with("xdp"))
    fields.insert(fields.end(), {inside.peer, options.sides.outside.peer});
  return hash_bytes(encode_to_bytes(fields).get_view());
}

void require_live_clock(const ClusterAccess& access) {
  if (access.layout.clock_mode != ClockMode::kLive) {
    throw InputError("the cluster takes its time from a capture, so it cannot carry live traffic");
  }
}

std::vector<IpAddress> list_cluster_ips(const EtcdEndpoints& etcd, const ClusterAccess& access) {
  std::vector<IpAddress> ips;
  ips.reserve(etcd.size() + access.store_addresses.size());
  for (const EtcdEndpoint& endpoint : etcd)
    ips.push_back(IpAddress::from_ipv4(endpoint.address.ip));
  for (const SocketAddress& address : access.store_addresses)
    ips.push_back(IpAddress::from_ipv4(address.ip));
  return ips;
}

Readiness probe_readiness(Gateway& gateway, ReadinessJudge& judge) {
  return judge.judge_answers(gateway.probe_partitions(kPartitionTimeout),
                             gateway.get_layout().partition_count, get_monotonic_time());
}

int run_gateway(const GatewayOptions& options, const FunctionRegistry& registry) {
  check_gateway_options(options);
  const InterfaceOpener open_interfaces = make_interface_opener(options.interfaces);
  ClusterCache cache(options.cluster);
  const RunningCluster cluster = cache.find_running_cluster();
  require_live_clock(cluster.access);
  cache.save_access(cluster.access);
  const ReservedName reserved = reserve_node_name(options.monitoring, "gateway");
  const auto metrics = start_monitoring(options.monitoring, reserved.name);
  warn_about_small_socket_buffers();
  const std::unique_ptr<InterfaceSet> interfaces = open_interfaces();
  const EtcdEndpoints etcd_endpoints = get_etcd_endpoints(options.cluster);
  interfaces->set_plan(cluster.plan, list_cluster_ips(etcd_endpoints, cluster.access));
  const std::size_t thread_count = options.thread_count.value_or(choose_gateway_thread_count(
      get_usable_cpu_count(), interfaces->get_max_thread_count(), cluster.plan.partition_count));
  const auto prepare_thread = [thread_count](std::size_t index) {
    use_prefaulted_heap();
    pin_pool_thread(index, thread_count);
  };
  WorkerOptions worker_options = options.worker;
  if (options.announces) worker_options.role = EdgeRole::kAnnouncingGateway;
  worker_options.identity = {options.name, hash_interfaces(options.interfaces)};
  worker_options.initial_plan_expiry = cluster.plan_expiry;
  const auto get_access = [](const RunningCluster& running) {
    ClusterAccess access = running.access;
    access.plan_version = running.config_version;
    return access;
  };
  Gateway gateway(*interfaces, get_access(cluster), cluster.plan,
                  {thread_count, worker_options, prepare_thread});
  ReadinessJudge readiness_judge;
  std::optional<ReadinessDevices> readiness;
  if (options.announces) readiness.emplace().set_public_prefixes(cluster.plan.public_prefixes);
  // A local cluster that replaces another has an etcd of its own.
  std::optional<GatewayReporter> reporter;
  const auto start_reporter = [&](const ClusterAccess& access) {
    reporter.emplace(gateway, registry, get_etcd_endpoints(options.cluster), access, options.name);
  };
  start_reporter(cluster.access);
  ClusterWatcher watcher(cluster, [&] { return get_etcd_endpoints(options.cluster); });
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(number, [](int) { is_stop_requested = true; });
  }
  spdlog::info("the gateway is forwarding: mode {}, inside MTU {}, outside MTU {}, threads {}",
               options.interfaces.mode, gateway.get_mtu(Side::kInside),
               gateway.get_mtu(Side::kOutside), thread_count);

  BackgroundWriter output(kMaxWaitingReportBytes);
  const auto print_report = [&] {
    output.post_text(STDOUT_FILENO, format_json_line(gateway.build_report(registry)) + '\n');
  };
  MonotonicTime report_time = get_monotonic_time();
  while (!is_stop_requested) {
    reporter->run_for(kGatewayPollInterval);
    gateway.throw_if_failed();
    const bool reaches_peers = interfaces->refresh_links();
    if (readiness) {
      readiness->set_readiness(reaches_peers ? probe_readiness(gateway, readiness_judge)
                                             : Readiness::kNone);
    }
    if (metrics && metrics->is_snapshot_requested()) {
      metrics->publish_snapshot(
          std::bind_front(add_gateway_metrics, gateway.build_report(registry)));
    }
    if (const auto update = watcher.take_update()) {
      require_live_clock(update->access);
      const bool is_replaced = update->access.layout.cluster_id != gateway.get_layout().cluster_id;
      gateway.update_cluster(get_access(*update), update->plan, update->plan_expiry);
      interfaces->set_plan(update->plan, list_cluster_ips(etcd_endpoints, update->access));
      cache.save_access(update->access);
      if (readiness) readiness->set_public_prefixes(update->plan.public_prefixes);
      if (is_replaced) start_reporter(update->access);
    }
    const MonotonicTime now = get_monotonic_time();
    if (options.stats_interval > 0s && now >= report_time + options.stats_interval) {
      report_time = now;
      print_report();
    }
  }
  if (readiness) {
    readiness->set_readiness(Readiness::kNone);
    reporter->run_for(options.withdraw_duration.value_or(2s));
  }
  gateway.drain(kDrainTimeout);
  print_report();
  if (!output.wait_for_writes(kFinalOutputTimeout)) {
    spdlog::warn("standard output is not being read, so the last counters are lost");
  }
  output.throw_if_failed();
  return kExitSuccess;
}

}  // namespace

void add_gateway_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "gateway", "Carry IP traffic between two interfaces through a running cluster");
  auto& options = command.create_options<GatewayOptions>();
  add_cluster_options(command, options.cluster);
  add_monitoring_options(command, options.monitoring);
  add_interface_options(command, options.interfaces);
  command.add_name_option("--name NAME", options.name,
                          "The name in `status` (default gateway@HOST)");
  command.add_option("--threads N", options.thread_count,
                     "Forwarding threads (default: at most 8, and one for every 4 CPUs)");
  command.add_option("--flush-interval TIME", options.worker.flush_interval,
                     "The least time between two batches of a partition (default 500us)");
  command.add_option("--latency-target TIME", options.worker.latency_target,
                     "Under load, batches grow until packets take this long (default 4.5ms)");
  command.add_flag("--no-payload-bypass", options.worker.ignores_payload_waivers,
                   "Also send the payload that no function will read");
  command.add_option("--target-delay TIME", options.worker.target_delay,
                     "In an overload, how long packets may queue in the cluster (default 4ms)");
  // It saves the cost of the fair queues, and is off because a flood then delays every subscriber.
  // Turn it on for a load test with a closed loop (journal/gateway-saturation.md).
  command.add_flag("--no-shedding", options.worker.queues_overload,
                   "Queue an overload in the order of arrival, for a load test with a closed loop");
  // Routers then leave a failed gateway within 300 ms. It is off because it needs a routing daemon;
  // turn it on with several gateway hosts (journal/gateway-failover.md).
  command.add_flag("--announce", options.announces,
                   "Tell the host's routing daemon when this gateway can forward");
  command.add_option("--withdraw-time TIME", options.withdraw_duration,
                     "At a stop, how long to forward after withdrawing the routes (default 2s)");
  command.add_option("--stats-interval TIME", options.stats_interval,
                     "How often to print the counters as JSON; 0s for only at exit (default 60s)");
  command.set_footer(
      "The inside faces the subscribers. docs/gateway.md has the routes for each mode.");
  command.set_action([&options, &registry] { return run_gateway(options, registry); });
  add_gateway_forget_command(command);
}

}  // namespace chainkeeper
