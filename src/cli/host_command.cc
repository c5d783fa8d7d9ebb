// `host`: all store nodes and instances of one host.
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/data_directory_options.h"
#include "cli/monitoring_options.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "launcher/host_nodes.h"
#include "launcher/kept_programs.h"
#include "monitoring/background_log.h"
#include "monitoring/json_log.h"

namespace chainkeeper {
namespace {

struct HostCommandOptions {
  HostOptions host;
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  std::string failure_domain;
  std::string crash_directory;
  std::filesystem::path program_directory;
  DataDirectoryOptions data;
  bool prints_json = false;
};

void forward_flag(std::string_view flag, const std::string& value,
                  std::vector<std::string>& arguments) {
  if (!value.empty()) arguments.push_back(fmt::format("{}={}", flag, value));
}

int run_host(const HostCommandOptions& options) {
  get_etcd_endpoints(options.cluster);  // Reports bad input once, instead of once per node.
  HostOptions host = options.host;
  host.cpus = list_usable_cpus();
  if (host.name.empty()) host.name = get_host_name();
  if (const auto& text = options.monitoring.listen_address) {
    host.metrics_address = parse_metrics_address(*text);
  }
  std::vector<std::string>& arguments = host.node_arguments;
  std::ranges::copy(list_cluster_flags(options.cluster), std::back_inserter(arguments));
  forward_flag("--metrics-dir", options.monitoring.target_directory, arguments);
  forward_flag("--failure-domain",
               options.failure_domain.empty() ? host.name : options.failure_domain, arguments);
  forward_flag("--crash-dir", options.crash_directory, host.store_arguments);
  check_data_directory_options(options.data);
  host.data_directory = options.data.path;
  if (options.data.is_memory_only) host.store_arguments.emplace_back("--memory-only");
  start_background_log();
  spdlog::set_formatter(make_json_log_formatter(host.name));
  const auto programs = get_program_directory(options.program_directory, options.cluster);
  forward_flag("--program-dir", programs, host.instance_arguments);
  const std::vector<ProcessSpec> nodes = plan_host_nodes(host);
  const std::jthread keeper([&] {
    try {
      keep_running_program(programs, get_program_version().build);
    } catch (const std::system_error& error) {
      spdlog::warn("set --program-dir, or an upgrade cannot fall back on this build: {}",
                   error.what());
    }
  });
  run_host_nodes(nodes, [&](const std::string& name, const NodeId& id) {
    options.prints_json ? print_json({{"name", name}, {"id", to_string(id)}})
                        : fmt::print("{} {}\n", name, to_string(id));
  });
}

}  // namespace

void add_host_command(Command& program) {
  Command& command = program.add_subcommand(
      "host", "Run this host's store nodes and instances, sized to its CPUs");
  auto& options = command.create_options<HostCommandOptions>();
  HostOptions& host = options.host;
  command.add_required_option("--listen HOST:PORT", host.address,
                              "The address at which peers reach this host. The nodes take "
                              "consecutive ports from PORT, or free ones if it is 0");
  command.add_name_option(
      "--name NAME", host.name,
      "The nodes are NAME:store:N and NAME:instance:N (default: the host name)");
  command.add_name_option("--failure-domain NAME", options.failure_domain,
                          "Hosts that can fail together share it (default: --name)");
  command.add_option("--stores N", host.store_count,
                     "The number of store nodes (default: about 7 for 16 CPUs, at least 1)");
  command.add_option("--instances N", host.instance_count,
                     "The number of instances (default: as for --stores)");
  // No partition then delays a shard. It is off because it takes further hosts; turn it on for
  // three of them once a shard has dozens of clients (journal/message-load.md).
  command.add_flag("--shards-only", host.holds_only_shards,
                   "Hold only shards, and by default run no instance");
  // It saves the wake-ups of each batch, and is off because it keeps every such CPU busy. Turn it
  // on if the machine runs nothing else (journal/polling.md).
  command.add_flag("--dedicated-cpus", host.has_dedicated_cpus,
                   "Pin each node to its own CPU, on which it polls instead of sleeping");
  add_data_directory_options(command, options.data,
                             "Store node N keeps what must survive a power cut in DIR/store-N "
                             "(default: as for `store`)");
  command.add_option("--crash-dir DIR", options.crash_directory, "As for `store`");
  add_program_directory_option(command, options.program_directory);
  command.add_flag("--json", options.prints_json, "Print each name and ID as a line of JSON");
  add_cluster_options(command, options.cluster);
  add_monitoring_options(command, options.monitoring);
  command.add_option("FLAG", host.node_arguments,
                     "After `--`: further flags for every node, such as --failure-timeout=100ms");
  command.set_footer(
      "Prints each node's name and ID, restarts a node that exits, and runs until a signal ends "
      "it.\n"
      "With --metrics-listen, the nodes take consecutive ports too.");
  command.set_action([&options] { return run_host(options); });
}

}  // namespace chainkeeper
