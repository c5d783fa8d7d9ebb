#include <atomic>
#include <csignal>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/monitoring_options.h"
#include "cli/output.h"
#include "control/cluster_watcher.h"
#include "gateway/gateway.h"
#include "gateway/tun_interfaces.h"
#include "gateway/vxlan_interfaces.h"
#include "launcher/packet_thread.h"
#include "monitoring/process_metrics.h"
#include "net/sockets.h"

namespace chainkeeper {
namespace {

constexpr Duration kDrainTimeout = 1s;
constexpr Duration kMaxGatewayWait = 50ms;

struct SideOptions {
  std::optional<std::uint32_t> mtu;
  std::optional<std::string> device;
  std::optional<std::string> network_namespace;
  std::optional<std::string> peer;
  std::optional<std::string> peer_mac;
  std::optional<std::uint32_t> vni;
};

struct GatewayOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  std::string mode = "tun";
  std::optional<std::string> listen_address;
  BySide<SideOptions> sides;
  Duration stats_interval = 60s;
};

std::atomic<bool> is_stop_requested = false;

std::string format_flag(Side side, std::string_view name) {
  return fmt::format("--{}-{}", get_name(side), name);
}

void reject_if_set(bool is_set, std::string_view flag, std::string_view mode) {
  if (is_set) throw InputError(fmt::format("{} needs --mode {}", flag, mode));
}

const std::string& require_vxlan_flag(const std::optional<std::string>& value,
                                      std::string_view flag) {
  if (!value) throw InputError(fmt::format("--mode vxlan needs {}", flag));
  return *value;
}

SocketAddress parse_vxlan_address(const std::optional<std::string>& value, std::string_view flag) {
  const std::string& text = require_vxlan_flag(value, flag);
  const auto address = resolve_socket_address(
      text.find(':') != std::string::npos ? text : fmt::format("{}:{}", text, kVxlanPort));
  if (!address || address->port == 0) {
    throw InputError(fmt::format("{}: \"{}\" is not HOST[:PORT] with an IPv4 host", flag, text));
  }
  return *address;
}

std::size_t check_mtu(Side side, const SideOptions& options) {
  if (options.mtu && (*options.mtu < kMinMtu || *options.mtu > kMaxPacketBytes)) {
    throw InputError(fmt::format("{} is {}, expected {} to {}", format_flag(side, "mtu"),
                                 *options.mtu, kMinMtu, kMaxPacketBytes));
  }
  return options.mtu.value_or(0);
}

TunOptions make_tun_options(Side side, const SideOptions& options) {
  reject_if_set(options.peer.has_value(), format_flag(side, "peer"), "vxlan");
  reject_if_set(options.peer_mac.has_value(), format_flag(side, "peer-mac"), "vxlan");
  reject_if_set(options.vni.has_value(), format_flag(side, "vni"), "vxlan");
  return {options.device.value_or(fmt::format("ck-{}", get_name(side))),
          options.network_namespace.value_or(""), check_mtu(side, options)};
}

VxlanOptions make_vxlan_options(Side side, const SideOptions& options) {
  reject_if_set(options.device.has_value(), format_flag(side, "device"), "tun");
  reject_if_set(options.network_namespace.has_value(), format_flag(side, "netns"), "tun");
  const SocketAddress peer = parse_vxlan_address(options.peer, format_flag(side, "peer"));
  const std::string mac_flag = format_flag(side, "peer-mac");
  const auto peer_mac = parse_mac_address(require_vxlan_flag(options.peer_mac, mac_flag));
  if (!peer_mac) {
    throw InputError(fmt::format("{}: \"{}\" is not a MAC address such as 02:00:00:00:00:01",
                                 mac_flag, *options.peer_mac));
  }
  const std::uint32_t vni = options.vni.value_or(side == Side::kInside ? 1 : 2);
  if (vni > kMaxVni) {
    throw InputError(
        fmt::format("{} is {}, expected at most {}", format_flag(side, "vni"), vni, kMaxVni));
  }
  return {peer, *peer_mac, vni, check_mtu(side, options)};
}

using InterfaceOpener = std::function<std::unique_ptr<Interfaces>(GatewayCounters& counters)>;

// Validates the flags at once. The interfaces open later, because an open one attracts traffic.
InterfaceOpener make_interface_opener(const GatewayOptions& options) {
  const auto make_sides = [&](auto make) {
    return BySide<decltype(make(Side::kInside, {}))>{make(Side::kInside, options.sides.inside),
                                                     make(Side::kOutside, options.sides.outside)};
  };
  if (options.mode == "vxlan") {
    return std::bind_front(open_vxlan_interfaces,
                           parse_vxlan_address(options.listen_address, "--listen"),
                           make_sides(make_vxlan_options));
  }
  if (options.mode != "tun") {
    throw InputError(fmt::format("--mode is \"{}\", expected tun or vxlan", options.mode));
  }
  reject_if_set(options.listen_address.has_value(), "--listen", "vxlan");
  return std::bind_front(open_tun_interfaces, make_sides(make_tun_options));
}

void require_live_clock(const ClusterAccess& access) {
  if (access.layout.clock_mode != ClockMode::kLive) {
    throw InputError("the cluster takes its time from a capture, so it cannot carry live traffic");
  }
}

int run_gateway(const GatewayOptions& options, const FunctionRegistry& registry) {
  const InterfaceOpener open_interfaces = make_interface_opener(options);
  const RunningCluster found = find_cluster(get_etcd_endpoints(options.cluster));
  const RunningCluster cluster = confirm_cluster(found).value_or(found);
  require_live_clock(cluster.access);
  const ReservedName reserved = reserve_node_name(options.monitoring, "gateway");
  const auto metrics = start_monitoring(options.monitoring, reserved.name);
  warn_about_small_socket_buffers();
  GatewayCounters counters;
  const std::unique_ptr<Interfaces> interfaces = open_interfaces(counters);
  Gateway gateway(*interfaces, counters, cluster.access, cluster.plan);
  ClusterWatcher watcher(cluster, [&] { return get_etcd_endpoints(options.cluster); });
  use_prefaulted_heap();
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    std::signal(number, [](int) { is_stop_requested = true; });
  }
  spdlog::info("the gateway is forwarding: mode {}, inside MTU {}, outside MTU {}", options.mode,
               interfaces->get_mtu(Side::kInside), interfaces->get_mtu(Side::kOutside));

  const auto print_report = [&] {
    print_json(gateway.build_report(registry));
    std::fflush(stdout);
  };
  MonotonicTime report_time = get_monotonic_time();
  while (!is_stop_requested) {
    gateway.run_once(kMaxGatewayWait);
    if (metrics && metrics->is_snapshot_requested()) {
      metrics->publish_snapshot(
          std::bind_front(add_gateway_metrics, gateway.build_report(registry)));
    }
    if (const auto update = watcher.take_update()) {
      require_live_clock(update->access);
      gateway.update_cluster(update->access, update->plan);
    }
    const MonotonicTime now = get_monotonic_time();
    if (options.stats_interval > 0s && now >= report_time + options.stats_interval) {
      report_time = now;
      print_report();
    }
  }
  gateway.drain(kDrainTimeout);
  print_report();
  return kExitSuccess;
}

void add_side_options(Command& command, Side side, SideOptions& options) {
  command.add_option(format_flag(side, "mtu BYTES"), options.mtu,
                     "The largest IP packet (default: the device's MTU, or the route's less 50)");
  command.add_option(format_flag(side, "device NAME"), options.device,
                     fmt::format("tun: the device (default ck-{})", get_name(side)));
  command.add_option(format_flag(side, "netns NAME"), options.network_namespace,
                     "tun: the network namespace of the device (default: this one)");
  command.add_option(format_flag(side, "peer HOST[:PORT]"), options.peer,
                     "vxlan: the tunnel endpoint of the router");
  command.add_option(format_flag(side, "peer-mac MAC"), options.peer_mac,
                     "vxlan: the address of the router's VXLAN device");
  command.add_option(format_flag(side, "vni VNI"), options.vni,
                     fmt::format("vxlan: the segment (default {})", side == Side::kInside ? 1 : 2));
}

}  // namespace

void add_gateway_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "gateway", "Carry IP traffic between two interfaces through a running cluster");
  auto& options = command.create_options<GatewayOptions>();
  add_cluster_options(command, options.cluster);
  add_monitoring_options(command, options.monitoring);
  command.add_option("--mode MODE", options.mode, "tun (default) or vxlan");
  command.add_option("--listen HOST[:PORT]", options.listen_address,
                     "vxlan: the tunnel endpoint of this gateway (default port 4789)");
  for (const Side side : kSides) add_side_options(command, side, options.sides[side]);
  command.add_option("--stats-interval TIME", options.stats_interval,
                     "How often to print the counters as JSON; 0s for only at exit (default 60s)");
  command.set_footer(
      "The inside faces the subscribers. Several gateways may run with the same flags; the kernel\n"
      "then divides the flows among them. docs/gateway.md has the routes for each mode.");
  command.set_action([&options, &registry] { return run_gateway(options, registry); });
}

}  // namespace chainkeeper
