#include "launcher/host_nodes.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>

#include <spdlog/spdlog.h>

#include "base/monotonic_time.h"
#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

// One CPU of this many stays free for interrupts, background threads and a controller.
constexpr std::size_t kCpusPerReservedCpu = 8;
constexpr Duration kRestartInterval = 1s;

std::string format_address_flag(std::string_view flag, SocketAddress address, std::size_t index) {
  if (address.port + index > UINT16_MAX) {
    throw InputError(fmt::format("{}: the nodes need consecutive ports from {}, which exceed {}",
                                 flag, address.port, UINT16_MAX));
  }
  if (address.port != 0) address.port += index;
  return fmt::format("{}={}", flag, to_string(address));
}

// `index` counts the nodes of both roles.
ProcessSpec make_node_spec(const HostOptions& options, const std::string& role,
                           std::size_t role_index, std::size_t index) {
  const std::string name = fmt::format("{}:{}:{}", options.name, role, role_index);
  ProcessSpec spec{.name = name,
                   .role = role,
                   .program = "/proc/self/exe",
                   .arguments = {"chainkeeper", role, "--name=" + name,
                                 format_address_flag("--listen", options.address, index)},
                   .has_own_session = options.has_dedicated_cpus};
  std::vector<std::string>& arguments = spec.arguments;
  if (options.metrics_address) {
    arguments.push_back(format_address_flag("--metrics-listen", *options.metrics_address, index));
  }
  if (options.has_dedicated_cpus) {
    arguments.push_back(fmt::format("--cpu={}", options.cpus[options.cpus.size() - 1 - index]));
    arguments.emplace_back("--busy-poll=2ms");
  }
  if (role == "store") {
    if (options.holds_only_shards) arguments.emplace_back("--shards-only");
    if (!options.data_directory.empty()) {
      arguments.push_back("--data-dir=" +
                          get_store_directory(options.data_directory, role_index).string());
    }
    std::ranges::copy(options.store_arguments, std::back_inserter(arguments));
  } else {
    std::ranges::copy(options.instance_arguments, std::back_inserter(arguments));
  }
  std::ranges::copy(options.node_arguments, std::back_inserter(arguments));
  return spec;
}

}  // namespace

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  check_system_call(gethostname(name.data(), HOST_NAME_MAX), "gethostname");
  return name.data();
}

std::filesystem::path get_store_directory(const std::filesystem::path& directory,
                                          std::size_t store_index) {
  return directory / fmt::format("store-{}", store_index);
}

// A packet costs the store nodes and the built-in chain about the same CPU time.
std::vector<ProcessSpec> plan_host_nodes(const HostOptions& options) {
  const std::size_t cpu_count = options.cpus.size();
  const std::size_t default_count =
      std::max<std::size_t>(1, (cpu_count - cpu_count / kCpusPerReservedCpu) / 2);
  const std::size_t store_count = options.store_count.value_or(default_count);
  const std::size_t instance_count =
      options.instance_count.value_or(options.holds_only_shards ? 0 : default_count);
  if (store_count + instance_count == 0) throw InputError("--stores and --instances are both 0");
  if (options.has_dedicated_cpus && store_count + instance_count > cpu_count) {
    throw InputError(fmt::format("--dedicated-cpus: {} nodes need as many CPUs, and {} are usable",
                                 store_count + instance_count, cpu_count));
  }
  std::vector<ProcessSpec> nodes;
  for (const auto& [role, count] :
       {std::pair("store", store_count), std::pair("instance", instance_count)}) {
    for (std::size_t index = 0; index < count; ++index) {
      nodes.push_back(make_node_spec(options, role, index, nodes.size()));
    }
  }
  return nodes;
}

void run_host_nodes(
    const std::vector<ProcessSpec>& nodes,
    const std::function<void(const std::string& name, const NodeId& id)>& handle_start) {
  ProcessGroup group(/*log_directory=*/{}, /*list_path=*/{});
  std::vector<StartedProcess> processes;
  processes.reserve(nodes.size());
  for (const ProcessSpec& node : nodes) processes.push_back(group.start_process(node));
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::optional<NodeId> id = processes[index].read_node_id();
    if (!id) throw std::runtime_error(nodes[index].name + " did not start");
    handle_start(nodes[index].name, *id);
  }
  std::fflush(stdout);
  while (true) {
    std::this_thread::sleep_for(kRestartInterval);
    for (const std::string& crash : group.remove_exited_processes()) {
      spdlog::warn("{}; restarting it", crash);
    }
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (group.is_running(processes[index].pid)) continue;
      try {
        processes[index] = group.start_process(nodes[index]);
      } catch (const std::system_error& error) {
        spdlog::error("{}", error.what());  // An exit would end the replicas of the other nodes.
      }
    }
  }
}

}  // namespace chainkeeper
